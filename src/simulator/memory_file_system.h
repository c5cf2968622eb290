// A FileSystem in memory that models power loss, crashes, bit flips and I/O errors. One thread
// only.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <system_error>

#include "storage/file_system.h"

namespace nimbara::storage {

// Thrown in place of an operation by MemoryFileSystem::crash_after. The catcher destroys the
// process.
class InjectedCrash : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "injected crash"; }
};

class MemoryFileSystem final : public FileSystem {
 public:
  [[nodiscard]] std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override;
  [[nodiscard]] std::vector<std::string> list_directory(const Path& directory) override;
  void create_directory(const Path& directory) override;
  void rename_file(const Path& source, const Path& destination) override;
  void remove_file(const Path& path) override;
  void sync_directory(const Path& directory) override;
  [[nodiscard]] std::unique_ptr<DirectoryLock> lock_directory(const Path& directory) override;

  // A mutation is a create, write, sync, rename or remove.
  [[nodiscard]] std::uint64_t get_mutation_count() const { return mutation_count_; }
  // After `mutation_count` more mutations, every later one throws InjectedCrash.
  void crash_after(std::uint64_t mutation_count);
  // After `mutation_count` more mutations, every later one throws IoError.
  void fail_after(std::uint64_t mutation_count, std::errc error);
  // Ends crash_after and fail_after. Unsynced data stays, as after SIGKILL.
  void clear_faults();

  // Keeps a seeded subset of the unsynced sectors and directory changes, and clears the faults.
  void lose_power(std::uint64_t seed);
  // Keeps nothing that is unsynced, and clears the faults.
  void discard_unsynced_data();
  void flip_bit(const Path& path, std::uint64_t bit_index);
  // Returns the paths of all files, sorted.
  [[nodiscard]] std::vector<Path> list_all_files() const;
  [[nodiscard]] std::uint64_t get_total_byte_count() const;
  // Returns an independent disk on which the current contents are durable.
  [[nodiscard]] std::unique_ptr<MemoryFileSystem> clone() const;

 private:
  class MemoryFile;
  struct Inode;
  using InodeTable = std::map<Path, std::shared_ptr<Inode>>;
  // A create (no `source`), a rename or a remove (no `destination`); it is atomic.
  struct DirectoryChange {
    Path source;
    Path destination;
    std::shared_ptr<Inode> inode;
  };
  struct Fault {
    std::uint64_t mutation_count = 0;
    std::optional<std::errc> error;  // Absent for a crash.
  };

  static void apply_change(const DirectoryChange& change, InodeTable& files);
  void count_mutation(std::string_view operation, const Path& path);
  void record_change(DirectoryChange change);
  void require_directory(std::string_view operation, const Path& directory) const;
  [[nodiscard]] std::shared_ptr<Inode> get_inode(std::string_view operation,
                                                 const Path& path) const;
  template <typename Predicate>
  void restore_durable_state(Predicate is_kept);

  InodeTable files_;
  InodeTable durable_files_;
  std::vector<DirectoryChange> unsynced_changes_;
  std::set<Path> directories_;
  std::map<Path, std::weak_ptr<bool>> locks_;
  std::uint64_t mutation_count_ = 0;
  std::optional<Fault> fault_;
};

}  // namespace nimbara::storage
