// An identifier keeps its meaning across a restore, or names nothing.
#include "operations/console/operation_log.h"
#include "operations/history/service/indexer.h"
#include "tests/system/restore/restore_fixture.h"

namespace nimbara::backup {
namespace {

using testing::IsSubsetOf;
using Sequences = std::map<std::string, std::uint64_t>;  // By entry id.

// The backup merges the shards alternately, and the original history in the order of index_record.
class RestoredIdentifierTest : public RestoreTest {
 protected:
  RestoredIdentifierTest() {
    for (const int shard : {0, 1}) {
      state.get_shard(static_cast<ShardId>(shard)).log_id = first_log_id + shard;
      skip_to_saved_index(shard);
    }
    order.emplace(history::get_database_file(get_path("history")), first_log_id);
    add_payments(1);
    index_records({1, 0});
    write_file(/*is_full=*/true);
    for (const double time_s : {2, 3, 4}) add_payments(time_s);
  }

  void skip_to_saved_index(int shard) {
    indexer.consume_state(static_cast<ShardId>(shard),
                          {LogIndex{saved_indexes[shard]}, serialize_state(shard), true});
    indexer.commit();
  }
  void add_payments(double time_s) {
    for (const int shard : {0, 1}) unindexed_records[shard].push_back(add_payment(shard, time_s));
  }
  // Indexes the next record of each of `shards`.
  void index_records(const std::vector<int>& shards) {
    for (const int shard : shards) {
      const auto id = static_cast<ShardId>(shard);
      indexer.consume_entry(id, {get_successor(state.get_shard(id).get_index())},
                            unindexed_records[shard].front());
      unindexed_records[shard].pop_front();
    }
    indexer.commit();
  }
  [[nodiscard]] history::HistoryReader open_history(const std::string& directory) const {
    return history::HistoryReader(history::get_database_file(get_path(directory)));
  }
  [[nodiscard]] Sequences read_sequences(const std::string& directory,
                                         std::uint64_t cursor = 0) const {
    Sequences sequences;
    for (const auto& entry : open_history(directory).read_feed({cursor, {"*"}, 100}).entries) {
      sequences[history::get_entry_id(entry)] = entry.sequence;
    }
    return sequences;
  }

  history::CityState state;
  history::Indexer indexer{file_system, get_path("history"), {}, state};
  std::array<std::deque<proto::Record>, 2> unindexed_records;
};

TEST_F(RestoredIdentifierTest, EntriesKeepTheirSequences) {
  index_records({1, 1});
  write_file(/*is_full=*/false);
  index_records({0, 1, 0, 0});
  write_file(/*is_full=*/false);

  restore_backup();

  ASSERT_EQ(read_sequences("history").size(), 16);
  EXPECT_FALSE(open_history("new/history").read_feed({0, {"*"}, 100}).has_gap);
  EXPECT_EQ(read_sequences("new/history"), read_sequences("history"));
}

// The backup has no copy of the history, so it lacks the entries before this full file.
TEST_F(RestoredIdentifierTest, PageThatPassesLostEntriesHasAGap) {
  index_records({0, 1, 0, 1, 0, 1});
  write_file(/*is_full=*/false);
  order.emplace(history::get_database_file(get_path("history")), first_log_id);
  write_file(/*is_full=*/true);

  restore_backup();

  EXPECT_TRUE(open_history("new/history").read_feed({15, {"*"}, 100}).has_gap);
}

TEST_F(RestoredIdentifierTest, CutOmitsTheSequencesOfLaterRecords) {
  index_records({1, 1, 1, 0, 0, 0});
  write_file(/*is_full=*/false);

  restore_backup(format_time(3));

  EXPECT_EQ(read_sequences("new/history").size(), 12);
  EXPECT_THAT(read_sequences("new/history"), IsSubsetOf(read_sequences("history")));
}

TEST_F(RestoredIdentifierTest, EntriesWithoutASavedSequenceGetUnusedOnes) {
  index_records({1});
  write_file(/*is_full=*/false);
  index_records({1, 1, 0, 0, 0});

  restore_backup();

  EXPECT_EQ(read_sequences("new/history", /*cursor=*/16).size(), 10);
}

TEST_F(RestoredIdentifierTest, EntriesInAGapOfTheOriginalHistoryGetUnusedSequences) {
  saved_indexes[0] += 3;
  skip_to_saved_index(0);
  saved_indexes[0] -= 3;
  index_records({1, 1, 1});
  write_file(/*is_full=*/false);

  restore_backup();

  EXPECT_EQ(read_sequences("new/history", /*cursor=*/10).size(), 12);
}

TEST_F(RestoredIdentifierTest, DroppedEventsShiftNoSequence) {
  index_records({1, 1, 0, 1, 0, 0});
  indexer.get_writer().prune_events({.event_byte_count = 0});
  indexer.commit();
  write_file(/*is_full=*/false);

  restore_backup();

  EXPECT_EQ(read_sequences("new/history", /*cursor=*/4), read_sequences("history", /*cursor=*/4));
  EXPECT_EQ(open_history("new/history").read_dropped_events(ObjectId{1}).size(), 1);
}

TEST_F(RestoredIdentifierTest, WebhookThatIsNewerThanTheFullFileKeepsItsCursor) {
  ASSERT_EQ(indexer.get_writer().register_webhook("shop"), 4);
  index_records({1, 1, 0});
  write_file(/*is_full=*/false);

  restore_backup();

  history::HistoryWriter writer(history::get_database_file(get_path("new/history")));
  EXPECT_EQ(writer.register_webhook("shop"), 4);
}

TEST_F(RestoredIdentifierTest, UnreadableHistoryStopsNoBackup) {
  std::ofstream(get_path("damaged.sqlite")) << std::string(4'096, 'x');
  order.emplace(get_path("damaged.sqlite"), first_log_id);
  write_file(/*is_full=*/false);

  restore_backup();

  EXPECT_EQ(read_sequences("new/history", /*cursor=*/16).size(), 12);
}

TEST_F(RestoredIdentifierTest, OperationGetsNoIdOfALostOne) {
  console::OperationLog original(get_path("console"));
  write_file(/*is_full=*/false);
  std::int64_t lost_id = 0;
  for (int count = 0; count < 3; ++count) lost_id = original.insert_operation({});

  restore_backup();

  EXPECT_GT(console::OperationLog(get_path("new/console")).insert_operation({}), lost_id);
}

TEST_F(RestoredIdentifierTest, NewIdsFollowThoseThatTheOriginalCityAllocatedLater) {
  restore_backup();

  for (const int shard : {0, 1}) {
    const proto::ShardState restored = read_restored_state(shard);
    EXPECT_GT(restored.last_counter(), initial_state.last_counter() + 4'000'000);
    EXPECT_GT(restored.last_session(), initial_state.last_session() + 1'000'000);
  }
}

}  // namespace
}  // namespace nimbara::backup
