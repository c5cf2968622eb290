// The threads that compute the TLS handshakes of player links, so that a burst of connections does
// not delay the established ones (journal/tls-handshakes.md). Private to src/net.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "net/asio_types.h"

namespace nimbara::net {

// The computation between two flights of a handshake.
struct HandshakeStep {
  std::function<void()> work;        // Runs on a thread of the pool.
  std::function<void()> completion;  // Runs afterwards, and is destroyed, on the loop's thread.
};

class HandshakePool {
 public:
  // The greatest id runs first: a handshake that has begun, and otherwise the newest one. In an
  // overload, the order of arrival would serve only clients whose timeout is about to expire.
  struct StepId {
    bool is_continuation = false;
    std::uint64_t sequence = 0;
    auto operator<=>(const StepId&) const = default;
  };

  HandshakePool(Executor executor, std::size_t thread_count)
      : executor_(std::move(executor)), thread_count_(thread_count) {}

  // With a thread_count of 0, it runs both functions of `step` before it returns.
  StepId submit_step(HandshakeStep step, bool is_continuation);
  // Discards the step unless its work has started.
  void cancel_step(StepId id);

 private:
  void run_thread(const std::stop_token& stop_token);

  Executor executor_;
  std::size_t thread_count_;
  std::uint64_t last_sequence_ = 0;
  std::mutex mutex_;
  std::condition_variable_any step_available_;
  std::map<StepId, HandshakeStep> queued_steps_;  // At most one for each open connection.
  std::vector<std::jthread> threads_;             // From the first step.
};

}  // namespace nimbara::net
