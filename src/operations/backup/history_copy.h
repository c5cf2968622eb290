// The copy of the history database that a full backup file includes.
#pragma once

#include "operations/backup/backup_file.h"
#include "operations/backup/watched_thread.h"
#include "operations/history/follower/city_state.h"
#include "operations/history/service/history_writer.h"

namespace nimbara::backup {

// Copies the database on `thread`, once it has reached the start of `manifest`. A restore then
// indexes the file's entries on top of it, and has no gap.
class HistoryCopy {
 public:
  HistoryCopy(storage::FileSystem& file_system, WatchedThread& thread, storage::Path database_file,
              storage::Path temporary_path, const proto::BackupManifest& manifest);
  ~HistoryCopy();

  // Call it for each entry that follows the start of `manifest`.
  void add_record_time(ShardId shard, std::int64_t time_us);
  // Throws std::runtime_error if the database is damaged, unreadable or of another cluster.
  [[nodiscard]] bool is_copied();

  // The other methods require is_copied().

  [[nodiscard]] bool has_database() const { return result_->has_database; }
  // Whether the database stopped advancing before the start of `manifest`.
  [[nodiscard]] bool is_behind() const { return result_->is_behind; }
  // Throws std::runtime_error if the copy has a record that a forced recovery has lost. `state`
  // must have every record that was saved before the copy.
  void check_cursors(history::CityState& state) const;
  // Adds one block of the copy to `writer`. Returns false after the last one.
  [[nodiscard]] bool write_next_block(BackupWriter& writer);

  struct Result {
    bool has_database = false;
    bool is_behind = false;
    std::vector<history::ShardCursor> cursors;  // By shard.
  };

 private:
  storage::FileSystem& file_system_;
  WatchedThread& thread_;
  storage::Path database_file_;
  storage::Path temporary_path_;
  std::shared_ptr<Result> result_ = std::make_shared<Result>();
  std::map<ShardId, std::vector<std::int64_t>> record_times_us_;
  std::unique_ptr<storage::File> file_;
  std::uint64_t offset_ = 0;
};

// Without a history in `full_file`, the database is empty, and an indexer starts it with a gap.
void extract_history(storage::FileSystem& file_system, const BackupReader& full_file,
                     const storage::Path& history_directory);

}  // namespace nimbara::backup
