// The console's database in shard 0's ConsoleTable. The log has the durable copy; console.sqlite
// indexes it, and has an outbox of the keys that it has changed since.
//
//   Key                       Value
//   "c"                       The latest challenge of a standby, a random text
//   "e" + character           A row of `erasures`
//   "h"                       The Head, as JSON
//   "m" + name                A row of `members`
//   "o" + 16 hex digits (id)  A row of `operations`
//   "s"                       The row of `service`
//   "w" + name                A row of `webhooks`
//
// A row is a CBOR array of its columns, in the order of database.cpp.
#pragma once

#include <optional>
#include <set>

#include "authority/state/console_table.h"
#include "operations/history/database/sqlite.h"

namespace nimbara::console {

inline constexpr auto head_key = "h";
inline constexpr auto challenge_key = "c";

// Identifies the rows of a table.
struct TableVersion {
  std::string lineage;        // Random; a restore starts a new one.
  std::int64_t sequence = 0;  // Counts the changes of the rows.
  std::string writer;         // The Head::nonce of the last change.

  bool operator==(const TableVersion&) const = default;
};

// Every change of a row replaces the head and expects the previous one, which fences each console
// but the primary.
struct Head {
  TableVersion version;
  std::string primary_name;  // "HOST:DIRECTORY"; empty until a console has started.
  std::string primary_url;
  std::string nonce;              // New at each takeover.
  std::int64_t change_count = 0;  // Of the head, so no two heads are equal.
};

[[nodiscard]] std::string encode_head(const Head& head);
// Returns no value for "".
[[nodiscard]] std::optional<Head> decode_head(const std::string& value);
[[nodiscard]] inline bool has_head(const ConsoleTable& table) {
  return table.get_pages().contains(head_key);
}
[[nodiscard]] std::string make_operation_key(std::int64_t id);
[[nodiscard]] std::optional<std::int64_t> find_operation_id(const std::string& key);
// Returns "" for a table without a head.
[[nodiscard]] std::string read_service_account(const ConsoleTable& table);
[[nodiscard]] bool has_members_or_idempotency_keys(const ConsoleTable& table);

// Returns the value that the table should have at `key`.
[[nodiscard]] std::string read_row(history::Database& database, const std::string& key);
// Returns the keys of the rows that differ, or that only one side has.
[[nodiscard]] std::set<std::string> list_different_keys(history::Database& database,
                                                        const ConsoleTable& table);
// Returns a superset of the keys whose rows differ. It reads only the pages that are not shared.
[[nodiscard]] std::set<std::string> list_changed_keys(const ConsoleTable& earlier,
                                                      const ConsoleTable& later);
// Copies the rows of `keys` from `table`, adopts its version, and empties the outbox. Call it in a
// transaction.
void load_rows(history::Database& database, const ConsoleTable& table,
               const std::set<std::string>& keys);
// Makes the database a copy of `table`.
void load_table(history::Database& database, const ConsoleTable& table);
// For a restore: returns the rows as a table of a new lineage, of which the database is then a
// copy.
[[nodiscard]] ConsoleTable export_table(history::Database& database);

// The version of the database's last proposal, or of the table that it has loaded.
[[nodiscard]] TableVersion read_version(history::Database& database);
void write_version(history::Database& database, const TableVersion& version);

}  // namespace nimbara::console
