// What a continuous backup does beside writing its directory, on threads that never delay it: it
// uploads the files while the cluster directory names a bucket, and reports to the log's leader.
#pragma once

#include "operations/backup/backup.h"
#include "operations/backup/bucket_uploader.h"
#include "operations/launcher/status_client.h"

namespace nimbara::backup {

// Thread-safe.
class BackupMonitor {
 public:
  // `options` must outlive it.
  BackupMonitor(const BackupOptions& options, const std::string& reader_name);
  ~BackupMonitor();
  BackupMonitor(const BackupMonitor&) = delete;
  BackupMonitor& operator=(const BackupMonitor&) = delete;

  void report_file(std::int64_t complete_time_us);
  // Replaces the error of `subject`; an empty one removes it. Logs each change.
  void set_error(const std::string& subject, const std::string& error);
  // Waits briefly for the upload of the last file.
  void finish_uploads();

 private:
  void run_reports();
  void reload_bucket();
  [[nodiscard]] proto::StatusRequest make_request() const;

  const BackupOptions& options_;
  StatusClient client_;
  std::optional<bucket::BucketSettings> bucket_settings_;  // Only thread_ uses it.

  mutable std::mutex mutex_;  // Guards the rest.
  std::condition_variable condition_;
  bool is_stopping_ = false;
  proto::BackupReport report_;
  std::map<std::string, std::string> errors_;  // By subject.
  std::shared_ptr<BucketUploader> uploader_;
  std::thread thread_;
};

}  // namespace nimbara::backup
