// Batch.movement from a node's encoder through the log and the feed to a mirror, against a model
// that applies each row to a plain object.
#include <random>

#include "core/planted_bugs.h"
#include "log_client/feed_mirror.h"
#include "protocol/codec/step_encoder.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

auto get_moved_fields(const Object& object) {
  return std::tuple(object.pose, object.tick, object.last_move_sequence, object.posture);
}

class PackedMovementTest : public AuthorityTest,
                           public testing::WithParamInterface<int>,
                           private MirrorObserver {
 protected:
  bool draw_chance(unsigned inverse_probability) { return random_() % inverse_probability == 0; }
  // Every bit width up to `max_bit_count` is equally likely.
  std::int32_t draw_number(unsigned max_bit_count) {
    const auto shift = 31 - random_() % max_bit_count;
    return static_cast<std::int32_t>(random_()) >> shift;
  }
  Object& draw_object() { return objects_[random_() % objects_.size()]; }

  Object create_object() {
    const std::uint64_t id = make_id(2, ++last_counter_);
    const int layers = draw_chance(40) ? 3 : 1;
    const std::array values{draw_number(20), draw_number(20), draw_number(13)};
    apply_batch(2, {fmt::format("create {{ object {{ id: {} layers: {} pose {{ position "
                                "{{ x: {} y: {} }} velocity {{ x: {} }} }} }} }}",
                                id, layers, values[0], values[1], values[2])});
    return get_object(id);
  }

  void regrant_object(const Object& object) {
    apply_record(make_session_record(
        2,
        fmt::format("handoff {{ groups {{ members {{ object: {} epoch: {} }} destination: 1 }} }}",
                    to_number(object.id), to_number(object.epoch))));
  }

  void change_objects() {
    while (objects_.size() < 100)
      mirror_.put_object(to_proto(objects_.emplace_back(create_object())));
    Object& object = draw_object();
    if (draw_chance(10)) {
      regrant_object(object);
      object.epoch = get_successor(object.epoch);
    } else if (draw_chance(5)) {
      apply_batch(2, {fmt::format("delete_object {{ object: {} }}", to_number(object.id))});
      mirror_.remove_object(object.id);
      mirror_.put_object(to_proto(object = create_object()));
    }
    if (draw_chance(60)) reload_with_rules_version(newest_rules_version);
  }

  MovementRow draw_row(const Object& object, unsigned inverse_change_probability) {
    MovementRow row{object.id, object.epoch};
    if (draw_chance(inverse_change_probability)) {
      const Vector3 velocity{draw_number(draw_chance(200) ? 32 : 13), draw_number(13),
                             draw_number(32)};
      row.velocity_change = velocity - object.pose.velocity;
    }
    if (draw_chance(inverse_change_probability))
      row.heading = static_cast<std::uint16_t>(random_() << tick % 17);
    if (draw_chance(inverse_change_probability))
      row.move_sequence_increase = random_() >> tick % 64;
    if (draw_chance(inverse_change_probability)) {
      const std::string state = fmt::format("{:016x}", random_());
      row.posture = Posture{draw_number(16), draw_number(16), state.substr(random_() % 17)};
    }
    return row;
  }

  // Returns the next step, and applies it to objects_. With `has_all_rows`, no object rests, and
  // the batch type is always the same.
  proto::Record make_step(bool has_all_rows = false) {
    const bool is_catch_up = !has_all_rows && draw_chance(8);
    const proto::BatchType type = is_catch_up ? proto::BATCH_CATCH_UP : proto::BATCH_STEP;
    proto::Record record = make_batch(2, {});
    encoder_.start_step(type, record.session_record().sequence() - 1);
    const unsigned inverse_change_probability = draw_chance(10) ? 1 + random_() % 3 : 150;
    expected_changed_ids_.clear();
    for (std::uint32_t index = 0; index < objects_.size(); ++index) {
      if (!has_all_rows && draw_chance(is_catch_up ? 20 : 300) != is_catch_up) continue;
      Object& object = objects_[index];
      const Cell cell = get_cell(object.pose, fine_cell_shift);
      const MovementRow row = draw_row(object, inverse_change_probability);
      encoder_.add_row(index, {object.id, object.epoch}, object.pose);
      encoder_.set_changes(index, row);
      apply_movement(row, Tick{tick}, object);
      if (object.layers != 1 || get_cell(object.pose, fine_cell_shift) != cell)
        expected_changed_ids_.insert(object.id);
    }
    proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
    batch.mutable_header()->set_type(type);
    batch.set_movement(encoder_.finish_step());
    return record;
  }

  // Now and then the subscriber misses a slice, and gets a snapshot of its objects instead.
  void update_mirror(const SliceList& slices) {
    if (draw_chance(50)) feed_writer_ = {};
    proto::FeedUpdate update;
    update.mutable_batch()->set_tick(tick);
    for (const SliceList::Slice& slice : slices.get_slices()) {
      if (!draw_chance(40)) {
        feed_writer_.add_slice(slice);
        continue;
      }
      for (const RowKey& key : slice.keys)
        *update.add_upserts() = to_proto(get_object(to_number(key.id)));
    }
    update.add_slices(std::string(feed_writer_.get_bytes()));
    feed_writer_.clear_bytes();
    ASSERT_TRUE(feed_reader_.read_update(update.slices()));
    mirror_.apply_update(update, feed_reader_.get_slices(), {});
  }

  void take_steps(int step_count) {
    for (int step = 0; step < step_count && !HasFailure(); ++step) {
      SCOPED_TRACE(step);
      change_objects();
      const ApplyResult result = apply_record(make_step());
      ASSERT_EQ(result.rejection_detail, "");
      std::multiset<ObjectId> changed_ids;
      for (const ApplyResult::Change& change : result.changes) changed_ids.insert(change.id);
      for (const ApplyResult::Step& moved : result.steps) {
        changed_ids.insert(moved.row.id);
        const Object& expected = *std::ranges::find(objects_, moved.row.id, &Object::id);
        const Pose& pose = expected.pose;
        ASSERT_EQ(moved.row, (PoseRow{expected.id, pose.position, pose.velocity, pose.heading,
                                      expected.last_move_sequence, expected.posture}));
        ASSERT_EQ(std::tie(moved.epoch, moved.layers), std::tie(expected.epoch, expected.layers));
        ASSERT_EQ(moved.fine_cell, get_cell(pose, fine_cell_shift));
      }
      ASSERT_EQ(changed_ids, expected_changed_ids_);
      if (result.slices) update_mirror(*result.slices);
      for (const Object& expected : objects_) {
        ASSERT_EQ(get_moved_fields(mirror_.get_store().get(expected.id)),
                  get_moved_fields(expected));
        if (!draw_chance(20)) continue;  // So that most objects stay unread for many steps.
        ASSERT_EQ(get_moved_fields(get_object(to_number(expected.id))), get_moved_fields(expected));
      }
    }
  }

  // Returns a step that continues the key of an object whose epoch has risen since.
  proto::Record make_stale_step() {
    take_steps(20);
    apply_record(make_step(/*has_all_rows=*/true));
    regrant_object(draw_object());
    return make_step(/*has_all_rows=*/true);
  }

 private:
  void handle_movement(std::span<const ObjectIndex> /*indexes*/) override {}
  void handle_upsert(ObjectIndex /*index*/, const Object* /*before*/) override {}
  void handle_removal(ObjectIndex /*index*/) override {}

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::vector<Object> objects_;
  std::uint32_t last_counter_ = 0;
  std::multiset<ObjectId> expected_changed_ids_;
  StepEncoder encoder_;
  FeedSliceWriter feed_writer_;
  FeedSliceReader feed_reader_;
  MirrorStore mirror_{*this};
};

TEST_P(PackedMovementTest, LogAndMirrorMatchRowByRowApplication) { take_steps(400); }

TEST_P(PackedMovementTest, ContinuedKeyWithStaleEpochIsRejected) {
  expect_rejection(make_stale_step(), proto::VERDICT_STALE_EPOCH);
}

TEST_P(PackedMovementTest, PlantedBugAcceptsContinuedKeyWithStaleEpoch) {
  if (!can_plant_bugs) GTEST_SKIP() << "the build has no planted bugs";
  const proto::Record record = make_stale_step();
  plant_bug("continued_slice_skips_epochs");
  const proto::Verdict verdict = apply_record(record).verdict;
  plant_bug("");
  EXPECT_EQ(verdict, proto::VERDICT_ACCEPTED);
}

TEST_P(PackedMovementTest, RepeatedTickIsRejected) {
  take_steps(20);
  apply_record(make_step(/*has_all_rows=*/true));
  --tick;
  expect_rejection(make_step(/*has_all_rows=*/true), proto::VERDICT_STALE_TICK);
}

TEST_P(PackedMovementTest, RejectionAfterTheRowChecksChangesNoObject) {
  take_steps(20);
  proto::Record record = make_step(/*has_all_rows=*/true);
  record.mutable_session_record()->mutable_batch()->add_motion_states(1);
  expect_rejection(record, proto::VERDICT_MALFORMED);
}

TEST_P(PackedMovementTest, EncoderRepeatsKeysThatTheLogHasDropped) {
  take_steps(5);
  for (std::uint64_t count = 0; count < max_step_age; ++count) apply_batch(2, {});
  take_steps(5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PackedMovementTest, testing::Range(1, 7));

}  // namespace
}  // namespace nimbara
