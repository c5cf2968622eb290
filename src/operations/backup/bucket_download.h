// Turns the objects of a bucket back into the directory of a continuous backup.
#pragma once

#include "operations/backup/backup_file.h"
#include "operations/backup/city_files.h"
#include "operations/bucket/bucket_catalog.h"
#include "operations/bucket/bucket_settings.h"

namespace nimbara::backup {

struct DownloadOptions {
  bucket::BucketSettings settings;
  std::string run_id;                   // As in BucketCatalog::list_files.
  bool includes_all_files = false;      // Otherwise those that a restore to `time_us` needs.
  std::optional<std::int64_t> time_us;  // Without it, the end of the backup.
  InterruptionCheck check_interruption;
};

struct Download {
  CityFiles secret_files;
  bool has_damage = false;
  std::optional<bucket::FileName> concurrent_file;  // The result of find_concurrent_run.
};

// Fills the empty `directory`. It logs each damaged object, and leaves its file empty, so that a
// restore treats it as a damaged file. Throws std::runtime_error or Interruption.
[[nodiscard]] Download download_backup(const DownloadOptions& options,
                                       const storage::Path& directory);

}  // namespace nimbara::backup
