#include "tools/checker/replay/movement_checker.h"

#include <utility>

namespace nimbara::bench {
namespace {

constexpr std::uint16_t max_run_version_count = 128;  // Bounds the cost of a seek.
constexpr std::size_t prefetch_row_count = 16;
// A node corrects its estimate of the world clock, so a step may slightly precede its slot.
constexpr std::int64_t momentum_clock_tolerance_us = 100'000;
// Momentum lasts 2 s from the dismount, and a step that catches up has a slot before it.
constexpr std::int64_t max_remaining_momentum_us = 3'000'000;

float get_squared_length(Vector3 vector) {
  const auto square = [](float value) { return value * value; };
  return square(vector.x) + square(vector.y) + square(vector.z);
}

std::uint64_t get_momentum_step_count(MotionState state) { return state.counters >> 14U & 511U; }

}  // namespace

using enum Promise;

void MovementChecker::apply_movement(const proto::Batch& batch, SessionId session) {
  if (!batch.slices().empty() && !state_.timeline.batches.back().is_step) {
    state_.report({exact_replay}, "a BATCH_ACTIONS batch has movement");
  }
  for (const TouchedObject& touched : state_.touched_objects)
    versions_.refresh_cached_fields(state_.objects[touched.number]);
  apply_slices();
  apply_postures(batch);
  apply_motion_states(batch, session);
  check_group_movement();
}

void MovementChecker::apply_slices() {
  const DecodedRecord& record = *state_.decoded_record;
  state_.timeline.batches.back().movement_row_count = record.rows.size();
  std::size_t index = 0;
  for (const DecodedSlice& slice : record.slices) {
    if (slice.is_malformed) state_.report({complete_log}, "a slice is malformed");
    for (; index < slice.end_row_index; ++index) {
      prefetch_row_objects(index);
      const DecodedRow& row = record.rows[index];
      const ObjectNumber number = record.initial_objects[index];
      check_and_apply_row(row, number == no_object ? state_.timeline.find_object(row.id) : number,
                          slice.cell);
    }
  }
  start_runs();
}

[[gnu::always_inline]] inline void MovementChecker::prefetch_row_objects(
    std::size_t row_index) const {
  const auto numbers = std::span(state_.decoded_record->initial_objects).subspan(row_index);
  if (numbers.size() <= 2 * prefetch_row_count) return;
  if (const ObjectNumber number = numbers[2 * prefetch_row_count]; number != no_object) {
    __builtin_prefetch(&state_.objects[number].epoch);
    __builtin_prefetch(&state_.objects[number].max_step_squared);
  }
  if (const ObjectNumber number = numbers[prefetch_row_count];
      number != no_object && state_.objects[number].run_velocities != nullptr) {
    const ReplayedObject& object = state_.objects[number];
    __builtin_prefetch(object.run_velocities->data() + (object.run_version_count - 1));
  }
}

[[gnu::always_inline]] inline void MovementChecker::check_and_apply_row(const DecodedRow& row,
                                                                        ObjectNumber number,
                                                                        const Cell& cell) {
  if (number == no_object || !state_.objects[number].can_move ||
      state_.objects[number].move_batch == state_.batch_number) {
    return state_.report({complete_log}, "object {} has no pose, or moves twice in one batch",
                         row.id);
  }
  const ReplayedObject& object = state_.objects[number];
  fences_.check_grant(number, state_.timeline.batches.back().session, row.epoch);
  fences_.check_tick(number);
  if (get_cell({object.instance, object.position}, fine_cell_shift) != cell) {
    state_.report({complete_log}, "object {} is not in the cell of its slice", row.id);
  }
  apply_row(row, number);
}

[[gnu::always_inline]] inline void MovementChecker::apply_row(const DecodedRow& row,
                                                              ObjectNumber number) {
  ReplayedObject& object = state_.objects[number];
  const bool has_turned = row.heading && *row.heading != object.heading;
  object.velocity = object.velocity + row.velocity_change;
  object.position = object.position + object.velocity;
  object.heading = row.heading.value_or(object.heading);
  object.last_move_sequence += row.move_sequence_increase;
  object.move_batch = state_.batch_number;
  margins_.note_position(number);
  if (get_squared_length(object.velocity) > object.max_step_squared) check_speed(number);
  if (object.velocity.z > 0) obstacles_.check_climb(number);
  if (object.has_links && object.velocity != Vector3{}) moved_group_members_.push_back(number);
  if (object.touch_batch == state_.batch_number) return;  // finish_object adds its version.

  SavedBatch& batch = state_.timeline.batches.back();
  const bool is_public_change = object.velocity != Vector3{} || row.move_sequence_increase != 0;
  batch.state_change_count += is_public_change || has_turned || row.velocity_change != Vector3{};
  object.tick = batch.tick;
  if (extend_run(number, row)) {
    object.run_last_batch = state_.batch_number;
    ++object.run_version_count;
  } else {
    new_runs_.emplace_back(number, is_public_change);
  }
}

// A pass of its own lets the cache misses of different objects' runs overlap.
void MovementChecker::start_runs() {
  for (const auto& [number, is_public_change] : new_runs_)
    state_.timeline.objects[number].prefetch_last_run();
  for (const auto& [number, is_public_change] : new_runs_) {
    versions_.append_run(number, is_public_change);
    state_.objects[number].run_last_batch = state_.batch_number;
    state_.objects[number].run_version_count = 1;
  }
  new_runs_.clear();
}

void MovementChecker::check_speed(ObjectNumber number) {
  const ReplayedObject& object = state_.objects[number];
  proto::ServerState state;
  state.ParseFromString(object.details->data.server_state());
  const float step_squared = get_squared_length(object.velocity);
  // Before rules version 3, momentum ends at a world time. The record's own time can be seconds
  // after the step, if an outage delayed it.
  const std::int64_t remaining_us =
      state.momentum_expiry_world_time_us() - state_.get_slot_time_us(state_.slot);
  const std::uint64_t step_count = get_momentum_step_count(object.motion_state);
  const bool has_momentum =
      (step_count > 0 && step_count <= 2 * state_.timeline.definition.tick_hz()) ||
      (remaining_us >= -momentum_clock_tolerance_us && remaining_us <= max_remaining_momentum_us);
  if (has_momentum &&
      step_squared <= state_.get_max_step_squared(state.momentum_mm_per_s() / 1000.0)) {
    if (step_count > 0) momentum_users_.emplace_back(number, step_count);
    return;
  }
  state_.report({exact_replay}, "object {} moves at {:.2f} m/s; its limit is {:.2f} m/s",
                state_.get_id(number),
                to_meters(std::sqrt(step_squared)) * state_.timeline.definition.tick_hz(),
                get_speed_limit_mps(*object.details));
}

// Each belongs to a row, which apply_slices has checked.
void MovementChecker::apply_postures(const proto::Batch& batch) {
  for (const proto::MovementSlice& slice : batch.slices()) {
    for (const proto::MovementSlice::RowPosture& row : slice.postures()) {
      const ObjectNumber number = state_.timeline.find_object(ObjectId{row.object()});
      if (number == no_object) continue;
      state_.objects[number].posture = row.posture().ByteSizeLong() == 0
                                           ? nullptr
                                           : std::make_shared<proto::Posture>(row.posture());
    }
  }
}

void MovementChecker::apply_motion_states(const proto::Batch& batch, SessionId session) {
  const auto& values = batch.motion_states();
  if (values.size() % 4 != 0) state_.report({complete_log}, "motion_states ends within a row");
  std::uint64_t id = 0;
  for (int index = 0; index + 4 <= values.size(); index += 4) {
    id += values[index];
    const ObjectNumber number = state_.find_present_object(id);
    if (number == no_object) {
      state_.report({complete_log}, "motion_states names unknown object {}", id);
      continue;
    }
    fences_.check_grant(number, session, Epoch{values[index + 1]});
    const MotionState state{values[index + 2], values[index + 3]};
    if (get_momentum_step_count(state) >
        get_momentum_step_count(state_.objects[number].motion_state)) {
      state_.report({exact_replay}, "object {} gains momentum without a transaction", id);
    }
    state_.objects[number].motion_state = state;
  }
  for (const auto& [number, step_count] : std::exchange(momentum_users_, {})) {
    if (get_momentum_step_count(state_.objects[number].motion_state) >= step_count) {
      state_.report({exact_replay}, "object {} does not count a step of its momentum",
                    state_.get_id(number));
    }
  }
}

void MovementChecker::check_group_movement() {
  for (const ObjectNumber number : moved_group_members_) {
    for (const std::uint64_t link : state_.objects[number].details->data.links()) {
      const ObjectNumber linked = state_.find_present_object(link);
      if (linked != no_object &&
          (state_.objects[linked].move_batch != state_.batch_number ||
           state_.objects[linked].velocity != state_.objects[number].velocity)) {
        state_.report({group_ownership}, "object {} is displaced from coupled object {}",
                      state_.get_id(number), link);
      }
    }
  }
  moved_group_members_.clear();
}

// Returns false if the version that `row` has produced needs a new run.
[[gnu::always_inline]] inline bool MovementChecker::extend_run(ObjectNumber number,
                                                               const DecodedRow& row) {
  ReplayedObject& object = state_.objects[number];
  if (object.run_version_count == 0 || object.run_last_batch != state_.previous_step ||
      row.move_sequence_increase != 0 || object.velocity == Vector3{}) {
    return false;
  }
  if (object.run_velocities == nullptr && row.velocity_change == Vector3{}) {
    return object.run_version_count < max_run_version_count;
  }
  const HorizontalVelocity velocity{static_cast<std::int16_t>(object.velocity.x),
                                    static_cast<std::int16_t>(object.velocity.y)};
  if (velocity.x != object.velocity.x || velocity.y != object.velocity.y ||
      row.velocity_change.z != 0)
    return false;
  if (object.run_velocities == nullptr) {
    // All versions of a run share its is_public_change, which a stop lacks.
    const bool was_stopped = object.velocity == row.velocity_change;
    if (object.run_version_count > 1 || was_stopped) return false;
    object.run_velocities = &state_.timeline.velocity_blocks.allocate_block();
  }
  if (object.run_version_count > object.run_velocities->size()) return false;
  (*object.run_velocities)[object.run_version_count - 1] = velocity;
  return true;
}

}  // namespace nimbara::bench
