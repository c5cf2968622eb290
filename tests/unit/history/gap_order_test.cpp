// Whether a gap in shard 1 follows a transfer in shard 0, whose leader has another wall clock.
#include <gtest/gtest.h>

#include "operations/history/database/schema.h"
#include "operations/history/database/time_text.h"
#include "operations/history/database/transfer_facts.h"
#include "operations/history/service/indexer.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::history {
namespace {

class GapOrderTest : public AuthorityTest {
 protected:
  // `imports` has the shard's ShardSequences for shard 0.
  void read_gap(ShardId shard, const std::string& imports = {}) {
    proto::ShardState state = initial_state_;
    if (!imports.empty()) {
      state.MergeFrom(
          parse_text<proto::ShardState>("definition { shard: 1 districts { shard: 0 } districts { "
                                        "shard: 1 } } shard_sequences {" +
                                        imports + "}"));
    }
    indexer_.consume_state(shard,
                           {.index = LogIndex{state.index()}, .bytes = state.SerializeAsString()});
  }
  void read_transfer(std::chrono::hours clock_offset) {
    read_gap(ShardId{0});
    proto::Record record = make_batch(2, {"transfer { source: 1 destination: 2 balance: 1 }"});
    record.set_wall_time_us(to_time_us(WallTime::clock::now() + clock_offset));
    indexer_.consume_entry(ShardId{0}, {LogIndex{initial_state_.index() + 1}}, record);
  }
  void read_record_with_present_time() {
    auto record = parse_text<proto::Record>("move_cursor {}");
    record.set_wall_time_us(to_time_us(WallTime::clock::now()));
    indexer_.consume_entry(ShardId{0}, {LogIndex{initial_state_.index() + 2}}, record);
  }
  bool has_gap_after_transfer() {
    indexer_.commit();
    Database database = open_for_reading(get_database_file(directory_.get_path()));
    return has_gap_after(database, find_entry(database, 1).value());
  }

 private:
  proto::ShardState initial_state_ = authority.take_snapshot().to_proto();
  TemporaryDirectory directory_;
  storage::PosixFileSystem file_system_;
  CityState state_;
  Indexer indexer_{file_system_, directory_.get_path(), Retention(), state_};
};

TEST_F(GapOrderTest, GapFollowsAnIndexedTransferWhoseClockIsAhead) {
  read_transfer(/*clock_offset=*/1h);
  ASSERT_FALSE(has_gap_after_transfer());
  read_gap(ShardId{1});
  EXPECT_TRUE(has_gap_after_transfer());
}

TEST_F(GapOrderTest, GapFollowsATransferWhoseClockHasSteppedBack) {
  read_transfer(/*clock_offset=*/1h);
  read_record_with_present_time();
  read_gap(ShardId{1});
  EXPECT_TRUE(has_gap_after_transfer());
}

// In these, the transfer precedes the state of shard 1, but the reader lags in shard 0.
TEST_F(GapOrderTest, GapFollowsAnUnreadTransferWithAnEarlierTime) {
  read_gap(ShardId{1});
  read_transfer(/*clock_offset=*/-1h);
  EXPECT_TRUE(has_gap_after_transfer());
}

TEST_F(GapOrderTest, GapWithALaterGroupFollowsAnUnreadTransferWhoseClockIsAhead) {
  read_gap(ShardId{1}, "last_imported_group: 1");
  read_transfer(/*clock_offset=*/1h);
  EXPECT_TRUE(has_gap_after_transfer());
}

TEST_F(GapOrderTest, GapWithALaterMessageFollowsAnUnreadTransferWhoseClockIsAhead) {
  read_gap(ShardId{1}, "last_imported: 1");
  read_transfer(/*clock_offset=*/1h);
  EXPECT_TRUE(has_gap_after_transfer());
}

// The goods can't have reached shard 1 within the gap.
TEST_F(GapOrderTest, GapWithoutALaterImportPrecedesAnUnreadTransferWithALaterTime) {
  read_gap(ShardId{1});
  read_transfer(/*clock_offset=*/1h);
  EXPECT_FALSE(has_gap_after_transfer());
}

}  // namespace
}  // namespace nimbara::history
