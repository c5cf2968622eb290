// The parts of queries that read whole entries.
#pragma once

#include <functional>

#include "operations/history/database/queries.h"
#include "operations/history/database/sqlite.h"

namespace nimbara::history {

class KeyLookup {
 public:
  explicit KeyLookup(Database& database);
  [[nodiscard]] Party make_party(ObjectId id);

 private:
  Statement statement_;
};

// `row` has every column of `entries`.
[[nodiscard]] Entry read_entry(const Statement& row, KeyLookup& keys);
// Reads the remaining rows of such a statement. It stops once
// `has_room`, which gets each entry that is read, returns false.
[[nodiscard]] std::vector<Entry> read_entries(
    Database& database, Statement& rows, const std::function<bool(const Entry&)>& has_room = {});
// Returns the transfer that `mark` names, if the history has it.
[[nodiscard]] std::optional<Entry> find_marked_entry(Database& database, const ReturnMark& mark);
// Returns the value of the column `contents`: [[ID, NAME, TYPE, QUANTITY, BALANCE], ...].
[[nodiscard]] std::optional<std::string> format_contents(const Entry& entry);
[[nodiscard]] std::uint64_t read_last_sequence(Database& database);
[[nodiscard]] std::vector<Gap> read_gap_rows(Database& database);

}  // namespace nimbara::history
