#include "operations/console/database.h"

#include <fmt/core.h>

#include "storage/posix_file_system.h"

namespace nimbara::console {
namespace {

namespace fs = std::filesystem;

constexpr int schema_version = 3;

// The service account is random, so that two console directories never share action sequences.
// backup/console_copy.cpp reads and writes these tables too.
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

}  // namespace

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
