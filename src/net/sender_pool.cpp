#include "net/sender_pool.h"

#include <utility>

#include "net/cpu_clock.h"

namespace nimbara::net {
namespace {

constexpr Duration measurement_interval = 200ms;

}  // namespace

Duration get_thread_cpu_time() { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }

void SenderPool::measure_utilization() {
  if (thread_count_ == 0) return;
  const Instant now = Instant::clock::now();
  if (now < measurement_time_ + measurement_interval) return;
  const Duration cpu_time = get_thread_cpu_time();
  utilization_ = to_seconds(cpu_time - std::exchange(measured_cpu_time_, cpu_time)) /
                 to_seconds(now - std::exchange(measurement_time_, now));
}

boost::asio::thread_pool* SenderPool::find_threads() {
  if (thread_count_ == 0 || utilization_ < min_utilization_) return nullptr;
  if (!threads_) threads_.emplace(thread_count_);
  return &*threads_;
}

}  // namespace nimbara::net
