// The durations of the waits of actions in a node.
#pragma once

#include <string_view>

#include "simulation/writer/party_pin.h"

namespace nimbara::simulation {

struct InputTiming {
  Duration request_interval = 10ms;
  // A prefetched party stays locked for longer, so fetches that are faster than this stay serial.
  Duration prefetch_delay = request_interval * 3 / 2;
  Duration prefetch_request_interval = 5 * request_interval;
  // A backlog without a result for this long fetches nothing, and no loan is kept for longer.
  Duration prefetch_timeout = PartyPin::first_duration;
  // An overloaded partition refuses a player's action that it has queued for this long.
  Duration max_queue_delay = 2'500ms;

  // Returns the violated constraint, or an empty string.
  [[nodiscard]] constexpr std::string_view find_error() const {
    if (prefetch_delay <= request_interval) return "prefetch_delay must exceed request_interval";
    if (prefetch_timeout < 4 * prefetch_request_interval || prefetch_timeout > 2s)
      return "prefetch_timeout must span four requests, and delay a lent player by at most 2 s";
    if (max_queue_delay > 3s)
      return "max_queue_delay must leave 2 s of an input's 5 s for its client and a slow step";
    return {};
  }
};

inline constexpr InputTiming input_timing;
static_assert(input_timing.find_error().empty());

}  // namespace nimbara::simulation
