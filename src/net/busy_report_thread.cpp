#include "net/busy_report_thread.h"

#include <pthread.h>

#include <atomic>

#include "core/check.h"
#include "net/cpu_clock.h"

// Null in a program without jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* output, std::size_t* output_size,
                                     void* input, std::size_t input_size);

namespace nimbara::net {
namespace {

// Returns a counter of the time in which the thread of `cpu_clock` has not run.
Duration read_total_wait(clockid_t cpu_clock) {
  return Instant::clock::now().time_since_epoch() - read_cpu_time(cpu_clock);
}

std::uint64_t* find_heap_counter(const char* name) {
  std::uint64_t* counter = nullptr;
  std::size_t size = sizeof(counter);
  if (mallctl != nullptr) mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0);
  return counter;
}

}  // namespace

BusyReportThread::BusyReportThread()
    : allocated_byte_count_(find_heap_counter("thread.allocatedp")),
      freed_byte_count_(find_heap_counter("thread.deallocatedp")) {
  clockid_t cpu_clock{};
  const int error = ::pthread_getcpuclockid(::pthread_self(), &cpu_clock);
  NIMBARA_CHECK(error == 0, "pthread_getcpuclockid failed with error {}", error);
  thread_ = std::jthread(
      [this, cpu_clock](const std::stop_token& token) { send_reports(token, cpu_clock); });
}

void BusyReportThread::schedule_report(std::vector<ConcurrentSender> senders, BusyReport report) {
  const std::scoped_lock lock(mutex_);
  // The usual call only postpones the report, and needs no wake-up.
  if (senders_.empty() || report.start_time < report_.start_time) condition_.notify_one();
  senders_ = std::move(senders);
  report_ = report;
  reported_wait_.reset();
  spin_detector_ = {};
}

bool BusyReportThread::detect_spin(Instant now, Duration cpu_time) {
  if (allocated_byte_count_ == nullptr || freed_byte_count_ == nullptr) return false;
  return spin_detector_.detect_spin({now, cpu_time,
                                     std::atomic_ref(*allocated_byte_count_).load() +
                                         std::atomic_ref(*freed_byte_count_).load()});
}

void BusyReportThread::send_reports(const std::stop_token& stop_token, clockid_t cpu_clock) {
  Duration cpu_time{};
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !senders_.empty(); })) {
    const Instant wake_time = report_.start_time;
    condition_.wait_until(lock, stop_token, wake_time,
                          [&] { return report_.start_time < wake_time; });
    if (stop_token.stop_requested()) return;
    const Duration previous_cpu_time = std::exchange(cpu_time, read_cpu_time(cpu_clock));
    const Instant now = Instant::clock::now();
    if (now < report_.start_time) continue;
    report_.start_time = now + report_.interval;
    if (cpu_time <= previous_cpu_time || detect_spin(now, cpu_time)) continue;
    const Duration total_wait = read_total_wait(cpu_clock);
    const Duration wait =
        total_wait - std::exchange(reported_wait_, total_wait).value_or(total_wait);
    const std::string message = report_.make_message(std::max(wait, Duration{}));
    for (const ConcurrentSender& send : senders_) send(message);
  }
}

}  // namespace nimbara::net
