#include "world/save_monitor.h"

#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace nimbara::world {
namespace {

namespace fs = std::filesystem;

// After each of these, the name belongs to a complete file or to none.
constexpr std::uint32_t end_mask = IN_CLOSE_WRITE | IN_DELETE | IN_MOVE;

// A write gives both times the same value, unlike a copy of another file's modification time.
bool is_last_change_a_write(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 && status.st_mtim.tv_sec == status.st_ctim.tv_sec &&
         status.st_mtim.tv_nsec == status.st_ctim.tv_nsec;
}

}  // namespace

SaveMonitor::SaveMonitor() : descriptor_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

SaveMonitor::~SaveMonitor() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void SaveMonitor::watch_directory(const fs::path& directory) {
  const int watch =
      ::inotify_add_watch(descriptor_, directory.c_str(),
                          IN_OPEN | IN_MODIFY | IN_CLOSE_NOWRITE | IN_EXCL_UNLINK | end_mask);
  if (watch >= 0) directories_[watch] = directory;
}

void SaveMonitor::read_events() {
  alignas(inotify_event) std::array<char, 16'384> buffer;
  for (ssize_t byte_count = 0;
       (byte_count = ::read(descriptor_, buffer.data(), buffer.size())) > 0;) {
    for (const char* position = buffer.data(); position < buffer.data() + byte_count;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(position);
      position += sizeof(inotify_event) + event.len;
      if ((event.mask & IN_Q_OVERFLOW) != 0) open_files_.clear();
      const auto directory = directories_.find(event.wd);
      if (directory != directories_.end() && event.len > 0)
        handle_event(directory->second / event.name, event.mask);
    }
  }
}

// The kernel merges equal successive events, so the count may lack a writer that a reader preceded.
// A change of only the file's times is an IN_MODIFY too, but then nobody has it open.
void SaveMonitor::handle_event(const fs::path& path, std::uint32_t mask) {
  OpenFile& file = open_files_[path];
  if ((mask & IN_OPEN) != 0) ++file.open_count;
  if ((mask & IN_CLOSE_NOWRITE) != 0) --file.open_count;
  file.open_count = std::max(file.open_count, 0);
  file.is_modified |= (mask & IN_MODIFY) != 0;
  if ((mask & IN_MODIFY) != 0 && !file.has_writer) file.has_writer = is_last_change_a_write(path);
  if ((file.open_count == 0 && !file.has_writer) || (mask & end_mask) != 0) open_files_.erase(path);
}

bool SaveMonitor::is_being_written(const fs::path& path) const {
  const auto file = open_files_.find(path);
  return file != open_files_.end() && file->second.is_modified;
}

}  // namespace nimbara::world
