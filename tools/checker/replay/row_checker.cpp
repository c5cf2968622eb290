#include "tools/checker/replay/row_checker.h"

namespace nimbara::bench {
namespace {

constexpr std::uint16_t max_run_version_count = 128;  // Bounds the cost of a seek.
constexpr std::size_t prefetch_row_count = 16;
// A node corrects its estimate of the world clock, so a step may slightly precede its slot.
constexpr std::int64_t momentum_clock_tolerance_us = 100'000;
// Momentum lasts 2 s from the dismount, and a step that catches up has a slot before it.
constexpr std::int64_t max_remaining_momentum_us = 3'000'000;
// From docs/reference/game.md and docs/guides/levels.md.
constexpr double max_fall_speed_mps = 50;
constexpr float max_report_jitter_s = 0.25F;
// A fraction of the saved allowance, in each step.
constexpr float allowance_rounding_fraction = 0.001F;

float get_squared_length(Vector3 vector) {
  const auto square = [](float value) { return value * value; };
  return square(vector.x) + square(vector.y) + square(vector.z);
}

// Returns the slots that an object has passed twice since its step in `earlier_batch`, in the
// partition of that batch or in the current one.
std::uint32_t count_repeated_slots(const ReplayState& state, BatchNumber earlier_batch) {
  if (state.repeated_slot_counts.empty()) return 0;
  std::uint32_t max_count = 0;
  for (const BatchNumber batch : {earlier_batch, state.batch_number}) {
    const auto counts = state.repeated_slot_counts.find(state.timeline.batches[batch].partition);
    if (counts == state.repeated_slot_counts.end()) continue;
    std::uint32_t count = 0;
    for (auto entry = counts->second.upper_bound(earlier_batch); entry != counts->second.end();
         ++entry)
      count += entry->second;
    max_count = std::max(max_count, count);
  }
  return max_count;
}

}  // namespace

using enum Promise;

std::uint64_t get_momentum_step_count(MotionState state) { return state.counters >> 14U & 511U; }

[[gnu::always_inline]] inline void RowChecker::prefetch_objects(
    std::span<const ObjectNumber> numbers) const {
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

// Returns false if the version that `row` has produced needs a new run.
[[gnu::always_inline]] inline bool RowChecker::extend_run(ObjectNumber number,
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
    object.run_velocities = &state_.timeline.velocity_blocks[lane_].allocate_block();
  }
  if (object.run_version_count > object.run_velocities->size()) return false;
  (*object.run_velocities)[object.run_version_count - 1] = velocity;
  return true;
}

[[gnu::always_inline]] inline void RowChecker::apply_row(const DecodedRow& row,
                                                         ObjectNumber number) {
  ReplayedObject& object = state_.objects[number];
  const bool has_turned = row.heading && *row.heading != object.heading;
  object.velocity = object.velocity + row.velocity_change;
  object.position = object.position + object.velocity;
  object.heading = row.heading.value_or(object.heading);
  object.last_move_sequence += row.move_sequence_increase;
  object.move_batch = state_.batch_number;
  if (!state_.shard->area.contains(object.position)) result_.outside_objects.push_back(number);
  if (object.is_on_level) {
    check_level_step(number);
    if (object.velocity != Vector3{}) result_.level_movers.push_back(number);
  } else {
    if (row.velocity_change != Vector3{} && state_.movement_limits.has_level(object.instance))
      result_.level_movers.push_back(number);
    if (get_squared_length(object.velocity) > object.max_step_squared) check_speed(number);
    if (object.velocity.z > 0) obstacles_.check_climb(number);
  }
  if (object.has_links && object.velocity != Vector3{})
    result_.moved_group_members.push_back(number);
  if (object.touch_batch == state_.batch_number) return;  // VersionRecorder adds its version.

  const SavedBatch& batch = state_.timeline.batches.back();
  const bool is_public_change = object.velocity != Vector3{} || row.move_sequence_increase != 0;
  result_.state_change_count += is_public_change || has_turned || row.velocity_change != Vector3{};
  object.tick = batch.tick;
  if (extend_run(number, row)) {
    object.run_last_batch = state_.batch_number;
    ++object.run_version_count;
  } else {
    new_runs_.emplace_back(number, is_public_change);
  }
}

[[gnu::always_inline]] inline void RowChecker::check_and_apply_row(const DecodedRow& row,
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

LaneResult RowChecker::apply_rows() && {
  const DecodedRecord& record = *state_.decoded_record;
  const std::size_t first_index = record.rows.size() * lane_ / record.lane_count;
  const std::size_t end_index = record.rows.size() * (lane_ + 1) / record.lane_count;
  const auto numbers = std::span(record.initial_objects).first(end_index);
  auto slice = record.slices.begin();
  for (std::size_t index = first_index; index < end_index; ++index) {
    while (index >= slice->end_row_index) ++slice;
    prefetch_objects(numbers.subspan(index));
    const DecodedRow& row = record.rows[index];
    const ObjectNumber number =
        numbers[index] == no_object ? state_.timeline.find_object(row.id) : numbers[index];
    check_and_apply_row(row, number, slice->cell);
  }
  start_runs();
  return std::move(result_);
}

// A pass of its own lets the cache misses of different objects' runs overlap.
void RowChecker::start_runs() {
  for (const auto& [number, is_public_change] : new_runs_)
    state_.timeline.objects[number].prefetch_last_run();
  for (const auto& [number, is_public_change] : new_runs_) {
    versions_.append_run(number, is_public_change);
    state_.objects[number].run_last_batch = state_.batch_number;
    state_.objects[number].run_version_count = 1;
  }
}

void RowChecker::check_speed(ObjectNumber number) {
  const ReplayedObject& object = state_.objects[number];
  proto::ServerState state;
  state.ParseFromString(object.details->data.server_state());
  // check_group_movement compares it with its steering root.
  if (object.details->public_state.parent() != 0 &&
      state_.movement_limits.has_level(object.instance))
    return;
  Vector3 step = object.velocity;
  if (step.z < 0 && object.max_step_squared > state_.get_max_step_squared(0) &&
      !object.details->is_npc() &&
      get_squared_length({0, 0, step.z}) <= state_.get_max_step_squared(max_fall_speed_mps)) {
    step.z = 0;
  }
  const float step_squared = get_squared_length(step);
  if (step_squared <= object.max_step_squared) return;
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
    if (step_count > 0) result_.momentum_users.emplace_back(number, step_count);
    return;
  }
  state_.report({exact_replay}, "object {} moves at {:.2f} m/s; its limit is {:.2f} m/s",
                state_.get_id(number),
                to_meters(std::sqrt(step_squared)) * state_.timeline.definition.tick_hz(),
                state_.movement_limits.get_max_speed_mps(*object.details));
}

// Late pose reports may arrive together, so the speed limit applies to the sum of the steps.
void RowChecker::check_level_step(ObjectNumber number) {
  ReplayedObject& object = state_.objects[number];
  float max_step_squared = object.max_step_squared;
  if (const std::uint64_t step_count = get_momentum_step_count(object.motion_state);
      step_count > 0) {
    const double speed_mps = object.details->parse_server_state().momentum_mm_per_s() / 1000.0;
    max_step_squared = std::max(max_step_squared, state_.get_max_step_squared(speed_mps));
    result_.momentum_users.emplace_back(number, step_count);
  }
  const float max_step = std::sqrt(max_step_squared);
  const float max_excess =
      max_step * max_report_jitter_s * static_cast<float>(state_.timeline.definition.tick_hz());
  const float refill = max_step + allowance_rounding_fraction * (max_excess + max_step);
  const auto slot = static_cast<std::uint32_t>(state_.slot);
  const std::uint32_t repeated_slot_count =
      count_repeated_slots(state_, std::exchange(object.excess_batch, state_.batch_number));
  const auto idle_slot_count = static_cast<std::int32_t>(
      slot + repeated_slot_count - std::exchange(object.excess_slot, slot) - 1);
  const float earlier_excess =
      std::clamp(object.excess_distance - refill * static_cast<float>(std::max(idle_slot_count, 0)),
                 0.0F, max_excess);
  object.excess_distance =
      earlier_excess + std::sqrt(get_squared_length({object.velocity.x, object.velocity.y, 0})) -
      refill;
  if (object.excess_distance > max_excess) {
    state_.report({exact_replay}, "object {} is {:.2f} m ahead of its speed limit",
                  state_.get_id(number), to_meters(object.excess_distance));
  }
  if (obstacles_.crosses_level(object.instance, object.position - object.velocity, object.position))
    state_.report({exact_replay}, "object {} passes through the level", state_.get_id(number));
}

}  // namespace nimbara::bench
