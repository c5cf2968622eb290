#include "operations/backup/history_copy.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "operations/history/database/queries.h"
#include "operations/history/database/schema.h"
#include "operations/history/service/indexer.h"

namespace nimbara::backup {
namespace {

using history::Database;
using history::ShardCursor;

// A running service commits every second, and writes movement every five.
constexpr Duration history_progress_timeout = 10s;
constexpr Duration history_poll_interval = 100ms;

struct Lag {
  std::uint64_t entry_count = 0;
  std::uint64_t movement_entry_count = 0;
  bool operator==(const Lag&) const = default;
};

std::vector<ShardCursor> read_cursors(const storage::Path& database_file,
                                      const proto::BackupManifest& manifest) {
  std::vector<ShardCursor> cursors(manifest.shards_size());
  for (const auto& progress : history::HistoryReader(database_file).read_progress()) {
    const auto shard = static_cast<int>(progress.shard);
    if (shard >= manifest.shards_size() ||
        (progress.log_id != 0 && progress.log_id != manifest.shards(shard).log_id())) {
      throw std::runtime_error(database_file.string() + " is the history of another cluster");
    }
    cursors[shard] = {progress.log_id, progress.log_index, progress.time_us,
                      progress.movement_index};
  }
  return cursors;
}

Lag measure_lag(const std::vector<ShardCursor>& cursors, const proto::BackupManifest& manifest) {
  Lag lag;
  for (int shard = 0; shard < manifest.shards_size(); ++shard) {
    const std::uint64_t index = manifest.shards(shard).start_index();
    lag.entry_count += index - std::min(index, to_number(cursors[shard].log_index));
    lag.movement_entry_count += index - std::min(index, to_number(cursors[shard].movement_index));
  }
  return lag;
}

void wait_for_history(Heartbeat& heartbeat, const storage::Path& database_file,
                      const proto::BackupManifest& manifest) {
  Lag lag = measure_lag(read_cursors(database_file, manifest), manifest);
  Instant deadline = Instant::clock::now() + history_progress_timeout;
  while (lag != Lag{} && Instant::clock::now() < deadline) {
    heartbeat.report_progress();
    std::this_thread::sleep_for(history_poll_interval);
    const Lag previous_lag =
        std::exchange(lag, measure_lag(read_cursors(database_file, manifest), manifest));
    if (lag != previous_lag) deadline = Instant::clock::now() + history_progress_timeout;
  }
  if (lag.entry_count == 0) return;
  spdlog::warn(
      "{} is {} log entries behind and is not advancing; is `nimbara console` running? The world "
      "is backed up in full, but a restored history may have a gap",
      database_file.string(), lag.entry_count);
}

HistoryCopy::Result copy_history(Heartbeat& heartbeat, const storage::Path& database_file,
                                 const storage::Path& destination,
                                 const proto::BackupManifest& manifest) {
  if (!std::filesystem::exists(database_file)) return {};
  wait_for_history(heartbeat, database_file, manifest);
  history::open_for_reading(database_file).copy_to(destination, [&] {
    heartbeat.report_progress();
  });
  Database copy(destination, Database::Access::create);
  copy.execute("PRAGMA journal_mode = OFF");  // A reader of a write-ahead log would leave files.
  std::vector<ShardCursor> cursors = read_cursors(destination, manifest);
  heartbeat.suspend_timeout();
  try {
    copy.check_pages();
  } catch (const history::DatabaseError& error) {
    throw std::runtime_error(
        fmt::format("the copy of {} is damaged: {}", database_file.string(), error.what()));
  }
  heartbeat.report_progress();
  const bool is_behind = measure_lag(cursors, manifest) != Lag{};
  return {.has_database = true, .is_behind = is_behind, .cursors = std::move(cursors)};
}

}  // namespace

HistoryCopy::HistoryCopy(storage::FileSystem& file_system, WatchedThread& thread,
                         storage::Path database_file, storage::Path temporary_path,
                         const proto::BackupManifest& manifest)
    : file_system_(file_system),
      thread_(thread),
      database_file_(std::move(database_file)),
      temporary_path_(std::move(temporary_path)) {
  thread_.start_task([result = result_, source = database_file_, destination = temporary_path_,
                      manifest](Heartbeat& heartbeat) {
    create_private_file(destination);
    *result = copy_history(heartbeat, source, destination, manifest);
  });
}

HistoryCopy::~HistoryCopy() {
  thread_.cancel_task();
  std::error_code ignored_error;
  std::filesystem::remove(temporary_path_, ignored_error);
}

void HistoryCopy::add_record_time(ShardId shard, std::int64_t time_us) {
  record_times_us_[shard].push_back(time_us);
}

bool HistoryCopy::is_copied() {
  if (!file_ && thread_.wait_for_task({}))
    file_ = file_system_.open_file(temporary_path_, storage::OpenMode::read);
  return file_ != nullptr;
}

void HistoryCopy::check_cursors(history::CityState& state) const {
  for (ShardId shard{}; const ShardCursor& cursor : result_->cursors) {
    const history::CityState::Shard& log = state.get_shard(shard);
    // The number of entries after the cursor's. It wraps around for a cursor beyond the log.
    const std::uint64_t later_count = to_number(log.get_index()) - to_number(cursor.log_index);
    const auto times_us = record_times_us_.find(shard);
    const std::int64_t time_us =
        times_us != record_times_us_.end() && later_count < times_us->second.size()
            ? times_us->second[times_us->second.size() - 1 - later_count]
            : 0;
    if (cursor.log_index > log.get_index() ||
        (time_us != 0
             ? time_us != cursor.time_us
             : history::is_cursor_replaced(cursor, {}, log.authority.get_metadata().lineage))) {
      throw std::runtime_error(fmt::format(
          "{} has entry {} of shard {}, which a forced recovery has lost; move the history "
          "directory away",
          database_file_.string(), to_number(cursor.log_index), to_number(shard)));
    }
    shard = get_successor(shard);
  }
}

bool HistoryCopy::write_next_block(BackupWriter& writer) {
  std::string bytes = file_->read_at(offset_, block_byte_count);
  if (bytes.empty()) return false;
  offset_ += bytes.size();
  writer.add_history(std::move(bytes));
  return true;
}

void extract_history(storage::FileSystem& file_system, const BackupReader& full_file,
                     const storage::Path& history_directory) {
  file_system.create_directory(history_directory);
  const auto database = file_system.open_file(history::get_database_file(history_directory),
                                              storage::OpenMode::create);
  std::uint64_t offset = 0;
  full_file.read_blocks([&](const proto::BackupBlock& block) {
    database->write_at(offset, block.history());
    offset += block.history().size();
  });
  database->sync();
  if (offset == 0) return;
  history::Database(history::get_database_file(history_directory),
                    history::Database::Access::create)
      .check_pages();
}

}  // namespace nimbara::backup
