// The recent positions of this shard's online characters, by which a gateway decides who was in the
// area of a delayed event. Followers record them too.
#pragma once

#include <deque>

#include "authority/authority.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class CharacterTrails {
 public:
  explicit CharacterTrails(const Authority& authority) : authority_(authority) {
    handle_state_replaced();
  }

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_state_replaced();
  // Restarts the trails if the world clock has stopped or jumped since the previous call. A gateway
  // could not order the earlier samples against the events of another shard.
  void observe_clocks(std::int64_t wall_time_us, std::int64_t world_time_us);
  // The times are the leader's current ones, which may be long after the latest record's.
  [[nodiscard]] proto::TrailReply answer_request(const proto::TrailRequest& request,
                                                 std::int64_t wall_time_us,
                                                 std::int64_t world_time_us) const;

 private:
  struct Sample {
    std::int64_t world_time_us = 0;
    Epoch epoch{};
    InstanceId instance{};
    std::optional<Vector3> position;      // Absent while the character is offline.
    std::optional<ShardId> source_shard;  // Present for an import.
  };

  [[nodiscard]] bool has_clock_step(std::int64_t offset_us) const;
  [[nodiscard]] Sample make_sample(const Object& character) const;
  // Starts a new trail if `change` is a login.
  [[nodiscard]] std::deque<Sample>& get_trail(const ApplyResult::Change& change, Epoch epoch);
  void record_departures(const ApplyResult& result);
  void expire_samples();

  const Authority& authority_;
  HashMap<ObjectId, std::deque<Sample>> trails_;  // Oldest first, and never empty.
  std::int64_t next_expiry_time_us_ = 0;
  std::optional<std::int64_t> clock_offset_us_;  // Wall time minus world time; never negative.
};

}  // namespace nimbara::shard
