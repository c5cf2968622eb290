#include "tools/harness/interruption.h"

#include <atomic>
#include <stdexcept>
#include <string>

namespace nimbara::bench {
namespace {

// A signal handler can reach only static storage.
std::atomic<int> received_signal = 0;

}  // namespace

InterruptionHandler::InterruptionHandler() {
  received_signal = 0;
  struct sigaction action {};
  action.sa_handler = [](int signal_number) { received_signal = signal_number; };
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGINT, &action, &previous_interrupt_action_);
  ::sigaction(SIGTERM, &action, &previous_termination_action_);
}

InterruptionHandler::~InterruptionHandler() {
  ::sigaction(SIGINT, &previous_interrupt_action_, nullptr);
  ::sigaction(SIGTERM, &previous_termination_action_, nullptr);
}

void throw_if_interrupted() {
  if (const int signal_number = received_signal) {
    throw std::runtime_error("interrupted by signal " + std::to_string(signal_number));
  }
}

}  // namespace nimbara::bench
