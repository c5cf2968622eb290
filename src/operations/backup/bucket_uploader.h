// Copies the directory of a continuous backup to a bucket, and deletes the bucket's expired
// objects. Increments and full files have one thread each, so that no large upload delays the
// newest records. An increment waits until the bucket has the file that it continues.
#pragma once

#include <condition_variable>
#include <thread>

#include "operations/bucket/bucket_catalog.h"
#include "operations/bucket/bucket_client.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {

struct UploadOptions {
  bucket::BucketSettings settings;
  std::filesystem::path directory;
  std::filesystem::path cluster_directory;  // It has the secret files.
  Duration retention{};
};

struct UploadStatus {
  std::int64_t uploaded_time_us = 0;  // The bucket has every shard's records up to it, or it is 0.
  std::string error;                  // Of a failure that lasts.
};

// Thread-safe. Its threads repeat each failed step.
class BucketUploader {
 public:
  explicit BucketUploader(UploadOptions options);
  ~BucketUploader();  // Cancels the requests.
  BucketUploader(const BucketUploader&) = delete;
  BucketUploader& operator=(const BucketUploader&) = delete;

  // Call it after each change of the directory.
  void notify_change();
  // Returns after `timeout`, or once the bucket has the records of the directory's newest file.
  void wait_for_uploads(Duration timeout);
  [[nodiscard]] UploadStatus get_status() const;

 private:
  struct LocalFile {
    bucket::FileName name;
    std::uint64_t start_index_sum = 0;
    std::int64_t complete_time_us = 0;
    bool is_uploaded = false;
  };
  struct Worker {
    bool is_due = true;
    std::string error;
    std::thread thread;
  };

  // `run_step` returns whether to call it again at once.
  void run_worker(Worker& worker, bool (BucketUploader::*run_step)(bucket::BucketClient&));
  bool run_increment_step(bucket::BucketClient& client);
  bool run_full_step(bucket::BucketClient& client);

  void read_directory();
  [[nodiscard]] std::optional<LocalFile> describe_file(std::uint64_t number);
  void read_catalog(bucket::BucketClient& client);
  void upload_erasures(bucket::BucketClient& client);
  void upload_secrets(bucket::BucketClient& client);
  // An unreadable local file must not stop the uploads of the world. Logs each change.
  void set_file_error(std::string& destination, const std::string& error);
  // Returns the newest file of that kind which the bucket lacks and can take.
  [[nodiscard]] std::optional<bucket::FileName> select_file(bool is_full) const;
  void upload_file(bucket::BucketClient& client, const bucket::FileName& name);
  void delete_expired_objects(bucket::BucketClient& client);
  // These two require mutex_.
  void mark_uploaded(LocalFile& file);
  [[nodiscard]] bool is_current() const;

  const UploadOptions options_;
  const std::uint64_t key_id_;
  storage::PosixFileSystem file_system_;
  std::atomic<bool> is_stopping_ = false;

  // Only the increments' thread uses these.
  std::set<std::uint64_t> damaged_numbers_;
  std::optional<std::string> uploaded_erasures_;
  std::optional<std::pair<bucket::RunName, std::map<std::string, std::string>>> uploaded_secrets_;

  mutable std::mutex mutex_;  // Guards the rest.
  std::condition_variable condition_;
  std::map<std::uint64_t, LocalFile> files_;  // By number.
  std::uint64_t change_count_ = 1;
  std::uint64_t read_change_count_ = 0;  // The change_count_ that files_ reflects.
  bucket::BucketCatalog catalog_;
  Instant catalog_time_ = Instant::min();      // When it was listed.
  Instant catalog_deadline_ = Instant::min();  // When to list it again.
  bool is_ready_ = false;  // The catalog has been read, and the erasures and secrets uploaded.
  bool needs_pruning_ = false;
  // The parts that were uploaded since the start of the last listing.
  std::vector<std::pair<bucket::FileName, std::uint32_t>> recent_parts_;
  std::uint64_t uploaded_number_ = 0;
  std::int64_t uploaded_time_us_ = 0;
  std::string erasure_error_;  // Why the local list can't be read.
  std::string secret_error_;   // Likewise.
  Worker increment_worker_;
  Worker full_worker_;
};

}  // namespace nimbara::backup
