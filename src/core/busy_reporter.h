// Sends messages while a process computes. Only an Environment with threads implements it.
#pragma once

#include <vector>

#include "core/process.h"

namespace nimbara {

struct BusyReport {
  // `cpu_wait` is the time since the report's previous message in which the observed thread has not
  // run, and 0 for its first message. Another thread calls it.
  std::string (*make_message)(Duration cpu_wait) = nullptr;
  Instant start_time;
  Duration interval{};
};

class BusyReporter {
 public:
  virtual ~BusyReporter() = default;
  // From report.start_time, another thread sends a message on the peer links `connections`
  // after each report.interval in which the calling thread has used a CPU. So a paused or blocked
  // process sends nothing. Each call cancels the previous report.
  virtual void schedule_busy_report(const std::vector<ConnectionId>& connections,
                                    BusyReport report) = 0;
};

}  // namespace nimbara
