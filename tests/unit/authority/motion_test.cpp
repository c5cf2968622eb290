// Batch.slices, as in the records of rules versions 1 to 4. Motion blocks and omitted keys must be
// invisible in every state and verdict.
#include <random>

#include "tests/support/key_omitter.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

class MotionTest : public AuthorityTest {
 protected:
  // Returns a step of session 2 in which objects 1 and 2 go west.
  proto::Record make_step(std::int32_t velocity_change = 0) {
    proto::Record record = make_session_record(
        2, fmt::format("batch {{ header {{ partition: 1 tick: {} }} }}", ++tick));
    add_slice(record, -1,
              {{ObjectId{1}, Epoch{2}, {velocity_change, 0, 0}},
               {ObjectId{2}, Epoch{2}, {velocity_change, 0, 0}}});
    omitter_.omit_repeated_keys(*record.mutable_session_record()->mutable_batch());
    return record;
  }

  void take_uniform_steps() {
    apply_record(make_step(-10));
    for (int count = 0; count < 3; ++count) {
      const proto::Record record = make_step();
      ASSERT_EQ(record.session_record().batch().slices(0).ShortDebugString(),
                R"(cell_x: -1 changes: "")");
      ASSERT_EQ(apply_record(record).state_change_count, 2U);
    }
  }

  KeyOmitter omitter_;
};

TEST_F(MotionTest, ReadersSeeImpliedSteps) {
  take_uniform_steps();
  EXPECT_EQ(get_object(1).pose.position.x, -140);
  EXPECT_EQ(get_object(1).tick, Tick{tick});
  EXPECT_EQ(authority.get_store().get_elements()[1].pose.position.x, -240);
}

TEST_F(MotionTest, OmittedKeysAreFencedAfterARegrantToTheSamePartition) {
  take_uniform_steps();
  apply_record(make_session_record(
      2, "handoff { groups { members { object: 2 epoch: 2 } destination: 1 } }"));
  expect_rejection(make_step(), proto::VERDICT_STALE_EPOCH);
}

TEST_F(MotionTest, OmittedKeysAreFencedAfterADeletion) {
  take_uniform_steps();
  apply_batch(2, {"delete_object { object: 2 }"});
  expect_rejection(make_step(), proto::VERDICT_STALE_EPOCH);
}

TEST_F(MotionTest, RepeatedTickIsRejected) {
  take_uniform_steps();
  --tick;
  expect_rejection(make_step(), proto::VERDICT_STALE_TICK);
}

TEST_F(MotionTest, OmittedKeysNeedARecentStep) {
  take_uniform_steps();
  for (std::uint64_t count = 1; count < max_step_age; ++count) apply_batch(2, {});
  proto::Record record = make_step();
  ASSERT_TRUE(record.session_record().batch().slices(0).has_changes());
  EXPECT_EQ(apply_record(record).verdict, proto::VERDICT_ACCEPTED);

  for (std::uint64_t count = 0; count < max_step_age; ++count) apply_batch(2, {});
  record = make_step();
  expect_rejection(record, proto::VERDICT_MALFORMED);
}

TEST_F(MotionTest, KeysOfOneSliceAreRepeatedOnlyOnce) {
  take_uniform_steps();
  proto::Record record = make_step();
  proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
  *batch.add_slices() = batch.slices(0);
  expect_rejection(record, proto::VERDICT_MALFORMED);
}

TEST_F(MotionTest, RulesVersion2RejectsOmittedKeys) {
  reload_with_rules_version(2);
  EXPECT_EQ(apply_record(make_step(-10)).verdict, proto::VERDICT_ACCEPTED);
  expect_rejection(make_step(), proto::VERDICT_MALFORMED);
}

// Session 2 moves 40 objects, and keeps their expected states.
class RandomMotionTest : public MotionTest, public testing::WithParamInterface<int> {
 protected:
  bool draw_chance(unsigned inverse_probability) { return random_() % inverse_probability == 0; }
  std::int32_t draw_speed() { return static_cast<std::int32_t>(random_() % 4'001) - 2'000; }
  Object& draw_object() { return std::next(objects_.begin(), random_() % objects_.size())->second; }

  void create_object() {
    const std::uint64_t id = make_id(2, ++last_counter_);
    ASSERT_EQ(apply_batch(2, {fmt::format("create {{ object {{ id: {} layers: {} pose {{ position "
                                          "{{ x: {} y: {} }} velocity {{ x: {} z: 1 }} }} }} }}",
                                          id, draw_chance(20) ? 3 : 1, random_() % 1'000'000,
                                          random_() % 1'000'000, draw_speed())})
                  .rejection_detail,
              "");
    objects_[ObjectId{id}] = get_object(id);
  }

  void change_membership() {
    while (objects_.size() < 40 && !HasFailure()) create_object();
    Object& object = draw_object();
    const std::uint64_t id = to_number(object.id);
    if (draw_chance(10)) {
      apply_record(make_session_record(
          2, fmt::format(
                 "handoff {{ groups {{ members {{ object: {} epoch: {} }} destination: 1 }} }}", id,
                 to_number(object.epoch))));
      object.epoch = get_successor(object.epoch);
    } else if (draw_chance(10)) {
      apply_batch(2, {fmt::format("delete_object {{ object: {} }}", id)});
      objects_.erase(ObjectId{id});
    }
  }

  // Returns the next step, and sets the expected states, changes and count.
  proto::Record make_random_step() {
    const ObjectId touched_id = draw_chance(5) ? draw_object().id : ObjectId{};
    std::vector<std::string> operations;
    if (touched_id != ObjectId{}) {
      operations.push_back(fmt::format("mint {{ object: {} balance: 1 }}", to_number(touched_id)));
    }
    proto::Record record = make_batch(2, operations);
    // A cell may have several slices.
    const std::uint64_t part_count = draw_chance(30) ? 2 : 1;
    std::map<std::pair<Cell, std::uint64_t>, std::vector<MovementRow>> slices;
    expected_changed_ids_.clear();
    expected_change_count_ = 0;
    for (auto& [id, object] : objects_) {
      const bool has_row = !draw_chance(500);
      if (!has_row && id != touched_id) continue;
      const Cell cell = get_cell(object.pose, fine_cell_shift);
      if (has_row) {
        MovementRow& row =
            slices[{cell, to_number(id) % part_count}].emplace_back(MovementRow{id, object.epoch});
        if (draw_chance(200))
          row.velocity_change = Vector3{draw_speed(), draw_speed(), 0} - object.pose.velocity;
        if (draw_chance(400)) row.heading = static_cast<std::uint16_t>(random_());
        if (draw_chance(400)) row.move_sequence_increase = 3;
        apply_movement(row, Tick{tick}, object);
      }
      object.tick = Tick{tick};
      ++expected_change_count_;
      if (id == touched_id || object.layers != 1 ||
          get_cell(object.pose, fine_cell_shift) != cell) {
        expected_changed_ids_.insert(id);
      }
    }
    for (const auto& [key, rows] : slices) {
      add_movement_slice(key.first, encode_movement(rows), get_batch(record));
    }
    return record;
  }

  static proto::Batch& get_batch(proto::Record& record) {
    return *record.mutable_session_record()->mutable_batch();
  }

  // Leaves `authority` as it is.
  void expect_corruption_is_rejected(proto::Record record) {
    proto::Batch& batch = get_batch(record);
    proto::MovementSlice& slice =
        *batch.mutable_slices(static_cast<int>(random_() % batch.slices_size()));
    std::vector<MovementRow> rows;
    ASSERT_TRUE(decode_movement(slice.rows(), rows));
    proto::Verdict expected_verdict = proto::VERDICT_STALE_EPOCH;
    switch (random_() % 5) {
      case 0:
        rows[random_() % rows.size()].epoch = Epoch{999};
        slice.set_rows(encode_movement(rows));
        break;
      case 1:
        batch.clear_fences();
        batch.clear_transactions();
        batch.mutable_header()->set_partition(2);
        break;
      case 2:
        *batch.add_slices() = slice;
        expected_verdict = proto::VERDICT_STALE_TICK;
        break;
      case 3:
        slice.set_instance(1);
        expected_verdict = proto::VERDICT_INVALID_OPERATION;
        break;
      default:
        batch.add_motion_states(1);
        expected_verdict = proto::VERDICT_MALFORMED;
    }
    Authority original = authority;
    expect_rejection(record, expected_verdict);
    authority = std::move(original);
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::map<ObjectId, Object> objects_;
  std::uint32_t last_counter_ = 0;
  std::multiset<ObjectId> expected_changed_ids_;
  std::size_t expected_change_count_ = 0;
};

TEST_P(RandomMotionTest, MatchesRowByRowApplication) {
  for (int step = 0; step < 400; ++step) {
    SCOPED_TRACE(step);
    change_membership();
    if (draw_chance(50)) reload_with_rules_version(newest_rules_version);
    proto::Record record = make_random_step();
    if (draw_chance(10)) expect_corruption_is_rejected(record);
    omitter_.omit_repeated_keys(*record.mutable_session_record()->mutable_batch());

    const ApplyResult result = apply_record(record);

    ASSERT_EQ(result.rejection_detail, "");
    ASSERT_EQ(result.state_change_count, expected_change_count_);
    std::multiset<ObjectId> changed_ids;
    for (const ApplyResult::Change& change : result.changes) changed_ids.insert(change.id);
    for (const ApplyResult::Step& moved : result.steps) changed_ids.insert(moved.row.id);
    ASSERT_EQ(changed_ids, expected_changed_ids_);
    for (const auto& [id, expected] : objects_) {
      if (!draw_chance(4)) continue;  // So that most objects stay unread for several steps.
      const Object& object = get_object(to_number(id));
      ASSERT_EQ(std::tie(object.pose, object.tick, object.last_move_sequence),
                std::tie(expected.pose, expected.tick, expected.last_move_sequence));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMotionTest, testing::Range(1, 7));

}  // namespace
}  // namespace nimbara
