// The file operations that storage needs, so that the same code runs on a disk and in memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace nimbara::storage {

using Path = std::filesystem::path;

// An operation failed. The message names the operation, the path and the cause.
class IoError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Stored bytes are missing or fail their checksum.
class DamageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Every method of File and FileSystem throws IoError on failure, or DamageError for a sector that
// the disk cannot read.
class File {
 public:
  virtual ~File() = default;
  [[nodiscard]] virtual std::uint64_t get_size() = 0;
  // Returns fewer than `byte_count` bytes only at the end of the file.
  [[nodiscard]] virtual std::string read_at(std::uint64_t offset, std::size_t byte_count) = 0;
  virtual void write_at(std::uint64_t offset, std::string_view bytes) = 0;
  // Makes the contents and the size durable, but not the directory entry.
  virtual void sync() = 0;
  // Passes the written bytes to the disk, so that a later sync is short. Makes nothing durable.
  virtual void write_back() {}
};

// Holds the lock until it is destroyed or the process ends.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

enum class OpenMode : std::uint8_t {
  read,
  overwrite,  // An existing file, whose contents stay.
  create,     // A new empty file, or an existing one truncated to zero bytes.
};

// Several threads may use a FileSystem at once, each with its own File objects.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  [[nodiscard]] virtual std::unique_ptr<File> open_file(const Path& path, OpenMode mode) = 0;
  // Returns the sorted names of the files and subdirectories; none if `directory` does not exist.
  [[nodiscard]] virtual std::vector<std::string> list_directory(const Path& directory) = 0;
  // Creates `directory` and its missing parents, durably.
  virtual void create_directory(const Path& directory) = 0;
  // Atomically replaces `destination`.
  virtual void rename_file(const Path& source, const Path& destination) = 0;
  virtual void remove_file(const Path& path) = 0;
  // Makes the creations, renames and removals in `directory` durable.
  virtual void sync_directory(const Path& directory) = 0;
  // Fails if another holder has the lock.
  [[nodiscard]] virtual std::unique_ptr<DirectoryLock> lock_directory(const Path& directory) = 0;
};

}  // namespace nimbara::storage
