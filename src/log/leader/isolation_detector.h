// Detects a leader that reaches the other replicas but no peer of one role. Raft keeps such a
// leader, although the city stands still.
#pragma once

#include "core/containers.h"
#include "core/process.h"

namespace nimbara::shard {

class IsolationDetector {
 public:
  // `connection` sent something that it sends only while it receives this leader's answers.
  void record_contact(ConnectionId connection, Instant now) {
    connections_.insert(connection);
    last_contact_time_ = now;
  }
  void handle_disconnect(ConnectionId connection) { connections_.erase(connection); }
  // The peers have a reason to be silent until `now`.
  void restart_timeout(Instant now) { last_contact_time_ = now; }

  // Returns true once per `timeout` while all the connections that had contact are open and silent.
  [[nodiscard]] bool take_isolation(Instant now, Duration timeout) {
    if (connections_.empty() || now - last_contact_time_ < timeout) return false;
    restart_timeout(now);
    return true;
  }

 private:
  HashSet<ConnectionId> connections_;
  Instant last_contact_time_;
};

}  // namespace nimbara::shard
