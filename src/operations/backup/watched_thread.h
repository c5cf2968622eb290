// Reads of files on the console's volume, which may hang, and must not stop the backup of the log.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <optional>

#include "core/time.h"

namespace nimbara::backup {

// Lets a task show that it does not hang. Both methods throw std::runtime_error once the task is
// abandoned.
class Heartbeat {
 public:
  // Restarts the timeout.
  void report_progress() { set_state(State::active); }
  // For work on the backup's own volume. It lasts until the next report_progress.
  void suspend_timeout() { set_state(State::suspended); }

 private:
  friend class WatchedThread;

  // WatchedThread changes `active` to `silent` at each check.
  enum class State : std::uint8_t { active, silent, suspended };

  void set_state(State state);

  std::atomic<State> state_ = State::active;
  std::atomic<bool> is_abandoned_ = false;
};

// Runs one task at a time on another thread, and abandons one that reports no progress for
// `timeout`. An abandoned task may outlive this object, so a task must own all that it uses.
class WatchedThread {
 public:
  // Errors name `subject` as what is read.
  WatchedThread(std::string subject, Duration timeout)
      : subject_(std::move(subject)), timeout_(timeout) {}
  WatchedThread(const WatchedThread&) = delete;
  WatchedThread& operator=(const WatchedThread&) = delete;
  ~WatchedThread() { cancel_task(); }

  // Throws std::runtime_error while an abandoned task still hangs.
  void start_task(std::function<void(Heartbeat&)> task);
  // Waits up to `duration`, and returns whether the task has finished. Rethrows its exception, and
  // throws std::runtime_error if it abandons the task.
  [[nodiscard]] bool wait_for_task(Duration duration);
  // Abandons the task, and waits until it ends or reaches the timeout.
  void cancel_task();

  // Starts `task`, and waits for its result. Throws as the two functions above.
  template <typename Task>
  auto run_task(Task task) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Task, Heartbeat&>>>();
    start_task(
        [task = std::move(task), result](Heartbeat& heartbeat) { *result = task(heartbeat); });
    while (!wait_for_task(poll_interval)) {
    }
    return std::move(result->value());
  }

 private:
  static constexpr Duration poll_interval = 100ms;

  [[nodiscard]] bool is_running(Duration duration) const;
  [[nodiscard]] bool has_timed_out();
  [[noreturn]] void throw_timeout() const;

  std::string subject_;
  Duration timeout_;
  std::shared_ptr<Heartbeat> heartbeat_;
  std::future<void> result_;
  Instant check_time_;
  Duration silent_duration_{};
};

}  // namespace nimbara::backup
