#include <gmock/gmock.h>

#include "core/time.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"
#include "tools/harness/interposer_control.h"

namespace nimbara::bench {
namespace {

namespace fs = std::filesystem;
using storage::OpenMode;

// The death test's child executes this program again, with the library preloaded. It runs the
// statement of EXPECT_EXIT on the parent's data directory.
class InterposerTest : public testing::Test {
 protected:
  InterposerTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    if (const char* parent_directory = std::getenv(interposer::data_directory_variable)) {
      data_directory_ = parent_directory;
      return;
    }
    directory_ = std::make_unique<TemporaryDirectory>();
    data_directory_ = directory_->get_path() / "data";
    fs::create_directory(data_directory_);
    control_ =
        std::make_unique<InterposerControl>(directory_->get_path() / "state", data_directory_);
    for (const auto& [name, value] : control_->get_environment())
      ::setenv(name.c_str(), value.c_str(), 1);
  }

  ~InterposerTest() override {
    ::unsetenv("LD_PRELOAD");
    ::unsetenv(interposer::state_directory_variable);
    ::unsetenv(interposer::data_directory_variable);
  }

  // The child's calls change a copy that nothing reads.
  interposer::Controls& get_controls() {
    return control_ ? control_->get_controls() : child_controls_;
  }

  // `function` returns the exit code.
  static void expect_exit_code(int expected_code, const std::function<int()>& function) {
    EXPECT_EXIT(std::_Exit(function()), testing::ExitedWithCode(expected_code), "");
  }

  std::string read_file(const std::string& name) {
    return storage::read_file(disk_, data_directory_ / name);
  }

  storage::PosixFileSystem disk_;
  std::unique_ptr<TemporaryDirectory> directory_;
  fs::path data_directory_;
  std::unique_ptr<InterposerControl> control_;
  interposer::Controls child_controls_{};
};

TEST_F(InterposerTest, DiscardsExactlyTheUnsyncedChanges) {
  expect_exit_code(0, [&] {
    for (const char* name : {"log", "removed", "renamed"}) {
      storage::write_file_atomically(disk_, data_directory_ / name, "0123456789");
    }
    const auto file = disk_.open_file(data_directory_ / "log", OpenMode::overwrite);
    file->write_at(0, "ab");
    file->sync();
    file->write_at(1, "XXX");
    file->write_at(2, "YYYYYYYYYYYY");
    disk_.remove_file(data_directory_ / "removed");
    disk_.rename_file(data_directory_ / "renamed", data_directory_ / "new_name");
    disk_.open_file(data_directory_ / "created", OpenMode::create)->sync();
    return 0;
  });
  ASSERT_EQ(read_file("log"), "aXYYYYYYYYYYYY");

  EXPECT_EQ(control_->discard_unsynced_changes(), 2U);

  EXPECT_EQ(read_file("log"), "ab23456789");
  EXPECT_THAT(disk_.list_directory(data_directory_),
              testing::ElementsAre("log", "removed", "renamed"));
}

TEST_F(InterposerTest, FailsWritesWithRequestedError) {
  get_controls().write_error_number = ENOSPC;
  expect_exit_code(1, [&] {
    try {
      storage::write_file_atomically(disk_, data_directory_ / "log", "bytes");
    } catch (const storage::IoError& error) {
      return std::string_view(error.what()).ends_with("No space left on device") ? 1 : 2;
    }
    return 0;
  });
}

TEST_F(InterposerTest, DelaysSyncs) {
  get_controls().sync_delay_ns = Duration(200ms).count();
  expect_exit_code(1, [&] {
    const Instant start_time = Instant::clock::now();
    disk_.sync_directory(data_directory_);
    return Instant::clock::now() - start_time >= 200ms ? 1 : 0;
  });
}

TEST_F(InterposerTest, StepsWallClockAgainstFileTimes) {
  get_controls().wall_clock_offset_ns = Duration(72h).count();
  expect_exit_code(72, [&] {
    const auto age = fs::file_time_type::clock::now() - fs::last_write_time(data_directory_);
    return static_cast<int>(age / 1h);
  });
}

}  // namespace
}  // namespace nimbara::bench
