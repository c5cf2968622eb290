// Writes the backup of a city of two shards record by record, and runs `nimbara restore` on it.
#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "log_store/dump.h"
#include "operations/backup/console_copy.h"
#include "operations/backup/history_order.h"
#include "operations/console/table_format.h"
#include "operations/history/database/time_text.h"
#include "operations/launcher/deployment.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tests/system/process/command_runner.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::backup {

// Both shards start with the state of AuthorityTest. Times are seconds after start_time_us.
class RestoreTest : public AuthorityTest {
 protected:
  static constexpr std::int64_t start_time_us = 1'700'000'000'000'000;

  RestoreTest() {
    for (const char* district : {"shard: 0 replica_addresses: 'a:1' area { min_x: -2147483648",
                                 "shard: 1 replica_addresses: 'b:1' area { max_x: 2147483647"}) {
      *initial_state.mutable_definition()->add_districts() = parse_text<proto::District>(
          fmt::format("{} min_y: -2147483648 max_y: 2147483647 }}", district));
    }
    file_system.create_directory(get_path("backups"));
  }

  [[nodiscard]] storage::Path get_path(const std::string& name) const {
    return root.get_path() / name;
  }
  [[nodiscard]] static std::string format_time(std::int64_t time_s) {
    return history::format_time(start_time_us + time_s * 1'000'000);
  }
  [[nodiscard]] virtual std::string serialize_state(int shard) const {
    proto::ShardState state = initial_state;
    state.mutable_definition()->set_shard(shard);
    state.set_index(saved_indexes[shard]);
    return state.SerializeAsString();
  }

  proto::Record add_record(int shard, double time_s, proto::Record record) {
    record.set_wall_time_us(start_time_us + std::llround(time_s * 1e6));
    last_times_us_[shard] = record.wall_time_us();
    unsaved_records_.emplace_back(shard, record.SerializeAsString());
    return record;
  }
  // The record makes two entries of the history: a transfer, and the event "paid".
  proto::Record add_payment(int shard, double time_s) {
    if (payment_counts_[shard] == payments_.size()) {
      proto::Record& record = payments_.emplace_back(
          make_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"}));
      proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
      batch.mutable_transactions(0)->add_events()->set_name("paid");
      apply_record(record);
    }
    return add_record(shard, time_s, payments_[payment_counts_[shard]++]);
  }

  storage::Path write_file(bool is_full) {
    if (has_console_table) save_console_table(is_full);
    BackupWriter writer(file_system, get_path("backups/temporary"));
    proto::BackupManifest manifest;
    manifest.set_is_full(is_full);
    for (const int shard : {0, 1}) {
      manifest.add_shards()->set_log_id(first_log_id + shard);
      manifest.mutable_shards(shard)->set_start_index(saved_indexes[shard]);
      if (is_full) writer.add_state(static_cast<ShardId>(shard), serialize_state(shard));
    }
    for (const auto& [shard, bytes] : std::exchange(unsaved_records_, {})) {
      writer.add_entry(static_cast<ShardId>(shard), bytes);
      ++saved_indexes[shard];
    }
    for (const int shard : {0, 1})
      manifest.mutable_shards(shard)->set_end_index(saved_indexes[shard]);
    manifest.set_end_time_us(std::ranges::max(last_times_us_));
    if (add_blocks) add_blocks(writer, manifest);
    if (order) {
      std::ignore = order->export_order(writer);
    }
    if (!has_console_table) add_console_copy(writer, is_full);
    if (has_console_table) writer.set_console_account(console::read_service_account(table_));
    storage::Path path =
        storage::make_numbered_path(get_path("backups"), ++file_count_, backup_extension);
    writer.commit(manifest, path);
    return path;
  }
  // Both files end with a payment in each shard.
  storage::Path write_full_file(double time_s) {
    for (const int shard : {0, 1}) add_payment(shard, time_s);
    return write_file(/*is_full=*/true);
  }
  storage::Path write_increment(double time_s) {
    for (const int shard : {0, 1}) add_payment(shard, time_s);
    return write_file(/*is_full=*/false);
  }
  void damage_first_block(const storage::Path& path) {
    std::string bytes = storage::read_file(file_system, path);
    bytes[24] ^= 1;
    std::ofstream(path) << bytes;
  }

  [[nodiscard]] std::vector<std::string> make_restore_arguments() const {
    return {"restore", get_path("backups"), get_path("new"), "--replica-count",
            "1",       "--without-erasures"};
  }
  CommandResult run_restore(const std::string& time = {}) {
    std::filesystem::remove_all(get_path("new"));
    std::vector<std::string> arguments = make_restore_arguments();
    if (!time.empty()) arguments.insert(arguments.end(), {"--at", time});
    return commands.run_nimbara(arguments);
  }
  // Returns the output.
  std::string restore_backup(const std::string& time = {}) {
    const CommandResult result = run_restore(time);
    if (result.exit_code != 0) throw std::runtime_error(result.output);
    return result.output;
  }
  proto::ShardState read_restored_state(int shard) {
    proto::ShardState state;
    read_dump(file_system, {ClusterDirectory(get_path("new")).get_data_directory(shard)},
              [&](const proto::DumpEntry& entry) { state.MergeFrom(entry.checkpoint()); });
    return state;
  }
  std::vector<std::uint64_t> count_restored_records() {
    return {read_restored_state(0).index() - initial_state.index(),
            read_restored_state(1).index() - initial_state.index()};
  }

  TemporaryDirectory root;
  storage::PosixFileSystem file_system;
  CommandRunner commands;
  proto::ShardState initial_state = authority.take_snapshot().to_proto();
  std::array<std::uint64_t, 2> saved_indexes{initial_state.index(), initial_state.index()};
  std::uint64_t first_log_id = 10;
  bool has_console_table = false;  // Otherwise each file has a copy of the database.
  std::optional<OrderExporter> order;
  std::function<void(BackupWriter&, proto::BackupManifest&)> add_blocks;

 private:
  // Puts the database's rows into the next state, or their changes into the next increment.
  void save_console_table(bool is_full) {
    history::Database database = console::open_database(get_path("console"));
    proto::Record record;
    proto::ChangeConsole& change = *record.mutable_change_console();
    change.set_expected_value(table_.get_value(console::head_key));
    const auto add_write = [&](const std::string& key, const std::string& value) {
      change.add_writes()->set_key(key);
      change.mutable_writes()->rbegin()->set_value(value);
    };
    add_write(console::head_key, console::encode_head({.change_count = file_count_ + 1}));
    for (const std::string& key : console::list_different_keys(database, table_))
      add_write(key, console::read_row(database, key));
    table_.apply_writes(change);
    if (!is_full) {
      record.set_wall_time_us(last_times_us_[0]);
      unsaved_records_.emplace_back(0, record.SerializeAsString());
      return;
    }
    initial_state.clear_console_pages();
    table_.get_pages().visit_pages(
        [&](const MapPage& page) { initial_state.add_console_pages(page.encode_page()); });
  }

  // As release 0.6.0 did: an increment has only the members and the new operations, and a damaged
  // database has no copy.
  void add_console_copy(BackupWriter& writer, bool is_full) try {
    const storage::Path source = console::get_database_file(get_path("console"));
    const storage::Path path = get_path("console.temporary");
    const std::string previous_account = std::exchange(console_account_, "");
    if (!std::filesystem::exists(source)) return;
    std::filesystem::remove(path);
    history::Database(source, history::Database::Access::read).copy_to(path);
    {
      history::Database copy(path, history::Database::Access::create);
      copy.check_pages();
      for (const console::ReplicatedTable& table : console::replicated_tables) {
        for (const char* event : {"INSERT", "UPDATE", "DELETE"})
          copy.execute(fmt::format("DROP TRIGGER {}_{}", table.name, event));
      }
      for (const char* table : {"erasures", "webhooks", "outbox", "replication"})
        copy.execute(fmt::format("DROP TABLE {}", table));
      if (history::Statement row = copy.prepare("SELECT account FROM service"); row.step())
        console_account_ = row.get_bytes(0);
      const std::int64_t final_id =
          std::exchange(final_operation_id_, copy.query_integer("SELECT max(id) FROM operations"));
      if (!is_full && console_account_ == previous_account) {
        copy.execute(
            fmt::format("CREATE TABLE final_operation AS SELECT {0} AS id; DELETE FROM operations "
                        "WHERE id <= {0}",
                        final_id));
      }
    }
    writer.set_console_account(console_account_);
    writer.add_console(storage::read_file(file_system, path));
  } catch (const history::DatabaseError&) {
    console_account_.clear();
  }

  ConsoleTable table_;
  std::string console_account_;  // That of the previous file's copy.
  std::int64_t final_operation_id_ = 0;
  std::vector<proto::Record> payments_;
  std::array<std::size_t, 2> payment_counts_{};
  std::vector<std::pair<int, std::string>> unsaved_records_;
  std::array<std::int64_t, 2> last_times_us_{};
  std::int64_t file_count_ = 0;
};

}  // namespace nimbara::backup
