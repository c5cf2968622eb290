// Decides from a stage's answers to pings whether it hangs, and how long it waits for a CPU.
#pragma once

#include <optional>

#include "core/delay_window.h"
#include "core/stage.h"
#include "log/peers/log_timing.h"

namespace nimbara::shard {

// Every stage handles these two, in order with its other messages.
struct StagePing {};
struct StageStop {};  // Ends the work of one leadership.

struct StagePong {
  Instant time;
  Duration cpu_time{};  // The CPU time of the stage's thread.
};
struct StageStopped {};  // The stage sends peers nothing more of that leadership.

// It counts checks instead of time, so that a pause of the whole process is no stall of a stage.
class StageMonitor {
 public:
  // Call it every log_timing.stage_check_interval. Returns true if the caller must send a
  // StagePing.
  [[nodiscard]] bool check_stage(Instant now, Duration stage_cpu_time);
  void handle_pong(const StagePong& pong);

  // Returns whether a ping has been unanswered for log_timing.blocked_stage_timeout.
  [[nodiscard]] bool is_lagging() const;
  [[nodiscard]] bool is_stalled() const;
  // As LatenessMonitor::get_lateness.
  [[nodiscard]] Duration get_lateness(Instant now) const {
    return cpu_waits_.get_tail(now).value_or(Duration{});
  }

 private:
  struct UnansweredPing {
    Instant time;
    Duration cpu_time{};
    Duration checked_cpu_time{};
    int check_count = 0;
    int idle_check_count = 0;  // Consecutive ones without new CPU time.
  };

  std::optional<UnansweredPing> ping_;
  DelayWindow cpu_waits_;
};

}  // namespace nimbara::shard
