#include "storage/posix_file_system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "core/disk_call_timer.h"

namespace nimbara::storage {
namespace {

[[noreturn]] void throw_io_error(std::string_view operation, const Path& path, int error_number) {
  const std::string message = fmt::format("{} {} failed: {}", operation, path.string(),
                                          std::generic_category().message(error_number));
  // A disk reports a sector that fails its own checksum so.
  if (operation == "read" && error_number == EIO) throw DamageError(message);
  throw IoError(message);
}

// Repeats `system_call` while a signal interrupts it, and returns its non-negative result.
template <typename SystemCall>
auto run_system_call(std::string_view operation, const Path& path, SystemCall system_call) {
  const DiskCallTimer timer;
  while (true) {
    const auto result = system_call();
    if (result >= 0) return result;
    if (errno != EINTR) throw_io_error(operation, path, errno);
  }
}

class Descriptor {
 public:
  Descriptor(const Path& path, int flags)
      : number_(run_system_call("open", path, [&] {
          return ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
        })) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { ::close(number_); }

  [[nodiscard]] int get_number() const { return number_; }

 private:
  int number_;
};

class PosixFile final : public File {
 public:
  PosixFile(const Path& path, int flags) : path_(path), descriptor_(path, flags) {}

  std::uint64_t get_size() override {
    struct stat status {};
    run_system_call("stat", path_, [&] { return ::fstat(descriptor_.get_number(), &status); });
    return status.st_size;
  }

  std::string read_at(std::uint64_t offset, std::size_t byte_count) override {
    std::string bytes(byte_count, '\0');
    std::size_t read_count = 0;
    while (read_count < byte_count) {
      const ssize_t count = run_system_call("read", path_, [&] {
        return ::pread(descriptor_.get_number(), bytes.data() + read_count, byte_count - read_count,
                       static_cast<off_t>(offset + read_count));
      });
      if (count == 0) break;
      read_count += count;
    }
    bytes.resize(read_count);
    return bytes;
  }

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = run_system_call("write", path_, [&] {
        return ::pwrite(descriptor_.get_number(), bytes.data(), bytes.size(),
                        static_cast<off_t>(offset));
      });
      bytes.remove_prefix(count);
      offset += count;
    }
  }

  void sync() override {
    try {
      run_system_call("fdatasync", path_, [&] { return ::fdatasync(descriptor_.get_number()); });
    } catch (const IoError&) {
      // Linux may mark the unwritten pages clean, and reports the error only once. A restarted
      // process would read them from the page cache, and take them for durable.
      ::posix_fadvise(descriptor_.get_number(), 0, 0, POSIX_FADV_DONTNEED);
      throw;
    }
  }

  void write_back() override {
    run_system_call("sync_file_range", path_, [&] {
      return ::sync_file_range(descriptor_.get_number(), 0, 0,
                               SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    });
  }

 private:
  Path path_;
  Descriptor descriptor_;
};

class PosixDirectoryLock final : public DirectoryLock {
 public:
  explicit PosixDirectoryLock(const Path& directory)
      : descriptor_(directory, O_RDONLY | O_DIRECTORY) {
    if (::flock(descriptor_.get_number(), LOCK_EX | LOCK_NB) == 0) return;
    if (errno != EWOULDBLOCK) throw_io_error("lock", directory, errno);
    throw IoError(fmt::format("lock {} failed: another process uses it", directory.string()));
  }

 private:
  Descriptor descriptor_;
};

int get_open_flags(OpenMode mode) {
  if (mode == OpenMode::read) return O_RDONLY;
  return mode == OpenMode::overwrite ? O_RDWR : O_RDWR | O_CREAT | O_TRUNC;
}

}  // namespace

std::unique_ptr<File> PosixFileSystem::open_file(const Path& path, OpenMode mode) {
  return std::make_unique<PosixFile>(path, get_open_flags(mode));
}

std::vector<std::string> PosixFileSystem::list_directory(const Path& directory) {
  const DiskCallTimer timer;
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    throw_io_error("list", directory, error.value());
  }
  std::ranges::sort(names);
  return names;
}

void PosixFileSystem::create_directory(const Path& directory) {
  Path parent = directory.is_absolute() ? "/" : ".";
  for (const Path& component : directory.relative_path()) {
    const Path child = parent / component;
    const DiskCallTimer timer;
    if (::mkdir(child.c_str(), S_IRWXU) == 0) {
      sync_directory(parent);
    } else if (errno != EEXIST) {
      throw_io_error("mkdir", child, errno);
    }
    parent = child;
  }
}

void PosixFileSystem::rename_file(const Path& source, const Path& destination) {
  run_system_call("rename", source, [&] { return ::rename(source.c_str(), destination.c_str()); });
}

void PosixFileSystem::remove_file(const Path& path) {
  run_system_call("unlink", path, [&] { return ::unlink(path.c_str()); });
}

void PosixFileSystem::sync_directory(const Path& directory) {
  const Descriptor descriptor(directory, O_RDONLY | O_DIRECTORY);
  run_system_call("fsync", directory, [&] { return ::fsync(descriptor.get_number()); });
}

std::unique_ptr<DirectoryLock> PosixFileSystem::lock_directory(const Path& directory) {
  return std::make_unique<PosixDirectoryLock>(directory);
}

}  // namespace nimbara::storage
