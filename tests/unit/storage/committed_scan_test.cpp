// The search for the segment from which a log reader is served.
#include "tests/unit/storage/storage_fixture.h"

namespace nimbara::storage {
namespace {

void append_committed_entries(const TestDisk& disk, std::uint64_t first_index,
                              std::uint64_t last_index, std::uint64_t term) {
  for (std::uint64_t index = first_index; index <= last_index; ++index) {
    const LogPosition position = make_position(index, term);
    disk.writer->add_entry(position, 0, make_payload(position));
    disk.writer->sync(position.index);
  }
}

LogPosition scan_first_position(const TestDisk& disk, std::uint64_t index) {
  SegmentReader reader = disk.directory.make_history_reader(test_replica_id);
  return reader.scan_committed_entries(LogIndex{index}).value().at(0).position;
}

TEST(CommittedScanTest, DoesNotOpenEveryNewerSegment) {
  TestDisk disk;
  append_committed_entries(disk, 1, 200, 1);
  disk.file_system.flip_bit(
      make_numbered_path("/data", disk.list_files(segment_extension).back(), segment_extension), 0);

  EXPECT_EQ(scan_first_position(disk, 20), make_position(20));
}

TEST(CommittedScanTest, FindsTheFinalVersionOfEachEntryAfterATruncation) {
  TestDisk disk;
  append_committed_entries(disk, 1, 10, 1);
  disk.append_entries(11, 150, 1);

  append_committed_entries(disk, 11, 60, 2);

  for (std::uint64_t index = 1; index <= 60; ++index) {
    EXPECT_EQ(scan_first_position(disk, index), make_position(index, index <= 10 ? 1 : 2));
  }
}

TEST(CommittedScanTest, CheckpointCommitsTheEntriesAfterTheLastSyncMarker) {
  TestDisk disk;
  append_committed_entries(disk, 1, 10, 1);
  disk.append_entries(11, 150, 1);
  disk.append_entries(11, 20, 2);
  SegmentReader reader = disk.directory.make_history_reader(test_replica_id);
  ASSERT_TRUE(reader.scan_committed_entries(LogIndex{11}).value().empty());

  const auto locations = reader.scan_committed_entries(LogIndex{11}, LogIndex{15}).value();

  ASSERT_EQ(locations.size(), 5U);
  EXPECT_EQ(locations.back().position, make_position(15, 2));
}

}  // namespace
}  // namespace nimbara::storage
