#include "operations/backup/watched_thread.h"

#include <fmt/core.h>

#include <thread>
#include <utility>

namespace nimbara::backup {

void Heartbeat::set_state(State state) {
  if (is_abandoned_) throw std::runtime_error("the task was abandoned");
  state_ = state;
}

void WatchedThread::start_task(std::function<void(Heartbeat&)> task) {
  if (is_running({})) throw_timeout();
  heartbeat_ = std::make_shared<Heartbeat>();
  std::packaged_task work([task = std::move(task), heartbeat = heartbeat_] { task(*heartbeat); });
  result_ = work.get_future();
  std::thread(std::move(work)).detach();
}

bool WatchedThread::wait_for_task(Duration duration) {
  if (!is_running(duration)) {
    if (result_.valid()) result_.get();
    return true;
  }
  if (!has_timed_out()) return false;
  heartbeat_->is_abandoned_ = true;
  throw_timeout();
}

void WatchedThread::cancel_task() {
  if (heartbeat_) heartbeat_->is_abandoned_ = true;
  while (is_running({}) && !has_timed_out()) result_.wait_for(poll_interval);
}

bool WatchedThread::is_running(Duration duration) const {
  return result_.valid() && result_.wait_for(duration) != std::future_status::ready;
}

// A pause of the whole process does not count.
bool WatchedThread::has_timed_out() {
  const Instant previous_time = std::exchange(check_time_, Instant::clock::now());
  Heartbeat::State state = Heartbeat::State::active;
  heartbeat_->state_.compare_exchange_strong(state, Heartbeat::State::silent);
  silent_duration_ =
      state == Heartbeat::State::silent
          ? silent_duration_ + std::min(check_time_ - previous_time, 2 * poll_interval)
          : Duration{};
  return silent_duration_ > timeout_;
}

void WatchedThread::throw_timeout() const {
  throw std::runtime_error(
      fmt::format("a read of {} has not returned within {} s", subject_, to_seconds(timeout_)));
}

}  // namespace nimbara::backup
