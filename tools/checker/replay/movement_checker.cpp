#include "tools/checker/replay/movement_checker.h"

#include <algorithm>
#include <utility>

namespace nimbara::bench {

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
  for (const DecodedSlice& slice : record.slices) {
    if (slice.is_malformed) state_.report({complete_log}, "a slice is malformed");
  }
  std::vector<LaneResult> results(record.lane_count);
  tasks_.run_tasks(results.size(), [&](std::size_t lane) {
    results[lane] = RowChecker(state_, versions_, fences_, obstacles_, lane).apply_rows();
  });
  SavedBatch& batch = state_.timeline.batches.back();
  batch.movement_row_count = record.rows.size();
  for (const LaneResult& result : results) {
    batch.state_change_count += result.state_change_count;
    for (const ObjectNumber number : result.outside_objects) margins_.note_position(number);
    for (const ObjectNumber number : result.level_movers) levels_.check_step(number);
    std::ranges::copy(result.moved_group_members, std::back_inserter(moved_group_members_));
    std::ranges::copy(result.momentum_users, std::back_inserter(momentum_users_));
  }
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

}  // namespace nimbara::bench
