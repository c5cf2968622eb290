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
  // A partition slows its clock to the floor once a player's action has waited this long for a CPU.
  Duration dilation_queue_delay = 1'250ms;
  // At the floor, it refuses an action of this age if the actor is above its fair share.
  Duration max_queue_delay = 2'500ms;
  // In an overload, first runs start just before that age. Their reruns have this much longer.
  Duration rerun_delay = 500ms;

  // Returns the violated constraint, or an empty string.
  [[nodiscard]] constexpr std::string_view find_error() const {
    if (prefetch_delay <= check_interval) return "prefetch_delay must exceed check_interval";
    if (prefetch_timeout > 2s) return "prefetch_timeout must delay a lent player by at most 2 s";
    if (max_queue_delay < dilation_queue_delay + 1s)
      return "max_queue_delay must exceed dilation_queue_delay by two steps at the floor";
    if (max_queue_delay + rerun_delay > 3s)
      return "max_queue_delay must leave 2 s of an input's 5 s for its client and a slow step";
    return {};
  }
};

inline constexpr InputTiming input_timing;
static_assert(input_timing.find_error().empty());

}  // namespace nimbara::simulation
