// Backup files, and the directory of a continuous backup.
#include <fstream>

#include "operations/backup/backup_pruning.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::backup {
namespace {

class BackupFileTest : public testing::Test {
 protected:
  [[nodiscard]] storage::Path get_path(std::uint64_t number) const {
    return storage::make_numbered_path(directory.get_path(), number, backup_extension);
  }

  // The file has one entry, and ends at `end_index`, which is also its time in hours.
  void write_file(std::uint64_t number, bool is_full, std::int64_t end_index) {
    BackupWriter writer(file_system, directory.get_path() / "temporary");
    if (is_full) writer.add_state({}, "state");
    proto::RecordTime record;
    record.set_wall_time_us(to_time_us(end_index));
    writer.add_entry({}, record.SerializeAsString());
    proto::BackupManifest manifest;
    manifest.set_is_full(is_full);
    manifest.set_end_time_us(to_time_us(end_index));
    manifest.add_shards()->set_start_index(end_index - 1);
    manifest.mutable_shards(0)->set_end_index(end_index);
    writer.commit(manifest, get_path(number));
  }
  // Two adjacent chains that cover the hours 1 to 4, and one that covers 8 to 9.
  void write_directory() {
    std::uint64_t number = 0;
    for (const auto& [is_full, end_index] : {std::pair{true, 1},
                                             {false, 2},
                                             {false, 3},
                                             {true, 3},
                                             {false, 4},
                                             {true, 8},
                                             {false, 9}}) {
      write_file(++number, is_full, end_index);
    }
  }
  static std::int64_t to_time_us(std::int64_t hours) { return hours * 3'600'000'000; }
  storage::Path select_full_file(std::optional<std::int64_t> time_us) {
    const std::vector<BackupChain> chains = list_chains(file_system, directory.get_path());
    return chains[select_restore_point(chains, time_us).chain_index].files.front().get_path();
  }

  TemporaryDirectory directory;
  storage::PosixFileSystem file_system;
};

TEST_F(BackupFileTest, RefusesEveryTruncationAndEveryChangedByte) {
  write_file(1, true, 1);
  const std::string bytes = storage::read_file(file_system, get_path(1));
  const auto read_backup = [&](const std::string& contents) {
    std::ofstream(get_path(2)) << contents;
    std::size_t block_count = 0;
    BackupReader(file_system, get_path(2)).read_blocks([&](const auto&) { ++block_count; });
    return block_count;
  };
  EXPECT_EQ(read_backup(bytes), 2U);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed_bytes = bytes;
    changed_bytes[offset] ^= 0x10;
    EXPECT_THAT([&] { read_backup(changed_bytes); }, throws_error_containing("damaged")) << offset;
    EXPECT_THAT([&] { read_backup(bytes.substr(0, offset)); }, throws_error_containing("damaged"))
        << offset;
  }
}

TEST_F(BackupFileTest, LeavesNoFileWithoutACommit) {
  BackupWriter(file_system, directory.get_path() / "temporary").add_state({}, "state");
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(BackupFileTest, SelectsTheLatestChainThatCoversATime) {
  write_directory();
  EXPECT_EQ(select_full_file(std::nullopt), get_path(6));
  EXPECT_EQ(select_full_file(to_time_us(3) - 1), get_path(1));
  EXPECT_EQ(select_full_file(to_time_us(3)), get_path(4));
  EXPECT_THAT([&] { select_full_file(to_time_us(5)); },
              throws_error_containing("  1970-01-01T01:00:00.000Z to 1970-01-01T04:00:00.000Z\n"
                                      "  1970-01-01T08:00:00.000Z to 1970-01-01T09:00:00.000Z"));
  std::filesystem::remove(get_path(2));
  EXPECT_THAT([&] { select_full_file(to_time_us(3) - 1); }, throws_error_containing("is missing"));
  EXPECT_EQ(select_full_file(std::nullopt), get_path(6));
}

TEST_F(BackupFileTest, DamageRefusesOnlyTheTimesThatNeedTheFile) {
  write_directory();
  std::filesystem::resize_file(get_path(3), 20);
  EXPECT_EQ(select_full_file(std::nullopt), get_path(6));
  EXPECT_EQ(select_full_file(to_time_us(1)), get_path(1));
  EXPECT_THAT([&] { select_full_file(to_time_us(3) - 1); }, throws_error_containing("damaged"));
  std::filesystem::resize_file(get_path(7), 20);
  EXPECT_THAT([&] { select_full_file(std::nullopt); }, throws_error_containing("damaged"));
  EXPECT_EQ(select_full_file(to_time_us(8)), get_path(6));
}

TEST_F(BackupFileTest, PruningIgnoresAnEndTimeInTheFuture) {
  const std::int64_t current_hour = WallTime::clock::now().time_since_epoch() / 1h;
  write_file(1, true, current_hour - 2);
  write_file(2, true, current_hour - 1);
  prune_backups(file_system, directory.get_path(), to_time_us(current_hour + 200), 168h);
  EXPECT_TRUE(exists(get_path(1)));
}

TEST_F(BackupFileTest, PruningCountsAStepOfEveryClockAsOneDay) {
  write_directory();
  write_file(8, true, 10'000);
  prune_backups(file_system, directory.get_path(), to_time_us(10'000), 168h);
  EXPECT_TRUE(exists(get_path(1)));
  prune_backups(file_system, directory.get_path(), to_time_us(10'000), 26h);
  EXPECT_THAT(storage::list_numbered_files(file_system, directory.get_path(), backup_extension),
              testing::ElementsAre(4, 5, 6, 7, 8));
}

TEST_F(BackupFileTest, PruningBeforeANewFullFileKeepsTheNewestIntactOne) {
  write_directory();
  std::fstream(get_path(6)).seekp(20) << "damage";
  prune_backups(file_system, directory.get_path(), to_time_us(20), 1h);
  EXPECT_THAT(storage::list_numbered_files(file_system, directory.get_path(), backup_extension),
              testing::ElementsAre(4, 5, 6, 7));
}

TEST_F(BackupFileTest, PruningKeepsTheChainOfTheOldestRetainedTime) {
  write_directory();
  prune_backups(file_system, directory.get_path(), to_time_us(9), 7h);
  EXPECT_TRUE(exists(get_path(1)));
  prune_backups(file_system, directory.get_path(), to_time_us(9), 5h);
  EXPECT_THAT(storage::list_numbered_files(file_system, directory.get_path(), backup_extension),
              testing::ElementsAre(4, 5, 6, 7));
}

}  // namespace
}  // namespace nimbara::backup
