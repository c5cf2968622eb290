// The sequences that the console's history has given to its entries. Each reader merges the shards
// in another order, so a backup saves them, and a restore assigns them again.
#pragma once

#include <deque>
#include <set>
#include <span>

#include "operations/backup/backup_file.h"
#include "operations/backup/watched_thread.h"
#include "operations/history/service/history_writer.h"

namespace nimbara::backup {

// A position in the history database, which counts as absent if it is unreadable or
// its reads hang.
class OrderExporter {
 public:
  // Starts at the database's end. One whose shard 0 has another log than `log_id` counts as absent.
  OrderExporter(storage::Path database_file, std::uint64_t log_id);

  // Returns whether the database exists and is behind the end of `manifest`.
  [[nodiscard]] bool is_history_behind(const proto::BackupManifest& manifest) const;
  // Adds the sequences from the position on, and advances it. Adds a mark instead if the database
  // was created, replaced or lost, or has got a gap. Returns false if it then needs a new copy.
  [[nodiscard]] bool export_order(BackupWriter& writer);
  // For a database that has diverged from the log: it counts as absent from now on.
  void ignore_database() { is_database_ignored_ = true; }
  [[nodiscard]] bool is_database_ignored() const { return is_database_ignored_; }

 private:
  struct Position {
    std::uint64_t inode = 0;  // 0 without a database.
    std::int64_t gap_count = 0;
    std::int64_t sequence = 0;
  };

  // Returns the result of `read`, which is a task of WatchedThread, or no value if it has failed.
  template <typename Reader>
  [[nodiscard]] std::optional<std::invoke_result_t<Reader, history::Database&, Heartbeat&>>
  read_database(Reader read) const;
  [[nodiscard]] static Position read_end(history::Database& database, const storage::Path& file);

  storage::Path database_file_;
  std::uint64_t log_id_;
  std::shared_ptr<WatchedThread> thread_;
  Position position_;
  bool is_database_ignored_ = false;
};

// Writes the entries of a replay with their saved sequences. An entry without one gets a sequence
// that the original history can't have, unless the order of a single shard implies it.
class OrderImporter {
 public:
  // `writer` has the history of the first of `files`. Both must outlive the importer.
  OrderImporter(std::span<const BackupReader> files, history::HistoryWriter& writer);

  // Returns whether no entry of another shard precedes those of the shard's next record, `index`.
  [[nodiscard]] bool is_next_record(ShardId shard, LogIndex index);
  void write_entry(const history::Entry& entry);
  // For a replay that has ended without the record of the lowest pending sequence: stops waiting
  // for that record's shard. Returns false if no sequence is pending.
  [[nodiscard]] bool end_awaited_shard();
  // Later entries get sequences above all that the original history can have.
  void skip_original_sequences();

 private:
  struct Row {
    std::uint64_t sequence = 0;
    LogIndex log_index{};
    std::int64_t ordinal = 0;
  };
  struct Shard {
    std::deque<Row> rows;
    LogIndex ordered_index{};  // Every row up to it has been read.
    bool has_ended = false;
  };

  void skip_sequences(std::uint64_t sequence);
  void read_next_file();
  void add_rows(const proto::BackupBlock::HistoryOrder& order);
  // Returns the shard with the lowest pending sequence, or null.
  [[nodiscard]] Shard* find_awaited_shard();

  const proto::BackupManifest& full_manifest_;
  std::span<const BackupReader> unread_files_;
  history::HistoryWriter& writer_;
  std::vector<Shard> shards_;
  // Their histories have a gap, and no saved sequence after it has been used yet.
  std::set<ShardId> shards_in_gap_;
  std::uint64_t last_read_sequence_;
  bool is_order_implied_ = false;
  bool has_skipped_sequences_ = false;
};

}  // namespace nimbara::backup
