#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "operations/history/database/time_text.h"
#include "operations/history/database/value_json.h"
#include "operations/history/service/history_writer.h"
#include "protocol/game.pb.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

using testing::SizeIs;

constexpr ObjectId bystander{1};
constexpr ObjectId flooder{2};

class EventBudgetTest : public testing::Test {
 protected:
  EventBudgetTest() {
    add_event(bystander, "sms");
    add_event(flooder, "chat");
  }

  // Ids from 100 are not players.
  void add_event(ObjectId actor, const std::string& name) {
    writer.add_entry({.time_us = ++time_us,
                      .name = name,
                      .actor = {actor},
                      .payload = format_json(std::string(500, 'a')),
                      .causing_player = actor < ObjectId{100} ? actor : ObjectId{}});
  }
  // Returns the file's size after `count` calls.
  std::int64_t repeat_and_commit(int count, const std::function<void(int)>& add_entries) {
    for (int index = 1; index <= count; ++index) {
      add_entries(index);
      if (index % 500 != 0) continue;
      writer.prune_events(retention);
      writer.commit({});
    }
    return Database(file, Database::Access::read)
        .query_integer("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size");
  }
  void expect_bounded_size(const std::function<void(int)>& add_entries) {
    const std::int64_t byte_count = repeat_and_commit(2'000, add_entries);
    EXPECT_LT(repeat_and_commit(6'000, add_entries), byte_count * 11 / 10);
    EXPECT_THAT(reader.read_object_history({bystander}), SizeIs(1));
    EXPECT_THAT(reader.read_feed({.names = {"chat"}}).entries, SizeIs(1));
  }

  TemporaryDirectory directory;
  std::filesystem::path file = get_database_file(directory.get_path());
  HistoryWriter writer{file};
  HistoryReader reader{file};
  Retention retention{.event_byte_count = 400'000, .player_event_byte_count = 100'000};
  std::int64_t time_us = 0;
};

TEST_F(EventBudgetTest, APlayerLosesOnlyItsOwnOldestEventsOfThatName) {
  expect_bounded_size([&](int) { add_event(flooder, "sms"); });

  const std::vector<Entry> entries =
      reader.read_object_history({.object = flooder, .limit = 1'000});
  EXPECT_THAT(entries, SizeIs(testing::AllOf(testing::Gt(100), testing::Lt(200))));
  EXPECT_EQ(entries.back().time_us, time_us);
  EXPECT_EQ(reader.read_dropped_events(flooder).at(0).until_us, entries.at(1).time_us - 1);
  EXPECT_THAT(reader.read_dropped_events(bystander), SizeIs(0));
}

TEST_F(EventBudgetTest, AFloodOfManyRecipientsEvictsOnlyItsOwnEvents) {
  for (int index = 0; index < 50; ++index) add_event(bystander, "sms");
  repeat_and_commit(2'000, [&](int index) {
    writer.add_entry({.name = "sms",
                      .actor = {ObjectId(10 + index % 50)},
                      .payload = format_json(std::string(500, 'a')),
                      .causing_player = flooder,
                      .is_actor_player = true});
  });

  EXPECT_THAT(reader.read_object_history({bystander}), SizeIs(51));
  EXPECT_LT(reader.read_feed({0, {"sms"}, 1'000}).entries.size(), 600);
}

TEST_F(EventBudgetTest, TimersOfManyObjectsShareOneLimit) {
  for (const char* name : {"tick", "script_error"}) {
    expect_bounded_size([&](int index) { add_event(ObjectId(100 + index % 1'000), name); });
  }
  EXPECT_LT(reader.read_feed({0, {"script_error"}, 1'000}).entries.size(), 200);
}

TEST_F(EventBudgetTest, KeepsEveryTransferOfABagAndOfItsContents) {
  constexpr ObjectId bag{50};
  Entry move{.is_transfer = true,
             .name = "transfer.move",
             .actor = {flooder},
             .item = {bag},
             .related_ids = {ObjectId{51}, ObjectId{52}},
             .causing_player = flooder};
  repeat_and_commit(2'000, [&](int) { writer.add_entry(move); });

  for (const ObjectId party : {bag, flooder, ObjectId{51}}) {
    EXPECT_GE(reader.read_object_history({.object = party, .limit = 3'000}).size(), 2'000);
  }
}

TEST_F(EventBudgetTest, MigrationRestoresAndKeepsTheRowsOfContents) {
  constexpr ObjectId ring{51};
  const Entry move{.time_us = 10,
                   .is_transfer = true,
                   .name = "transfer.move",
                   .item = {ObjectId{50}},
                   .contents = std::vector<ItemGoods>{{.id = ring}},
                   .related_ids = {ring}};
  writer.add_entry(move);
  writer.add_entry(move);
  writer.commit({});
  // Version 4 has dropped the ring's row of sequence 3, and charged that of sequence 4.
  Database(file, Database::Access::create).execute(R"(
    DELETE FROM participants WHERE object = 51 AND sequence = 3;
    INSERT INTO event_sources VALUES (9, 2, 'transfer.move', 200000, 10);
    INSERT INTO event_costs VALUES (9, 4, 200000, '[51]');
    PRAGMA user_version = 4)");
  ASSERT_THAT(reader.read_object_history({ring}), SizeIs(1));

  HistoryWriter migrated_writer(file);
  migrated_writer.prune_events(retention);
  migrated_writer.commit({});

  EXPECT_THAT(reader.read_object_history({ring}), SizeIs(2));
}

TEST_F(EventBudgetTest, OnlyAPageThatLacksDroppedEventsOfItsNamesHasAGap) {
  repeat_and_commit(500, [&](int) { add_event(flooder, "job.done"); });
  const std::uint64_t first_kept = reader.read_feed({.names = {"job.*"}}).entries.at(0).sequence;
  ASSERT_GT(first_kept, 3U);
  const auto expect_flags = [&] {
    EXPECT_TRUE(reader.read_feed({}).has_gap);
    EXPECT_TRUE(reader.read_feed({first_kept - 2, {"job.*"}}).has_gap);
    EXPECT_FALSE(reader.read_feed({first_kept - 1, {"job.*"}}).has_gap);
    EXPECT_FALSE(reader.read_feed({.names = {"chat", "job"}}).has_gap);
  };
  expect_flags();
  EXPECT_FALSE(reader.read_feed({.limit = 2}).has_gap);

  Database(file, Database::Access::create)
      .execute("DROP TABLE dropped_ranges; PRAGMA user_version = 4");
  const HistoryWriter migrated_writer(file);
  expect_flags();
}

TEST_F(EventBudgetTest, ARestoredHistoryHasAGapWhereTheOriginalHadDroppedEvents) {
  for (int count = 0; count < 3; ++count) writer.add_dropped_event({.name = "order"});
  writer.skip_sequences(5);
  add_event(flooder, "order");
  add_event(flooder, "order");
  writer.commit({});

  EXPECT_TRUE(reader.read_feed({4, {"order"}}).has_gap);
  EXPECT_FALSE(reader.read_feed({5, {"order"}}).has_gap);
}

// The former history has issued cursor 5,000. The wall clock is lower at the rebuild, and higher at
// the next start.
TEST_F(EventBudgetTest, RefusesACursorOfAHistoryWhoseClockWasAhead) {
  writer.add_sequence_jump(JumpCause::gap, 1'000);
  add_event(flooder, "order");
  writer.commit({});
  EXPECT_THROW(std::ignore = reader.read_feed({5'000}), std::invalid_argument);

  writer.add_sequence_jump(JumpCause::shard_order, 9'000);
  add_event(flooder, "order");
  writer.commit({});
  EXPECT_THROW(std::ignore = reader.read_feed({5'000}), std::invalid_argument);
  EXPECT_THAT(reader.read_feed({500}).entries, SizeIs(2));
  EXPECT_THAT(reader.read_feed({1'001}).entries, SizeIs(1));
  EXPECT_THAT(reader.read_feed({9'000}).entries, SizeIs(1));
}

TEST_F(EventBudgetTest, AFeedPageEndsAtItsSizeAndTheNextContinues) {
  repeat_and_commit(500, [&](int) { add_event(flooder, "sms"); });
  const FeedPage page = reader.read_feed({.max_text_byte_count = 1'200});
  EXPECT_THAT(page.entries, SizeIs(3));
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(page.next_after_sequence, page.entries.back().sequence);
}

TEST(ActionJsonTest, TruncatesLongArgumentsAndKeepsTheName) {
  for (const char* unit : {"\x01", "\"", "é"}) {
    proto::Action action;
    action.mutable_script()->set_name("donate");
    for (int count = 0; count < 8'000; ++count) {
      action.mutable_script()->mutable_arguments()->mutable_text()->append(unit);
    }
    const std::string text = convert_action(action.SerializeAsString(), 256);
    EXPECT_LT(text.size(), 300);
    EXPECT_EQ(nlohmann::json::parse(text).at("script").at("name"), "donate");
  }
}

}  // namespace
}  // namespace nimbara::history
