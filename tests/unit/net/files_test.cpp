#include "net/files.h"

#include <sys/resource.h>

#include <csignal>

#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

class FilesTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "parent" / "child" / "file";
};

TEST_F(FilesTest, CreatesParentDirectoriesAndKeepsAnExistingFile) {
  write_new_file(path_, "first", 0600);
  EXPECT_THAT([&] { write_new_file(path_, "second", 0600); },
              throws_error_containing("File exists"));
  EXPECT_EQ(read_file(path_), "first");
}

TEST_F(FilesTest, ReadErrorIsNotTheEndOfTheFile) {
  EXPECT_THAT([&] { std::ignore = read_file(directory_.get_path()); },
              throws_error_containing(directory_.get_path().string() + ": Is a directory"));
}

// Like a full disk, RLIMIT_FSIZE makes one write short and the next one fail.
TEST_F(FilesTest, ShortWriteNamesItsCauseAndLeavesNoFile) {
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{.rlim_cur = 4, .rlim_max = original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
  std::error_code error_code;
  try {
    write_new_file(path_, "contents", 0600);
  } catch (const std::system_error& error) {
    error_code = error.code();
  }
  ::setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);

  EXPECT_EQ(error_code, std::errc::file_too_large);
  EXPECT_FALSE(std::filesystem::exists(path_));
}

}  // namespace
}  // namespace nimbara::net
