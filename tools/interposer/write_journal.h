// Records what a power loss would discard. shared_state.h describes the files.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <mutex>

namespace nimbara::bench::interposer {

// A file must not be written during its own sync. The methods throw std::system_error.
class WriteJournal {
 public:
  WriteJournal(const std::filesystem::path& state_directory, std::filesystem::path data_directory);

  // Call it before the write.
  void record_write(int descriptor, off_t offset, std::size_t byte_count) const;
  // Returns the result of `sync_descriptor`. If that is 0, the changes that it covers are durable.
  int run_sync(int descriptor, const std::function<int()>& sync_descriptor);

 private:
  int sync_data_directory(const std::function<int()>& sync_descriptor);

  std::filesystem::path undo_directory_;
  std::filesystem::path synced_names_directory_;
  std::filesystem::path data_directory_;
  std::mutex directory_mutex_;
};

}  // namespace nimbara::bench::interposer
