// The copy of the history database that a full backup file includes.
#pragma once

#include <future>
#include <thread>

#include "operations/backup/backup_file.h"

namespace nimbara::backup {

// Copies the database on a thread of its own, once it has reached the start of `manifest`. A
// restore then indexes the file's entries on top of it, and has no gap.
class HistoryCopy {
 public:
  HistoryCopy(storage::FileSystem& file_system, const storage::Path& database_file,
              storage::Path temporary_path, const proto::BackupManifest& manifest);
  ~HistoryCopy();

  // Rethrows an error of the copy.
  [[nodiscard]] bool is_copied();
  // Whether the database stopped advancing before the start of `manifest`. Requires is_copied().
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  // Adds one block of the copy to `writer`. Returns false after the last one.
  [[nodiscard]] bool write_next_block(BackupWriter& writer);

 private:
  storage::FileSystem& file_system_;
  storage::Path temporary_path_;
  std::future<bool> result_;
  bool is_behind_ = false;
  std::jthread thread_;
  std::unique_ptr<storage::File> file_;
  std::uint64_t offset_ = 0;
};

}  // namespace nimbara::backup
