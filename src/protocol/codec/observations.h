// The positions of other shards' logs that a writer of records has read; see proto::ObserveShard.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "core/recovery_term.h"
#include "protocol/record.pb.h"

namespace nimbara {

using Observations = google::protobuf::RepeatedPtrField<proto::ObserveShard>;

[[nodiscard]] inline proto::ObserveShard make_observation(std::uint32_t shard, std::uint64_t term,
                                                          std::uint64_t index) {
  proto::ObserveShard observation;
  observation.set_shard(shard);
  observation.set_term(term);
  observation.set_index(index);
  return observation;
}

// `recovery` is the latest one of the shard of `position`. A survivor whose log ends in an earlier
// term may have another record at that index.
[[nodiscard]] inline bool may_have_lost_record(const proto::LogLineage::Recovery& recovery,
                                               const proto::ObserveShard& position) {
  return has_recovery_between(position.term(), recovery.term()) &&
         (has_recovery_between(position.term(), recovery.previous_term()) ||
          recovery.previous_term() < position.term() ||
          recovery.previous_record().index() < position.index());
}

class ObservationTracker {
 public:
  // Returns false for a stale observation, whose content no record may use.
  bool add_observation(const proto::ObserveShard& observation) {
    if (has_recovery_between(observation.term(), fence_terms_[observation.shard()])) return false;
    proto::ObserveShard& position = positions_[observation.shard()];
    // A later term implies every saved record of an earlier one, but no lost one.
    if (unsaved_shards_.contains(observation.shard()) &&
        has_recovery_between(position.term(), observation.term())) {
      unsaved_stale_positions_.push_back(position);
    }
    if (std::pair(observation.term(), observation.index()) >
        std::pair(position.term(), position.index())) {
      position = observation;
      unsaved_shards_.insert(observation.shard());
    }
    return true;
  }

  // For a position that the log has saved. Repeating it after a fence could get a record rejected.
  void mark_saved(const proto::ObserveShard& saved) {
    const proto::ObserveShard& position = positions_[saved.shard()];
    if (!has_recovery_between(position.term(), saved.term()) &&
        std::pair(position.term(), position.index()) <= std::pair(saved.term(), saved.index())) {
      unsaved_shards_.erase(saved.shard());
    }
  }

  // From now on, the observations that precede the forced recovery before `term` are stale.
  void add_fence(std::uint32_t shard, std::uint64_t term) {
    fence_terms_[shard] = std::max(fence_terms_[shard], term);
  }

  // For the writer's own shard, which has no fence.
  void set_last_recovery(std::uint32_t shard, const proto::LogLineage::Recovery& recovery) {
    last_recoveries_[shard] = recovery;
  }

  // Returns whether a known forced recovery may have lost the record at `position`.
  [[nodiscard]] bool may_be_lost(const proto::ObserveShard& position) const {
    if (const auto own = last_recoveries_.find(position.shard()); own != last_recoveries_.end())
      return may_have_lost_record(own->second, position);
    const auto fence = fence_terms_.find(position.shard());
    return fence != fence_terms_.end() && has_recovery_between(position.term(), fence->second);
  }

  // Appends the positions that have risen since the previous call.
  void take_unsaved_positions(Observations& observations) {
    for (const proto::ObserveShard& position : std::exchange(unsaved_stale_positions_, {}))
      *observations.Add() = position;
    for (const std::uint32_t shard : unsaved_shards_) *observations.Add() = positions_.at(shard);
    unsaved_shards_.clear();
  }
  void append_all_positions(Observations& observations) const {
    for (const auto& [shard, position] : positions_) {
      if (position.term() != 0) *observations.Add() = position;
    }
  }

 private:
  std::map<std::uint32_t, proto::ObserveShard> positions_;  // By shard, as are the next two.
  std::map<std::uint32_t, std::uint64_t> fence_terms_;
  std::map<std::uint32_t, proto::LogLineage::Recovery> last_recoveries_;
  std::set<std::uint32_t> unsaved_shards_;
  std::vector<proto::ObserveShard> unsaved_stale_positions_;
};

}  // namespace nimbara
