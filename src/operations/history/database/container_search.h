// Finds the transfers of the large containers that an item was in.
//
// One row of `participants` for each content would let one player's moves outpace the service. So
// such a transfer has a single marker row, and a query follows the item's holders instead.
#pragma once

#include <set>

#include "operations/history/database/queries.h"
#include "operations/history/database/sqlite.h"

namespace nimbara::history {

inline constexpr std::size_t max_listed_content_count = 128;
// The participant of each transfer that has more contents.
inline constexpr ObjectId unlisted_contents_marker{};

// Adds those transfers to `sequences`, and keeps its highest `query.limit` elements.
void add_container_transfers(Database& database, const ObjectQuery& query,
                             std::set<std::uint64_t>& sequences);

}  // namespace nimbara::history
