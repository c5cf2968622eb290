// The thread behind BusyReporter. Private to src/net.
#pragma once

#include <condition_variable>
#include <ctime>
#include <mutex>
#include <thread>

#include "core/busy_reporter.h"
#include "net/connection.h"

namespace nimbara::net {

// Observes the CPU time of the thread that constructs it.
class BusyReportThread {
 public:
  BusyReportThread();

  // Without `senders`, it only cancels the previous report.
  void schedule_report(std::vector<ConcurrentSender> senders, BusyReport report);

 private:
  void send_reports(const std::stop_token& stop_token, clockid_t cpu_clock);

  std::mutex mutex_;  // Guards senders_ and report_.
  std::condition_variable_any condition_;
  std::vector<ConcurrentSender> senders_;
  BusyReport report_;  // Its start_time is that of the next message.
  std::jthread thread_;
};

}  // namespace nimbara::net
