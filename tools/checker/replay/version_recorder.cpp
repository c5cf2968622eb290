#include "tools/checker/replay/version_recorder.h"

#include <utility>

namespace nimbara::bench {
namespace {

bool has_public_difference(const SavedDetails& first, const SavedDetails& second) {
  return first.is_visible() != second.is_visible() || first.instance != second.instance ||
         first.data.public_state() != second.data.public_state() ||
         first.data.input().last_action_sequence() != second.data.input().last_action_sequence();
}

bool has_saved_difference(const SavedDetails& first, const SavedDetails& second) {
  return first.is_present != second.is_present || first.layers != second.layers ||
         first.holder != second.holder || first.instance != second.instance ||
         first.data.SerializeAsString() != second.data.SerializeAsString();
}

}  // namespace

void VersionRecorder::begin_batch(const proto::BatchHeader& header, SessionId session) {
  const auto partition = state_.to_city_id<PartitionId>(header.partition());
  state_.batch_number = state_.timeline.batches.size();
  state_.timeline.batches.push_back({.time = state_.time,
                                     .index = state_.index,
                                     .tick = Tick{header.tick()},
                                     .is_step = header.type() != proto::BATCH_ACTIONS,
                                     .session = session,
                                     .partition = partition,
                                     .shard = state_.shard->id});
  state_.slot = header.slot();
  state_.previous_step = no_batch;
  const bool is_early = header.type() == proto::BATCH_EARLY_STEP;
  state_.previous_slot = partition_slots_[partition];
  // An early step overtakes the actions that the node has collected for its next batch.
  if (!is_early) partition_slots_[partition] = state_.slot;
  if (header.type() == proto::BATCH_STEP || is_early) {
    std::vector<BatchNumber>& steps =
        is_early ? early_steps_[partition] : state_.timeline.partition_steps[partition];
    if (!steps.empty()) {
      state_.previous_step = steps.back();
      state_.timeline.batches[state_.previous_step].next_step = state_.batch_number;
    }
    steps.push_back(state_.batch_number);
    if (!is_early) {
      const std::uint64_t previous_slot = std::exchange(step_slots_[partition], header.slot());
      if (header.slot() <= previous_slot) {
        state_.repeated_slot_counts[partition][state_.batch_number] =
            previous_slot - header.slot() + 1;
      }
    }
    if (header.slot() > highest_slot_) state_.timeline.rounds.emplace_back();
    highest_slot_ = std::max(highest_slot_, header.slot());
  }
  state_.timeline.rounds.back() = {state_.batch_number, state_.time};
}

void VersionRecorder::begin_log_batch() {
  proto::BatchHeader header;
  header.set_type(proto::BATCH_ACTIONS);
  begin_batch(header, {});
}

SavedDetails& VersionRecorder::copy_details(ObjectNumber number) {
  ReplayedObject& object = state_.objects[number];
  if (object.touch_batch != state_.batch_number) {
    state_.touched_objects.push_back({number, object});
    object.touch_batch = state_.batch_number;
    object.details = &state_.timeline.details.emplace_back(*object.details);
  }
  return *object.details;
}

void VersionRecorder::append_run(ObjectNumber number, bool is_public_change) {
  close_run(number);
  const ReplayedObject& object = state_.objects[number];
  if (object.is_door) {
    const std::scoped_lock lock(door_mutex_);
    state_.doors.add_door(state_.get_id(number), object.position);
  }
  state_.timeline.objects[number].runs.push_back(
      {state_.batch_number, state_.batch_number, object.position, object.velocity,
       object.last_move_sequence, object.details, nullptr, object.move_batch == state_.batch_number,
       is_public_change, state_.teleported_objects.contains(number)});
}

void VersionRecorder::close_run(ObjectNumber number) {
  ReplayedObject& object = state_.objects[number];
  if (std::exchange(object.run_version_count, 0) <= 1) return;
  VersionRun& run = state_.timeline.objects[number].runs.back();
  run.last_batch = object.run_last_batch;
  run.later_velocities = std::exchange(object.run_velocities, nullptr);
}

void VersionRecorder::finish_touched_objects() {
  for (const TouchedObject& touched : state_.touched_objects)
    state_.timeline.objects[touched.number].prefetch_last_run();
  for (const TouchedObject& touched : state_.touched_objects) finish_object(touched);
  state_.touched_objects.clear();
  state_.teleported_objects.clear();
}

void VersionRecorder::finish_object(const TouchedObject& touched) {
  ReplayedObject& object = state_.objects[touched.number];
  const ReplayedObject& before = touched.before;
  const SavedDetails& details = *object.details;
  SavedBatch& batch = state_.timeline.batches.back();
  object.tick = batch.tick;
  refresh_cached_fields(object);
  margins_.note_position(touched.number);
  const bool has_moved =
      object.position != before.position || object.last_move_sequence != before.last_move_sequence;
  if (state_.is_audited()) {
    batch.state_change_count += has_moved || object.velocity != before.velocity ||
                                object.heading != before.heading ||
                                has_saved_difference(details, *before.details);
  }
  append_run(touched.number, has_moved || has_public_difference(details, *before.details));
  if (details.public_state.parent() != 0) {
    state_.findings.add_coverage(Coverage::coupling);
    state_.findings.add_coverage(Coverage::nested_group, details.data.links_size() > 1);
  }
}

void VersionRecorder::refresh_cached_fields(ReplayedObject& object) const {
  const SavedDetails& details = *object.details;
  object.instance = details.instance;
  object.can_move = details.is_present && details.has_pose;
  object.is_door = object.details->has_kind(proto::KIND_DOOR);
  object.has_links = !details.data.links().empty();
  object.max_step_squared =
      state_.get_max_step_squared(state_.movement_limits.get_max_speed_mps(details));
  object.is_on_level = state_.movement_limits.has_level(details.instance) &&
                       details.public_state.parent() == 0 &&
                       (details.has_kind(proto::KIND_PLAYER_CHARACTER) ||
                        details.has_kind(proto::KIND_PLAYER_VEHICLE));
}

}  // namespace nimbara::bench
