#include "net/handshake_pool.h"

#include <sched.h>
#include <unistd.h>

#include <boost/asio/post.hpp>

namespace nimbara::net {
namespace {

// The thread then preempts no other when it wakes, and gets a quarter of a CPU that it shares with
// the loop. SCHED_IDLE would admit nobody on a saturated machine. A failure only costs latency.
void lower_thread_priority() {
  constexpr int nice_increment = 5;
  const sched_param parameters{};
  if (::sched_getscheduler(0) == SCHED_OTHER) ::sched_setscheduler(0, SCHED_BATCH, &parameters);
  std::ignore = ::nice(nice_increment);
}

}  // namespace

HandshakePool::StepId HandshakePool::submit_step(HandshakeStep step, bool is_continuation) {
  const StepId id{is_continuation, ++last_sequence_};
  if (thread_count_ == 0) {
    step.work();
    step.completion();
    return id;
  }
  while (threads_.size() < thread_count_) {
    threads_.emplace_back([this](const std::stop_token& token) { run_thread(token); });
  }
  {
    const std::scoped_lock lock(mutex_);
    queued_steps_.emplace(id, std::move(step));
  }
  step_available_.notify_one();
  return id;
}

void HandshakePool::cancel_step(StepId id) {
  const std::scoped_lock lock(mutex_);
  queued_steps_.erase(id);
}

void HandshakePool::run_thread(const std::stop_token& stop_token) {
  lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (step_available_.wait(lock, stop_token, [this] { return !queued_steps_.empty(); }) &&
         !stop_token.stop_requested()) {
    HandshakeStep step = std::move(queued_steps_.extract(std::prev(queued_steps_.end())).mapped());
    lock.unlock();
    step.work();
    asio::post(executor_, std::move(step.completion));
    lock.lock();
  }
}

}  // namespace nimbara::net
