#include "tools/interposer/write_journal.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "tools/interposer/shared_state.h"

namespace nimbara::bench::interposer {
namespace {

namespace fs = std::filesystem;

void require_success(bool has_succeeded, const char* operation) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), operation);
}

struct stat get_file_status(int descriptor) {
  struct stat status {};
  require_success(::fstat(descriptor, &status) == 0, "fstat");
  return status;
}

}  // namespace

WriteJournal::WriteJournal(const fs::path& state_directory, fs::path data_directory)
    : undo_directory_(state_directory / undo_directory_name),
      synced_names_directory_(state_directory / synced_names_directory_name),
      data_directory_(std::move(data_directory)) {
  fs::create_directories(undo_directory_);
}

void WriteJournal::record_write(int descriptor, off_t offset, std::size_t byte_count) const {
  const struct stat status = get_file_status(descriptor);
  const UndoHeader header{
      static_cast<std::uint64_t>(status.st_size), static_cast<std::uint64_t>(offset),
      std::min<std::uint64_t>(byte_count, std::max<off_t>(status.st_size - offset, 0))};
  std::string record(sizeof header + header.byte_count, '\0');
  std::memcpy(record.data(), &header, sizeof header);
  require_success(::pread(descriptor, record.data() + sizeof header, header.byte_count, offset) ==
                      static_cast<ssize_t>(header.byte_count),
                  "pread");
  std::ofstream file(undo_directory_ / std::to_string(status.st_ino), std::ios::app);
  require_success(static_cast<bool>(file << record << std::flush), "append to the undo file");
}

int WriteJournal::run_sync(int descriptor, const std::function<int()>& sync_descriptor) {
  const struct stat status = get_file_status(descriptor);
  struct stat data_status {};
  if (S_ISDIR(status.st_mode) && ::stat(data_directory_.c_str(), &data_status) == 0 &&
      data_status.st_ino == status.st_ino) {
    return sync_data_directory(sync_descriptor);
  }
  const int result = sync_descriptor();
  if (result == 0) fs::remove(undo_directory_ / std::to_string(status.st_ino));
  return result;
}

int WriteJournal::sync_data_directory(const std::function<int()>& sync_descriptor) {
  const std::scoped_lock lock(directory_mutex_);
  const fs::path next_directory = fs::path(synced_names_directory_) += ".next";
  fs::remove_all(next_directory);
  fs::create_directory(next_directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(data_directory_)) {
    // The link fails for a subdirectory, and for a file that another thread has just renamed.
    std::error_code ignored_error;
    fs::create_hard_link(entry, next_directory / entry.path().filename(), ignored_error);
  }
  if (const int result = sync_descriptor(); result != 0) return result;
  const unsigned flags = fs::exists(synced_names_directory_) ? RENAME_EXCHANGE : 0;
  require_success(::renameat2(AT_FDCWD, next_directory.c_str(), AT_FDCWD,
                              synced_names_directory_.c_str(), flags) == 0,
                  "renameat2");
  return 0;
}

}  // namespace nimbara::bench::interposer
