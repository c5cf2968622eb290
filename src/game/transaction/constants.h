// Parameters and limits of the built-in game. docs/reference/game.md lists them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/time.h"

namespace nimbara::game {

inline constexpr std::uint32_t max_walking_speed_mm_per_s = 8'000;
inline constexpr std::uint32_t max_driving_speed_mm_per_s = 60'000;
inline constexpr double max_altitude_m = 1'000;
// A closed door blocks a square of this side around its position, up to door_height_m above it.
// PublicState.door_width_mm replaces the side that is across its heading.
inline constexpr double door_width_m = 1;
inline constexpr double max_door_width_m = 16;
inline constexpr double door_height_m = 3;

inline constexpr std::uint32_t default_seat_count = 4;
inline constexpr std::uint32_t max_seat_count = 256;
inline constexpr std::size_t max_name_byte_count = 128;
inline constexpr std::size_t max_waypoint_count = 512;
inline constexpr std::size_t max_action_byte_count = 16'384;
inline constexpr std::int64_t max_cash_amount = 1'000'000'000'000;  // A created price or balance.
inline constexpr std::uint32_t max_script_cost_us = 1'000'000;
inline constexpr std::size_t max_chat_byte_count = 512;  // Also of an announcement or a reason.
inline constexpr std::size_t max_membership_count = 32;  // Channels per character.
inline constexpr std::uint32_t chat_radius_m = 20;
inline constexpr std::uint32_t default_max_health = 100;

struct OfferLimit {
  std::size_t offer_count = 0;
  std::size_t byte_count = 0;
};
// It leaves room in the controller state for the custom fields.
inline constexpr OfferLimit recipient_offer_limit{64, 7'168};
inline constexpr OfferLimit sender_offer_limit{8, 3'072};  // For one recipient.

inline constexpr Duration chat_interval = 1s;
inline constexpr int chat_burst_count = 5;
inline constexpr Duration attack_interval = 500ms;  // Unless the weapon has its own.
inline constexpr Duration max_attack_interval = 60s;
inline constexpr Duration default_rewind_duration = 500ms;
inline constexpr Duration max_rewind_duration = 1s;
inline constexpr int attack_burst_count = 2;  // Absorbs the jitter of a client that keeps the rate.
inline constexpr Duration respawn_delay = 30s;
// A reported position that takes longer to reach at the speed limit is ignored.
inline constexpr Duration max_report_lead = 2s;
inline constexpr Duration trade_offer_timeout = 30s;
inline constexpr Duration momentum_duration = 2s;
// A character without input is logged out. A session must survive 30 s offline, which start up to
// 5 s after its last keep-alive. A client's backoff and its browser may each delay a redial by 5 s.
inline constexpr Duration input_timeout = 45s;
inline constexpr std::uint32_t move_timeout_step_count = 100;

}  // namespace nimbara::game
