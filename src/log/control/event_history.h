// Recent splits, merges, moves, takeovers, session starts, rejections and slow machines, and
// totals.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "authority/apply/authority.h"
#include "core/time.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class EventHistory {
 public:
  explicit EventHistory(const Authority& authority, WallTime start_time = {})
      : authority_(authority), start_time_us_(to_microseconds(start_time.time_since_epoch())) {
    handle_state_replaced();
  }

  void handle_applied(LogIndex index, const proto::Record& record, const ApplyResult& result,
                      bool is_logged);
  // Returns true at most four times a second; then call handle_slow_machines.
  [[nodiscard]] bool take_slow_machine_check(Instant now);
  // Each change of status.slow_machines becomes an event of the next applied record.
  void handle_slow_machines(const proto::Status& status);
  void handle_state_replaced();
  // Sets the totals and the events above `after_index`.
  void describe_events(LogIndex after_index, proto::Status& status) const;

 private:
  void copy_node_names();

  const Authority& authority_;
  std::int64_t start_time_us_;
  proto::PartitionMap previous_map_;
  std::map<SessionId, std::string> node_names_;  // A takeover removes its session from the state.
  std::deque<proto::Status::Event> events_;
  std::vector<proto::Status::Event> pending_events_;
  std::map<std::string, std::string> slow_machine_actions_;  // By role and name.
  Instant slow_machine_check_time_;
  std::uint64_t slow_episode_count_ = 0;
  std::uint64_t state_change_count_ = 0;
  std::uint64_t handoff_count_ = 0;
  std::uint64_t failover_count_ = 0;
  std::uint64_t rejected_batch_count_ = 0;
};

}  // namespace nimbara::shard
