// The classes in which the report counts missed view updates.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "core/ids.h"

namespace nimbara::bench {

enum class ViewTier : std::uint8_t { near, mid, far };

// A miss has the first cause that applies.
enum class MissCause : std::uint8_t {
  absent,          // The client lacked the object.
  late,            // No state with the change arrived within 1 s.
  gateway_switch,  // The client switched between the change and the later state that it got.
  late_step,       // Two steps up to that state were saved less than half a slot apart.
  coalesced,       // The steps were saved evenly, so the feed, the gateway or the link merged them.
};

inline constexpr std::array<std::string_view, 3> view_tier_names{"near", "mid", "far"};
inline constexpr std::array<std::string_view, 5> miss_cause_names{"absent", "late", "switch",
                                                                  "late_step", "coalesced"};
inline constexpr std::size_t miss_category_count = view_tier_names.size() * miss_cause_names.size();

// Returns Sample::category of Series::classified_view_misses.
[[nodiscard]] constexpr std::size_t get_miss_category(ViewTier tier, MissCause cause) {
  return to_number(tier) * miss_cause_names.size() + to_number(cause);
}

}  // namespace nimbara::bench
