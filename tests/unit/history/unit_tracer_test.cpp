#include "operations/history/database/unit_tracer.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "operations/history/database/schema.h"
#include "operations/history/database/transfer_facts.h"
#include "operations/history/service/history_writer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Holder N has the stack N + 100.
constexpr ObjectId ada{1};
constexpr ObjectId bob{2};
constexpr ObjectId thief{3};
constexpr ObjectId buyer{4};

ObjectId get_stack(ObjectId holder) { return ObjectId{to_number(holder) + 100}; }

// The model gives every unit an id, which the history lacks.
class UnitTracerTest : public testing::Test {
 protected:
  using Units = std::vector<int>;

  void mint_units(ObjectId holder, int count) {
    for (int index = 0; index < count; ++index) stacks[holder].push_back(++last_unit);
  }
  Units get_first_units(ObjectId holder, int count) {
    return {stacks[holder].begin(), stacks[holder].begin() + count};
  }
  // Returns the entry's sequence.
  std::uint64_t move_units(ObjectId source, ObjectId destination, const Units& units,
                           const std::string& payload = {}) {
    writer.add_entry({.log_index = LogIndex{++last_sequence},
                      .is_transfer = true,
                      .name = "transfer.units",
                      .payload = payload,
                      .item = {get_stack(source)},
                      .source = {get_stack(source)},
                      .source_root = {source},
                      .destination = {get_stack(destination)},
                      .destination_root = {destination},
                      .quantity = std::ssize(units),
                      .stack_offset = std::ssize(stacks[destination])});
    for (const int unit : units) {
      std::erase(stacks[source], unit);
      stacks[destination].push_back(unit);
    }
    return last_sequence;
  }
  std::uint64_t give_units(ObjectId source, ObjectId destination, int count) {
    return move_units(source, destination, get_first_units(source, count));
  }
  void burn_units(ObjectId holder, int count) {
    writer.add_entry({.log_index = LogIndex{++last_sequence},
                      .is_transfer = true,
                      .name = "transfer.mint",
                      .item = {get_stack(holder)},
                      .destination_root = {holder},
                      .quantity = -count});
    stacks[holder].erase(stacks[holder].begin(), stacks[holder].begin() + count);
  }
  Entry read_entry(std::uint64_t sequence) {
    writer.commit({});
    Database database = open_for_reading(file);
    return find_entry(database, sequence).value();
  }
  std::map<ObjectId, std::int64_t> locate_units(std::uint64_t sequence, ObjectId owner) {
    const Entry transfer = read_entry(sequence);
    Database database = open_for_reading(file);
    std::map<ObjectId, std::int64_t> counts = trace_units(database, transfer, owner).unit_counts;
    std::erase_if(counts, [](const auto& count) { return count.second == 0; });
    return counts;
  }

  TemporaryDirectory directory;
  std::filesystem::path file = get_database_file(directory.get_path());
  HistoryWriter writer{file};
  std::map<ObjectId, Units> stacks;
  int last_unit = 0;
  std::uint64_t last_sequence = 0;
};

TEST_F(UnitTracerTest, AHolderUsesUpItsEarlierUnitsFirst) {
  mint_units(ada, 3);
  mint_units(thief, 4);
  const std::uint64_t theft = give_units(ada, thief, 3);
  burn_units(thief, 4);
  EXPECT_THAT(locate_units(theft, ada), ElementsAre(Pair(get_stack(thief), 3)));
  burn_units(thief, 1);
  give_units(thief, buyer, 1);
  EXPECT_THAT(locate_units(theft, ada),
              ElementsAre(Pair(get_stack(thief), 1), Pair(get_stack(buyer), 1)));
}

TEST_F(UnitTracerTest, AReturnTakesTheTracedUnitsAlthoughARestoreHasRaisedTheSequence) {
  mint_units(ada, 3);
  mint_units(thief, 2);
  const Units units = get_first_units(ada, 2);
  const std::uint64_t theft = give_units(ada, thief, 3);
  move_units(thief, ada, units,
             format_return_mark({get_entry_id(read_entry(theft)), theft - 1, ada}));

  EXPECT_THAT(locate_units(theft, ada), ElementsAre(Pair(get_stack(thief), 1)));
}

TEST_F(UnitTracerTest, ListsFormerStacksAndArrivalsUpToItsEntryLimit) {
  mint_units(ada, 1);
  const Entry theft = read_entry(give_units(ada, thief, 1));
  give_units(thief, bob, 1);
  const Entry sale = read_entry(give_units(bob, buyer, 1));
  Database database = open_for_reading(file);

  const UnitTrace trace = trace_units(database, theft, ada);
  EXPECT_THAT(trace.unit_counts, ElementsAre(Pair(get_stack(bob), 0), Pair(get_stack(thief), 0),
                                             Pair(get_stack(buyer), 1)));
  EXPECT_THAT(trace.arrival_sequences.at(buyer), ElementsAre(sale.sequence));
  EXPECT_FALSE(trace.is_incomplete);
  EXPECT_TRUE(trace_units(database, theft, ada, /*max_entry_count=*/1).is_incomplete);
}

TEST_F(UnitTracerTest, AgreesWithUnitIdsUnderRandomTransfersAndReturns) {
  struct Loss {
    std::uint64_t sequence = 0;
    ObjectId owner{};
    std::set<int> units;
  };
  std::vector<Loss> losses;
  std::mt19937 random(1);
  const auto draw_player = [&] { return ObjectId{1 + random() % 8}; };
  int located_count = 0;
  int return_count = 0;
  for (int step = 0; step < 1'800; ++step) {
    const ObjectId source = draw_player();
    const ObjectId destination = draw_player();
    if (stacks[source].size() < 5) mint_units(source, 9);
    const int count = 1 + static_cast<int>(random() % 5);
    if (source == destination) {
      burn_units(source, count);
    } else if (step % 4 != 3) {
      const Units units = get_first_units(source, count);
      losses.push_back(
          {move_units(source, destination, units), source, {units.begin(), units.end()}});
    } else {
      const Loss& loss =
          losses.at(losses.size() - 1 - random() % std::min<std::size_t>(losses.size(), 60));
      std::map<ObjectId, std::int64_t> expected_counts;
      std::map<ObjectId, Units> held_units;
      for (const auto& [holder, units] : stacks) {
        for (const int unit : units) {
          if (!loss.units.contains(unit)) continue;
          ++expected_counts[get_stack(holder)];
          held_units[holder].push_back(unit);
        }
      }
      ASSERT_EQ(locate_units(loss.sequence, loss.owner), expected_counts) << "step " << step;
      if (held_units.empty()) continue;
      if (step < 600) {
        ++located_count;
        continue;
      }
      ++return_count;
      move_units(
          held_units.begin()->first, loss.owner, {held_units.begin()->second.front()},
          format_return_mark({get_entry_id(read_entry(loss.sequence)), loss.sequence, loss.owner}));
      // The traces of other transfers assume that a return takes a stack's first units.
      losses = {loss};
    }
    for (Loss& loss : losses) {
      for (const int unit : stacks[loss.owner]) loss.units.erase(unit);
    }
  }
  EXPECT_GT(located_count, 50);
  EXPECT_GT(return_count, 50);
}

}  // namespace
}  // namespace nimbara::history
