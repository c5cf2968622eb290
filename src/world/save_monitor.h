// Detects the unfinished saves that no lease reveals, such as those of another user.
#pragma once

#include <filesystem>
#include <map>

namespace nimbara::world {

// It knows only of the writers on this machine that have opened their file after watch_directory.
class SaveMonitor {
 public:
  SaveMonitor();
  ~SaveMonitor();
  SaveMonitor(const SaveMonitor&) = delete;
  SaveMonitor& operator=(const SaveMonitor&) = delete;

  // Does nothing if the directory is watched already, or can't be.
  void watch_directory(const std::filesystem::path& directory);
  // Call it regularly, because the kernel queues only a limited number of events.
  void read_events();
  // Returns whether a writer has changed the file, and not yet closed it.
  [[nodiscard]] bool is_being_written(const std::filesystem::path& path) const;

 private:
  struct OpenFile {
    int open_count = 0;
    bool is_modified = false;
    bool has_writer = false;  // Whatever the count is; only IN_CLOSE_WRITE ends that.
  };

  void handle_event(const std::filesystem::path& path, std::uint32_t mask);

  int descriptor_;
  std::map<int, std::filesystem::path> directories_;  // By watch descriptor.
  std::map<std::filesystem::path, OpenFile> open_files_;
};

}  // namespace nimbara::world
