// A Process that handles each event some time after its arrival.
#pragma once

#include "core/process.h"

namespace nimbara::bench {

struct ArrivalStamp {
  Instant time;
  Duration max_lag{};  // The message arrived at most this long before `time`.
};

struct NetworkEvent {
  enum class Type : std::uint8_t { connect, message, disconnect };
  Type type = Type::message;
  ConnectionId connection{};
  std::string message;
  ArrivalStamp stamp;
};

// A scheduler calls these methods instead of the three handlers and poll.
class StampedProcess : public Process {
 public:
  // Returns the time for which the process has postponed the event, or Instant::max().
  virtual Instant handle_event(NetworkEvent event) = 0;
  virtual void handle_postponed_events() = 0;
  // Like poll, but it handles no event.
  [[nodiscard]] virtual Instant run_timers() = 0;
};

}  // namespace nimbara::bench
