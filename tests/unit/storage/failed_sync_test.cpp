// Linux keeps the pages of a failed fdatasync readable, and marks them clean.
#include "tests/unit/storage/storage_fixture.h"

namespace nimbara::storage {
namespace {

// Reads return `cache`, but only the ranges that are written reach `disk_file`.
class CachedFile final : public File {
 public:
  CachedFile(std::unique_ptr<File> cache, std::unique_ptr<File> disk_file)
      : cache_(std::move(cache)), disk_file_(std::move(disk_file)) {}

  std::uint64_t get_size() override { return cache_->get_size(); }
  std::string read_at(std::uint64_t offset, std::size_t byte_count) override {
    return cache_->read_at(offset, byte_count);
  }
  void write_at(std::uint64_t offset, std::string_view bytes) override {
    cache_->write_at(offset, bytes);
    disk_file_->write_at(offset, bytes);
  }
  void sync() override { disk_file_->sync(); }

 private:
  std::unique_ptr<File> cache_;
  std::unique_ptr<File> disk_file_;
};

class CachedFileSystem final : public FileSystem {
 public:
  CachedFileSystem(FileSystem& cache, FileSystem& disk) : cache_(cache), disk_(disk) {}

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    return std::make_unique<CachedFile>(cache_.open_file(path, mode), disk_.open_file(path, mode));
  }
  std::vector<std::string> list_directory(const Path& directory) override {
    return disk_.list_directory(directory);
  }
  void create_directory(const Path& directory) override {
    for (FileSystem* layer : {&cache_, &disk_}) layer->create_directory(directory);
  }
  void rename_file(const Path& source, const Path& destination) override {
    for (FileSystem* layer : {&cache_, &disk_}) layer->rename_file(source, destination);
  }
  void remove_file(const Path& path) override {
    for (FileSystem* layer : {&cache_, &disk_}) layer->remove_file(path);
  }
  void sync_directory(const Path& directory) override { disk_.sync_directory(directory); }
  std::unique_ptr<DirectoryLock> lock_directory(const Path& directory) override {
    return disk_.lock_directory(directory);
  }

 private:
  FileSystem& cache_;
  FileSystem& disk_;
};

TEST(FailedSyncTest, RecoveredEntryIsDurableAlthoughItsPagesWereClean) {
  TestDisk disk;
  disk.append_entries(1, 2);
  disk.file_system.fail_after(1, std::errc::io_error);
  EXPECT_THROW(disk.append_entries(3, 3), IoError);
  const std::unique_ptr<MemoryFileSystem> cache = disk.file_system.clone();
  disk.file_system.discard_unsynced_data();
  CachedFileSystem file_system(*cache, disk.file_system);

  ASSERT_EQ(DataDirectory(file_system, {"/data"}).recover_log(test_replica_id).contents.last_index,
            LogIndex{3});

  disk.file_system.discard_unsynced_data();
  EXPECT_EQ(disk.recover_positions().back(), make_position(3));
}

}  // namespace
}  // namespace nimbara::storage
