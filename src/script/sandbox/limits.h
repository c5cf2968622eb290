// The limits of scripts. docs/reference/limits.md lists them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/time.h"

namespace nimbara::script {

struct Budget {
  // Library and API calls are charged in instructions too, in proportion to their work.
  std::int64_t instruction_count = 0;
  // Freed memory counts, so that the verdict does not depend on the garbage collector.
  std::int64_t allocated_byte_count = 0;
  // Some single instructions take hundreds of microseconds, such as a comparison of long strings.
  // Only code that repeats those reaches this limit first (journal/script-sandbox.md).
  Duration cpu_time{};
};

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr int sanitizer_slowdown = 20;
#else
inline constexpr int sanitizer_slowdown = 1;
#endif

inline constexpr Budget handler_budget{1'000'000, 16 << 20, 100ms * sanitizer_slowdown};
// For all scripts together.
inline constexpr Budget load_budget{20'000'000, 64 << 20, 2s * sanitizer_slowdown};
// A node must load what `validate` has accepted on a faster machine.
inline constexpr Budget node_load_budget{
    load_budget.instruction_count, load_budget.allocated_byte_count, load_budget.cpu_time * 15};

inline constexpr std::size_t max_string_byte_count = 65'536;
inline constexpr int max_value_depth = 16;
inline constexpr std::size_t max_value_byte_count = 8'192;  // Serialized.
// With the fields, these leave room in a state section for the built-in rules.
inline constexpr std::size_t max_timer_byte_count = 4'096;
inline constexpr int max_creation_name_count = 32;  // For one type.
inline constexpr std::size_t max_creation_name_byte_count = 32;
inline constexpr int max_unfinished_claim_count = 16;
inline constexpr int max_incapacitation_call_count = 16;
inline constexpr int max_violation_call_count = 4;
inline constexpr int max_staff_return_call_count = 16;
inline constexpr std::size_t max_return_call_byte_count = 8'192;
// Beyond it, queued logins and zone changes keep their order only per zone.
inline constexpr std::size_t max_ordered_change_byte_count = 6'144;

// For failed timers and kept calls.
inline constexpr Duration min_retry_delay = 1s;
inline constexpr Duration max_retry_delay = 1h;
// The script_error events that one node saves for one handler, unless it is an action's.
inline constexpr Duration error_event_interval = 6s;
inline constexpr int error_event_burst_count = 10;

inline constexpr std::size_t max_party_count = 64;  // Roots that one handler reads.
inline constexpr int max_event_count = 256;
inline constexpr std::size_t max_change_byte_count = std::size_t{1} << 20U;
inline constexpr double max_nearby_radius_m = 128;
inline constexpr double max_timer_delay_s = 1e9;

}  // namespace nimbara::script
