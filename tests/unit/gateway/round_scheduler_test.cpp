#include "gateway/view/round_scheduler.h"

#include <gmock/gmock.h>

#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {
namespace {

using testing::ElementsAre;

constexpr Instant start{1h};
constexpr ShardId shard{0};

proto::FeedUpdate make_step(std::uint32_t partition, std::uint64_t slot,
                            std::uint32_t clock_rate_permille = 1'000) {
  proto::FeedUpdate update;
  update.mutable_batch()->set_partition(partition);
  update.mutable_batch()->set_slot(slot);
  update.mutable_batch()->set_clock_rate_permille(clock_rate_permille);
  return update;
}

// Partitions 1 and 2 have stepped slot 100, which was sent 50 ms before `start`.
class RoundSchedulerTest : public testing::Test {
 protected:
  void SetUp() override {
    proto::FeedUpdate update = make_step(1, 100);
    update.mutable_map()->add_partitions()->set_id(1);
    update.mutable_map()->add_partitions()->set_id(2);
    scheduler_.record_update(shard, update, start - 50ms);
    scheduler_.record_update(shard, make_step(2, 100), start - 50ms);
    EXPECT_EQ(scheduler_.start_round(start - 50ms).slot, Slot{100});
  }

  RoundScheduler scheduler_;
};

TEST_F(RoundSchedulerTest, StartsRoundWhenAllPartitionsHaveStepped) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  EXPECT_EQ(scheduler_.get_deadline(), start + 8ms);
  scheduler_.record_update(shard, make_step(2, 101), start + 1ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 1ms);
}

TEST_F(RoundSchedulerTest, ClockRateIsThatOfTheLastPartitionWithinItsHandoffMargin) {
  proto::FeedUpdate update = make_step(1, 101, 100);
  for (const std::uint32_t id : {1, 2}) {
    Rectangle area = whole_area;
    (id == 1 ? area.max_x : area.min_x) = 0;
    proto::PartitionMap::Partition& partition = *update.mutable_map()->add_partitions();
    partition.set_id(id);
    *partition.mutable_area() = to_proto(area);
  }
  scheduler_.record_update(shard, update, start);
  std::ignore = scheduler_.start_round(start + 8ms);
  const auto get_rate = [&](double x_m, std::uint32_t last_partition) {
    return scheduler_.get_progress().get_clock_rate_permille(shard, {.position = {to_quanta(x_m)}},
                                                             PartitionId{last_partition});
  };
  EXPECT_EQ(get_rate(10, 1), 100U);
  EXPECT_EQ(get_rate(-10, 2), 1'000U);
  EXPECT_EQ(get_rate(17, 1), 1'000U);
  EXPECT_EQ(get_rate(-10, 0), 100U);
}

TEST_F(RoundSchedulerTest, RepeatsSlotForLatePartition) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  EXPECT_EQ(scheduler_.start_round(start + 8ms).new_slot_count, 1U);
  scheduler_.record_update(shard, make_step(2, 101), start + 20ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 20ms);
  const Round round = scheduler_.start_round(start + 20ms);
  EXPECT_EQ(round.new_slot_count, 0U);
  EXPECT_THAT(round.due_slots, ElementsAre(Slot{101}));
}

TEST_F(RoundSchedulerTest, SaturatedThreadSendsLateStepWithTheNextSlot) {
  scheduler_.set_saturated(true);
  scheduler_.record_update(shard, make_step(1, 101), start);
  std::ignore = scheduler_.start_round(start + 8ms);
  proto::FeedUpdate late_step = make_step(2, 101);
  late_step.mutable_batch()->set_has_overdue_action(true);
  scheduler_.record_update(shard, late_step, start + 20ms);
  EXPECT_GT(scheduler_.get_deadline(), start + 100ms);

  scheduler_.record_update(shard, make_step(1, 102), start + 50ms);
  EXPECT_FALSE(scheduler_.is_round_due_before(shard, make_step(2, 102).batch(), start + 51ms));
  scheduler_.record_update(shard, make_step(2, 102), start + 51ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 51ms);
  EXPECT_THAT(scheduler_.start_round(start + 51ms).due_slots, ElementsAre(Slot{102}, Slot{101}));
}

TEST_F(RoundSchedulerTest, SendsLateStepBeforeItsPartitionReachesTheUnsentSlot) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  std::ignore = scheduler_.start_round(start + 8ms);
  scheduler_.record_update(shard, make_step(1, 102), start + 50ms);
  scheduler_.record_update(shard, make_step(2, 101), start + 51ms);
  EXPECT_TRUE(scheduler_.is_round_due_before(shard, make_step(2, 102).batch(), start + 52ms));
}

TEST_F(RoundSchedulerTest, SendsEveryStepOfBacklogOnlyIfRoundsAreShort) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  std::ignore = scheduler_.start_round(start);
  for (const Duration round_duration : {1ms, 20ms}) {
    RoundScheduler scheduler = scheduler_;
    const Instant now = start + round_duration;
    scheduler.finish_round(now);
    scheduler.record_update(shard, make_step(1, 102), now);
    scheduler.record_update(shard, make_step(2, 101), now);
    EXPECT_EQ(scheduler.is_round_due_before(shard, make_step(2, 102).batch(), now),
              round_duration == 1ms);
  }
}

TEST_F(RoundSchedulerTest, DoesNotWaitForOftenLatePartitionUntilItRecovers) {
  std::vector<Duration> waits;
  for (int index = 0; index < 12; ++index) {
    const Instant time = start + index * 50ms;
    scheduler_.record_update(shard, make_step(1, 101 + index), time);
    waits.push_back(scheduler_.get_deadline() - time);
    std::ignore = scheduler_.start_round(time + waits.back());
    const Instant late_time = time + waits.back() + (index < 4 ? 20ms : 1ms);
    scheduler_.record_update(shard, make_step(2, 101 + index), late_time);
    std::ignore = scheduler_.start_round(late_time);
  }
  EXPECT_THAT(waits, ElementsAre(8ms, 8ms, 0ms, 0ms, 0ms, 0ms, 0ms, 0ms, 0ms, 0ms, 0ms, 8ms));
}

TEST_F(RoundSchedulerTest, WaitsBrieflyForTheSlowestShards) {
  for (std::uint32_t number = 1; number <= 6; ++number) {
    proto::FeedUpdate update;
    update.mutable_map()->add_partitions()->set_id(1);
    scheduler_.record_update(ShardId{number}, update, start);
  }
  for (std::uint32_t number = 0; number < 6; ++number) {
    scheduler_.record_update(ShardId{number}, make_step(1, 101), start);
  }
  scheduler_.record_update(shard, make_step(2, 101), start + 3ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 4ms);
}

TEST_F(RoundSchedulerTest, CatchUpStepsShareAFollowUpRound) {
  proto::FeedUpdate catch_up = make_step(1, 100);
  catch_up.mutable_batch()->set_type(proto::BATCH_CATCH_UP);
  scheduler_.record_update(shard, catch_up, start - 48ms);
  scheduler_.record_update(shard, catch_up, start - 45ms);
  EXPECT_EQ(scheduler_.get_deadline(), start - 37'500us);
  EXPECT_THAT(scheduler_.start_round(start - 37'500us).due_slots, ElementsAre(Slot{100}));
}

TEST_F(RoundSchedulerTest, CatchUpStepsGetRoundsForAPartOfEachSlot) {
  Instant now = start;
  // Returns the rounds of `round_duration` that 8 catch-up steps cause after the round of `slot`.
  const auto count_rounds = [&](std::uint64_t slot, Duration round_duration) {
    const auto run_round = [&] {
      std::ignore = scheduler_.start_round(now);
      scheduler_.finish_round(now += round_duration);
    };
    scheduler_.record_update(shard, make_step(1, slot), now);
    run_round();
    int round_count = 0;
    for (std::uint64_t late_slot = slot - 8; late_slot < slot; ++late_slot) {
      proto::FeedUpdate step = make_step(2, late_slot);
      step.mutable_batch()->set_type(proto::BATCH_CATCH_UP);
      if (scheduler_.is_round_due_before(shard, step.batch(), now)) {
        run_round();
        ++round_count;
      }
      scheduler_.record_update(shard, step, now);
    }
    return round_count;
  };
  EXPECT_EQ(count_rounds(101, 8ms), 2);
  EXPECT_EQ(count_rounds(102, 1ms), 7);
}

TEST_F(RoundSchedulerTest, ExhaustedBudgetForLateRoundsMergesNoNewSlots) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  std::ignore = scheduler_.start_round(start + 8ms);
  scheduler_.record_update(shard, make_step(2, 101), start + 20ms);
  std::ignore = scheduler_.start_round(start + 20ms);
  scheduler_.finish_round(start + 40ms);
  scheduler_.record_update(shard, make_step(1, 102), start + 110ms);
  EXPECT_TRUE(scheduler_.is_round_due_before(shard, make_step(1, 103).batch(), start + 110ms));
}

TEST_F(RoundSchedulerTest, PartitionRoundSendsAnOverwrittenStepOnceAndLeavesItsSlotDue) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  std::ignore = scheduler_.start_round(start + 8ms);
  EXPECT_FALSE(scheduler_.start_partition_round(shard, make_step(1, 102).batch()));
  scheduler_.record_update(shard, make_step(2, 101), start + 60ms);
  const std::uint64_t step_count = scheduler_.get_progress().step_count;
  scheduler_.record_update(shard, make_step(1, 102), start + 60ms);

  const Round round =
      scheduler_.start_partition_round(shard, make_step(2, 102).batch()).value_or(Round{});
  EXPECT_EQ(round.type, Round::Type::partition);
  EXPECT_EQ(round.slot, Slot{101});
  EXPECT_EQ(round.stepped_partition.id, PartitionId{2});
  EXPECT_EQ(round.step_number, step_count);
  EXPECT_FALSE(scheduler_.start_partition_round(shard, make_step(2, 102).batch()));
  scheduler_.record_update(shard, make_step(2, 102), start + 60ms);
  EXPECT_THAT(scheduler_.start_round(start + 60ms).due_slots, ElementsAre(Slot{102}, Slot{101}));
}

TEST_F(RoundSchedulerTest, TakeoverGetsPartitionRoundsOnlyForItsLatestSteps) {
  scheduler_.record_update(shard, make_step(1, 120), start);
  std::ignore = scheduler_.start_round(start);
  std::vector<Slot> slots;
  for (std::uint64_t slot = 101; slot <= 120; ++slot) {
    if (const auto round = scheduler_.start_partition_round(shard, make_step(2, slot).batch()))
      slots.push_back(round->slot);
    scheduler_.record_update(shard, make_step(2, slot), start);
  }
  EXPECT_THAT(slots, ElementsAre(Slot{116}, Slot{117}, Slot{118}, Slot{119}));
}

TEST_F(RoundSchedulerTest, LongRoundsOmitOnlyTheLaggingShard) {
  constexpr ShardId lagging_shard{1};
  scheduler_.set_lagging(lagging_shard, true);
  std::vector<std::uint64_t> omitted_slots;
  std::vector<std::uint64_t> resumed_slots;
  for (int index = 0; index < 7; ++index) {
    const Instant now = start + index * 50ms;
    const std::uint64_t slot = 101 + index;
    for (const std::uint32_t id : {1, 2}) scheduler_.record_update(shard, make_step(id, slot), now);
    ASSERT_EQ(scheduler_.get_deadline(), now) << slot;
    const Round round = scheduler_.start_round(now);
    if (round.omitted_shards == std::vector{lagging_shard}) omitted_slots.push_back(slot);
    if (round.resumed_shards == std::vector{lagging_shard}) resumed_slots.push_back(slot);
    scheduler_.finish_round(now + (round.omitted_shards.empty() ? 30ms : 5ms));
  }
  EXPECT_THAT(omitted_slots, ElementsAre(102, 103, 105, 106));
  EXPECT_THAT(resumed_slots, ElementsAre(104, 107));
}

TEST_F(RoundSchedulerTest, EarlyRoundWaitsForAPauseBetweenSteps) {
  proto::FeedUpdate update = make_step(1, 101);
  for (const std::uint32_t id : {1, 2, 3}) update.mutable_map()->add_partitions()->set_id(id);
  scheduler_.record_update(shard, update, start);
  EXPECT_EQ(scheduler_.get_early_deadline(), start + 2ms);
  scheduler_.record_update(shard, make_step(2, 101), start + 1ms);
  EXPECT_EQ(scheduler_.get_early_deadline(), start + 3ms);
}

TEST_F(RoundSchedulerTest, OverdueActionStartsARoundUnlessTheNextStepIsNear) {
  proto::FeedUpdate actions = make_step(1, 100);
  actions.mutable_batch()->set_type(proto::BATCH_ACTIONS);
  actions.mutable_batch()->set_has_overdue_action(true);
  scheduler_.record_update(shard, actions, start - 45ms);
  EXPECT_EQ(scheduler_.get_deadline(), start - 37'500us);
  EXPECT_FALSE(scheduler_.start_round(start - 37ms).is_full);
  scheduler_.record_update(shard, actions, start - 10ms);
  EXPECT_GT(scheduler_.get_deadline(), start);
}

TEST_F(RoundSchedulerTest, DoesNotWaitForDilatedOrFailedPartition) {
  scheduler_.record_update(shard, make_step(1, 103), start);
  EXPECT_EQ(scheduler_.get_deadline(), start);
  scheduler_.record_update(shard, make_step(2, 103, 500), start);
  EXPECT_THAT(scheduler_.start_round(start).due_slots,
              ElementsAre(Slot{103}, Slot{102}, Slot{101}));
  scheduler_.record_update(shard, make_step(1, 104), start + 50ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 50ms);
}

TEST_F(RoundSchedulerTest, ReportsStepThatFollowsUnsentStep) {
  scheduler_.record_update(shard, make_step(1, 101), start);
  EXPECT_FALSE(scheduler_.is_round_due_before(shard, make_step(2, 101).batch(), start));
  EXPECT_TRUE(scheduler_.is_round_due_before(shard, make_step(1, 102).batch(), start));
}

TEST_F(RoundSchedulerTest, EarlyStepStartsNoRoundAndOverwritesNoUnsentStep) {
  proto::FeedUpdate early_step = make_step(1, 101);
  early_step.mutable_batch()->set_type(proto::BATCH_EARLY_STEP);
  scheduler_.record_update(shard, early_step, start - 15ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 50ms);
  EXPECT_FALSE(scheduler_.is_round_due_before(shard, make_step(1, 101).batch(), start));
  scheduler_.record_update(shard, make_step(1, 101), start);
  early_step.mutable_batch()->set_slot(102);
  EXPECT_TRUE(scheduler_.is_round_due_before(shard, early_step.batch(), start));
}

TEST_F(RoundSchedulerTest, CoalescesStepsWhileLagging) {
  scheduler_.set_lagging(shard, true);
  for (std::uint64_t slot = 101; slot <= 105; ++slot) {
    EXPECT_FALSE(scheduler_.is_round_due_before(shard, make_step(1, slot).batch(), start));
    scheduler_.record_update(shard, make_step(1, slot), start);
  }
  EXPECT_EQ(scheduler_.get_deadline(), start + 100ms);
  EXPECT_TRUE(scheduler_.start_round(start + 100ms).is_full);
}

TEST_F(RoundSchedulerTest, CoalescesStepsAfterRoundThatExceedsTheLaggingInterval) {
  scheduler_.set_lagging(shard, true);
  std::ignore = scheduler_.start_round(start);
  const Instant end_time = start + 200ms;
  scheduler_.finish_round(end_time);
  for (std::uint64_t slot = 101; slot <= 105; ++slot) {
    EXPECT_FALSE(scheduler_.is_round_due_before(shard, make_step(1, slot).batch(), end_time));
    scheduler_.record_update(shard, make_step(1, slot), end_time);
  }
  EXPECT_EQ(scheduler_.get_deadline(), end_time + 150ms);
}

TEST_F(RoundSchedulerTest, StartsFullRoundWhenNoStepArrives) {
  proto::FeedUpdate actions = make_step(1, 100);
  actions.mutable_batch()->set_type(proto::BATCH_ACTIONS);
  scheduler_.record_update(shard, actions, start - 45ms);
  EXPECT_EQ(scheduler_.get_deadline(), start + 50ms);
  EXPECT_TRUE(scheduler_.start_round(start + 50ms).is_full);
}

}  // namespace
}  // namespace nimbara::gateway
