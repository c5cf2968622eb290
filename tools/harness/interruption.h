// Turns SIGINT and SIGTERM into an exception, so that destructors clean up.
#pragma once

#include <csignal>

namespace nimbara::bench {

// At most one exists at a time.
class InterruptionHandler {
 public:
  InterruptionHandler();
  ~InterruptionHandler();
  InterruptionHandler(const InterruptionHandler&) = delete;
  InterruptionHandler& operator=(const InterruptionHandler&) = delete;

 private:
  struct sigaction previous_interrupt_action_ {};
  struct sigaction previous_termination_action_ {};
};

// Throws std::runtime_error if a signal has arrived since the handler's construction.
void throw_if_interrupted();

}  // namespace nimbara::bench
