#include "operations/backup/backup_monitor.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/join.hpp>

#include "operations/backup/backup_file.h"
#include "storage/files.h"

namespace nimbara::backup {
namespace {

constexpr Duration report_interval = 1s;
constexpr Duration report_timeout = 500ms;
constexpr Duration final_upload_timeout = 3s;
constexpr std::size_t max_reported_error_length = 1'000;

// Returns 0 unless the directory's newest file is intact.
std::int64_t read_saved_time_us(const storage::Path& directory) try {
  storage::PosixFileSystem file_system;
  const auto numbers = storage::list_numbered_files(file_system, directory, backup_extension);
  if (numbers.empty()) return 0;
  return BackupReader(file_system,
                      storage::make_numbered_path(directory, numbers.back(), backup_extension))
      .get_manifest()
      .complete_time_us();
} catch (const std::runtime_error&) {
  return 0;
}

// Protobuf refuses a string that is not UTF-8, which a path or a shortened text may be.
std::string make_report_text(std::string text) {
  text.resize(std::min(text.size(), max_reported_error_length));
  std::ranges::replace_if(
      text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

}  // namespace

BackupMonitor::BackupMonitor(const BackupOptions& options, const std::string& reader_name)
    : options_(options), client_(options.replica_addresses, options.credentials, ShardId{}) {
  report_.set_reader(reader_name);
  report_.set_saved_time_us(read_saved_time_us(options.output));
  thread_ = std::thread([this] { run_reports(); });
}

BackupMonitor::~BackupMonitor() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  thread_.join();
}

void BackupMonitor::report_file(std::int64_t complete_time_us) {
  const std::lock_guard lock(mutex_);
  report_.set_saved_time_us(complete_time_us);
  if (uploader_) uploader_->notify_change();
}

void BackupMonitor::set_error(const std::string& subject, const std::string& error) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(errors_[subject], error) != error && !error.empty()) spdlog::error("{}", error);
}

void BackupMonitor::finish_uploads() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<BucketUploader> uploader = uploader_;
  lock.unlock();
  if (uploader) uploader->wait_for_uploads(final_upload_timeout);
}

void BackupMonitor::run_reports() {
  for (;;) {
    if (options_.uses_bucket) reload_bucket();
    std::ignore = client_.fetch_status(make_request(), report_timeout);
    std::unique_lock lock(mutex_);
    if (condition_.wait_for(lock, report_interval, [&] { return is_stopping_; })) return;
  }
}

// After an invalid edit, the uploads continue with the former settings.
void BackupMonitor::reload_bucket() try {
  const auto settings = bucket::load_settings(options_.cluster_directory);
  set_error("bucket", "");
  if (std::exchange(bucket_settings_, settings) == settings) return;
  std::shared_ptr<BucketUploader> former_uploader;  // Its destructor waits for its requests.
  const std::lock_guard lock(mutex_);
  former_uploader = std::exchange(uploader_, nullptr);
  if (!settings) return;
  spdlog::info("uploading to {} at {}", settings->url, settings->endpoint);
  uploader_ = std::make_shared<BucketUploader>(UploadOptions{
      *settings, options_.output, options_.cluster_directory, options_.continuous->retention});
} catch (const std::runtime_error& error) {
  set_error("bucket", error.what());
}

proto::StatusRequest BackupMonitor::make_request() const {
  const std::lock_guard lock(mutex_);
  proto::StatusRequest request;
  proto::BackupReport& report = *request.mutable_backup_report() = report_;
  std::vector<std::string> errors;
  errors.reserve(errors_.size() + 1);
  for (const auto& [subject, error] : errors_) errors.push_back(error);
  if (uploader_) {
    const UploadStatus status = uploader_->get_status();
    report.set_has_bucket(true);
    report.set_uploaded_time_us(status.uploaded_time_us);
    errors.push_back(status.error);
  }
  std::erase(errors, "");
  report.set_error(make_report_text(boost::join(errors, "; ")));
  return request;
}

}  // namespace nimbara::backup
