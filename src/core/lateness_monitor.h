// Measures how long a process waits for a CPU, apart from its own work.
#pragma once

#include "core/delay_window.h"
#include "core/process.h"

namespace nimbara {

// A sample is the lateness of a periodic timer, less the CPU time that the process's thread has
// used meanwhile. What remains is steal, run-queue delay, a stop signal or a blocking call.
class LatenessMonitor {
 public:
  // The default does not divide a slot, so the samples cover each phase of it.
  explicit LatenessMonitor(Environment& environment, Duration sample_interval = 19ms)
      : environment_(environment), sample_interval_(sample_interval) {}

  // Call it first in each Process::poll. Returns the time of the next sample.
  [[nodiscard]] Instant poll();
  // Returns DelayWindow::get_tail of the samples, or 0.
  [[nodiscard]] Duration get_lateness() const;
  // Returns an upper bound on how long the process's own work has delayed the message that it is
  // handling. Subtract it from a round trip, so that a busy process does not count as a slow one.
  [[nodiscard]] Duration get_recent_work() const;

 private:
  Environment& environment_;
  Duration sample_interval_;
  std::optional<Instant> sample_time_;
  Duration last_poll_cpu_time_{};  // At the start of the last poll.
  Duration earlier_poll_cpu_time_{};
  DelayWindow samples_;
};

}  // namespace nimbara
