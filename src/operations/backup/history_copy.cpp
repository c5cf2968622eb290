#include "operations/backup/history_copy.h"

#include <spdlog/spdlog.h>

#include "operations/history/database/queries.h"
#include "operations/history/database/schema.h"

namespace nimbara::backup {
namespace {

// A running service commits every second, and writes movement every five.
constexpr Duration history_progress_timeout = 10s;
constexpr Duration history_poll_interval = 100ms;

struct Lag {
  std::uint64_t entry_count = 0;
  std::uint64_t movement_entry_count = 0;
  bool operator==(const Lag&) const = default;
};

Lag measure_lag(const storage::Path& database_file, const proto::BackupManifest& manifest) {
  std::vector<history::ShardProgress> shards(manifest.shards_size());
  for (const auto& progress : history::HistoryReader(database_file).read_progress()) {
    const auto shard = static_cast<int>(progress.shard);
    if (shard >= manifest.shards_size() ||
        (progress.log_id != 0 && progress.log_id != manifest.shards(shard).log_id())) {
      throw std::runtime_error(database_file.string() + " is the history of another cluster");
    }
    shards[shard] = progress;
  }
  Lag lag;
  for (int shard = 0; shard < manifest.shards_size(); ++shard) {
    const std::uint64_t index = manifest.shards(shard).start_index();
    lag.entry_count += index - std::min(index, to_number(shards[shard].log_index));
    lag.movement_entry_count += index - std::min(index, to_number(shards[shard].movement_index));
  }
  return lag;
}

// Returns whether the copy ends before the start of `manifest`.
bool copy_history(const std::stop_token& stop, const storage::Path& database_file,
                  const storage::Path& destination, const proto::BackupManifest& manifest) {
  Lag lag = measure_lag(database_file, manifest);
  Instant deadline = Instant::clock::now() + history_progress_timeout;
  while (lag != Lag{} && Instant::clock::now() < deadline) {
    if (stop.stop_requested()) return true;
    std::this_thread::sleep_for(history_poll_interval);
    const Lag previous_lag = std::exchange(lag, measure_lag(database_file, manifest));
    if (lag != previous_lag) deadline = Instant::clock::now() + history_progress_timeout;
  }
  if (lag.entry_count != 0) {
    spdlog::warn(
        "{} is {} log entries behind and is not advancing; is `nimbara console` running? The world "
        "is backed up in full, but a restored history may have a gap",
        database_file.string(), lag.entry_count);
  }
  history::open_for_reading(database_file).copy_to(destination);
  return lag != Lag{};
}

}  // namespace

HistoryCopy::HistoryCopy(storage::FileSystem& file_system, const storage::Path& database_file,
                         storage::Path temporary_path, const proto::BackupManifest& manifest)
    : file_system_(file_system), temporary_path_(std::move(temporary_path)) {
  using std::filesystem::perms;
  file_ = file_system_.open_file(temporary_path_, storage::OpenMode::create);
  std::filesystem::permissions(temporary_path_, perms::owner_read | perms::owner_write);
  std::packaged_task task([this, database_file, manifest](const std::stop_token& stop) {
    return copy_history(stop, database_file, temporary_path_, manifest);
  });
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

HistoryCopy::~HistoryCopy() {
  thread_ = {};
  std::error_code ignored_error;
  std::filesystem::remove(temporary_path_, ignored_error);
}

bool HistoryCopy::is_copied() {
  if (result_.valid() && result_.wait_for(0s) == std::future_status::ready) {
    is_behind_ = result_.get();
    file_ = file_system_.open_file(temporary_path_, storage::OpenMode::read);
  }
  return !result_.valid();
}

bool HistoryCopy::write_next_block(BackupWriter& writer) {
  std::string bytes = file_->read_at(offset_, block_byte_count);
  if (bytes.empty()) return false;
  offset_ += bytes.size();
  writer.add_history(std::move(bytes));
  return true;
}

}  // namespace nimbara::backup
