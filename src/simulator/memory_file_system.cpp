#include "simulator/memory_file_system.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

namespace nimbara::storage {
namespace {

// Smaller than a real sector, so that the short writes of tests are torn too.
constexpr std::size_t sector_byte_count = 64;

[[noreturn]] void throw_io_error(std::string_view operation, const Path& path, std::errc error) {
  throw IoError(fmt::format("{} {} failed: {}", operation, path.string(),
                            std::make_error_code(error).message()));
}

void overwrite_bytes(std::string& contents, std::size_t offset, std::string_view bytes) {
  contents.resize(std::max(contents.size(), offset + bytes.size()));
  contents.replace(offset, bytes.size(), bytes);
}

struct MemoryLock final : DirectoryLock {
  std::shared_ptr<bool> token = std::make_shared<bool>();
};

}  // namespace

struct MemoryFileSystem::Inode {
  struct UnsyncedWrite {
    std::size_t offset = 0;
    std::string bytes;
    std::string replaced_bytes;
  };

  // Undoes the unsynced writes, then repeats the sectors for which `is_kept` returns true.
  template <typename Predicate>
  void tear_writes(Predicate& is_kept) {
    for (auto write = unsynced_writes.rbegin(); write != unsynced_writes.rend(); ++write) {
      overwrite_bytes(contents, write->offset, write->replaced_bytes);
    }
    contents.resize(synced_size);
    for (const UnsyncedWrite& write : unsynced_writes) {
      const bool is_whole_write_kept = is_kept();
      for (std::size_t start = 0; start < write.bytes.size();) {
        const std::size_t count = sector_byte_count - (write.offset + start) % sector_byte_count;
        if (is_whole_write_kept || is_kept()) {
          overwrite_bytes(contents, write.offset + start, write.bytes.substr(start, count));
        }
        start += count;
      }
    }
    mark_synced();
  }

  void mark_synced() {
    unsynced_writes.clear();
    synced_size = contents.size();
  }

  std::string contents;
  std::size_t synced_size = 0;
  std::vector<UnsyncedWrite> unsynced_writes;
};

class MemoryFileSystem::MemoryFile final : public File {
 public:
  MemoryFile(MemoryFileSystem& owner, Path path, std::shared_ptr<Inode> inode, OpenMode mode)
      : owner_(owner), path_(std::move(path)), inode_(std::move(inode)), mode_(mode) {}

  std::uint64_t get_size() override { return inode_->contents.size(); }

  std::string read_at(std::uint64_t offset, std::size_t byte_count) override {
    return offset < get_size() ? inode_->contents.substr(offset, byte_count) : std::string();
  }

  void write_at(std::uint64_t offset, std::string_view bytes) override {
    if (mode_ == OpenMode::read) throw_io_error("write", path_, std::errc::bad_file_descriptor);
    owner_.count_mutation("write", path_);
    inode_->unsynced_writes.push_back({offset, std::string(bytes), read_at(offset, bytes.size())});
    overwrite_bytes(inode_->contents, offset, bytes);
  }

  void sync() override {
    owner_.count_mutation("fdatasync", path_);
    inode_->mark_synced();
  }

 private:
  MemoryFileSystem& owner_;
  Path path_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
};

std::unique_ptr<File> MemoryFileSystem::open_file(const Path& path, OpenMode mode) {
  if (mode == OpenMode::create) {
    require_directory("open", path.parent_path());
    count_mutation("create", path);
    record_change({{}, path, std::make_shared<Inode>()});
  }
  return std::make_unique<MemoryFile>(*this, path, get_inode("open", path), mode);
}

std::vector<std::string> MemoryFileSystem::list_directory(const Path& directory) {
  std::vector<std::string> names;
  for (const auto& [path, inode] : files_) {
    if (path.parent_path() == directory) names.push_back(path.filename());
  }
  for (const Path& path : directories_) {
    if (path.parent_path() == directory) names.push_back(path.filename());
  }
  std::ranges::sort(names);
  return names;
}

void MemoryFileSystem::create_directory(const Path& directory) {
  for (Path path = directory; path.has_relative_path(); path = path.parent_path()) {
    directories_.insert(path);
  }
}

void MemoryFileSystem::rename_file(const Path& source, const Path& destination) {
  require_directory("rename", destination.parent_path());
  count_mutation("rename", source);
  record_change({source, destination, get_inode("rename", source)});
}

void MemoryFileSystem::remove_file(const Path& path) {
  count_mutation("unlink", path);
  record_change({path, {}, get_inode("unlink", path)});
}

void MemoryFileSystem::sync_directory(const Path& directory) {
  require_directory("fsync", directory);
  count_mutation("fsync", directory);
  std::vector<DirectoryChange> remaining_changes;
  for (DirectoryChange& change : unsynced_changes_) {
    if (change.source.parent_path() == directory || change.destination.parent_path() == directory) {
      apply_change(change, durable_files_);
    } else {
      remaining_changes.push_back(std::move(change));
    }
  }
  unsynced_changes_ = std::move(remaining_changes);
}

std::unique_ptr<DirectoryLock> MemoryFileSystem::lock_directory(const Path& directory) {
  require_directory("lock", directory);
  if (!locks_[directory].expired()) {
    throw_io_error("lock", directory, std::errc::device_or_resource_busy);
  }
  auto lock = std::make_unique<MemoryLock>();
  locks_[directory] = lock->token;
  return lock;
}

void MemoryFileSystem::crash_after(std::uint64_t mutation_count) {
  fault_ = Fault{mutation_count_ + mutation_count, std::nullopt};
}

void MemoryFileSystem::fail_after(std::uint64_t mutation_count, std::errc error) {
  fault_ = Fault{mutation_count_ + mutation_count, error};
}

void MemoryFileSystem::clear_faults() { fault_.reset(); }

template <typename Predicate>
void MemoryFileSystem::restore_durable_state(Predicate is_kept) {
  for (const DirectoryChange& change : unsynced_changes_) {
    if (is_kept()) apply_change(change, durable_files_);
  }
  unsynced_changes_.clear();
  files_ = durable_files_;
  for (const auto& [path, inode] : files_) inode->tear_writes(is_kept);
  clear_faults();
}

void MemoryFileSystem::lose_power(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  restore_durable_state([&] { return random() % 2 == 0; });
}

void MemoryFileSystem::discard_unsynced_data() {
  restore_durable_state([] { return false; });
}

void MemoryFileSystem::flip_bit(const Path& path, std::uint64_t bit_index) {
  char& byte = get_inode("open", path)->contents.at(bit_index / 8);
  byte = static_cast<char>(byte ^ (1U << (bit_index % 8)));
}

std::vector<Path> MemoryFileSystem::list_all_files() const {
  std::vector<Path> paths;
  paths.reserve(files_.size());
  for (const auto& [path, inode] : files_) paths.push_back(path);
  return paths;
}

std::uint64_t MemoryFileSystem::get_total_byte_count() const {
  std::uint64_t byte_count = 0;
  for (const auto& [path, inode] : files_) byte_count += inode->contents.size();
  return byte_count;
}

std::unique_ptr<MemoryFileSystem> MemoryFileSystem::clone() const {
  auto copy = std::make_unique<MemoryFileSystem>();
  for (const auto& [path, inode] : files_) {
    copy->files_[path] = std::make_shared<Inode>(Inode{inode->contents, inode->contents.size()});
  }
  copy->durable_files_ = copy->files_;
  copy->directories_ = directories_;
  return copy;
}

void MemoryFileSystem::apply_change(const DirectoryChange& change, InodeTable& files) {
  // A file has one name, also when an earlier rename of it was lost.
  std::erase_if(files, [&](const auto& entry) { return entry.second == change.inode; });
  if (!change.destination.empty()) files[change.destination] = change.inode;
}

void MemoryFileSystem::count_mutation(std::string_view operation, const Path& path) {
  if (fault_ && mutation_count_ >= fault_->mutation_count) {
    if (fault_->error) throw_io_error(operation, path, *fault_->error);
    throw InjectedCrash();
  }
  ++mutation_count_;
}

void MemoryFileSystem::record_change(DirectoryChange change) {
  apply_change(change, files_);
  unsynced_changes_.push_back(std::move(change));
}

void MemoryFileSystem::require_directory(std::string_view operation, const Path& directory) const {
  if (!directories_.contains(directory)) {
    throw_io_error(operation, directory, std::errc::no_such_file_or_directory);
  }
}

std::shared_ptr<MemoryFileSystem::Inode> MemoryFileSystem::get_inode(std::string_view operation,
                                                                     const Path& path) const {
  const auto entry = files_.find(path);
  if (entry == files_.end()) throw_io_error(operation, path, std::errc::no_such_file_or_directory);
  return entry->second;
}

}  // namespace nimbara::storage
