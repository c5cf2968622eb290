// Follows the units of a transfer through later moves, splits and merges.
//
// Units have no ids, so each stack counts as a queue: units join at its back, and leave from its
// front. Only a staff return takes others, namely those of its transfer. Every trace uses that one
// order, so two transfers lead to the same unit only if both have moved it.
#pragma once

#include <map>

#include "history/entry.h"
#include "history/sqlite.h"

namespace nimbara::history {

inline constexpr std::size_t max_traced_entry_count = 100'000;
inline constexpr int max_trace_depth = 200;

// Indexes of units in a stack or in a transfer.
struct UnitRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;
};

// Returns the units of `transfer` that `owner` has lost: its deposit if the entry has depositors,
// and otherwise all.
[[nodiscard]] UnitRange get_lost_units(const Entry& transfer, ObjectId owner);

// Reads one snapshot of the database. Methods throw std::invalid_argument past a limit.
class UnitTracer {
 public:
  explicit UnitTracer(const std::filesystem::path& database_file);

  [[nodiscard]] std::optional<Entry> find_entry(std::uint64_t sequence);
  // Returns whether a gap may hide a move of the goods of `transfer`, or their return.
  [[nodiscard]] bool has_gap_after(const Entry& transfer);
  // Returns the units, or the cash, that staff returns of `transfer` have delivered.
  [[nodiscard]] std::int64_t count_returned_goods(const Entry& transfer, ObjectId owner);
  // Returns the number of lost units in each stack. It omits those that were destroyed, that have
  // reached `owner` again, or that staff have returned to an earlier owner.
  [[nodiscard]] std::map<ObjectId, std::int64_t> locate_units(const Entry& transfer,
                                                              ObjectId owner);

 private:
  using Ranges = std::vector<UnitRange>;  // Disjoint and ascending.
  using Stacks = std::map<ObjectId, Ranges>;

  // Returns where the units are before the entry `end_sequence`.
  [[nodiscard]] Stacks trace_units(const Entry& transfer, ObjectId owner,
                                   std::uint64_t end_sequence, int depth);
  // Whether `entry` hands its item to a player from whom a return of `transfer` must not take it.
  [[nodiscard]] bool ends_loss(const Entry& entry, const Entry& transfer, ObjectId owner);
  // Returns the entry's mark with the present sequence of its transfer, which a restore may raise.
  [[nodiscard]] std::optional<ReturnMark> resolve_return_mark(const Entry& entry);
  // Returns the units that `entry` takes from its stack.
  [[nodiscard]] Ranges select_removed_units(const Entry& entry, int depth);

  Database database_;
  Statement select_entry_;
  Statement select_next_sequence_;
  std::map<std::uint64_t, Ranges> returned_units_;  // Results of select_removed_units by sequence.
  std::map<std::string, std::uint64_t> marked_sequences_;  // By entry id.
  std::size_t read_entry_count_ = 0;
};

}  // namespace nimbara::history
