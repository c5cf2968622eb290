// Each test corrupts the correct example once, and expects check_safety to name the promise.
#include <gmock/gmock.h>

#include "protocol/codec/motion_state.h"
#include "protocol/codec/movement.h"
#include "tests/unit/checker/example_run.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;

class SafetyTest : public testing::Test {
 protected:
  [[nodiscard]] std::vector<int> find_violations() const {
    return list_violated_promises(check_safety(run_.history, run_.make_dumps(), true));
  }

  // The first replica has `first_log`, the second `second_log`, and the third the correct log.
  [[nodiscard]] std::vector<int> find_violations(std::vector<proto::DumpEntry> first_log,
                                                 std::vector<proto::DumpEntry> second_log) const {
    return list_violated_promises(
        check_safety(run_.history,
                     {make_dump_stream(std::move(first_log)),
                      make_dump_stream(std::move(second_log)), make_dump_stream(run_.log)},
                     true));
  }

  void edit_row(int step, ObjectId id, const std::function<void(MovementRow&)>& edit) {
    for (proto::MovementSlice& slice : *run_.find_batch(step).mutable_slices()) {
      std::vector<MovementRow> rows;
      ASSERT_TRUE(decode_movement(slice.rows(), rows));
      if (rows[0].id == id) edit(rows[0]);
      slice.set_rows(encode_movement(rows));
    }
  }

  proto::Transaction& get_trade() { return *run_.find_batch(trade_step).mutable_transactions(0); }

  [[nodiscard]] std::vector<proto::DumpEntry> copy_log_from_checkpoint() const {
    return {std::ranges::find_if(run_.log, &proto::DumpEntry::has_checkpoint), run_.log.end()};
  }

  ExampleRun run_ = make_example_run();
};

TEST_F(SafetyTest, AcceptsCorrectRun) {
  const Report report = check_safety(run_.history, run_.make_dumps(), true);
  EXPECT_THAT(list_violations(report), IsEmpty());
  EXPECT_EQ(report.verdict, RunVerdict::pass);
}

TEST_F(SafetyTest, DetectsDeletedAcknowledgedTransaction) {
  run_.find_batch(trade_step).clear_transactions();
  EXPECT_THAT(find_violations(), IsSupersetOf({1, 2}));
}

TEST_F(SafetyTest, DetectsDeletedAcknowledgedMovement) {
  run_.find_batch(last_step).clear_slices();
  EXPECT_THAT(find_violations(), IsSupersetOf({2, 17}));
}

TEST_F(SafetyTest, DetectsStaleEpochWrite) {
  edit_row(handoff_step + 1, npc_id, [](MovementRow& row) { row.epoch = Epoch{1}; });
  EXPECT_THAT(find_violations(), Contains(4));
}

TEST_F(SafetyTest, DetectsWriteOfFormerOwner) {
  const MovementRow row{vehicle_id, Epoch{2}};
  proto::MovementSlice& slice = *run_.find_batch(handoff_step + 1).add_slices();
  slice.set_cell_y(1);
  slice.set_rows(encode_movement({&row, 1}));
  EXPECT_THAT(find_violations(), IsSupersetOf({4, 12}));
}

TEST_F(SafetyTest, DetectsRepeatedEpoch) {
  proto::DumpEntry::Grant& grant = *run_.find_handoff_entry().mutable_grants(0);
  grant.set_epoch(grant.epoch() - 1);
  EXPECT_THAT(find_violations(), Contains(5));
}

TEST_F(SafetyTest, DetectsInputAppliedTwice) {
  const proto::Batch& offer = run_.find_batch(offer_step);
  *run_.find_batch(trade_step + 1).mutable_fences() = offer.fences();
  *run_.find_batch(trade_step + 1).mutable_transactions() = offer.transactions();
  EXPECT_THAT(find_violations(), Contains(14));
}

TEST_F(SafetyTest, DetectsTradeWithOneSide) {
  get_trade().mutable_operations()->RemoveLast();
  const Report report = check_safety(run_.history, run_.make_dumps(), true);
  EXPECT_THAT(report.promises[12].violations, Contains(HasSubstr("saved other effects")));
}

TEST_F(SafetyTest, DetectsMintWithoutCause) {
  auto& mint = *get_trade().add_operations()->mutable_mint();
  mint.set_object(to_number(walker_id));
  mint.set_balance(1);
  EXPECT_THAT(find_violations(), Contains(13));
}

TEST_F(SafetyTest, DetectsEffectsOfRejectedAction) {
  get_trade().mutable_operations(0)->mutable_record_result()->mutable_result()->set_code(
      proto::RESULT_OUT_OF_RANGE);
  const Report report = check_safety(run_.history, run_.make_dumps(), true);
  EXPECT_THAT(list_violated_promises(report), ElementsAre(2, 3));
  EXPECT_THAT(report.promises[2].violations, Contains(HasSubstr("has effects")));
}

TEST_F(SafetyTest, DetectsSuccessOutOfRange) {
  run_.history.harness.initial_world.mutable_definition()->set_interaction_radius_m(1);
  const Report report = check_safety(run_.history, run_.make_dumps(), true);
  EXPECT_THAT(report.promises[2].violations, Contains(HasSubstr("out of range")));
}

TEST_F(SafetyTest, DetectsHandoffOfOneGroupMember) {
  proto::DumpEntry& entry = run_.find_handoff_entry();
  auto& handoff = *entry.mutable_record()->mutable_session_record()->mutable_handoff();
  handoff.mutable_groups(0)->mutable_members()->RemoveLast();
  entry.mutable_grants()->RemoveLast();
  EXPECT_THAT(find_violations(), Contains(11));
}

TEST_F(SafetyTest, DetectsRiderDisplacedFromVehicle) {
  edit_row(last_step, rider_id, [](MovementRow& row) { row.velocity_change.y = 1; });
  EXPECT_THAT(find_violations(), ElementsAre(11));
}

TEST_F(SafetyTest, DetectsExceededSpeedLimit) {
  edit_row(last_step, npc_id, [](MovementRow& row) { row.velocity_change.x = 20; });
  EXPECT_THAT(find_violations(), ElementsAre(3));
}

TEST_F(SafetyTest, PermitsMomentumOnlyShortlyBeforeItsExpiry) {
  constexpr std::int64_t last_slot_time_us = std::int64_t{last_step} * 50'000;
  for (const auto& [remaining_us, is_permitted] :
       {std::pair{1'000'000, true}, {-200'000, false}, {4'000'000, false}}) {
    run_ = make_example_run();
    proto::ServerState state;
    state.set_momentum_mm_per_s(20'000);
    state.set_momentum_expiry_world_time_us(last_slot_time_us + remaining_us);
    proto::Batch& batch = run_.find_batch(last_step);
    proto::Fence& fence = *batch.add_fences();
    fence.set_object(to_number(npc_id));
    auto& update = *batch.add_transactions()->add_operations()->mutable_update();
    update.set_object(to_number(npc_id));
    update.set_server_state(state.SerializeAsString());
    edit_row(last_step, npc_id, [&](MovementRow& row) {
      row.velocity_change.x = 20;
      fence.set_epoch(to_number(row.epoch));
    });
    EXPECT_EQ(find_violations().empty(), is_permitted) << "remaining_us " << remaining_us;
  }
}

TEST_F(SafetyTest, DetectsFlight) {
  edit_row(last_step, walker_id, [](MovementRow& row) { row.velocity_change.z = 1; });
  EXPECT_THAT(find_violations(), ElementsAre(3));
}

TEST_F(SafetyTest, DetectsStaleMotionStateAndMomentumWithoutADismount) {
  *run_.find_batch(last_step).mutable_motion_states() =
      encode_motion_states({{walker_id, Epoch{1}, {.counters = 1U << 14U}}});
  EXPECT_THAT(find_violations(), testing::IsSupersetOf({3, 4}));
}

TEST_F(SafetyTest, DetectsDecreasedTickInLog) {
  run_.find_batch(30).mutable_header()->set_tick(28);
  EXPECT_THAT(find_violations(), Contains(7));
}

TEST_F(SafetyTest, DetectsDecreasedTickInView) {
  ObservedState earlier;
  run_ = make_example_run([&](int step, ObservedState& state) {
    if (state.id == npc_id && step == 28) earlier = state;
    if (state.id == npc_id && step == 30) state = earlier;
    return true;
  });
  EXPECT_THAT(find_violations(), ElementsAre(7));
}

TEST_F(SafetyTest, PermitsPositionErrorUpTo5Centimeters) {
  for (const double error_m : {0.049, 0.051}) {
    run_ = make_example_run([&](int /*step*/, ObservedState& state) {
      state.position.y += to_quanta(error_m);
      return true;
    });
    EXPECT_EQ(find_violations().empty(), error_m < 0.05);
  }
}

TEST_F(SafetyTest, DetectsAlteredCheckpoint) {
  run_.find_checkpoint().mutable_objects(0)->mutable_data()->set_balance(101);
  EXPECT_THAT(find_violations(), ElementsAre(3));
}

TEST_F(SafetyTest, DetectsAlteredOfflineCharactersInCheckpoint) {
  run_.find_checkpoint().add_dormant_groups("not in the initial world");
  EXPECT_THAT(find_violations(), ElementsAre(3));
}

TEST_F(SafetyTest, DetectsObjectMissingFromCheckpoint) {
  run_.find_checkpoint().mutable_objects()->RemoveLast();
  EXPECT_THAT(find_violations(), ElementsAre(3));
}

TEST_F(SafetyTest, DetectsWrongFinalInventory) {
  run_.history.clients[0].private_updates.back().items.push_back(offered_item_id);
  EXPECT_THAT(find_violations(), Contains(13));
}

TEST_F(SafetyTest, RequiresResultsOnlyAfterDrain) {
  run_.history.clients[1].results.clear();
  EXPECT_THAT(find_violations(), ElementsAre(8));
  EXPECT_THAT(list_violations(check_safety(run_.history, run_.make_dumps(), false)), IsEmpty());
}

TEST_F(SafetyTest, DetectsRaceWithTooManySuccesses) {
  run_.history.harness.bursts = {{"race", 0}};
  run_.history.clients[1].actions[0].burst_number = 1;
  EXPECT_THAT(find_violations(), ElementsAre(14));
}

TEST_F(SafetyTest, DetectsRejectedRecordOfOpenSession) {
  proto::DumpEntry entry = run_.log.back();
  entry.set_index(entry.index() + 1);
  entry.set_verdict(proto::VERDICT_STALE_TICK);
  run_.log.push_back(entry);
  EXPECT_THAT(find_violations(), ElementsAre(17));
}

TEST_F(SafetyTest, DetectsResultOnOneReplicaOnly) {
  const std::vector<proto::DumpEntry> short_log(run_.log.begin(), run_.log.end() - 1);
  EXPECT_THAT(find_violations(short_log, run_.log), IsEmpty());
  EXPECT_THAT(find_violations(short_log, short_log), Contains(1));
}

TEST_F(SafetyTest, DetectsDivergenceInOneTermOnly) {
  std::vector<proto::DumpEntry> other_log = run_.log;
  other_log.back().clear_record();
  EXPECT_THAT(find_violations(other_log, run_.log), ElementsAre(2));
  other_log.back().set_term(0);  // The uncommitted tail of a deposed leader.
  EXPECT_THAT(find_violations(other_log, run_.log), IsEmpty());
}

TEST_F(SafetyTest, CountsCheckpointAfterGapTowardMajority) {
  EXPECT_THAT(find_violations(copy_log_from_checkpoint(), {}), IsEmpty());
}

TEST_F(SafetyTest, RefusesGapInEveryDump) {
  run_.log = copy_log_from_checkpoint();
  EXPECT_THAT([&] { return find_violations(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("entry at index 1")));
}

}  // namespace
}  // namespace nimbara::bench
