// Notices that a leader has no contact with any gateway, or with any simulation node, whatever the
// state of its connections. ShardProber then finds out whether a follower has.
#pragma once

#include "core/process.h"
#include "log/peers/log_timing.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class PeerAbsenceDetector {
 public:
  // Returns whether a peer sends `message` only while it receives this leader's answers.
  [[nodiscard]] static bool is_contact(Role role, const proto::ToReplica& message) {
    // A gateway sends its next round-trip probe, a Subscribe, when the last one is answered.
    if (role == Role::gateway) return message.has_subscribe() || message.has_feed_receipt();
    return message.has_attach() || message.has_heartbeat() || message.has_busy_notice() ||
           message.has_session_record();
  }

  // `role` is Role::gateway or Role::simulation.
  void restart_timeout(Role role, Instant now) {
    (role == Role::gateway ? gateway_contact_time_ : node_contact_time_) = now;
  }
  [[nodiscard]] bool is_absent(Role role, Instant now) const {
    return now - (role == Role::gateway ? gateway_contact_time_ : node_contact_time_) >=
           log_timing.peer_absence_timeout;
  }

 private:
  Instant gateway_contact_time_;
  Instant node_contact_time_;
};

}  // namespace nimbara::shard
