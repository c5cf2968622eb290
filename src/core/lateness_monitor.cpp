#include "core/lateness_monitor.h"

#include <utility>

namespace nimbara {

Instant LatenessMonitor::poll() {
  const Instant now = environment_.get_time();
  earlier_poll_cpu_time_ = std::exchange(last_poll_cpu_time_, environment_.get_cpu_time());
  if (sample_time_) {
    if (now < *sample_time_) return *sample_time_;
    samples_.add_sample(now, now - *sample_time_ - (last_poll_cpu_time_ - earlier_poll_cpu_time_));
  }
  return sample_time_.emplace(now + sample_interval_);
}

Duration LatenessMonitor::get_lateness() const {
  return samples_.get_tail(environment_.get_time()).value_or(Duration{});
}

// A message that arrives while the events before one poll are handled may be read after that poll.
Duration LatenessMonitor::get_recent_work() const {
  return environment_.get_cpu_time() - earlier_poll_cpu_time_;
}

}  // namespace nimbara
