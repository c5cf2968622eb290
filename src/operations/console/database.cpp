#include "operations/console/database.h"

#include <fmt/core.h>

#include "storage/posix_file_system.h"

namespace nimbara::console {
namespace {

namespace fs = std::filesystem;

constexpr int schema_version = 3;

// The service account is random, so that two unrelated databases never share action sequences.
// The log stores the columns of replicated_tables by position.
constexpr auto version_1_tables = R"(
CREATE TABLE members (
  name TEXT PRIMARY KEY, role TEXT NOT NULL, token_hash BLOB NOT NULL UNIQUE,
  time_us INTEGER NOT NULL);
CREATE TABLE operations (
  id INTEGER PRIMARY KEY, time_us INTEGER NOT NULL, staff_name TEXT NOT NULL,
  command TEXT NOT NULL, arguments TEXT NOT NULL, idempotency_key TEXT,
  actor INTEGER, action_sequence INTEGER, action BLOB, is_accepted INTEGER NOT NULL DEFAULT 0,
  result TEXT, detail TEXT, object INTEGER);
CREATE UNIQUE INDEX operations_by_key ON operations (staff_name, idempotency_key);
CREATE INDEX operations_by_command ON operations (command);
CREATE INDEX operations_by_time ON operations (command, time_us);
CREATE INDEX pending_operations ON operations (action_sequence) WHERE result IS NULL;
CREATE TABLE service (account TEXT NOT NULL);
INSERT INTO service VALUES ('console:' || lower(hex(randomblob(6))));
PRAGMA user_version = 1;
)";

// An integration keeps the actions that it has run. Nothing shows which events it has read.
constexpr auto version_2_changes = R"(
ALTER TABLE members ADD actions TEXT NOT NULL DEFAULT '[]';
ALTER TABLE members ADD events TEXT NOT NULL DEFAULT '[]';
UPDATE members SET actions = (
  SELECT json_group_array(DISTINCT arguments ->> 'action') FROM operations
  WHERE staff_name = members.name AND command = 'invoke' AND result = 'OK')
WHERE role = 'integration';
PRAGMA user_version = 2;
)";

constexpr auto version_3_changes = R"(
ALTER TABLE members ADD endpoints TEXT NOT NULL DEFAULT '[]';
PRAGMA user_version = 3;
)";

// `outbox` has the keys of the rows that the log may lack, or '' for a renewal of the head.
// `is_migrating` marks rows of an earlier release, of which the log has no copy yet.
constexpr auto replication_tables = R"(
CREATE TABLE erasures (
  character TEXT PRIMARY KEY, id INTEGER NOT NULL, account_checksum INTEGER NOT NULL,
  city_start_us INTEGER NOT NULL, account_hash INTEGER NOT NULL, time_us INTEGER NOT NULL);
CREATE TABLE webhooks (name TEXT PRIMARY KEY, state TEXT NOT NULL);
CREATE TABLE outbox (position INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT NOT NULL);
CREATE TABLE replication (
  lineage TEXT NOT NULL, sequence INTEGER NOT NULL, writer TEXT NOT NULL,
  is_migrating INTEGER NOT NULL, other_primary TEXT NOT NULL, drop_count INTEGER NOT NULL);
INSERT INTO replication VALUES (
  '', 0, '', EXISTS (SELECT 1 FROM members) OR EXISTS (SELECT 1 FROM operations), '', 0);
)";

void add_replication_tables(history::Database& database) {
  database.execute(replication_tables);
  for (const ReplicatedTable& table : replicated_tables) {
    for (const std::string_view event : {"INSERT", "UPDATE", "DELETE"}) {
      database.execute(fmt::format(
          "CREATE TRIGGER {0}_{1} AFTER {1} ON {0} BEGIN INSERT INTO outbox (key) VALUES ({2}); "
          "END",
          table.name, event, table.make_key_expression(event == "DELETE" ? "OLD" : "NEW")));
    }
  }
}

}  // namespace

std::string ReplicatedTable::make_key_expression(std::string_view row) const {
  if (prefix == 's') return "'s'";
  return fmt::format("printf('{}{}', {}.{})", prefix, prefix == 'o' ? "%016x" : "%s", row,
                     key_column);
}

history::Database open_database(const fs::path& directory) {
  storage::PosixFileSystem().create_directory(directory);  // SQLite syncs only inside it.
  fs::permissions(directory, fs::perms::owner_all);
  const fs::path file = get_database_file(directory);
  history::Database database(file, history::Database::Access::create);
  database.execute("BEGIN IMMEDIATE");
  if (database.query_integer("SELECT count(*) FROM sqlite_schema") == 0) {
    database.execute(version_1_tables);
  }
  if (database.query_integer("PRAGMA user_version") == 1) database.execute(version_2_changes);
  if (database.query_integer("PRAGMA user_version") == 2) database.execute(version_3_changes);
  if (database.query_integer("PRAGMA user_version") == 3 &&
      database.query_integer("SELECT count(*) FROM sqlite_schema WHERE name = 'outbox'") == 0) {
    add_replication_tables(database);
  }
  database.execute("COMMIT");
  database.enable_write_ahead_log();
  const std::int64_t version = database.query_integer("PRAGMA user_version");
  if (version != schema_version) {
    throw std::runtime_error(fmt::format("{} has schema version {}; this release supports {}",
                                         file.string(), version, schema_version));
  }
  return database;
}

}  // namespace nimbara::console
