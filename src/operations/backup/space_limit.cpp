#include "operations/backup/space_limit.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "operations/backup/backup_file.h"
#include "storage/files.h"

namespace nimbara::backup {
namespace {

// After the removal of a chain, the others still take three quarters of the limit.
constexpr std::uint64_t target_chain_count = 4;
// Per increment. With the default intervals, all of a chain's 8,640 files are checked within 90 s.
constexpr std::size_t max_checked_file_count = 1'000;

bool is_intact_full_file(storage::FileSystem& file_system, const storage::Path& path) try {
  return BackupReader(file_system, path).get_manifest().is_full();
} catch (const std::runtime_error&) {
  return false;  // `verify-backup` and the pruning by age report the file.
}

}  // namespace

std::uint64_t read_available_byte_count(const storage::Path& directory) {
  return std::filesystem::space(directory).available;
}

SpaceLimiter::SpaceLimiter(storage::FileSystem& file_system, storage::Path directory,
                           SpaceLimits limits, SpaceReader read_available)
    : file_system_(file_system),
      directory_(std::move(directory)),
      limits_(limits),
      read_available_(std::move(read_available)) {}

void SpaceLimiter::read_directory() {
  chains_.clear();
  byte_count_ = 0;
  is_chain_broken_ = false;
  for (const auto number : storage::list_numbered_files(file_system_, directory_, backup_extension))
    add_file(number, is_intact_full_file(file_system_, get_path(number)));
}

void SpaceLimiter::add_increment(std::uint64_t number) {
  add_file(number, /*is_full=*/false);
  if (is_chain_broken_) return;
  const std::optional<storage::Path> path = find_deleted_file();
  if (!path) return;
  spdlog::error("{} was deleted, but the later files need it; starting a new full file",
                path->string());
  read_directory();  // The former sizes would make max_size remove intact chains.
  is_chain_broken_ = true;
}

// Checks the newest chain's full file, and its other files in rotation.
std::optional<storage::Path> SpaceLimiter::find_deleted_file() {
  if (chains_.empty()) return std::nullopt;
  const std::vector<std::uint64_t>& numbers = chains_.back().numbers;
  storage::Path path = get_path(numbers.front());
  for (auto count = std::min(numbers.size(), max_checked_file_count); std::filesystem::exists(path);
       --count) {
    if (count == 0) return std::nullopt;
    checked_index_ = (checked_index_ + 1) % numbers.size();
    path = get_path(numbers[checked_index_]);
  }
  return path;
}

void SpaceLimiter::add_file(std::uint64_t number, bool is_full) {
  std::error_code error;
  const std::uint64_t byte_count = std::filesystem::file_size(get_path(number), error);
  if (error) return;
  if (is_full || chains_.empty()) chains_.push_back({.full_byte_count = is_full ? byte_count : 0});
  chains_.back().numbers.push_back(number);
  chains_.back().byte_count += byte_count;
  byte_count_ += byte_count;
}

// Full files never take more than half of the written bytes, however low the limit is.
bool SpaceLimiter::needs_full_file() const {
  if (is_chain_broken_) return true;
  if (chains_.empty()) return false;
  const Chain& chain = chains_.back();
  const std::uint64_t limit = std::min(limits_.max_byte_count, usable_byte_count_);
  return chain.byte_count >= std::max(limit / target_chain_count, 2 * chain.full_byte_count);
}

std::uint64_t SpaceLimiter::get_full_byte_count() const {
  return chains_.empty() ? 0 : chains_.back().full_byte_count;
}

bool SpaceLimiter::make_room(std::uint64_t file_byte_count, std::uint64_t temporary_byte_count) {
  const std::uint64_t needed_byte_count =
      limits_.min_free_byte_count + file_byte_count + temporary_byte_count;
  while (chains_.size() > 1 && byte_count_ + file_byte_count > limits_.max_byte_count)
    remove_oldest_chain();
  if (limits_.min_free_byte_count == 0) return true;
  for (;;) {
    const std::uint64_t available_byte_count = read_available_(directory_);
    const std::uint64_t total_byte_count = available_byte_count + byte_count_;
    usable_byte_count_ = total_byte_count - std::min(total_byte_count, limits_.min_free_byte_count);
    if (available_byte_count >= needed_byte_count) return true;
    // A removal that can't end the shortage would only lose restorable times.
    if (chains_.size() <= 1 || total_byte_count - chains_.back().byte_count < needed_byte_count)
      return false;
    remove_oldest_chain();
  }
}

std::string SpaceLimiter::describe_shortage(std::uint64_t byte_count) const {
  return fmt::format("the volume of {} lacks {} MB beyond min_free_size, which is {} MB",
                     directory_.string(), (byte_count + 999'999) / 1'000'000,
                     limits_.min_free_byte_count / 1'000'000);
}

storage::Path SpaceLimiter::get_path(std::uint64_t number) const {
  return storage::make_numbered_path(directory_, number, backup_extension);
}

void SpaceLimiter::remove_oldest_chain() {
  const Chain& chain = chains_.front();
  // Newest first, so that an interruption leaves a chain that starts with its full file.
  for (const std::uint64_t number : chain.numbers | std::views::reverse)
    std::filesystem::remove(get_path(number));
  spdlog::info("removed the oldest {} files, with {} bytes, for max_size or min_free_size",
               chain.numbers.size(), chain.byte_count);
  byte_count_ -= chain.byte_count;
  chains_.pop_front();
}

}  // namespace nimbara::backup
