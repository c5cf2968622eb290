// Releases before 0.5.0 recorded no entry for the goods of new characters, placements and imports.
#pragma once

#include "operations/history/database/entry.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/follower/city_state.h"

namespace nimbara::history {

// Returns a `transfer.mint` with the cash and units that `city` has beyond the totals of
// `database`, without its log position and time. Both are at the same consistent cut. Returns no
// value if the totals agree, or if a gap may explain the difference.
[[nodiscard]] std::optional<Entry> compute_opening_totals(Database& database,
                                                          const CityState& city);

}  // namespace nimbara::history
