// Synchronous delivery of SIGINT, SIGTERM and SIGHUP, for commands that have no event loop.
#pragma once

#include <unistd.h>

#include <csignal>
#include <functional>

#include "core/time.h"

namespace nimbara::cli {

class TerminationSignals {
 public:
  // Blocks the signals. Construct it before any thread starts, so that all inherit the mask.
  // Without `handle_reload`, SIGHUP keeps its default action.
  explicit TerminationSignals(std::function<void()> handle_reload = {})
      : handle_reload_(std::move(handle_reload)) {
    // A server outlives the reader of its output, and libcurl may write to a closed socket.
    std::signal(SIGPIPE, SIG_IGN);
    ::sigemptyset(&signals_);
    ::sigaddset(&signals_, SIGINT);
    ::sigaddset(&signals_, SIGTERM);
    if (handle_reload_) ::sigaddset(&signals_, SIGHUP);
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns whether termination was requested within `timeout`: by SIGINT, SIGTERM, or the SIGHUP
  // of a closed terminal. Each SIGHUP calls `handle_reload`.
  [[nodiscard]] bool wait_for_signal(Duration timeout) const {
    const timespec time{timeout / 1s, (timeout % 1s).count()};
    const int signal_number = ::sigtimedwait(&signals_, nullptr, &time);
    if (signal_number == SIGINT || signal_number == SIGTERM) return true;
    if (signal_number == SIGHUP) {
      handle_reload_();
      // A terminal emulator may send the signal just before it closes the terminal.
      if (had_terminal_) hangup_deadline_ = Instant::clock::now() + 1s;
    }
    return Instant::clock::now() < hangup_deadline_ && ::isatty(STDERR_FILENO) == 0;
  }

 private:
  std::function<void()> handle_reload_;
  sigset_t signals_{};
  bool had_terminal_ = ::isatty(STDERR_FILENO) != 0;
  mutable Instant hangup_deadline_ = Instant::min();
};

}  // namespace nimbara::cli
