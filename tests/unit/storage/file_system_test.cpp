#include <gmock/gmock.h>

#include "simulator/memory_file_system.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The same contract holds for both implementations.
template <typename Implementation>
class FileSystemTest : public testing::Test {
 protected:
  FileSystemTest() { file_system_.create_directory(directory_); }

  Implementation file_system_;
  TemporaryDirectory root_;
  Path directory_ = root_.get_path() / "parent" / "child";
};

using Implementations = testing::Types<PosixFileSystem, MemoryFileSystem>;
TYPED_TEST_SUITE(FileSystemTest, Implementations);

TYPED_TEST(FileSystemTest, OverwritesAndReadsUpToEndOfFile) {
  const Path path = this->directory_ / "file";
  write_file_atomically(this->file_system_, path, "abcdef");
  const auto file = this->file_system_.open_file(path, OpenMode::overwrite);
  file->write_at(4, "XYZ");

  EXPECT_EQ(file->read_at(2, 100), "cdXYZ");
  EXPECT_EQ(file->read_at(100, 1), "");
  EXPECT_EQ(this->file_system_.open_file(path, OpenMode::create)->get_size(), 0U);
}

TYPED_TEST(FileSystemTest, ListsSortedNames) {
  for (const char* name : {"c", "a", "b"}) {
    write_file_atomically(this->file_system_, this->directory_ / name, name);
  }
  this->file_system_.remove_file(this->directory_ / "b");

  EXPECT_THAT(this->file_system_.list_directory(this->directory_), ElementsAre("a", "c"));
  EXPECT_THAT(this->file_system_.list_directory(this->directory_ / "missing"), IsEmpty());
}

TYPED_TEST(FileSystemTest, ErrorNamesPathAndCause) {
  EXPECT_THAT([&] { (void)read_file(this->file_system_, this->directory_ / "missing"); },
              testing::ThrowsMessage<IoError>(HasSubstr("missing failed: No such file")));
}

TYPED_TEST(FileSystemTest, LockIsExclusiveUntilReleased) {
  auto lock = this->file_system_.lock_directory(this->directory_);
  EXPECT_THROW((void)this->file_system_.lock_directory(this->directory_), IoError);
  lock.reset();
  EXPECT_NE(this->file_system_.lock_directory(this->directory_), nullptr);
}

TEST(MemoryFileSystemTest, PowerLossDropsUnsyncedWritesAndNames) {
  MemoryFileSystem file_system;
  file_system.create_directory("/data");
  write_file_atomically(file_system, "/data/file", "synced");
  file_system.open_file("/data/file", OpenMode::overwrite)->write_at(3, "unsynced");
  file_system.rename_file("/data/file", "/data/renamed");
  file_system.open_file("/data/created", OpenMode::create)->sync();
  const auto copy = file_system.clone();

  file_system.discard_unsynced_data();

  EXPECT_THAT(file_system.list_directory("/data"), ElementsAre("file"));
  EXPECT_EQ(read_file(file_system, "/data/file"), "synced");
  EXPECT_EQ(read_file(*copy, "/data/renamed"), "synunsynced");
}

}  // namespace
}  // namespace nimbara::storage
