// The recent positions of this shard's online characters, by which a gateway decides who was in the
// area of a delayed event. Followers record them too.
#pragma once

#include "authority/apply/authority.h"
#include "log/feed/trail_table.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

class CharacterTrails {
 public:
  explicit CharacterTrails(const Authority& authority) : authority_(authority) {
    handle_state_replaced();
  }

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_state_replaced();
  // The times are the new leader's. A gateway can't compare the times of the samples before a stop
  // or a jump of the world clock with those of another shard's events.
  void handle_leader_start(std::int64_t wall_time_us, std::int64_t world_time_us);
  // The times are the leader's current ones, which may be long after the latest record's.
  [[nodiscard]] proto::TrailReply answer_request(const proto::TrailRequest& request,
                                                 std::int64_t wall_time_us,
                                                 std::int64_t world_time_us) const;
  // Adds the trails of the characters in message.import_entries, so that their destination can
  // answer for this shard while it is down.
  void export_trails(proto::ShardMessage& message) const;
  // For a message of export_trails. `world_time_us` is the leader's current time.
  void import_trails(proto::ShardMessage& message, std::int64_t world_time_us);

 private:
  struct Clocks {
    std::int64_t wall_time_us = 0;
    std::int64_t world_time_us = 0;
  };

  [[nodiscard]] bool has_clock_step(Clocks clocks, bool is_leader_start) const;
  [[nodiscard]] proto::TrailReply make_reply(const proto::TrailRequest& request) const;
  [[nodiscard]] TrailSample make_sample(const Object& character) const;
  void record_steps(std::span<const ApplyResult::Step> steps);
  // Starts a new trail if `change` is a login.
  void restart_at_login(const ApplyResult::Change& change, Epoch epoch);
  void record_departures(const ApplyResult& result);
  void expire_samples();

  const Authority& authority_;
  TrailTable trails_;
  std::int64_t next_expiry_time_us_ = 0;
  std::optional<Clocks> clocks_;  // Those of the latest record.
  LogIndex clock_step_index_{};   // As in TrailReply; 0 once the step is older than every trail.
  std::int64_t clock_step_time_us_ = 0;
  // The stays before an import, by the character and its sealed epoch. Only a leader gets them.
  std::map<std::pair<ObjectId, Epoch>, proto::TrailReply> imported_trails_;
};

}  // namespace nimbara::shard
