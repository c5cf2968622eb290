// The durations of the waits of actions in a node.
#pragma once

#include <string_view>

#include "simulation/writer/party_pin.h"

namespace nimbara::simulation {

struct InputTiming {
  // Between the checks of a wait. A check starts a request only if none is unanswered.
  Duration check_interval = 10ms;
  // A prefetched party stays locked for longer, so fetches that are faster than this stay serial.
  Duration prefetch_delay = check_interval * 3 / 2;
  // A backlog without a result for this long fetches nothing, and no loan is kept for longer.
  Duration prefetch_timeout = PartyPin::first_duration;
  // Between the searches for late actions, while the node is saturated.
  Duration late_action_interval = 100ms;

  // Returns the violated constraint, or an empty string.
  [[nodiscard]] constexpr std::string_view find_error() const {
    if (prefetch_delay <= check_interval) return "prefetch_delay must exceed check_interval";
    if (prefetch_timeout > 2s) return "prefetch_timeout must delay a lent player by at most 2 s";
    return {};
  }
};

inline constexpr InputTiming input_timing;
static_assert(input_timing.find_error().empty());

}  // namespace nimbara::simulation
