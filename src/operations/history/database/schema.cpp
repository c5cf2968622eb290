#include "operations/history/database/schema.h"

#include <fmt/core.h>

#include "core/containers.h"
#include "operations/history/database/entry_rows.h"
#include "operations/history/database/stash_ledger.h"

namespace nimbara::history {
namespace {

constexpr auto version_1_tables = R"(
CREATE TABLE entries (
  sequence INTEGER PRIMARY KEY,
  shard INTEGER NOT NULL, log_id INTEGER NOT NULL, log_index INTEGER NOT NULL,
  ordinal INTEGER NOT NULL, time_us INTEGER NOT NULL, is_transfer INTEGER NOT NULL,
  name TEXT NOT NULL,
  instance INTEGER, x REAL, y REAL, z REAL,
  actor INTEGER, action TEXT, arguments TEXT, payload TEXT, audience TEXT,
  item INTEGER, item_name TEXT, source INTEGER, source_root INTEGER,
  destination INTEGER, destination_root INTEGER,
  balance INTEGER NOT NULL, quantity INTEGER NOT NULL, message INTEGER);
CREATE INDEX entries_by_time ON entries (time_us);
CREATE TABLE participants (
  object INTEGER NOT NULL, sequence INTEGER NOT NULL, time_us INTEGER NOT NULL,
  PRIMARY KEY (object, sequence)) WITHOUT ROWID;
CREATE TABLE keys (
  object INTEGER PRIMARY KEY, key TEXT NOT NULL, time_us INTEGER NOT NULL);
CREATE INDEX keys_by_key ON keys (key, time_us);
CREATE TABLE movement (
  id INTEGER PRIMARY KEY, start_us INTEGER NOT NULL,
  instance INTEGER NOT NULL, cell_x INTEGER NOT NULL, cell_y INTEGER NOT NULL,
  tracks BLOB NOT NULL);
CREATE INDEX movement_by_cell ON movement (instance, cell_x, cell_y, start_us);
CREATE TABLE movement_size (byte_count INTEGER NOT NULL);
INSERT INTO movement_size VALUES (0);
CREATE TABLE gaps (
  shard INTEGER NOT NULL, first_index INTEGER NOT NULL, last_index INTEGER NOT NULL,
  start_us INTEGER NOT NULL, end_us INTEGER NOT NULL);
CREATE TABLE shards (
  shard INTEGER PRIMARY KEY, log_id INTEGER NOT NULL, log_index INTEGER NOT NULL,
  time_us INTEGER NOT NULL, movement_index INTEGER NOT NULL);
CREATE TABLE webhooks (name TEXT PRIMARY KEY, sequence INTEGER NOT NULL);
)";

constexpr auto version_2_changes = R"(
ALTER TABLE entries ADD stack_offset INTEGER;
ALTER TABLE entries ADD depositors TEXT;
CREATE INDEX returns ON entries (payload ->> '$.returned_transfer.id')
  WHERE is_transfer AND payload IS NOT NULL;
CREATE TABLE deposits (
  item INTEGER NOT NULL, depositor INTEGER NOT NULL, quantity INTEGER NOT NULL,
  UNIQUE (item, depositor));
CREATE TABLE event_sources (
  id INTEGER PRIMARY KEY, player INTEGER NOT NULL, name TEXT NOT NULL,
  byte_count INTEGER NOT NULL, dropped_until_us INTEGER, UNIQUE (player, name));
CREATE INDEX event_sources_by_size ON event_sources (byte_count);
CREATE TABLE event_costs (
  source INTEGER NOT NULL, sequence INTEGER NOT NULL, byte_count INTEGER NOT NULL,
  participants TEXT NOT NULL, PRIMARY KEY (source, sequence)) WITHOUT ROWID;
CREATE TABLE last_sequence AS SELECT coalesce(max(sequence), 0) AS sequence FROM entries;
PRAGMA user_version = 2;
)";

constexpr auto version_3_changes = R"(
ALTER TABLE entries ADD fields_digest INTEGER;
ALTER TABLE entries ADD content_digests TEXT;
PRAGMA user_version = 3;
)";

// The columns `depositors`, `fields_digest` and `content_digests` stay, unused: dropping one would
// rewrite every entry.
constexpr auto version_4_changes = R"(
ALTER TABLE entries ADD item_type TEXT;
ALTER TABLE entries ADD contents TEXT;
ALTER TABLE entries ADD transaction_index INTEGER;
DROP TABLE deposits;
CREATE TABLE stash_totals (
  stash INTEGER NOT NULL, is_cash INTEGER NOT NULL, item_name TEXT NOT NULL,
  player INTEGER NOT NULL,
  stored_count INTEGER NOT NULL, taken_count INTEGER NOT NULL, returned_count INTEGER NOT NULL,
  first_deposit_sequence INTEGER, last_sequence INTEGER NOT NULL,
  PRIMARY KEY (stash, is_cash, item_name, player)) WITHOUT ROWID;
CREATE INDEX stash_totals_by_player ON stash_totals (player, stash, first_deposit_sequence);
CREATE INDEX stash_totals_by_sequence ON stash_totals (stash, is_cash, item_name, last_sequence);
CREATE TABLE stash_withdrawals (
  stash INTEGER NOT NULL, sequence INTEGER NOT NULL, time_us INTEGER NOT NULL,
  PRIMARY KEY (stash, sequence)) WITHOUT ROWID;
CREATE TABLE sequence_jumps (
  sequence INTEGER PRIMARY KEY, previous_sequence INTEGER NOT NULL, is_gap INTEGER NOT NULL);
CREATE TABLE failed_nodes (
  id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, time_us INTEGER NOT NULL);
CREATE TABLE erased_characters (object INTEGER PRIMARY KEY, is_purged INTEGER NOT NULL);
PRAGMA user_version = 4;
)";

// Earlier versions charged a transfer's contents to the event budget, which dropped their rows of
// `participants`. They saved no sequence of a dropped event, which precedes its source's other
// ones.
// Their erasures missed data, so the console repeats each.
constexpr auto version_5_changes = R"(
INSERT OR IGNORE INTO participants
  SELECT content.value ->> 0, sequence, time_us FROM entries, json_each(entries.contents) AS content
  WHERE is_transfer AND time_us <= (
    SELECT max(dropped_until_us) FROM event_sources WHERE name GLOB 'transfer.*');
CREATE TEMPORARY TABLE transfer_costs AS
  SELECT event_costs.source, sequence, byte_count FROM event_costs JOIN entries USING (sequence)
  WHERE is_transfer;
UPDATE event_sources SET byte_count = event_sources.byte_count - costs.byte_count
  FROM (SELECT source, sum(byte_count) AS byte_count FROM transfer_costs GROUP BY source) AS costs
  WHERE id = costs.source;
DELETE FROM event_costs WHERE (source, sequence) IN (SELECT source, sequence FROM transfer_costs);
DROP TABLE transfer_costs;
CREATE TABLE IF NOT EXISTS causes (
  id INTEGER PRIMARY KEY, object INTEGER NOT NULL, timer TEXT NOT NULL, player INTEGER NOT NULL,
  UNIQUE (object, timer));
CREATE INDEX IF NOT EXISTS expiring_causes ON causes (id) WHERE timer IN ('message', 'creation');
CREATE TABLE IF NOT EXISTS unchecked_totals AS SELECT sequence FROM last_sequence WHERE sequence > 0;
CREATE TABLE IF NOT EXISTS last_migrated_sequence AS SELECT sequence FROM last_sequence;
UPDATE erased_characters SET is_purged = FALSE;
CREATE TABLE IF NOT EXISTS dropped_ranges (
  source INTEGER PRIMARY KEY, first_sequence INTEGER NOT NULL, last_sequence INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS dropped_ranges_by_end ON dropped_ranges (last_sequence);
INSERT OR IGNORE INTO dropped_ranges
  SELECT id, 1, coalesce(
    (SELECT min(sequence) - 1 FROM event_costs WHERE source = id), (SELECT sequence FROM last_sequence))
  FROM event_sources WHERE dropped_until_us IS NOT NULL AND name NOT GLOB 'transfer.*';
CREATE TABLE IF NOT EXISTS nodes (
  id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, state INTEGER NOT NULL,
  shard INTEGER NOT NULL, time_us INTEGER NOT NULL);
INSERT INTO nodes SELECT id, name, 0, 0, time_us FROM failed_nodes;
DELETE FROM failed_nodes;
PRAGMA user_version = 5;
)";

// A placed stack counts as empty until an entry shows its size.
void fill_stack_offsets(Database& database) {
  HashMap<ObjectId, std::int64_t> stack_sizes;
  Statement page = database.prepare(
      "SELECT * FROM entries WHERE sequence > ? AND item IS NOT NULL ORDER BY sequence LIMIT 1000");
  Statement update = database.prepare("UPDATE entries SET stack_offset = ? WHERE sequence = ?");
  for (std::vector<Entry> entries = read_entries(database, page.bind(0)); !entries.empty();
       entries = read_entries(database, page.bind(entries.back().sequence))) {
    for (Entry& entry : entries) {
      std::int64_t& size = stack_sizes[entry.item.id];
      if (entry.name == "transfer.units") {
        size -= std::min(size, entry.quantity);
        entry.stack_offset = stack_sizes[entry.destination.id];
        stack_sizes[entry.destination.id] += entry.quantity;
      } else if (entry.name == "transfer.delete") {
        stack_sizes.erase(entry.item.id);
      } else {
        size =
            std::max<std::int64_t>(0, entry.quantity + (entry.name == "transfer.mint" ? size : 0));
      }
      if (entry.stack_offset != 0) update.run(entry.stack_offset, entry.sequence);
    }
  }
}

// Entries have no kinds, so a stash is a root that has received a `store` or a recorded deposit.
constexpr auto version_3_stashes = R"(
CREATE TEMPORARY TABLE stashes AS SELECT DISTINCT destination_root FROM entries
  WHERE is_transfer AND destination_root != source_root AND
    (action = 'store' AND source_root = actor OR depositors ->> '$[0][0]' = source_root);
)";

// Earlier versions counted a staff return from a stash as its recipient's withdrawal.
constexpr auto version_5_stashes = R"(
CREATE TEMPORARY TABLE stashes AS
  SELECT stash FROM stash_totals UNION SELECT stash FROM stash_withdrawals;
DELETE FROM stash_totals;
DELETE FROM stash_withdrawals;
)";

// A return without a transfer has no mark, but its delivery has an outcome.
constexpr auto is_staff_return = R"(
name = 'transfer.deliver' AND (payload IS NOT NULL OR EXISTS (
  SELECT 1 FROM entries AS outcome WHERE outcome.time_us = entries.time_us AND
    (outcome.shard, outcome.log_index, outcome.transaction_index, outcome.actor, outcome.name) IS
    (entries.shard, entries.log_index, entries.transaction_index, entries.actor, 'staff_outcome')))
)";

bool has_return_from_stash(Database& database) {
  return database.query_integer(
             fmt::format("SELECT count(*) FROM stash_withdrawals JOIN entries USING (sequence) "
                         "WHERE {}",
                         is_staff_return)) > 0;
}

void replay_stash_entries(Database& database) {
  Statement rows = database.prepare(fmt::format(
      "SELECT *, {}, source_root IN stashes, destination_root IN stashes FROM entries WHERE "
      "source_root IN stashes OR destination_root IN stashes OR "
      "is_transfer AND payload IS NOT NULL ORDER BY sequence",
      is_staff_return));
  StashLedger ledger(database);
  KeyLookup keys(database);
  while (rows.step()) {
    Entry entry = read_entry(rows, keys);
    entry.is_staff_return = rows.get_integer<bool>(rows.get_column_count() - 3);
    entry.is_source_stash = rows.get_integer<bool>(rows.get_column_count() - 2);
    entry.is_destination_stash = rows.get_integer<bool>(rows.get_column_count() - 1);
    ledger.apply_entry(entry, entry.sequence);
  }
}

// `stash_selection` creates the table `stashes`.
void fill_stash_tables(Database& database, const char* stash_selection) {
  database.execute(stash_selection);
  replay_stash_entries(database);
  database.execute("DROP TABLE stashes");
}

std::int64_t read_version(Database& database, const std::filesystem::path& file) {
  const std::int64_t version = database.query_integer("PRAGMA user_version");
  if (version < 1 || version > schema_version) {
    throw std::runtime_error(fmt::format("{} has schema version {}; this release supports 1 to {}",
                                         file.string(), version, schema_version));
  }
  return version;
}

}  // namespace

bool predates_version_4(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return false;
  const std::int64_t version =
      Database(file, Database::Access::create).query_integer("PRAGMA user_version");
  return version > 0 && version < 4;
}

Database open_for_writing(const std::filesystem::path& file) {
  Database database(file, Database::Access::create);
  if (database.query_integer("SELECT count(*) FROM sqlite_schema") == 0) {
    database.execute(fmt::format("BEGIN; {} PRAGMA user_version = 1; COMMIT", version_1_tables));
  }
  const std::int64_t version = read_version(database, file);
  // A commit is synced before a webhook or a consumer can see its sequences.
  database.enable_write_ahead_log();
  database.execute(
      "PRAGMA cache_size = -65536; "
      "PRAGMA wal_autocheckpoint = 8192; PRAGMA journal_size_limit = 67108864");
  if (version == 1) {
    database.execute(fmt::format("BEGIN IMMEDIATE; {}", version_2_changes));
    fill_stack_offsets(database);
    database.execute("COMMIT");
  }
  if (version <= 2) database.execute(fmt::format("BEGIN IMMEDIATE; {} COMMIT", version_3_changes));
  if (version <= 3) {
    database.execute(fmt::format("BEGIN IMMEDIATE; {}", version_4_changes));
    fill_stash_tables(database, version_3_stashes);
    database.execute("COMMIT");
  }
  if (version <= 4) database.execute(fmt::format("BEGIN IMMEDIATE; {} COMMIT", version_5_changes));
  if (version <= 5) {
    database.execute("BEGIN IMMEDIATE");
    if (has_return_from_stash(database)) fill_stash_tables(database, version_5_stashes);
    database.execute("PRAGMA user_version = 6; COMMIT");
  }
  // See feed_cursor.h.
  database.execute(
      "CREATE INDEX IF NOT EXISTS entries_by_shard ON entries (shard); "
      "CREATE INDEX IF NOT EXISTS entries_by_position ON entries (log_id, log_index)");
  return database;
}

Database open_for_reading(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) {
    throw std::runtime_error(fmt::format(
        "{} does not exist; `nimbara up` or `nimbara console` records the history", file.string()));
  }
  Database database(file, Database::Access::read);
  database.execute("BEGIN");
  read_version(database, file);
  return database;
}

}  // namespace nimbara::history
