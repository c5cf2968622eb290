#include "operations/backup/bucket_uploader.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <ranges>

#include "net/files.h"
#include "operations/backup/backup_set.h"
#include "operations/backup/city_files.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/erasure_list.h"
#include "storage/files.h"

namespace nimbara::backup {
namespace {

using bucket::BucketClient;
using bucket::FileName;

constexpr Duration min_upload_retry_delay = 250ms;
constexpr Duration max_upload_retry_delay = 8s;
// A listing takes one request per 1,000 objects, and delays the increments.
constexpr Duration min_error_listing_interval = 1min;

std::set<std::string> split_lines(const std::string& text) {
  std::set<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\r' || character == '\n'; });
  lines.erase("");
  return lines;
}

}  // namespace

BucketUploader::BucketUploader(UploadOptions options)
    : options_(std::move(options)),
      key_id_(bucket::compute_key_id(options_.settings.encryption_key)) {
  increment_worker_.thread =
      std::thread([this] { run_worker(increment_worker_, &BucketUploader::run_increment_step); });
  full_worker_.thread =
      std::thread([this] { run_worker(full_worker_, &BucketUploader::run_full_step); });
}

BucketUploader::~BucketUploader() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  increment_worker_.thread.join();
  full_worker_.thread.join();
}

void BucketUploader::notify_change() {
  const std::lock_guard lock(mutex_);
  ++change_count_;
  increment_worker_.is_due = true;
  condition_.notify_all();
}

void BucketUploader::wait_for_uploads(Duration timeout) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, timeout, [&] { return is_current(); });
}

bool BucketUploader::is_current() const {
  if (read_change_count_ != change_count_ || !is_ready_) return false;
  if (files_.empty()) return true;
  const FileName& newest = files_.rbegin()->second.name;
  return catalog_.has_cut(newest.run, newest.end_index_sum);
}

UploadStatus BucketUploader::get_status() const {
  const std::lock_guard lock(mutex_);
  for (const std::string* error :
       {&increment_worker_.error, &full_worker_.error, &erasure_error_, &secret_error_}) {
    if (!error->empty()) return {uploaded_time_us_, *error};
  }
  return {uploaded_time_us_};
}

void BucketUploader::run_worker(Worker& worker, bool (BucketUploader::*run_step)(BucketClient&)) {
  std::optional<BucketClient> client;
  Duration retry_delay = min_upload_retry_delay;
  std::unique_lock lock(mutex_);
  for (;;) {
    condition_.wait(lock, [&] { return is_stopping_ || worker.is_due; });
    if (is_stopping_) return;
    worker.is_due = false;
    lock.unlock();
    std::string error;
    bool has_work = true;
    bool has_outcome = true;  // A step without a request shows nothing of the bucket.
    try {
      if (!client) client.emplace(options_.settings, &is_stopping_);
      const std::uint64_t request_count = client->get_request_count();
      has_work = (this->*run_step)(*client);
      has_outcome = client->get_request_count() != request_count;
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
    if (is_stopping_) return;
    // Only this thread writes worker.error.
    if (has_outcome && error.empty() != worker.error.empty()) {
      error.empty() ? spdlog::info("the uploads to {} continue", options_.settings.url)
                    : spdlog::error("{}; retrying", error);
    }
    lock.lock();
    worker.is_due |= has_work;
    condition_.notify_all();
    if (!has_outcome) continue;
    worker.error = error;
    if (error.empty()) {
      retry_delay = min_upload_retry_delay;
      continue;
    }
    // The bucket may come back without some objects.
    catalog_deadline_ = std::min(catalog_deadline_, catalog_time_ + min_error_listing_interval);
    condition_.wait_for(lock, retry_delay, [&] { return is_stopping_.load(); });
    retry_delay = std::min(2 * retry_delay, max_upload_retry_delay);
  }
}

bool BucketUploader::run_increment_step(BucketClient& client) {
  std::unique_lock lock(mutex_);
  const std::uint64_t change_count = change_count_;
  const bool has_changed = change_count != read_change_count_;
  const bool needs_catalog = Instant::clock::now() >= catalog_deadline_;
  lock.unlock();
  if (has_changed || needs_catalog) {
    read_directory();
    if (needs_catalog) read_catalog(client);
    upload_erasures(client);
    upload_secrets(client);
    lock.lock();
    read_change_count_ = change_count;
    is_ready_ = full_worker_.is_due = true;
    condition_.notify_all();
    lock.unlock();
  }
  const std::optional<FileName> file = select_file(/*is_full=*/false);
  if (file) upload_file(client, *file);
  return file.has_value();
}

bool BucketUploader::run_full_step(BucketClient& client) {
  const std::optional<FileName> file = select_file(/*is_full=*/true);
  file ? upload_file(client, *file) : delete_expired_objects(client);
  return file.has_value();
}

void BucketUploader::read_directory() {
  const auto numbers =
      storage::list_numbered_files(file_system_, options_.directory, backup_extension);
  std::unique_lock lock(mutex_);
  std::erase_if(
      files_, [&](const auto& entry) { return !std::ranges::binary_search(numbers, entry.first); });
  for (const std::uint64_t number : numbers) {
    if (files_.contains(number) || damaged_numbers_.contains(number)) continue;
    lock.unlock();
    const std::optional<LocalFile> file = describe_file(number);
    lock.lock();
    if (!file) continue;
    LocalFile& added = files_[number] = *file;
    if (!catalog_.find_missing_part(added.name)) mark_uploaded(added);
  }
}

std::optional<BucketUploader::LocalFile> BucketUploader::describe_file(std::uint64_t number) try {
  const storage::Path path =
      storage::make_numbered_path(options_.directory, number, backup_extension);
  const BackupReader reader(file_system_, path);
  const proto::BackupManifest& manifest = reader.get_manifest();
  LocalFile file{.name = {.run = {key_id_, manifest.shards(0).log_id(), manifest.run_id()},
                          .number = number,
                          .end_time_us = manifest.end_time_us()},
                 .complete_time_us = manifest.complete_time_us()};
  for (const proto::BackupManifest::Shard& shard : manifest.shards()) {
    file.start_index_sum += shard.start_index();
    file.name.end_index_sum += shard.end_index();
  }
  if (manifest.is_full()) {
    file.name.kind = !manifest.is_history_behind() && has_history(reader)
                         ? bucket::FileKind::full_with_history
                         : bucket::FileKind::full;
  }
  file.name.part_count = static_cast<std::uint32_t>(
      (std::filesystem::file_size(path) + bucket::part_byte_count - 1) / bucket::part_byte_count);
  return file;
} catch (const RemovedFileError&) {
  return std::nullopt;
} catch (const DamagedFileError& error) {
  spdlog::error("{}; it is not uploaded", error.what());
  damaged_numbers_.insert(number);
  return std::nullopt;
}

void BucketUploader::read_catalog(BucketClient& client) {
  std::unique_lock lock(mutex_);
  recent_parts_.clear();
  lock.unlock();
  bucket::BucketCatalog catalog(client.list_objects(fmt::format("{:016x}/", key_id_)));
  uploaded_erasures_.reset();
  uploaded_secrets_.reset();
  lock.lock();
  catalog_ = std::move(catalog);
  catalog_time_ = Instant::clock::now();
  catalog_deadline_ = Instant::max();
  for (const auto& [name, part_index] : recent_parts_) catalog_.add_part(name, part_index);
  uploaded_number_ = 0;
  for (auto& [number, file] : files_) {
    file.is_uploaded = false;
    if (!catalog_.find_missing_part(file.name)) mark_uploaded(file);
  }
  needs_pruning_ = true;
}

void BucketUploader::mark_uploaded(LocalFile& file) {
  file.is_uploaded = true;
  if (file.name.number < uploaded_number_) return;
  uploaded_number_ = file.name.number;
  uploaded_time_us_ = file.complete_time_us;
}

// The bucket's list may have lines of another machine's backup, or of a former cluster.
void BucketUploader::upload_erasures(BucketClient& client) {
  const storage::Path file = history::get_erasure_file(options_.directory);
  std::string text;
  try {
    if (!std::filesystem::exists(file)) return;
    text = net::read_file(file);
    // An append may be in progress, and a partial line would stay in the bucket.
    if (text != uploaded_erasures_) {
      std::ignore = history::read_erasure_list(file);
      if (net::read_file(file) != text) return notify_change();
    }
  } catch (const std::runtime_error& error) {
    return set_file_error(
        erasure_error_, fmt::format("{}, so the bucket's erasure list is outdated", error.what()));
  }
  set_file_error(erasure_error_, "");
  if (text == uploaded_erasures_) return;
  const std::string name = bucket::get_erasure_object_name(key_id_);
  std::optional<std::string> saved_text;
  try {
    saved_text = client.fetch_object(name);
  } catch (const bucket::DamagedObjectError& error) {
    spdlog::error("{}; replacing it", error.what());
  }
  const std::string merged_text =
      boost::join(split_lines(text + '\n' + saved_text.value_or("")), "\n");
  if (merged_text != saved_text) client.put_object(name, merged_text);
  uploaded_erasures_ = std::move(text);
}

void BucketUploader::upload_secrets(BucketClient& client) {
  std::unique_lock lock(mutex_);
  if (files_.empty()) return;
  const bucket::RunName run = files_.rbegin()->second.name.run;
  lock.unlock();
  proto::BackupSecrets secrets;
  try {
    secrets = read_secret_files(options_.cluster_directory);
  } catch (const std::runtime_error& error) {
    return set_file_error(secret_error_,
                          fmt::format("{}, so the bucket's secrets are outdated", error.what()));
  }
  set_file_error(secret_error_, "");
  std::pair upload(
      run, std::map<std::string, std::string>(secrets.files().begin(), secrets.files().end()));
  if (upload == uploaded_secrets_) return;
  client.put_object(run.get_secrets_object_name(), secrets.SerializeAsString());
  uploaded_secrets_ = std::move(upload);
}

void BucketUploader::set_file_error(std::string& destination, const std::string& error) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(destination, error) != error && !error.empty()) spdlog::error("{}", error);
}

std::optional<FileName> BucketUploader::select_file(bool is_full) const {
  const std::lock_guard lock(mutex_);
  if (!is_ready_) return std::nullopt;
  for (const auto& [number, file] : files_ | std::views::reverse) {
    if (file.is_uploaded || file.name.is_full() != is_full) continue;
    if (is_full) return file.name;
    // An empty increment starts at the cut of the full file after it, but does not continue that.
    const auto previous = files_.find(number - 1);
    if (file.start_index_sum == file.name.end_index_sum
            ? previous != files_.end() && previous->second.is_uploaded
            : catalog_.has_cut(file.name.run, file.start_index_sum)) {
      return file.name;
    }
  }
  return std::nullopt;
}

void BucketUploader::upload_file(BucketClient& client, const FileName& name) {
  const storage::Path path =
      storage::make_numbered_path(options_.directory, name.number, backup_extension);
  std::unique_lock lock(mutex_);
  while (const std::optional<std::uint32_t> index = catalog_.find_missing_part(name)) {
    lock.unlock();
    std::string bytes;
    try {
      // An open descriptor would keep the space of a removed file during a slow upload.
      bytes = file_system_.open_file(path, storage::OpenMode::read)
                  ->read_at(*index * bucket::part_byte_count, bucket::part_byte_count);
    } catch (const storage::IoError&) {
      if (std::filesystem::exists(path)) throw;
      lock.lock();
      files_.erase(name.number);
      return;
    }
    client.put_object(name.get_object_name(*index), bytes);
    lock.lock();
    catalog_.add_part(name, *index);
    recent_parts_.emplace_back(name, *index);
  }
  if (const auto file = files_.find(name.number); file != files_.end()) mark_uploaded(file->second);
  if (name.is_full()) {
    catalog_deadline_ = Instant::min();
    increment_worker_.is_due = true;
  }
  condition_.notify_all();
}

// It keeps the directory's files, which would otherwise be uploaded again.
void BucketUploader::delete_expired_objects(BucketClient& client) {
  std::unique_lock lock(mutex_);
  if (!is_ready_ || uploaded_time_us_ == 0 || !needs_pruning_) return;
  std::set<FileName> kept_files;
  for (const auto& [number, file] : files_) kept_files.insert(file.name);
  const std::vector<std::string> names = catalog_.list_expired_objects(
      key_id_, history::limit_to_present(uploaded_time_us_), options_.retention, kept_files);
  lock.unlock();
  for (const std::string& name : names) client.delete_object(name);
  lock.lock();
  needs_pruning_ = false;
  lock.unlock();
  if (!names.empty())
    spdlog::info("deleted {} expired objects from {}", names.size(), options_.settings.url);
}

}  // namespace nimbara::backup
