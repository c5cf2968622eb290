// Detects a leader without any simulation node, whatever the state of its connections. It cannot
// tell a partition from a shard whose nodes are all down, so it outlives the term and backs off.
#pragma once

#include "core/backoff.h"

namespace nimbara::shard {

class NodeAbsenceDetector {
 public:
  // The timeout starts no earlier than `start_time`.
  void restart_timeout(Instant start_time) { start_time_ = std::max(start_time_, start_time); }
  // Call it when the log shows that some leader has a working node.
  void reset_backoff() { backoff_ = make_backoff(); }

  [[nodiscard]] bool take_absence(Instant now, Duration timeout) {
    if (now - start_time_ < timeout || backoff_.is_holding(now)) return false;
    backoff_.start_hold(now, backoff_.get_next_hold(now));
    return true;
  }

 private:
  [[nodiscard]] static Backoff make_backoff() { return {5s, 5min, 5min}; }

  Instant start_time_;
  Backoff backoff_ = make_backoff();
};

}  // namespace nimbara::shard
