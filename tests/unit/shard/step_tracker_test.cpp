#include "log/pipeline/step_tracker.h"

#include <gmock/gmock.h>

namespace nimbara::shard {
namespace {

using testing::UnorderedElementsAre;

constexpr SessionId session{1};
constexpr ObjectId first_npc{1};
constexpr ObjectId first_player{2};
constexpr ObjectId second_npc{3};
constexpr ObjectId second_player{4};

// Partitions 1 and 2 have stepped slot 10, and the NPCs of partition 1 also slot 11.
class StepTrackerTest : public testing::Test {
 protected:
  StepTrackerTest() {
    for (const ObjectId id : {first_npc, first_player, second_npc, second_player}) {
      auto data = std::make_shared<proto::ObjectData>();
      if (id == first_player || id == second_player) data->mutable_input();
      Object root;
      root.id = id;
      root.tick = Tick{11};
      root.data = data;
      store_.put(std::move(root));
      result_.granted_roots.push_back(id);
      result_.former_partitions.push_back(PartitionId{id < second_npc ? 1U : 2U});
    }
    record_batch(1, proto::BATCH_STEP, 10);
    record_batch(2, proto::BATCH_STEP, 10);
    record_batch(1, proto::BATCH_EARLY_STEP, 11);
  }

  void record_batch(std::uint32_t partition, proto::BatchType type, std::uint64_t slot) {
    proto::BatchHeader header;
    header.set_partition(partition);
    header.set_type(type);
    header.set_slot(slot);
    header.set_tick(slot);
    tracker_.record_batch(session, header);
  }

  HashSet<ObjectId> take_advanced_roots(std::uint64_t current_slot) {
    auto [covered_slot, roots, postponements_us] =
        tracker_.take_coverage(session, result_, current_slot);
    EXPECT_EQ(covered_slot, current_slot - 1);
    return roots;
  }

  ObjectStore store_;
  ApplyResult result_;
  StepTracker tracker_{store_};
};

TEST_F(StepTrackerTest, FailureBetweenTheStepsOfTwoPartitions) {
  record_batch(2, proto::BATCH_EARLY_STEP, 11);
  record_batch(1, proto::BATCH_STEP, 11);
  EXPECT_THAT(take_advanced_roots(20), UnorderedElementsAre(first_npc, first_player, second_npc));
}

TEST_F(StepTrackerTest, ActionsAndGrantsAreNoStepOfOtherRoots) {
  record_batch(1, proto::BATCH_ACTIONS, 11);
  tracker_.record_grant(session, LogIndex{1}, {&second_player, 1}, {.covered_slot = 11},
                        /*current_slot=*/11);
  EXPECT_THAT(take_advanced_roots(11), UnorderedElementsAre(first_npc, second_player));
}

TEST_F(StepTrackerTest, GrantedRootStaysAheadUntilItsPartitionHasStepped) {
  record_batch(1, proto::BATCH_STEP, 11);
  record_batch(2, proto::BATCH_STEP, 11);
  tracker_.record_grant(session, LogIndex{1}, result_.granted_roots, {11, {second_npc}},
                        /*current_slot=*/12);
  StepTracker stepped_tracker = tracker_;
  EXPECT_THAT(take_advanced_roots(20), UnorderedElementsAre(second_npc));

  proto::BatchHeader header;
  header.set_type(proto::BATCH_STEP);
  header.set_slot(12);
  for (const std::uint32_t partition : {1U, 2U}) {
    header.set_partition(partition);
    stepped_tracker.record_batch(session, header);
  }
  EXPECT_TRUE(stepped_tracker.take_coverage(session, result_, 20).advanced_roots.empty());
}

}  // namespace
}  // namespace nimbara::shard
