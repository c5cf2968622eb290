#include "history/unit_tracer.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "history/history_writer.h"
#include "history/origin_tracer.h"
#include "history/repayment_tracer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Holder N has the stack N + 100.
constexpr ObjectId ada{1};
constexpr ObjectId bob{2};
constexpr ObjectId thief{3};
constexpr ObjectId buyer{4};
constexpr ObjectId stash{9};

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
                      .stack_offset = std::ssize(stacks[destination]),
                      .is_deposit = destination == stash});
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
    return UnitTracer(file).find_entry(sequence).value();
  }
  std::map<ObjectId, std::int64_t> locate_units(std::uint64_t sequence, ObjectId owner) {
    const Entry transfer = read_entry(sequence);
    std::map<ObjectId, std::int64_t> counts;
    for (const auto& [stack, units] : UnitTracer(file).trace_units(transfer, owner)) {
      counts[stack] = count_units(units);
    }
    return counts;
  }
  Repayments find_repayments(std::uint64_t sequence, ObjectId owner) {
    const Entry transfer = read_entry(sequence);
    return trace_repayments(UnitTracer(file).get_database(), transfer, owner,
                            [](ObjectId) { return std::uint64_t{0}; });
  }
  std::int64_t count_repaid_units(std::uint64_t sequence, ObjectId owner) {
    return find_repayments(sequence, owner).ledger.count_repaid_goods(sequence);
  }

  TemporaryDirectory directory;
  std::filesystem::path file = get_database_file(directory.get_path());
  HistoryWriter writer{file};
  std::map<ObjectId, Units> stacks;
  int last_unit = 0;
  std::uint64_t last_sequence = 0;
};

TEST_F(UnitTracerTest, AttributesATakeToTheTakerFirstAndThenToTheOldestDeposit) {
  for (const ObjectId player : {ada, bob, thief}) {
    mint_units(player, 2);
    give_units(player, stash, 2);
  }
  const std::uint64_t own_take = give_units(stash, thief, 1);
  const std::uint64_t theft = give_units(stash, thief, 4);

  EXPECT_THAT(locate_units(own_take, ada), IsEmpty());
  EXPECT_THAT(locate_units(theft, ada), ElementsAre(Pair(get_stack(thief), 2)));
  EXPECT_THAT(locate_units(theft, bob), ElementsAre(Pair(get_stack(thief), 1)));
  EXPECT_THAT(HistoryReader(file).read_object_history({ada}),
              ElementsAre(testing::_, testing::Field(&Entry::sequence, theft)));
}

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

TEST_F(UnitTracerTest, FindsAReturnedTransferWhoseSequenceARestoreHasRaised) {
  mint_units(ada, 2);
  mint_units(bob, 2);
  const std::uint64_t first_theft = give_units(ada, thief, 2);
  const Units units = get_first_units(bob, 2);
  const std::uint64_t second_theft = move_units(bob, thief, units);
  move_units(thief, bob, units,
             format_return_mark({get_entry_id(read_entry(second_theft)), second_theft - 1, bob}));

  EXPECT_THAT(locate_units(first_theft, ada), ElementsAre(Pair(get_stack(thief), 2)));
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
  int return_count = 0;
  for (int step = 0; step < 600; ++step) {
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
      ++return_count;
      move_units(
          held_units.begin()->first, loss.owner, held_units.begin()->second,
          format_return_mark({get_entry_id(read_entry(loss.sequence)), loss.sequence, loss.owner}));
    }
    for (Loss& loss : losses) {
      for (const int unit : stacks[loss.owner]) loss.units.erase(unit);
    }
  }
  EXPECT_GT(return_count, 50);
}

TEST_F(UnitTracerTest, ASubstituteExchangesItsIdentityWithTheReturnedUnit) {
  mint_units(ada, 1);
  mint_units(bob, 1);
  const std::uint64_t first_theft = give_units(ada, thief, 1);
  const std::uint64_t second_theft = give_units(bob, thief, 1);
  give_units(thief, buyer, 1);
  move_units(thief, ada, get_first_units(thief, 1),
             format_return_mark({get_entry_id(read_entry(first_theft)), first_theft, ada}));

  EXPECT_THAT(locate_units(first_theft, ada), IsEmpty());
  EXPECT_THAT(locate_units(second_theft, bob), ElementsAre(Pair(get_stack(buyer), 1)));
}

TEST_F(UnitTracerTest, CountsAWithdrawalOfTheReceiversDepositAsARepayment) {
  mint_units(ada, 5);
  mint_units(thief, 5);
  const std::uint64_t sequence = give_units(ada, thief, 5);
  give_units(thief, stash, 5);
  give_units(stash, ada, 3);

  EXPECT_EQ(count_repaid_units(sequence, ada), 3);
}

TEST_F(UnitTracerTest, CountsOnlyRelayedUnitsThatLeftTheReceiverAfterTheTransfer) {
  mint_units(ada, 5);
  mint_units(thief, 5);
  give_units(thief, bob, 2);
  const std::uint64_t theft = give_units(ada, thief, 5);
  give_units(thief, bob, 3);
  give_units(bob, buyer, 5);
  give_units(buyer, ada, 5);

  EXPECT_EQ(count_repaid_units(theft, ada), 3);
}

TEST_F(UnitTracerTest, UnitsThatSettleACouriersOwnDebtRepayNoOtherTransfer) {
  mint_units(ada, 8);
  mint_units(thief, 5);
  const std::uint64_t theft = give_units(ada, thief, 5);
  give_units(thief, bob, 5);
  const std::uint64_t loan = give_units(ada, bob, 3);
  give_units(bob, ada, 5);

  EXPECT_EQ(count_repaid_units(loan, ada), 3);
  EXPECT_EQ(count_repaid_units(theft, ada), 2);
}

TEST_F(UnitTracerTest, ReportsARepaymentSearchThatExceedsItsTransferLimit) {
  mint_units(ada, 5);
  mint_units(bob, 10'001);
  const std::uint64_t theft = give_units(ada, thief, 5);
  for (int index = 0; index < 10'001; ++index) give_units(bob, ada, 1);
  EXPECT_FALSE(find_repayments(theft, ada).is_incomplete);  // No item has left the thief.

  give_units(thief, bob, 1);
  EXPECT_TRUE(find_repayments(theft, ada).is_incomplete);
}

TEST_F(UnitTracerTest, OneTransferStaysUnpaidAndLocatedAfterManyRepaidLoans) {
  mint_units(ada, 10);
  const std::uint64_t theft = give_units(ada, thief, 5);
  std::uint64_t last_loan = 0;
  for (int index = 0; index < 1'000; ++index) {
    last_loan = give_units(ada, thief, 5);
    give_units(thief, ada, 5);
  }

  EXPECT_EQ(count_repaid_units(theft, ada), 5);  // The first repayment had its units.
  EXPECT_EQ(count_repaid_units(last_loan, ada), 0);
  EXPECT_THAT(locate_units(last_loan, ada), ElementsAre(Pair(get_stack(thief), 5)));
}

TEST_F(UnitTracerTest, OriginsAgreeWithUnitIdsUnderRandomTransfers) {
  std::mt19937 random(4);
  for (const ObjectId player : {ada, bob, thief, buyer}) mint_units(player, 60);
  const std::map<ObjectId, Units> first_stacks = stacks;
  for (int step = 0; step < 150; ++step) {
    const ObjectId source{1 + random() % 4};
    const ObjectId destination{1 + random() % 4};
    const int count = 1 + static_cast<int>(random() % 7);
    if (std::ssize(stacks[source]) < count) continue;
    if (source == destination) {
      burn_units(source, count);
    } else {
      give_units(source, destination, count);
    }
  }
  writer.commit({});
  UnitTracer tracer(file);
  OriginTracer origin_tracer(tracer);
  std::size_t untraced_count = 0;
  for (const auto& [holder, units] : stacks) {
    for (std::int64_t index = 0; index < std::ssize(units); ++index, ++untraced_count) {
      origin_tracer.add_units(get_stack(holder), {{index, index + 1}}, max_index, units[index]);
    }
  }
  OriginTracer::Origins origins = origin_tracer.trace_origins(
      0, [](const Entry&, OriginTracer::Label label, std::int64_t) { return label; });
  for (const auto& [holder, units] : first_stacks) {
    for (const auto& [unit, ranges] : origins[get_stack(holder)]) {
      ASSERT_EQ(count_units(ranges), 1);
      EXPECT_EQ(units.at(ranges.front().begin), unit);
      --untraced_count;
    }
  }
  EXPECT_EQ(untraced_count, 0);
}

TEST_F(UnitTracerTest, EachRepaymentCountsOnceAndTheUnpaidUnitsAreLocated) {
  std::mt19937 random(3);
  mint_units(ada, 200);
  mint_units(thief, 4);
  std::vector<Entry> thefts;
  int debt = 0;
  for (int step = 0; step < 30; ++step) {
    const int count = 1 + static_cast<int>(random() % 5);
    if (count <= debt && random() % 2 == 0) {
      give_units(thief, ada, count);
      debt -= count;
    } else {
      thefts.push_back(read_entry(give_units(ada, thief, count)));
      debt += count;
    }
    std::int64_t unpaid_total = 0;
    for (const Entry& theft : thefts) {
      const std::int64_t located_count = locate_units(theft.sequence, ada)[get_stack(thief)];
      const std::int64_t repaid_count = count_repaid_units(theft.sequence, ada);
      ASSERT_LE(theft.quantity - repaid_count, located_count) << "step " << step;
      unpaid_total += theft.quantity - repaid_count;
    }
    ASSERT_EQ(unpaid_total, debt) << "step " << step;
  }
}

TEST_F(UnitTracerTest, AgreesWithUnitIdsUnderRandomUseOfASharedStash) {
  std::mt19937 random(2);
  std::map<int, ObjectId> depositors;  // By unit.
  std::vector<std::pair<std::uint64_t, Units>> thefts;
  int stash_return_count = 0;
  for (int step = 0; step < 500; ++step) {
    const ObjectId player{2 + random() % 3};
    const int count = 1 + static_cast<int>(random() % 3);
    if (step % 5 == 0) {
      mint_units(ada, count);
      const Units units = get_first_units(ada, count);
      thefts.emplace_back(move_units(ada, player, units), units);
    } else if (step % 5 < 3) {
      if (std::ssize(stacks[player]) < count) mint_units(player, count);
      for (const int unit : get_first_units(player, count)) depositors[unit] = player;
      give_units(player, stash, count);
    } else if (step % 5 == 3) {
      Units units = stacks[stash];
      std::erase_if(units, [&](int unit) { return depositors[unit] != player; });
      units.resize(std::min<std::size_t>(units.size(), count));
      if (units.empty()) continue;
      const Entry entry = read_entry(move_units(stash, player, units));
      ASSERT_EQ(entry.depositors.size(), 1U) << "step " << step;
      ASSERT_EQ(entry.depositors[0].depositor.id, player) << "step " << step;
    } else {
      auto& [sequence, lost_units] = thefts.at(random() % thefts.size());
      std::map<ObjectId, std::int64_t> expected_counts;
      Units stored_units;
      for (const auto& [holder, units] : stacks) {
        for (const int unit : units) {
          if (std::ranges::count(lost_units, unit) == 0) continue;
          ++expected_counts[get_stack(holder)];
          if (holder == stash) stored_units.push_back(unit);
        }
      }
      ASSERT_EQ(locate_units(sequence, ada), expected_counts) << "step " << step;
      if (stored_units.empty()) continue;
      ++stash_return_count;
      move_units(stash, ada, stored_units,
                 format_return_mark({get_entry_id(read_entry(sequence)), sequence, ada}));
      for (const int unit : stored_units) std::erase(lost_units, unit);
    }
  }
  EXPECT_GT(stash_return_count, 20);
}

}  // namespace
}  // namespace nimbara::history
