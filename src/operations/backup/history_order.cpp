#include "operations/backup/history_order.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "operations/history/database/schema.h"
#include "operations/history/database/time_text.h"

namespace nimbara::backup {
namespace {

using history::Database;

constexpr int max_block_row_count = 50'000;
// The backup writes no file while it waits for either.
constexpr Duration lock_timeout = 5s;
constexpr Duration read_timeout = lock_timeout + 1s;

using OrderBlocks = std::vector<proto::BackupBlock::HistoryOrder>;

LogIndex read_log_index(Database& database, int shard) {
  history::Statement row = database.prepare("SELECT log_index FROM shards WHERE shard = ?");
  return row.bind(shard).step() ? row.get_integer<LogIndex>(0) : LogIndex{};
}

OrderBlocks read_order(Database& database, std::int64_t after_sequence, Heartbeat& heartbeat) {
  OrderBlocks blocks;
  proto::BackupBlock::HistoryOrder order;
  history::Statement rows = database.prepare(
      "SELECT sequence, shard, log_index, ordinal FROM entries WHERE sequence > ? ORDER BY 1");
  for (rows.bind(after_sequence); rows.step();) {
    proto::BackupBlock::HistoryOrder::Row& row = *order.add_rows();
    row.set_sequence(rows.get_integer<std::uint64_t>(0));
    row.set_shard(rows.get_integer<std::uint32_t>(1));
    row.set_log_index(rows.get_integer<std::uint64_t>(2));
    row.set_ordinal(rows.get_integer(3));
    if (order.rows_size() == max_block_row_count) blocks.push_back(std::exchange(order, {}));
    heartbeat.report_progress();
  }
  for (auto webhooks = database.prepare("SELECT name, sequence FROM webhooks"); webhooks.step();) {
    (*order.mutable_webhook_cursors())[webhooks.get_bytes(0)] =
        webhooks.get_integer<std::uint64_t>(1);
  }
  const std::int64_t last_shard = database.query_integer("SELECT max(shard) FROM shards");
  for (int shard = 0; shard <= last_shard; ++shard) {
    order.add_ordered_indexes(to_number(read_log_index(database, shard)));
  }
  blocks.push_back(std::move(order));
  return blocks;
}

// Returns no value for a database that is missing, new or of another log.
std::optional<Database> open_database(const storage::Path& file, std::uint64_t expected_log_id) {
  if (!std::filesystem::exists(file)) return std::nullopt;
  Database probe(file, Database::Access::read);
  probe.execute(fmt::format("PRAGMA busy_timeout = {}", lock_timeout / 1ms));
  if (probe.query_integer("PRAGMA user_version") == 0) return std::nullopt;
  Database database = history::open_for_reading(file);
  const auto log_id = static_cast<std::uint64_t>(
      database.query_integer("SELECT log_id FROM shards WHERE shard = 0"));
  if (log_id != 0 && log_id != expected_log_id) return std::nullopt;
  return database;
}

}  // namespace

template <typename Reader>
std::optional<std::invoke_result_t<Reader, Database&, Heartbeat&>> OrderExporter::read_database(
    Reader read) const {
  if (is_database_ignored_) return std::nullopt;
  try {
    return thread_->run_task(
        [file = database_file_, log_id = log_id_, read = std::move(read)](Heartbeat& heartbeat) {
          std::optional<Database> database = open_database(file, log_id);
          heartbeat.report_progress();
          return database ? std::optional(read(*database, heartbeat)) : std::nullopt;
        });
  } catch (const std::runtime_error& error) {
    spdlog::error("{}; the backup continues without the history's sequences", error.what());
    return std::nullopt;
  }
}

OrderExporter::OrderExporter(storage::Path database_file, std::uint64_t log_id)
    : database_file_(std::move(database_file)),
      log_id_(log_id),
      thread_(std::make_shared<WatchedThread>(database_file_.string(), read_timeout)) {
  position_ = read_database([file = database_file_](Database& database, Heartbeat&) {
                return read_end(database, file);
              }).value_or(Position{});
}

bool OrderExporter::is_history_behind(const proto::BackupManifest& manifest) const {
  const auto is_behind = [manifest](Database& database, Heartbeat&) {
    for (int shard = 0; shard < manifest.shards_size(); ++shard) {
      if (read_log_index(database, shard) < LogIndex{manifest.shards(shard).end_index()})
        return true;
    }
    return false;
  };
  return read_database(is_behind).value_or(false);
}

bool OrderExporter::export_order(BackupWriter& writer) {
  auto result = read_database([file = database_file_, start = std::exchange(position_, {})](
                                  Database& database, Heartbeat& heartbeat) {
    const Position end = read_end(database, file);
    const bool is_continued = end.inode == start.inode && end.gap_count == start.gap_count &&
                              end.sequence >= start.sequence;
    return std::pair(
        end, is_continued ? read_order(database, start.sequence, heartbeat) : OrderBlocks());
  });
  if (result) position_ = result->first;
  if (result && !result->second.empty()) {
    for (auto& order : result->second) writer.add_order(std::move(order));
    return true;
  }
  proto::BackupBlock::HistoryOrder order;
  order.set_is_interrupted(true);
  writer.add_order(std::move(order));
  return !result;
}

OrderExporter::Position OrderExporter::read_end(Database& database, const storage::Path& file) {
  struct stat status {};
  return {::stat(file.c_str(), &status) == 0 ? status.st_ino : 0,
          database.query_integer("SELECT count(*) FROM gaps"),
          database.query_integer(database.query_integer("PRAGMA user_version") == 1
                                     ? "SELECT max(sequence) FROM entries"
                                     : "SELECT sequence FROM last_sequence")};
}

OrderImporter::OrderImporter(std::span<const BackupReader> files, history::HistoryWriter& writer)
    : full_manifest_(files.front().get_manifest()),
      unread_files_(files),
      writer_(writer),
      shards_(full_manifest_.shards_size()),
      last_read_sequence_(writer.get_last_sequence()),
      is_order_implied_(shards_.size() == 1 &&
                        writer.read_cursors()[{}].log_index >=
                            LogIndex{full_manifest_.shards(0).start_index()}) {
  std::map<ShardId, history::ShardCursor> cursors = writer.read_cursors();
  for (ShardId shard{}; const auto& position : full_manifest_.shards()) {
    if (cursors[shard].log_index < LogIndex{position.start_index()}) shards_in_gap_.insert(shard);
    shard = get_successor(shard);
  }
}

void OrderImporter::skip_sequences(std::uint64_t sequence) {
  shards_in_gap_.empty() ? writer_.skip_sequences(sequence) : writer_.skip_lost_sequences(sequence);
}

bool OrderImporter::is_next_record(ShardId shard, LogIndex index) {
  const Shard& order = shards_[to_number(shard)];
  while (!order.has_ended && order.ordered_index < index && !unread_files_.empty())
    read_next_file();
  if (order.ordered_index < index) return find_awaited_shard() == nullptr;
  return order.rows.empty() || order.rows.front().log_index > index ||
         find_awaited_shard() == &order;
}

void OrderImporter::write_entry(const history::Entry& entry) {
  Shard& shard = shards_[to_number(entry.shard)];
  const bool is_ordered = entry.log_index <= shard.ordered_index;
  if (!shard.rows.empty() && shard.rows.front().log_index == entry.log_index &&
      shard.rows.front().ordinal == entry.ordinal) {
    skip_sequences(shard.rows.front().sequence - 1);
    shards_in_gap_.erase(entry.shard);
    shard.rows.pop_front();
  } else if (is_ordered && !entry.is_transfer) {
    // The original history had dropped the event before the export.
    return writer_.add_dropped_event(entry);
  } else if (entry.is_created_by_log && (is_ordered || writer_.is_migrated())) {
    return;  // A history before schema version 4 has no sequence for it.
  } else if (!has_skipped_sequences_ && (is_ordered || !is_order_implied_)) {
    skip_original_sequences();
  }
  writer_.add_entry(entry);
}

bool OrderImporter::end_awaited_shard() {
  Shard* shard = find_awaited_shard();
  if (shard != nullptr) *shard = {.has_ended = true};
  return shard != nullptr;
}

void OrderImporter::skip_original_sequences() {
  has_skipped_sequences_ = true;
  std::ranges::fill(shards_, Shard{.has_ended = true});
  // A city makes less than one entry per microsecond.
  skip_sequences(history::to_time_us(WallTime::clock::now()));
  shards_in_gap_.clear();
}

void OrderImporter::read_next_file() {
  bool is_continued = false;
  try {
    unread_files_.front().read_blocks([&](const proto::BackupBlock& block) {
      if (!block.has_history_order()) return;
      is_continued = !block.history_order().is_interrupted();
      is_order_implied_ &= is_continued;
      add_rows(block.history_order());
    });
  } catch (const storage::DamageError&) {
    is_continued = false;  // The replay reports the damage if it needs the file.
  }
  unread_files_ = unread_files_.subspan(is_continued ? 1 : unread_files_.size());
}

void OrderImporter::add_rows(const proto::BackupBlock::HistoryOrder& order) {
  for (const auto& [name, sequence] : order.webhook_cursors()) {
    std::ignore = writer_.register_webhook(name);
    writer_.set_webhook_cursor(name, sequence);
  }
  for (const proto::BackupBlock::HistoryOrder::Row& row : order.rows()) {
    if (row.sequence() <= last_read_sequence_ || row.shard() >= shards_.size()) continue;
    last_read_sequence_ = row.sequence();
    Shard& shard = shards_[row.shard()];
    if (!shard.has_ended &&
        row.log_index() > full_manifest_.shards(static_cast<int>(row.shard())).start_index()) {
      shard.rows.push_back({row.sequence(), LogIndex{row.log_index()}, row.ordinal()});
    }
  }
  for (int index = 0; index < std::min(order.ordered_indexes_size(), full_manifest_.shards_size());
       ++index) {
    Shard& shard = shards_[index];
    if (!shard.has_ended) shard.ordered_index = LogIndex{order.ordered_indexes(index)};
  }
}

OrderImporter::Shard* OrderImporter::find_awaited_shard() {
  Shard* awaited_shard = nullptr;
  for (Shard& shard : shards_) {
    if (!shard.rows.empty() &&
        (awaited_shard == nullptr ||
         shard.rows.front().sequence < awaited_shard->rows.front().sequence)) {
      awaited_shard = &shard;
    }
  }
  return awaited_shard;
}

}  // namespace nimbara::backup
