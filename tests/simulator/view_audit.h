// Compares every frame of every player with the saved roots, on the simulator's global clock.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client.h"
#include "tests/simulator/log_observer.h"

namespace nimbara {

class ViewAudit {
 public:
  // `logs` is by shard.
  ViewAudit(proto::ViewContract view_contract, const std::vector<LogObserver>& logs)
      : contract(std::move(view_contract)), logs_(logs) {}

  // Call it when the first replica has applied a record.
  void record_entry(ShardId shard, const Authority& authority, const ApplyResult& result,
                    Instant now);
  void record_frame(const ViewFrame& frame, const Client& client, Instant now);
  // Returns each player's first violation of each check.
  [[nodiscard]] std::vector<std::string> list_violations() const;

  proto::ViewContract contract;
  // Those that a partition keeps some gateway's subscriptions from reaching.
  std::set<ShardId> unreachable_shards;
  // Up to this time, a fault may explain that a first frame lacks the objects of a shard.
  Instant fault_end_time = Instant::min();

 private:
  struct Version {
    Instant time;
    ShardId shard{};  // The destination if is_in_transit.
    bool is_in_transit = false;
    Object object;                        // Without layers after its deletion.
    std::optional<ShardId> source_shard;  // If is_in_transit. Only its feed has the root.
  };
  struct Frame {
    Instant time;
    bool is_reset = false;
    bool is_incomplete = false;
    std::string group_violation;
    std::map<ShardId, LogIndex> indexes;
    std::map<ObjectId, Tick> ticks;  // The view after the frame.
    std::vector<ObjectId> own_group;
    std::set<ShardId> unreachable_shards;
    bool may_lack_shard = false;  // It is a flagged first frame of several shards, during a fault.
  };
  // By shard: since when every frame has had a recent index of it.
  using CurrentTimes = std::map<ShardId, Instant>;

  // Returns the versions that were current from `start_time` to `end_time`, and the import that
  // follows a seal. Returns none if the root did not exist at `start_time`, or was never imported.
  [[nodiscard]] std::span<const Version> list_versions(ObjectId id, Instant start_time,
                                                       Instant end_time) const;
  [[nodiscard]] Instant get_version_time(ObjectId id, Tick tick) const;
  // Returns whether each of `versions` is visible from each of `viewpoints`, and neither is empty.
  [[nodiscard]] bool is_required(std::span<const Version> versions,
                                 std::span<const Version> viewpoints) const;
  [[nodiscard]] static bool are_shards_current(std::span<const Version> versions,
                                               const Frame& frame, const CurrentTimes& times);
  [[nodiscard]] bool shows_shard(const Frame& frame, ObjectId character, ShardId shard) const;
  // Returns by shard the time before which an object must have come into range to be in `frame`.
  [[nodiscard]] CurrentTimes find_entry_times(const Frame& frame) const;
  void update_current_times(const Frame& previous, const Frame& frame, ObjectId character,
                            CurrentTimes& times) const;
  // These return an empty string if the frame is correct.
  [[nodiscard]] std::string check_removals(const Frame& previous, const Frame& frame,
                                           ObjectId character, const CurrentTimes& times) const;
  // A frame without is_view_incomplete has every object that is in range at its indexes. So has a
  // first frame with it, unless may_lack_shard.
  [[nodiscard]] std::string check_presence(const Frame& frame, ObjectId character) const;
  [[nodiscard]] std::string check_groups(const ViewFrame& frame, const Client& client) const;
  [[nodiscard]] std::string check_completeness(const Frame& frame, ObjectId character,
                                               const CurrentTimes& times) const;

  const std::vector<LogObserver>& logs_;
  std::map<ObjectId, std::vector<Version>> versions_;
  std::map<ObjectId, std::vector<Frame>> frames_;  // By character.
};

}  // namespace nimbara
