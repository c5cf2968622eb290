// Finds the nodes that get no feed from another shard although the leader reaches it. They lack its
// doors and ghosts, so steps and actions at that border wait.
#pragma once

#include <map>
#include <set>

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::coordinator {

class IsolatedNodeDetector {
 public:
  // Call it for each heartbeat, and with `lacks_shard` false when the session ends.
  void record_report(SessionId session, bool lacks_shard, Instant now) {
    std::erase_if(report_times_, [&](const auto& entry) {
      return now - entry.second >= reconnect_timeout && !start_times_.contains(entry.first);
    });
    if (lacks_shard) report_times_[session] = now;
    if (!lacks_shard) {
      start_times_.erase(session);
      isolated_sessions_.erase(session);
    } else if (now - start_times_.try_emplace(session, now).first->second >= reconnect_timeout) {
      isolated_sessions_.insert(session);
    }
  }

  [[nodiscard]] const std::set<SessionId>& get_sessions() const { return isolated_sessions_; }
  // Returns whether the session lacks a shard, or has within reconnect_timeout.
  [[nodiscard]] bool has_recent_report(SessionId session) const {
    return report_times_.contains(session);
  }

 private:
  // After an outage of the other shard, the leader may reconnect before the nodes do.
  static constexpr Duration reconnect_timeout = 1s;

  std::map<SessionId, Instant> start_times_;
  std::map<SessionId, Instant> report_times_;  // The time of the latest report with `lacks_shard`.
  std::set<SessionId> isolated_sessions_;
};

}  // namespace nimbara::coordinator
