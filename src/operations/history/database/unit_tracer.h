// Suggests where the units of a transfer are, after later moves, splits and merges.
//
// Units have no ids, so each stack counts as a queue: units join at its back, and leave from its
// front. A staff return of the transfer takes the traced units first, and a withdrawal from a stash
// the player's own deposits. That order is a convention and no fact, so no return follows it
// without a confirmation.
#pragma once

#include <map>
#include <set>

#include "operations/history/database/entry.h"
#include "operations/history/database/sqlite.h"

namespace nimbara::history {

inline constexpr std::size_t max_traced_entry_count = 100'000;

struct UnitTrace {
  // For each stack that has had traced units, those that it still has. Units leave the trace when
  // they are destroyed, reach the player who lost them, or are returned.
  std::map<ObjectId, std::int64_t> unit_counts;
  // For each root, the entries that have brought it traced units.
  std::map<ObjectId, std::set<std::uint64_t>> arrival_sequences;
  bool is_incomplete = false;  // The trace has ended at `max_entry_count`.
};

// Follows the item of `transfer` and its recorded contents, which `player` has lost.
[[nodiscard]] UnitTrace trace_units(Database& database, const Entry& transfer, ObjectId player,
                                    std::size_t max_entry_count = max_traced_entry_count);

}  // namespace nimbara::history
