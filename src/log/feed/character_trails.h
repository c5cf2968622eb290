// The recent positions of this shard's online characters, by which a gateway decides who was in the
// area of a delayed event. Followers record them too.
#pragma once

#include "authority/apply/authority.h"
#include "log/feed/trail.h"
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
  [[nodiscard]] bool has_clock_step(std::int64_t offset_us) const;
  [[nodiscard]] TrailSample make_sample(const Object& character) const;
  // Starts a new trail if `change` is a login.
  [[nodiscard]] Trail& get_trail(const ApplyResult::Change& change, Epoch epoch);
  void record_departures(const ApplyResult& result);
  void expire_samples();

  const Authority& authority_;
  HashMap<ObjectId, Trail> trails_;  // None is empty.
  std::int64_t next_expiry_time_us_ = 0;
  std::optional<std::int64_t> clock_offset_us_;  // Wall time minus world time; never negative.
};

}  // namespace nimbara::shard
