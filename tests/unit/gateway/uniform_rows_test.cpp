// A mirror with uniform rows shows the same states as one that steps every row.
#include <gtest/gtest.h>

#include <random>

#include "gateway/mirror/tile_table.h"
#include "log_client/feed_mirror.h"
#include "protocol/codec/change_columns.h"

namespace nimbara::gateway {
namespace {

class TiledMirror final : MirrorObserver, UniformRows::Policy {
 public:
  explicit TiledMirror(bool has_uniform_rows) : has_uniform_rows_(has_uniform_rows) {}

  void apply_update(const proto::FeedUpdate& update) {
    slot_ = Slot{update.batch().slot()};
    ASSERT_TRUE(reader_.read_update(update.slices()));
    store.apply_update(update, reader_.get_slices(), {});
    tiles_.flush_steps();
  }

  struct ShownState {
    bool operator==(const ShownState&) const = default;

    Cell cell;
    std::vector<std::uint32_t> fields;
    Tick tick{};
  };

  std::map<ObjectId, ShownState> read_states() {
    tiles_.begin_round();
    std::map<ObjectId, ShownState> states;
    for (const auto& tile : tiles_.get_tiles()) {
      for (std::size_t element = 0; element < tile->states.size(); ++element) {
        const TileMember& member = tile->member_list->members[element];
        const ElementState state = tile->states[element].evaluate_state(rows_.get_clocks().data());
        if (member.id == ObjectId{}) continue;
        ShownState& shown = states[member.id] = {
            tile->key.cell,
            {state.begin(), state.begin() + row_field_count},
            Tick{std::uint64_t{member.high_bits[0]} << 32U | state[tick_field]}};
        shown.fields.push_back(state.get_change_age(tiles_.get_period()) == 0 ? 1 : 0);
      }
    }
    tiles_.end_period();
    changes_ = {};
    return states;
  }

  MirrorStore store{*this};
  std::size_t visited_row_count = 0;

 private:
  void handle_movement(std::span<const ObjectIndex> indexes) override {
    visited_row_count += indexes.size();
    tiles_.record_steps(indexes, slot_);
  }
  void handle_upsert(ObjectIndex index, const Object* /*before*/) override {
    tiles_.record_change(index);
  }
  void handle_removal(ObjectIndex index) override { tiles_.remove_object(index); }
  [[nodiscard]] std::uint32_t count_uniform_steps(ObjectIndex index) const override {
    return has_uniform_rows_ ? TileTable::count_uniform_steps(store.get_store().get_element(index))
                             : 0;
  }
  [[nodiscard]] std::uint32_t get_step_stamp() const override {
    return ElementState::make_step_stamp(slot_, tiles_.get_period());
  }
  void handle_release(ObjectIndex index) override { tiles_.record_release(index); }

  bool has_uniform_rows_;
  UniformRows& rows_ = store.enable_uniform_rows(*this);
  FeedSliceReader reader_;
  FieldFilter filter_;
  WorldChanges changes_;
  TileTable tiles_{store.get_store(), rows_, filter_, changes_};
  Slot slot_{};
};

// The parameter is the seed.
class UniformRowsTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::uint64_t object_count = 120;
  static constexpr std::uint32_t slice_count = 6;

  bool draw_chance(unsigned inverse_probability) { return random_() % inverse_probability == 0; }
  std::int32_t draw_number(std::int32_t limit) {
    return static_cast<std::int32_t>(random_() % (2 * limit + 1)) - limit;
  }

  void add_upsert(std::uint64_t id, proto::FeedUpdate& update) {
    proto::Object& object = *update.add_upserts();
    object.set_id(id);
    object.set_tick(update.batch().tick());
    object.set_layers(proto::LAYER_FINE);
    object.mutable_pose()->mutable_position()->set_x(draw_number(400'000));
    object.mutable_pose()->mutable_position()->set_y(draw_number(400'000));
    object.mutable_pose()->mutable_velocity()->set_x(draw_number(4'000));
    object.mutable_pose()->mutable_velocity()->set_y(draw_number(4'000));
  }

  // A slice may skip a step, and keeps its former keys until its next one.
  void add_slice(std::uint32_t number) {
    std::vector<RowKey> keys;
    std::vector<MovementRow> rows;
    for (std::uint64_t id = 1; id <= object_count; ++id) {
      if (slice_numbers_[id] != number) continue;
      keys.push_back({ObjectId{id}});
      MovementRow& row = rows.emplace_back(MovementRow{ObjectId{id}});
      if (draw_chance(number == 0 ? 2 : 300)) row.velocity_change = {draw_number(500), 9, 0};
      if (draw_chance(5'000)) row.velocity_change.z = 3;
      if (draw_chance(500)) row.heading = random_();
    }
    ColumnWriter columns;
    columns.add_rows(rows);
    std::string body;
    columns.write_columns(rows.size(), body);
    const bool is_continued = std::exchange(sent_keys_[number], keys) == keys && !draw_chance(50);
    writer_.add_slice({.keys = keys,
                       .body = body,
                       .membership = {.block_number = number, .is_continued = is_continued}});
  }

  proto::FeedUpdate make_update(std::uint64_t tick) {
    proto::FeedUpdate update;
    update.mutable_batch()->set_tick(tick);
    update.mutable_batch()->set_slot(tick);
    for (std::uint64_t id = 1; id <= object_count; ++id) {
      const bool is_absent = !reference_.store.get_store().contains(ObjectId{id});
      // An object with slice_count stands still.
      if (draw_chance(is_absent ? 5 : 400)) slice_numbers_[id] = random_() % (slice_count + 1);
      if (draw_chance(is_absent ? 10 : 500)) {
        add_upsert(id, update);
      } else if (draw_chance(1'000)) {
        update.add_removals(id);
      }
    }
    for (std::uint32_t number = 0; number < slice_count; ++number) {
      if (!draw_chance(10)) add_slice(number);
    }
    update.add_slices(std::string(writer_.get_bytes()));
    writer_.clear_bytes();
    return update;
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::map<std::uint64_t, std::uint32_t> slice_numbers_;  // By id.
  std::array<std::vector<RowKey>, slice_count> sent_keys_;
  FeedSliceWriter writer_;
  TiledMirror reference_{/*has_uniform_rows=*/false};
  TiledMirror mirror_{/*has_uniform_rows=*/true};
};

TEST_P(UniformRowsTest, TilesAndReleasedObjectsEqualThoseOfSingleSteps) {
  constexpr std::uint64_t first_tick = UINT32_MAX - 300;
  for (std::uint64_t tick = first_tick; tick < first_tick + 600; ++tick) {
    const proto::FeedUpdate update = make_update(tick);
    reference_.apply_update(update);
    mirror_.apply_update(update);
    if (draw_chance(200)) mirror_.store.release_source(ShardId{});
    if (draw_chance(4)) continue;
    ASSERT_TRUE(mirror_.read_states() == reference_.read_states()) << "tick " << tick;
    const ObjectId id{1 + random_() % object_count};
    const Object* expected = reference_.store.get_store().find(id);
    if (expected == nullptr) continue;
    mirror_.store.release_member(mirror_.store.get_store().find_index(id));
    ASSERT_EQ(mirror_.store.get_store().get(id).pose.position, expected->pose.position);
    ASSERT_EQ(mirror_.store.get_store().get(id).tick, expected->tick);
  }
  // The rows of slice 0 steer, and all objects start there.
  EXPECT_LT(mirror_.visited_row_count, reference_.visited_row_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UniformRowsTest, testing::Range(0, 8));

}  // namespace
}  // namespace nimbara::gateway
