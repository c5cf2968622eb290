#include "raft/write_tracker.h"

#include <gtest/gtest.h>

namespace nimbara::raft {
namespace {

WriteId write_entries(WriteTracker& tracker, std::initializer_list<std::uint64_t> indexes) {
  for (const std::uint64_t index : indexes) {
    tracker.add_entry({.index = LogIndex{index}, .payload = std::make_shared<std::string>()});
  }
  return tracker.take_write().value_or(Write{}).id;
}

TEST(RaftWriteTrackerTest, SyncOfReplacedEntriesDoesNotCoverTheirSuccessors) {
  WriteTracker tracker(LogIndex{});
  const WriteId first_id = write_entries(tracker, {1, 2, 3});
  const WriteId second_id = write_entries(tracker, {2, 3});
  tracker.handle_write_synced(first_id);
  EXPECT_EQ(tracker.get_synced_index(), LogIndex{1});
  tracker.handle_write_synced(second_id);
  EXPECT_EQ(tracker.get_synced_index(), LogIndex{3});
  EXPECT_EQ(tracker.get_unsynced_byte_count(), 0U);
}

TEST(RaftWriteTrackerTest, SnapshotCountsOnlyAfterItsOwnSync) {
  WriteTracker tracker(LogIndex{5});
  const WriteId first_id = write_entries(tracker, {6});
  tracker.add_snapshot({{.index = LogIndex{9}}, std::make_shared<std::string>()}, LogIndex{3});
  const WriteId second_id = write_entries(tracker, {10});
  tracker.handle_write_synced(first_id);
  EXPECT_EQ(tracker.get_synced_index(), LogIndex{3});
  tracker.handle_write_synced(second_id);
  EXPECT_EQ(tracker.get_synced_index(), LogIndex{10});
}

}  // namespace
}  // namespace nimbara::raft
