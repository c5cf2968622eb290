// The threads that encrypt and write for peer links while the loop is busy. Private to src/net.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <optional>

#include "core/time.h"

namespace nimbara::net {

[[nodiscard]] Duration get_thread_cpu_time();

class SenderPool {
 public:
  // See LoopOptions.
  SenderPool(std::size_t thread_count, double min_utilization)
      : thread_count_(thread_count), min_utilization_(min_utilization) {}

  // Call it often, on the loop's thread.
  void measure_utilization();
  // Returns null if the loop's thread should write by itself.
  [[nodiscard]] boost::asio::thread_pool* find_threads();

 private:
  std::size_t thread_count_;
  double min_utilization_;
  double utilization_ = 0;
  Instant measurement_time_;
  Duration measured_cpu_time_{};
  std::optional<boost::asio::thread_pool> threads_;  // From their first use.
};

}  // namespace nimbara::net
