// The thread behind BusyReporter. Private to src/net.
#pragma once

#include <condition_variable>
#include <ctime>
#include <mutex>
#include <thread>

#include "core/busy_reporter.h"
#include "net/connection.h"
#include "net/spin_detector.h"

namespace nimbara::net {

// Observes the CPU time and the allocations of the thread that constructs it.
class BusyReportThread {
 public:
  BusyReportThread();

  // Without `senders`, it only cancels the previous report.
  void schedule_report(std::vector<ConcurrentSender> senders, BusyReport report);

 private:
  void send_reports(const std::stop_token& stop_token, clockid_t cpu_clock);
  [[nodiscard]] bool detect_spin(Instant now, Duration cpu_time);

  // jemalloc's counters of the observed thread; null with another allocator.
  std::uint64_t* allocated_byte_count_;
  std::uint64_t* freed_byte_count_;
  std::mutex mutex_;  // Guards the members from senders_ to spin_detector_.
  std::condition_variable_any condition_;
  std::vector<ConcurrentSender> senders_;
  BusyReport report_;                      // Its start_time is that of the next message.
  std::optional<Duration> reported_wait_;  // read_total_wait at the latest message of report_.
  SpinDetector spin_detector_;
  std::jthread thread_;
};

}  // namespace nimbara::net
