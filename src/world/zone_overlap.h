// Bounds the zone changes of one step, which must fit in their character's server section.
#pragma once

#include "protocol/content.pb.h"

namespace nimbara::world {

inline constexpr int max_overlapping_zone_count = 128;

// Returns a zone with a point that is in more than max_overlapping_zone_count zones, or nullptr.
[[nodiscard]] const proto::Zone* find_excess_zone(const proto::Content& content);

}  // namespace nimbara::world
