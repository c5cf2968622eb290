#include <gmock/gmock.h>

#include <random>

#include "operations/history/database/entry_rows.h"
#include "operations/history/service/history_writer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Entry make_event(std::uint32_t shard, std::uint64_t log_index, std::uint64_t log_id = 0) {
  Entry entry{.time_us = static_cast<std::int64_t>(log_index), .name = "order"};
  entry.shard = ShardId{shard};
  entry.log_id = log_id == 0 ? 10 + shard : log_id;
  entry.log_index = LogIndex{log_index};
  return entry;
}

struct History {
  void add_entries(const std::vector<Entry>& entries) {
    for (const Entry& entry : entries) {
      writer.add_entry(entry);
      shard_cursors[entry.shard] = {entry.log_id, entry.log_index};
    }
    writer.commit(shard_cursors);
  }

  // Advances `cursor`, which is the text that the API returns.
  FeedPage read_page(std::string& cursor, std::size_t limit = 100) const {
    FeedPage page = reader.read_feed({.limit = limit, .after_cursor = parse_feed_cursor(cursor)});
    cursor = format_feed_cursor(
        reader.advance_cursor(parse_feed_cursor(cursor), page.next_after_sequence));
    return page;
  }

  std::vector<std::uint64_t> read_indexes(std::string& cursor) const {
    std::vector<std::uint64_t> indexes;
    for (const Entry& entry : read_page(cursor).entries)
      indexes.push_back(to_number(entry.log_index));
    return indexes;
  }

  TemporaryDirectory directory;
  HistoryWriter writer{directory.get_path() / "history.sqlite"};
  HistoryReader reader{directory.get_path() / "history.sqlite"};
  std::map<ShardId, ShardCursor> shard_cursors;
};

class FeedCursorTest : public testing::Test {
 protected:
  History first;
  History second;
  std::string cursor = "c0";
};

// Both histories grow at their own pace and in their own order, and their sequences overlap.
TEST_F(FeedCursorTest, ReaderOfSeveralHistoriesGetsEachEntryOnceInTheOrderOfItsShard) {
  constexpr std::uint32_t shard_count = 3;
  constexpr std::size_t shard_entry_count = 120;
  std::mt19937 random(1);
  std::array<std::vector<Entry>, shard_count> logs;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    for (std::size_t index = 0; index < shard_entry_count; ++index) {
      Entry& entry = logs[shard].emplace_back(make_event(shard, 1 + index / 4));
      entry.ordinal = std::array{-1, 0, -2, 1}[index % 4];
    }
  }
  std::map<History*, std::array<std::size_t, shard_count>> added_counts;
  std::array<std::size_t, shard_count> read_counts{};
  const auto select_history = [&] { return random() % 2 == 0 ? &first : &second; };
  for (int step = 0; step < 400; ++step) {
    History* history = select_history();
    const std::uint32_t shard = random() % shard_count;
    std::size_t& added_count = added_counts[history][shard];
    if (added_count < shard_entry_count) {  // A history commits whole records.
      history->add_entries({&logs[shard][added_count], logs[shard].data() + added_count + 4});
      added_count += 4;
    }
    const FeedPage page = select_history()->read_page(cursor, 1 + random() % 5);
    ASSERT_FALSE(page.has_gap);
    for (const Entry& entry : page.entries) {
      const std::uint32_t entry_shard = to_number(entry.shard);
      ASSERT_EQ(get_entry_id(entry),
                get_entry_id(logs[entry_shard].at(read_counts[entry_shard]++)));
    }
  }
  EXPECT_THAT(read_counts, testing::Each(shard_entry_count));
}

TEST_F(FeedCursorTest, SequenceThatEqualsANewOneSkipsNothing) {
  first.writer.add_sequence_jump(JumpCause::shard_order, 4'999);
  first.add_entries({make_event(0, 1)});
  ASSERT_THAT(first.read_indexes(cursor), ElementsAre(1));

  second.writer.add_sequence_jump(JumpCause::shard_order, 4'999);
  second.add_entries({make_event(1, 2), make_event(0, 1), make_event(0, 3)});

  EXPECT_THAT(second.read_indexes(cursor), ElementsAre(2, 3));
}

TEST_F(FeedCursorTest, SequenceAheadOfTheWallClockSkipsNothing) {
  first.writer.add_sequence_jump(JumpCause::shard_order, 9'000'000);
  first.add_entries({make_event(0, 1)});
  ASSERT_THAT(first.read_indexes(cursor), ElementsAre(1));

  second.writer.add_sequence_jump(JumpCause::shard_order, 1'000);
  second.add_entries({make_event(0, 1), make_event(0, 2)});

  EXPECT_THAT(second.read_indexes(cursor), ElementsAre(2));
}

TEST_F(FeedCursorTest, ReportsOnlyAGapAfterTheCursorAndOnlyOnce) {
  first.add_entries({make_event(0, 1)});
  ASSERT_THAT(first.read_indexes(cursor), ElementsAre(1));
  std::string later_cursor = cursor;
  first.add_entries({make_event(0, 2), make_event(0, 3)});
  ASSERT_THAT(first.read_indexes(later_cursor), ElementsAre(2, 3));

  second.writer.add_sequence_jump(JumpCause::gap);
  second.add_entries({});
  EXPECT_TRUE(second.read_page(cursor).has_gap);
  second.add_entries({make_event(0, 3), make_event(0, 4)});

  const FeedPage page = second.read_page(cursor);
  EXPECT_FALSE(page.has_gap);
  EXPECT_EQ(page.entries.size(), 2U);
  const FeedPage later_page = second.read_page(later_cursor);
  EXPECT_FALSE(later_page.has_gap);
  EXPECT_EQ(later_page.entries.size(), 1U);
}

// Log 20 and log 30 are two restores of log 10 at index 1.
TEST_F(FeedCursorTest, RestoredLogReusesIndexesAndTimesThatTheCursorHasPassed) {
  first.add_entries({make_event(0, 1), make_event(0, 5)});
  ASSERT_THAT(first.read_indexes(cursor), ElementsAre(1, 5));
  second.add_entries({make_event(0, 1), make_event(0, 2, 20), make_event(0, 4, 20)});
  EXPECT_THAT(second.read_indexes(cursor), ElementsAre(2, 4));
  EXPECT_THAT(second.read_indexes(cursor), IsEmpty());

  History third;
  third.add_entries({make_event(0, 1), make_event(0, 3, 30)});
  EXPECT_THAT(third.read_indexes(cursor), ElementsAre(3));
}

TEST_F(FeedCursorTest, ReturnMarkOfAnotherHistoryFindsItsTransfer) {
  second.add_entries({make_event(1, 7), make_event(0, 7)});
  Database database(second.reader.get_file(), Database::Access::read);

  for (const std::uint64_t sequence : {1, 9'000}) {
    const auto entry = find_marked_entry(database, {get_entry_id(make_event(0, 7)), sequence});
    EXPECT_EQ(entry.value_or(Entry()).sequence, 2U);
  }
}

TEST_F(FeedCursorTest, RefusesAMalformedText) {
  for (const char* text :
       {"", "c", "12", "c1_", "c1_0.1.2.3", "c1_0.1.2.3.4.", "c-1", "c1 ", "czzzzzzzzzzzzzzzz"}) {
    EXPECT_THROW(std::ignore = parse_feed_cursor(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace nimbara::history
