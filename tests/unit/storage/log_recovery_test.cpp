#include "tests/unit/storage/storage_fixture.h"

namespace nimbara::storage {
namespace {

using testing::ElementsAre;

TEST(LogRecoveryTest, ReturnsEntriesAndHardStateAcrossSegments) {
  TestDisk disk;
  disk.writer->add_hard_state("term 1");
  disk.append_entries(1, 40);
  ASSERT_GT(disk.list_files(segment_extension).size(), 3U);
  disk.file_system.discard_unsynced_data();

  EXPECT_EQ(disk.recover_positions().size(), 41U);
  EXPECT_EQ(disk.hard_state, "term 1");
}

TEST(LogRecoveryTest, EntryReplacesSuffixInEarlierSegment) {
  TestDisk disk;
  disk.append_entries(1, 40);
  disk.append_entries(2, 2, 2);

  EXPECT_THAT(disk.recover_positions(),
              ElementsAre(LogPosition{}, make_position(1), make_position(2, 2)));
}

TEST(LogRecoveryTest, DropsTornTailAndNeverRestoresIt) {
  std::set<std::size_t> recovered_counts;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    TestDisk disk;
    disk.append_entries(1, 2);
    for (std::uint64_t index = 3; index <= 9; ++index) {
      disk.writer->add_entry(make_position(index), 0, make_payload(make_position(index)));
    }
    disk.file_system.crash_after(1);
    EXPECT_THROW(disk.writer->sync(LogIndex{}), InjectedCrash);
    disk.file_system.lose_power(seed);

    const std::size_t next_index = disk.recover_positions().size();
    ASSERT_GE(next_index, 3U) << "seed " << seed;
    recovered_counts.insert(next_index);
    disk.append_entries(next_index, next_index, 2);
    ASSERT_EQ(disk.recover_positions().back(), make_position(next_index, 2)) << "seed " << seed;
  }
  EXPECT_GT(recovered_counts.size(), 2U) << "no write was torn";
}

TEST(LogRecoveryTest, NoBitFlipSilentlyLosesSyncedEntry) {
  TestDisk disk;
  disk.append_entries(1, 14);
  std::size_t damage_count = 0;
  for (const std::uint64_t number : disk.list_files(segment_extension)) {
    const Path path = make_numbered_path("/data", number, segment_extension);
    for (std::size_t bit = 0; bit < read_file(disk.file_system, path).size() * 8; ++bit) {
      disk.file_system.flip_bit(path, bit);
      try {
        const LogContents contents = disk.directory.make_reader(test_replica_id).scan_log();
        ASSERT_EQ(contents.entries.size(), 14U) << path << " bit " << bit;
      } catch (const DamageError&) {
        ++damage_count;
      }
      disk.file_system.flip_bit(path, bit);
    }
  }
  EXPECT_GT(damage_count, 14 * frame_header_byte_count * 8);
}

TEST(LogRecoveryTest, MissingSegmentIsDamage) {
  for (const std::uint64_t number : {1, 2}) {
    TestDisk disk;
    disk.append_entries(1, 40);
    disk.file_system.remove_file(make_numbered_path("/data", number, segment_extension));
    EXPECT_THROW(disk.recover_positions(), DamageError) << "segment " << number;
  }
}

TEST(LogRecoveryTest, SegmentOfAnotherReplicaIsDamage) {
  const TestDisk disk;
  EXPECT_THROW((void)disk.directory.recover_log(test_replica_id + 1), DamageError);
}

TEST(LogRecoveryTest, FallsBackToOlderCheckpoint) {
  TestDisk disk;
  disk.append_entries(1, 100);
  disk.store_checkpoint(make_position(50));
  disk.store_checkpoint(make_position(100));
  disk.directory.trim(test_replica_id);
  ASSERT_GT(disk.list_files(segment_extension).front(), 1U);
  disk.file_system.flip_bit(make_numbered_path("/data", 100, checkpoint_extension), 300);

  const auto positions = disk.recover_positions();

  EXPECT_EQ(positions.front(), make_position(50));
  EXPECT_EQ(positions.back(), make_position(100));
}

TEST(LogRecoveryTest, DamagedInstalledSnapshotIsDamage) {
  TestDisk disk;
  disk.append_entries(1, 5);
  disk.store_checkpoint(make_position(50));
  disk.writer->add_reset(make_position(50));
  disk.append_entries(51, 52);
  disk.file_system.flip_bit(make_numbered_path("/data", 50, checkpoint_extension), 300);

  EXPECT_THROW(disk.recover_positions(), DamageError);
}

TEST(LogRecoveryTest, DiscardsLogThatConflictsWithCheckpoint) {
  TestDisk disk;
  disk.append_entries(1, 9);
  disk.store_checkpoint(make_position(5, 2));

  EXPECT_THAT(disk.recover_positions(), ElementsAre(make_position(5, 2)));
  disk.append_entries(6, 6, 2);
  EXPECT_THAT(disk.recover_positions(), ElementsAre(make_position(5, 2), make_position(6, 2)));
}

TEST(LogRecoveryTest, FullDiskErrorNamesOperationFileAndCause) {
  TestDisk disk;
  disk.file_system.fail_after(0, std::errc::no_space_on_device);
  EXPECT_THAT([&] { disk.append_entries(1, 1); },
              testing::ThrowsMessage<IoError>(
                  "write /data/00000000000000000001.segment failed: No space left on device"));
}

// Appends, checkpoints, trims and prepares spares until a crash. Returns the last synced index.
std::uint64_t run_until_crash(TestDisk& disk, std::uint64_t synced_index, std::uint64_t end_index) {
  try {
    while (synced_index < end_index) {
      disk.append_entries(synced_index + 1, synced_index + 1);
      if (++synced_index % 15 != 0) continue;
      disk.store_checkpoint(make_position(synced_index));
      disk.directory.trim(test_replica_id);
      disk.directory.extend_spare_segment(400);
    }
  } catch (const InjectedCrash&) {  // NOLINT(bugprone-empty-catch): the caller recovers.
  }
  disk.file_system.clear_faults();
  return synced_index;
}

void crash_during_recovery(TestDisk& disk, std::uint64_t mutation_count) {
  disk.file_system.crash_after(mutation_count);
  EXPECT_THROW(disk.recover_positions(), InjectedCrash);
}

TEST(LogRecoveryTest, CrashAtEveryMutationKeepsSyncedEntriesAndArchive) {
  constexpr std::uint64_t end_index = 70;
  std::uint64_t synced_index = 0;
  for (std::uint64_t run = 0; synced_index < end_index; ++run) {
    SCOPED_TRACE(fmt::format("run {}", run));
    TestDisk disk;
    disk.file_system.crash_after(run / 3);
    synced_index = run_until_crash(disk, 0, end_index);
    if (run % 3 == 1) crash_during_recovery(disk, run % 5);
    if (run % 3 != 0) disk.file_system.lose_power(run);

    const std::uint64_t recovered_index = to_number(disk.recover_positions().back().index);
    ASSERT_GE(recovered_index, synced_index);
    ASSERT_EQ(run_until_crash(disk, recovered_index, 100), 100U);
    disk.file_system.lose_power(run);
    ASSERT_EQ(disk.recover_positions().back(), make_position(100));
    SegmentReader history(disk.file_system, disk.directory.get_history_directories(test_replica_id),
                          test_replica_id);
    ASSERT_EQ(history.scan_log().entries.size(), 100U);
  }
}

}  // namespace
}  // namespace nimbara::storage
