#include "net/sender_pool.h"

#include <ctime>
#include <utility>

namespace nimbara::net {
namespace {

constexpr Duration measurement_interval = 200ms;

}  // namespace

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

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
