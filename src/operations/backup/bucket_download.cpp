#include "operations/backup/bucket_download.h"

#include <spdlog/spdlog.h>

#include <future>
#include <ranges>
#include <thread>

#include "net/files.h"
#include "operations/bucket/bucket_client.h"
#include "operations/history/service/erasure_list.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {
namespace {

using bucket::BucketClient;
using bucket::FileName;

// A day has 8,640 increments, so the round trips limit a download.
constexpr std::size_t download_thread_count = 16;
constexpr int max_download_attempt_count = 5;
constexpr Duration first_download_retry_delay = 250ms;
constexpr Duration interruption_check_interval = 50ms;

class Downloader {
 public:
  Downloader(const DownloadOptions& options, storage::Path directory)
      : options_(options),
        directory_(std::move(directory)),
        key_id_(bucket::compute_key_id(options.settings.encryption_key)) {}

  Download download_backup() {
    files_ = bucket::BucketCatalog(repeat_request([&] {
               return client_.list_objects();
             })).list_files(key_id_, options_.run_id);
    std::size_t start_index =
        options_.includes_all_files ? 0 : bucket::find_first_needed_file(files_, options_.time_us);
    download_files(start_index, files_.size());
    // The increments also continue the chain before a damaged or missing full file.
    while (start_index > 0 &&
           (!files_[start_index].is_full() || damaged_indexes_.contains(start_index))) {
      const std::size_t end_index = start_index--;
      while (start_index > 0 && !files_[start_index].is_full()) --start_index;
      download_files(start_index, end_index);
    }
    download_erasures();
    CityFiles secret_files = download_secrets();
    return {std::move(secret_files), has_damage_, bucket::find_concurrent_run(files_)};
  }

  void cancel_requests() { is_cancelled_ = true; }

 private:
  using Part = std::pair<std::size_t, std::uint32_t>;  // Indexes of a file and of its part.

  template <typename Request>
  std::invoke_result_t<Request> repeat_request(const Request& send_request) {
    Duration delay = first_download_retry_delay;
    for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
      try {
        return send_request();
      } catch (const bucket::RequestError& error) {
        if (!error.is_transient() || is_cancelled_ || attempt_count == max_download_attempt_count)
          throw;
        spdlog::warn("{}; retrying", error.what());
        std::this_thread::sleep_for(delay);
      }
    }
  }

  // Returns no value for a missing object, or after it has logged a damaged one.
  std::optional<std::string> fetch_intact_object(BucketClient& client,
                                                 const std::string& name) try {
    return repeat_request([&] { return client.fetch_object(name); });
  } catch (const bucket::DamagedObjectError& error) {
    spdlog::error("{}", error.what());
    has_damage_ = true;
    return std::nullopt;
  }

  [[nodiscard]] storage::Path get_path(std::size_t file_index) const {
    return storage::make_numbered_path(directory_, file_index + 1, backup_extension);
  }

  void download_files(std::size_t start_index, std::size_t end_index) {
    std::vector<Part> parts;
    for (std::size_t index = start_index; index < end_index; ++index) {
      create_private_file(get_path(index));
      for (std::uint32_t part = 0; part < files_[index].part_count; ++part)
        parts.emplace_back(index, part);
    }
    std::atomic<std::size_t> next_index = 0;
    {
      std::vector<std::jthread> threads;
      while (threads.size() < std::min(download_thread_count, parts.size()))
        threads.emplace_back([&] { download_parts(parts, next_index); });
    }
    if (first_error_) std::rethrow_exception(first_error_);
    for (const std::size_t index : damaged_indexes_)
      std::filesystem::resize_file(get_path(index), 0);
  }

  void download_parts(const std::vector<Part>& parts, std::atomic<std::size_t>& next_index) try {
    BucketClient client(options_.settings, &is_cancelled_);
    for (std::size_t index = next_index++; index < parts.size(); index = next_index++) {
      if (is_cancelled_) throw Interruption();
      const auto [file_index, part_index] = parts[index];
      const std::optional<std::string> bytes =
          fetch_intact_object(client, files_[file_index].get_object_name(part_index));
      if (bytes) {
        storage::PosixFileSystem()
            .open_file(get_path(file_index), storage::OpenMode::overwrite)
            ->write_at(part_index * bucket::part_byte_count, *bytes);
      } else {
        const std::lock_guard lock(mutex_);
        damaged_indexes_.insert(file_index);
      }
    }
  } catch (const std::exception&) {
    const std::lock_guard lock(mutex_);
    if (!first_error_) first_error_ = std::current_exception();
    cancel_requests();
  }

  // Without the file, a restore asks for a list or a confirmation.
  void download_erasures() {
    if (const auto text = fetch_intact_object(client_, bucket::get_erasure_object_name(key_id_)))
      net::write_new_file(history::get_erasure_file(directory_), *text, 0600);
  }

  // Returns those of the newest run that has them.
  CityFiles download_secrets() {
    std::optional<bucket::RunName> run;
    for (const FileName& file : files_ | std::views::reverse) {
      if (file.run.log_id != files_.back().run.log_id || std::exchange(run, file.run) == file.run)
        continue;
      const auto bytes = fetch_intact_object(client_, file.run.get_secrets_object_name());
      proto::BackupSecrets secrets;
      if (!bytes || !secrets.ParseFromString(*bytes)) continue;
      CityFiles files(secrets.files().begin(), secrets.files().end());
      std::erase_if(files, [](const auto& entry) { return !is_inner_path(entry.first); });
      return files;
    }
    return {};
  }

  const DownloadOptions& options_;
  storage::Path directory_;
  std::uint64_t key_id_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> has_damage_ = false;
  BucketClient client_{options_.settings, &is_cancelled_};
  std::vector<FileName> files_;
  std::mutex mutex_;  // Guards the next two while download_parts runs.
  std::set<std::size_t> damaged_indexes_;
  std::exception_ptr first_error_;
};

}  // namespace

Download download_backup(const DownloadOptions& options, const storage::Path& directory) {
  Downloader downloader(options, directory);
  std::future<Download> result =
      std::async(std::launch::async, [&] { return downloader.download_backup(); });
  try {
    while (result.wait_for(interruption_check_interval) != std::future_status::ready) {
      if (options.check_interruption) options.check_interruption();
    }
  } catch (const Interruption&) {
    downloader.cancel_requests();
    throw;
  }
  return result.get();
}

}  // namespace nimbara::backup
