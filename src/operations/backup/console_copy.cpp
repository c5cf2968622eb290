#include "operations/backup/console_copy.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "operations/backup/console_table_replay.h"
#include "operations/backup/record_times.h"
#include "operations/console/database.h"
#include "operations/console/table_format.h"
#include "operations/history/database/time_text.h"
#include "protocol/game.pb.h"
#include "storage/files.h"

namespace nimbara::backup {

namespace fs = std::filesystem;
using history::Database;

namespace {

std::string read_service_account(Database& database) {
  history::Statement row = database.prepare("SELECT account FROM service");
  return row.step() ? row.get_bytes(0) : "";
}

// Nothing shows which objects a lost script has changed, but a command names them.
bool may_have_kept_goods(const proto::Action& action, const KeptEffects& effects) {
  const proto::StaffCommand& command = action.staff();
  const bool has_kept_item = std::ranges::count(effects.created_items, command.mint().type_name(),
                                                &KeptEffects::CreatedItem::type_name) > 0;
  return !action.has_staff() || has_kept_item ||
         ((command.has_mint() || command.has_restore()) &&
          (effects.is_incomplete || effects.root_ids.contains(action.target()) ||
           effects.root_ids.contains(command.restore().recipient())));
}

// An action runs in the shard of its actor, so any effect of it has left from there.
bool may_have_lost_sending(ObjectId actor, const history::CityState& state,
                           const KeptEffects& effects) {
  for (std::uint32_t index = 0; const history::CityState::Shard& shard : state.get_shards()) {
    if (shard.authority.get_store().contains(actor))
      return effects.sending_shards.contains(index) || effects.root_ids.contains(to_number(actor));
    ++index;
  }
  return true;
}

struct CopySummary {
  bool is_whole = false;  // Otherwise it has only the changes since the previous copy.
  std::string service_account;
  std::int64_t last_operation_id = 0;
  std::int64_t last_operation_time_us = 0;
};

// Returns the default values if `path` does not exist.
CopySummary summarize_copy(const storage::Path& path) {
  if (!fs::exists(path)) return {};
  Database copy(path, Database::Access::create);
  return {
      copy.query_integer("SELECT count(*) FROM sqlite_schema WHERE name = 'final_operation'") == 0,
      read_service_account(copy), copy.query_integer("SELECT max(id) FROM operations"),
      copy.query_integer("SELECT time_us FROM operations ORDER BY id DESC LIMIT 1")};
}

// An older database that was reinstated reuses the ids of the operations that it lacks.
bool has_last_operation(const storage::Path& path, const CopySummary& earlier) {
  return earlier.last_operation_id == 0 ||
         Database(path, Database::Access::create)
                 .query_integer(fmt::format("SELECT time_us FROM operations WHERE id = {}",
                                            earlier.last_operation_id)) ==
             earlier.last_operation_time_us;
}

bool is_same_cluster(const BackupReader& file, const proto::BackupManifest& manifest) {
  return file.get_manifest().shards(0).log_id() == manifest.shards(0).log_id();
}

bool has_other_database(const BackupReader& file, const std::string& service_account) {
  const std::string& account = file.get_manifest().console_account();
  return !account.empty() && !service_account.empty() && account != service_account;
}

std::string describe_damaged_copy(const BackupReader& file, const history::DatabaseError& error) {
  return fmt::format("the console's database in {} is damaged: {}", file.get_path().string(),
                     error.what());
}

// Throws an error that is not the copy's.
void report_damaged_copy(const BackupReader& file, const history::DatabaseError& error) {
  if (error.is_resource_error()) throw error;
  spdlog::warn("{}", describe_damaged_copy(file, error));
}

// An operation without a known result may have been applied.
void read_withdrawals(Database& database, std::int64_t previous_restore_id, SavedAccess& access) {
  history::Statement rows = database.prepare(R"(
    SELECT command, arguments ->> 'name', action,
      id > (SELECT coalesce(min(id), ?1) FROM operations WHERE command = 'restore' AND id > ?1),
      coalesce(arguments -> 'actions', '[]'), coalesce(arguments -> 'events', '[]'), id,
      coalesce(arguments -> 'endpoints', '[]')
    FROM operations
    WHERE command IN ('add', 'revoke', 'scope', 'allowlist')
      AND coalesce(result, 'UNKNOWN') IN ('OK', 'UNKNOWN'))");
  rows.bind(previous_restore_id);
  for (proto::Action action; rows.step();) {
    const std::string command = rows.get_bytes(0);
    const bool is_later = rows.get_integer<bool>(3);
    if (command == "add" || command == "scope") {
      access.scope_operations[rows.get_bytes(1)][rows.get_integer(6)] = {
          {nlohmann::json::parse(rows.get_bytes(4)), nlohmann::json::parse(rows.get_bytes(5)),
           nlohmann::json::parse(rows.get_bytes(7))},
          is_later && command == "scope"};
    } else if (is_later && command == "revoke") {
      access.revoked_member_names.insert(rows.get_bytes(1));
    } else if (is_later && action.ParseFromString(rows.get_bytes(2)) &&
               !action.staff().allowlist().is_enabled()) {
      access.allowlist_removals.insert(ObjectId{action.target()});
    }
  }
}

AllowlistOperations query_allowlist_operations(Database& database) {
  history::Statement rows = database.prepare(R"(
    SELECT id, time_us, action, result IS 'OK' FROM operations
    WHERE command = 'allowlist' AND coalesce(result, 'UNKNOWN') IN ('OK', 'UNKNOWN') ORDER BY id)");
  AllowlistOperations operations;
  for (proto::Action action; rows.step();) {
    if (!action.ParseFromString(rows.get_bytes(2)) || action.target() == 0) continue;
    operations[ObjectId{action.target()}] = {
        rows.get_integer(0), rows.get_integer(1),
        action.staff().allowlist().is_enabled() && rows.get_integer<bool>(3)};
  }
  return operations;
}

void read_ban_operations(Database& database, SavedAccess& access) {
  history::Statement rows = database.prepare(R"(
    SELECT id, time_us, action FROM operations
    WHERE command IN ('ban', 'unban') AND coalesce(result, 'UNKNOWN') IN ('OK', 'UNKNOWN'))");
  for (proto::Action action; rows.step();) {
    if (!action.ParseFromString(rows.get_bytes(2))) continue;
    access.ban_operations[ObjectId{action.target()}].insert(
        {rows.get_integer(0), rows.get_integer(1), action.staff().ban().expiry_wall_time_us()});
  }
}

}  // namespace

ConsoleImporter::ConsoleImporter(storage::FileSystem& file_system,
                                 const storage::Path& console_directory)
    : file_system_(file_system),
      database_file_(console::get_database_file(console_directory)),
      copy_path_(storage::make_temporary_path(database_file_)) {}

void ConsoleImporter::add_block(const proto::BackupBlock& block) {
  if (!block.has_console()) return;
  if (!copy_) {
    file_system_.create_directory(copy_path_.parent_path());
    fs::permissions(copy_path_.parent_path(), fs::perms::owner_all);
    copy_ = file_system_.open_file(copy_path_, storage::OpenMode::create);
  }
  copy_->write_at(copy_->get_size(), block.console());
}

void ConsoleImporter::finish_file(const BackupReader& file) {
  last_file_ = file;
  if (copy_ && try_merge_copy(file)) last_copy_file_ = file;
}

bool ConsoleImporter::try_merge_copy(const BackupReader& file) {
  try {
    Database(copy_path_, Database::Access::create).check_pages();
    if (summarize_copy(copy_path_).is_whole) {
      std::exchange(copy_, nullptr)->sync();
      file_system_.rename_file(copy_path_, database_file_);
      file_system_.sync_directory(database_file_.parent_path());
      has_skipped_copy_ = false;
    } else if (!has_skipped_copy_ && fs::exists(database_file_)) {
      merge_changes();
    } else {
      has_skipped_copy_ = true;
    }
  } catch (const history::DatabaseError& error) {
    report_damaged_copy(file, error);
    has_skipped_copy_ = true;
  }
  discard_copy();
  return !has_skipped_copy_;
}

void ConsoleImporter::discard_copy() {
  copy_.reset();
  fs::remove(copy_path_);
}

void ConsoleImporter::merge_changes() {
  attach_copy().execute(R"(
    BEGIN;
    DELETE FROM main.members;
    INSERT INTO main.members SELECT * FROM copy.members;
    UPDATE main.service SET account = (SELECT account FROM copy.service);
    DELETE FROM main.operations WHERE id > (SELECT id FROM copy.final_operation);
    INSERT INTO main.operations SELECT * FROM copy.operations;
    COMMIT)");
}

void ConsoleImporter::import_earlier_copy(const std::vector<BackupChain>& chains,
                                          const BackupReader& last_file) {
  for (const BackupChain& chain : chains | std::views::reverse) {
    if (fs::exists(database_file_)) break;
    if (!is_same_cluster(chain.files.front(), last_file.get_manifest())) continue;
    try {
      for (const BackupReader& file : chain.files) {
        if (file.get_path() >= last_file.get_path()) break;
        add_blocks(file);
        finish_file(file);
      }
    } catch (const storage::DamageError& error) {
      spdlog::warn("{}", error.what());
    }
  }
}

bool ConsoleImporter::import_later_copy(const BackupReader& file) {
  if (file.get_manifest().console_account().empty()) return false;
  const CopySummary imported = summarize_copy(database_file_);
  if (has_other_database(file, imported.service_account)) return false;
  try {
    add_blocks(file);
    if (copy_ && summarize_copy(copy_path_).is_whole && has_last_operation(copy_path_, imported)) {
      finish_file(file);
      return !has_skipped_copy_;
    }
  } catch (const storage::DamageError& error) {
    spdlog::warn("{}", error.what());
  } catch (const history::DatabaseError& error) {
    report_damaged_copy(file, error);
  }
  discard_copy();
  return false;
}

void ConsoleImporter::import_table(const ConsoleTable& table) {
  fs::remove(database_file_);
  Database database = console::open_database(database_file_.parent_path());
  console::load_table(database, table);
}

void ConsoleImporter::import_nearest_copy(const std::vector<BackupChain>& chains) {
  if (!last_file_) return;
  const BackupReader cut_file = *last_file_;
  bool is_current = last_copy_file_ && last_copy_file_->get_path() == cut_file.get_path();
  import_earlier_copy(chains, cut_file);
  std::vector<std::span<const BackupReader>> earlier_prefixes;  // The prefixes of the chains.
  for (const BackupChain& chain : chains) {
    for (const BackupReader& file : chain.files) {
      if (!is_same_cluster(file, cut_file.get_manifest())) break;
      if (file.get_path() <= cut_file.get_path()) {
        earlier_prefixes.emplace_back(chain.files.data(), &file + 1);
      } else if (!is_current) {
        is_current = import_later_copy(file);
      }
    }
  }
  if (!is_current && last_copy_file_) {
    spdlog::warn(
        "the last copy of the console's database is of {}; later members, operations and "
        "idempotency keys are missing",
        history::format_time(last_copy_file_->get_manifest().end_time_us()));
  }
  const std::string account = read_console_account();
  for (const auto files : earlier_prefixes | std::views::reverse) {
    if (!has_other_database(files.back(), account)) continue;
    spdlog::warn(
        "the console's database was replaced after {}; only a restore to that time has the former "
        "members, operations and idempotency keys",
        history::format_time(read_complete_time_us(files)));
    break;
  }
}

std::string ConsoleImporter::read_console_account() const {
  return summarize_copy(database_file_).service_account;
}

void ConsoleImporter::detach_kept_commands(const history::CityState& state,
                                           const KeptEffects& effects) {
  Database database(database_file_, Database::Access::create);
  for (proto::MessagePayload payload; const std::string& bytes : effects.payloads) {
    if (!payload.ParseFromString(bytes) || payload.staff().actor() == 0) continue;
    const ObjectId actor{payload.staff().actor()};
    if (payload.staff().action_sequence() <= state.get_last_action_sequence(actor)) continue;
    database
        .prepare(
            "UPDATE operations SET actor = 0 WHERE actor = ? AND action_sequence = ? AND "
            "result IS NOT 'ROLLED_BACK'")
        .run(actor, payload.staff().action_sequence());
  }
  if (effects.sending_shards.empty()) return;
  std::vector<std::int64_t> ids;
  for (auto rows = database.prepare("SELECT id, actor, action_sequence, action FROM operations "
                                    "WHERE actor != 0 AND coalesce(result, 'OK') = 'OK'");
       rows.step();) {
    const auto actor = rows.get_integer<ObjectId>(1);
    if (rows.get_integer<std::uint64_t>(2) <= state.get_last_action_sequence(actor) ||
        !may_have_lost_sending(actor, state, effects))
      continue;
    proto::Action action;
    if (!action.ParseFromString(rows.get_bytes(3)) || may_have_kept_goods(action, effects))
      ids.push_back(rows.get_integer<std::int64_t>(0));
  }
  if (ids.empty()) return;
  database
      .prepare(
          "UPDATE operations SET actor = 0, result = 'UNKNOWN' WHERE id IN "
          "(SELECT value FROM json_each(?))")
      .run(nlohmann::json(ids).dump());
  spdlog::warn(
      "the actions of the operations {} are lost, but another district may have kept their "
      "effects; they have the result UNKNOWN, and keep their idempotency keys",
      fmt::join(ids, ", "));
}

void ConsoleImporter::roll_back_operations(const history::CityState& state) {
  if (!fs::exists(database_file_)) return;
  Database database(database_file_, Database::Access::create);
  std::vector<ObjectId> actors;
  for (auto rows = database.prepare("SELECT DISTINCT actor FROM operations WHERE actor != 0");
       rows.step();) {
    actors.push_back(rows.get_integer<ObjectId>(0));
  }
  for (const ObjectId actor : actors) {
    database
        .prepare(
            "UPDATE operations SET result = 'ROLLED_BACK', idempotency_key = NULL, detail = NULL, "
            "object = NULL WHERE actor = ? AND action_sequence > ?")
        .run(actor, state.get_last_action_sequence(actor));
  }
  const nlohmann::json commands = state.list_running_commands();
  database
      .prepare(
          "UPDATE operations SET result = NULL, is_accepted = 1 WHERE result != 'ROLLED_BACK' AND "
          "(actor, action_sequence) IN (SELECT value ->> 0, value ->> 1 FROM json_each(?))")
      .run(commands.dump());
}

void ConsoleImporter::skip_operation_ids() {
  if (!fs::exists(database_file_)) return;
  // A console saves less than one operation per millisecond on average.
  Database(database_file_, Database::Access::create)
      .prepare(
          "INSERT INTO operations (id, time_us, staff_name, command, arguments, result) "
          "SELECT max(coalesce(max(id), 0) + 1, ?1 / 1000), ?1, 'local:restore', 'restore', '{}', "
          "'OK' "
          "FROM operations")
      .run(history::to_time_us(WallTime::clock::now()));
}

void ConsoleImporter::add_blocks(const BackupReader& file) {
  try {
    file.read_blocks([&](const proto::BackupBlock& block) { add_block(block); });
  } catch (const storage::DamageError&) {
    discard_copy();
    throw;
  }
}

void ConsoleImporter::read_saved_access(Database& copy, SavedAccess& access) const {
  access.members = console::read_member_table(copy);
  // The ids of a database that has replaced the restored one start at 1.
  const std::int64_t restore_id = read_previous_restore_id();
  const bool is_replacement = copy.query_integer("SELECT max(id) FROM operations") < restore_id &&
                              read_service_account(copy) != read_console_account();
  read_withdrawals(copy, is_replacement ? 0 : restore_id, access);
  read_ban_operations(copy, access);
  access.allowlist_operations = query_allowlist_operations(copy);
}

std::optional<SavedAccess> ConsoleImporter::read_access(const std::vector<BackupChain>& chains,
                                                        const BackupReader& file) {
  add_blocks(file);
  SavedAccess access;
  if (!std::exchange(copy_, nullptr)) {
    if (file.get_manifest().console_account().empty()) return std::nullopt;
    const ConsoleTable table = replay_console_table(chains, file);
    const storage::Path directory = database_file_.parent_path().parent_path() / "later_console";
    {
      Database copy = console::open_database(directory);
      console::load_table(copy, table);
      read_saved_access(copy, access);
    }
    fs::remove_all(directory);
    access.has_whole_staff_log = true;
    return access;
  }
  access.has_whole_staff_log = file.get_manifest().is_full();
  try {
    Database copy(copy_path_, Database::Access::create);
    // Schema version 1 has no scopes, so it limits none.
    if (copy.prepare("SELECT * FROM members").get_column_count() == 4) {
      copy.execute(R"(
        ALTER TABLE members ADD actions DEFAULT '["*"]';
        ALTER TABLE members ADD events DEFAULT '["*"]')");
    }
    if (copy.prepare("SELECT * FROM members").get_column_count() == 6)
      copy.execute("ALTER TABLE members ADD endpoints DEFAULT '[]'");
    read_saved_access(copy, access);
  } catch (const history::DatabaseError& error) {
    discard_copy();
    if (error.is_resource_error()) throw;
    throw storage::DamageError(describe_damaged_copy(file, error));
  }
  discard_copy();
  return access;
}

bool ConsoleImporter::has_operation(const BanOperation& operation) const {
  return fs::exists(database_file_) &&
         Database(database_file_, Database::Access::create)
                 .query_integer(fmt::format("SELECT count(*) FROM operations WHERE id = {} AND "
                                            "time_us = {} AND result != 'ROLLED_BACK'",
                                            operation.id, operation.time_us)) != 0;
}

AllowlistOperations ConsoleImporter::read_allowlist_operations() const {
  if (!fs::exists(database_file_)) return {};
  Database database(database_file_, Database::Access::create);
  return query_allowlist_operations(database);
}

std::int64_t ConsoleImporter::read_previous_restore_id() const {
  if (!fs::exists(database_file_)) return 0;
  return Database(database_file_, Database::Access::create).query_integer(R"(
    SELECT max(id) FROM operations
    WHERE command = 'restore' AND id < (SELECT max(id) FROM operations))");
}

Database ConsoleImporter::attach_copy() {
  copy_.reset();
  Database database(database_file_, Database::Access::create);
  database.prepare("ATTACH ? AS copy").run(fs::absolute(copy_path_).string());
  return database;
}

}  // namespace nimbara::backup
