// The parts of queries that read whole entries.
#pragma once

#include <functional>

#include "history/queries.h"
#include "history/sqlite.h"

namespace nimbara::history {

class KeyLookup {
 public:
  explicit KeyLookup(Database& database);
  [[nodiscard]] Party make_party(ObjectId id);

 private:
  Statement statement_;
};

// Reads the remaining rows of a statement that selects every column of `entries`. It stops once
// `has_room`, which gets each entry that is read, returns false.
[[nodiscard]] std::vector<Entry> read_entries(
    Database& database, Statement& rows, const std::function<bool(const Entry&)>& has_room = {});
// Returns the value of the column `depositors`: [[ID, QUANTITY], ...], or NULL for none.
[[nodiscard]] std::optional<std::string> format_depositors(const std::vector<Deposit>& deposits);
// Returns the value of the column `content_digests`: [[ID, DIGEST], ...], or NULL for none.
[[nodiscard]] std::optional<std::string> format_content_digests(const Entry& entry);
[[nodiscard]] std::vector<Gap> read_gap_rows(Database& database);

}  // namespace nimbara::history
