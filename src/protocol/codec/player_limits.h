// The limits of WorldDefinition.player_limits, and the timing of the login queue.
#pragma once

#include <algorithm>

#include "core/time.h"
#include "protocol/object.pb.h"

namespace nimbara {

// The highest max_character_count of a world.
inline constexpr std::uint32_t max_user_character_count = 16;

[[nodiscard]] inline std::uint32_t get_max_character_count(const proto::PlayerLimits& limits) {
  return std::max(limits.max_character_count(), 1U);
}

[[nodiscard]] inline std::uint32_t get_max_online_character_count(
    const proto::PlayerLimits& limits) {
  return std::max(limits.max_online_character_count(), 1U);
}

// Otherwise only the characters of users with several need a slot.
[[nodiscard]] inline bool needs_slots_for_all(const proto::PlayerLimits& limits) {
  return limits.max_player_count() > 0 || limits.max_online_character_count() > 1;
}

// Returns how often a gateway repeats the request of a queued login. The interval grows with the
// position, so that a queue of 50,000 costs the leader about 7,000 requests per second.
[[nodiscard]] inline Duration get_queue_refresh_interval(std::size_t position) {
  return std::clamp<Duration>(1ms * position, 1s, 10s);
}

// How long a queue entry outlasts its refresh interval, and a slot waits for its login. It exceeds
// the time that a client needs to reach another gateway.
inline constexpr Duration absent_client_timeout = 10s;

// How long the leader keeps an unanswered AccountRequest that is not repeated.
inline constexpr Duration account_request_retention = 10s;

// A request that ends a session is void after this much world time, since its client may have left.
// Its sender repeats it while the client waits.
inline constexpr Duration replacement_lifetime = 3s;

}  // namespace nimbara
