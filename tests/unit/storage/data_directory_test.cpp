#include "tests/unit/storage/storage_fixture.h"

namespace nimbara::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(EncodingTest, ChecksumIsCrc32c) {
  EXPECT_EQ(compute_checksum("123456789"), 0xE3069283U);
  EXPECT_EQ(compute_checksum("6789", compute_checksum("12345")), 0xE3069283U);
}

TEST(EncodingTest, NewerFormatVersionIsRefusedAndIsNotDamage) {
  std::string bytes = encode_envelope("NIMBTEST", "body");
  bytes[8] = 2;
  bytes.resize(bytes.size() - sizeof(std::uint32_t));
  append_integer(bytes, compute_checksum(bytes));
  const auto decode_bytes = [&] { (void)decode_envelope("NIMBTEST", bytes, "file"); };

  EXPECT_THAT(decode_bytes, testing::ThrowsMessage<std::runtime_error>(HasSubstr("version 2")));
  EXPECT_THAT(decode_bytes, testing::Not(testing::Throws<DamageError>()));
}

TEST(EncodingTest, EveryTruncationOfCheckpointIsDamage) {
  const std::string bytes = encode_checkpoint({make_position(7), "metadata", "state"});
  EXPECT_EQ(decode_checkpoint(bytes, "file").state, "state");
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW((void)decode_checkpoint(bytes.substr(0, size), "file"), DamageError) << size;
  }
}

TEST(DataDirectoryTest, IdentitySurvivesPowerLoss) {
  TestDisk disk;
  disk.directory.write_identity({7, test_replica_id});
  disk.file_system.discard_unsynced_data();
  EXPECT_EQ(disk.directory.read_identity(), (Identity{7, test_replica_id}));
}

TEST(DataDirectoryTest, TrimmingBoundsFilesAndArchivesCheckpoints) {
  TestDisk disk;
  for (std::uint64_t index = 20; index <= 400; index += 20) {
    disk.append_entries(index - 19, index);
    disk.store_checkpoint(make_position(index));
    disk.directory.trim(test_replica_id);
  }

  EXPECT_THAT(disk.list_files(checkpoint_extension), ElementsAre(380, 400));
  EXPECT_LE(disk.list_files(segment_extension).size(), 9U);
  EXPECT_THAT(disk.list_files(spare_extension), testing::Not(testing::IsEmpty()));
  const auto directories = disk.directory.get_history_directories(test_replica_id);
  EXPECT_EQ(merge_numbered_files(disk.file_system, directories, checkpoint_extension).size(), 21U);
}

TEST(DataDirectoryTest, KeepsTheOldestCheckpointAndItsEntriesWithinTheReaderLimit) {
  TestDisk disk;
  for (std::uint64_t index = 20; index <= 400; index += 20) {
    disk.append_entries(index - 19, index);
    disk.store_checkpoint(make_position(index));
    disk.directory.trim(test_replica_id, {}, /*keeps_oldest_checkpoint=*/index > 100);
  }
  EXPECT_THAT(disk.list_files(checkpoint_extension), ElementsAre(80, 380, 400));
  EXPECT_LT(disk.directory.make_reader(test_replica_id).scan_log().base_index, LogIndex{80});

  DataDirectory(disk.file_system,
                {"/data", "/archive", 400, 1'000, /*reader_log_byte_count=*/4'000})
      .trim(test_replica_id, {}, /*keeps_oldest_checkpoint=*/true);

  EXPECT_THAT(disk.list_files(checkpoint_extension), ElementsAre(380, 400));
  EXPECT_LE(disk.list_files(segment_extension).size(), 9U);
}

TEST(DataDirectoryTest, FailedArchiveWriteKeepsFilesForTheNextTrim) {
  TestDisk disk;
  for (std::uint64_t index = 20; index <= 400; index += 20) {
    disk.append_entries(index - 19, index);
    disk.store_checkpoint(make_position(index));
    disk.file_system.fail_after(index / 20 % 2, std::errc::no_space_on_device);
    disk.directory.trim(test_replica_id);
    disk.file_system.clear_faults();
  }
  EXPECT_EQ(disk.list_files(checkpoint_extension).size(), 21U);

  disk.directory.trim(test_replica_id);

  EXPECT_THAT(disk.list_files(checkpoint_extension), ElementsAre(380, 400));
  EXPECT_LE(disk.list_files(segment_extension).size(), 9U);
  EXPECT_EQ(disk.directory.make_history_reader(test_replica_id).scan_log().entries.size(), 400U);
}

TEST(DataDirectoryTest, OlderCopyReplacesNoArchivedFile) {
  TestDisk disk;
  const auto append_and_trim = [&](std::uint64_t first, std::uint64_t last, std::uint64_t term) {
    for (std::uint64_t index = first + 19; index <= last; index += 20) {
      disk.append_entries(index - 19, index, term);
      disk.store_checkpoint(make_position(index, term));
      disk.directory.trim(test_replica_id);
    }
  };
  const auto read_files = [&](std::string_view prefix) {
    std::map<Path, std::string> files;
    for (const Path& path : disk.file_system.list_all_files()) {
      if (path.native().starts_with(prefix)) files[path] = read_file(disk.file_system, path);
    }
    return files;
  };
  append_and_trim(1, 100, 1);
  const auto older_copy = read_files("/data");
  append_and_trim(101, 400, 1);
  const auto archived_files = read_files("/archive");
  for (const auto& [path, bytes] : read_files("/data")) disk.file_system.remove_file(path);
  for (const auto& [path, bytes] : older_copy) write_file_atomically(disk.file_system, path, bytes);
  std::ignore = disk.recover_positions();
  const auto count_entries = [&] {
    return disk.directory.make_history_reader(test_replica_id).scan_log().entries.size();
  };
  EXPECT_EQ(count_entries(), 100U);

  append_and_trim(101, 300, 2);

  EXPECT_EQ(count_entries(), 300U);
  const auto files = read_files("/archive");
  for (const auto& [path, bytes] : archived_files)
    EXPECT_THAT(files, testing::Contains(testing::Pair(testing::_, bytes))) << path;
}

TEST(DataDirectoryTest, ArchivesTheSegmentsThatAReaderRetains) {
  TestDisk disk;
  disk.append_entries(1, 100);
  disk.store_checkpoint(make_position(99));
  disk.store_checkpoint(make_position(100));

  disk.directory.trim(test_replica_id, LogIndex{1});

  EXPECT_EQ(disk.list_files(segment_extension).front(), 1U);
  const Path archive = disk.directory.get_history_directories(test_replica_id).back();
  EXPECT_GT(list_numbered_files(disk.file_system, archive, segment_extension).size(), 10U);
}

TEST(DataDirectoryTest, TrimmingKeepsRetainedSize) {
  TestDisk disk;
  disk.append_entries(1, 12);
  disk.store_checkpoint(make_position(11));
  disk.store_checkpoint(make_position(12));
  disk.directory.trim(test_replica_id);
  EXPECT_THAT(disk.list_files(segment_extension), ElementsAre(1, 2, 3));
}

TEST(DataDirectoryTest, SetAsideKeepsEveryByteAndOtherFiles) {
  TestDisk disk;
  disk.append_entries(1, 20);
  write_file_atomically(disk.file_system, "/data/notes.txt", "operator's file");
  const std::uint64_t byte_count = disk.file_system.get_total_byte_count();

  const Path destination = disk.directory.set_aside();

  EXPECT_FALSE(disk.directory.has_replica_files());
  EXPECT_THAT(disk.file_system.list_directory("/data"),
              ElementsAre(destination.filename(), "notes.txt"));
  EXPECT_EQ(disk.file_system.get_total_byte_count(), byte_count);
  EXPECT_NE(disk.directory.set_aside(), destination);
}

TEST(SpareSegmentTest, GrowsInStepsAndAppearsOnlyWhenComplete) {
  constexpr std::uint64_t step_byte_count = 65'536;
  TestDisk disk;
  const DataDirectory directory(disk.file_system, {"/data", "", 2 * step_byte_count + 100});
  for (int step = 0; step < 3; ++step) {
    EXPECT_THAT(disk.list_files(spare_extension), testing::IsEmpty());
    directory.extend_spare_segment(step_byte_count);
  }
  EXPECT_EQ(read_file(disk.file_system, make_numbered_path("/data", 0, spare_extension)),
            std::string(2 * step_byte_count + 100, '\0'));
}

}  // namespace
}  // namespace nimbara::storage
