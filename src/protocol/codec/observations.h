// The positions of other shards' logs that a writer of records has read; see proto::ObserveShard.
#pragma once

#include <algorithm>
#include <map>
#include <set>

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

class ObservationTracker {
 public:
  // Returns false for a stale observation, whose content no record may use.
  bool add_observation(const proto::ObserveShard& observation) {
    if (has_recovery_between(observation.term(), fence_terms_[observation.shard()])) return false;
    proto::ObserveShard& position = positions_[observation.shard()];
    // A later term implies every saved record of an earlier one.
    if (std::pair(observation.term(), observation.index()) >
        std::pair(position.term(), position.index())) {
      position = observation;
      unsaved_shards_.insert(observation.shard());
    }
    return true;
  }

  // From now on, the observations that precede the forced recovery before `term` are stale.
  void add_fence(std::uint32_t shard, std::uint64_t term) {
    fence_terms_[shard] = std::max(fence_terms_[shard], term);
  }

  // Appends the positions that have risen since the previous call.
  void take_unsaved_positions(Observations& observations) {
    for (const std::uint32_t shard : unsaved_shards_) *observations.Add() = positions_.at(shard);
    unsaved_shards_.clear();
  }
  void append_all_positions(Observations& observations) const {
    for (const auto& [shard, position] : positions_) {
      if (position.term() != 0) *observations.Add() = position;
    }
  }

 private:
  std::map<std::uint32_t, proto::ObserveShard> positions_;  // By shard, as is fence_terms_.
  std::map<std::uint32_t, std::uint64_t> fence_terms_;
  std::set<std::uint32_t> unsaved_shards_;
};

}  // namespace nimbara
