#include "operations/history/database/movement_recorder.h"

namespace nimbara::history {
namespace {

bool is_recorded(const Object* object) {
  return object != nullptr && object->has_pose && (object->layers & proto::LAYER_COARSE) != 0;
}

}  // namespace

void MovementRecorder::handle_state(const ObjectStore& store) {
  for (const Object& object : store.get_elements()) track_object(&object);
}

void MovementRecorder::handle_applied(const ObjectStore& store, const ApplyResult& result) {
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.is_movement_only) track_object(store.find(change.id));
  }
  for (const ObjectId id : result.granted_roots) track_object(store.find(id));
}

bool MovementRecorder::is_window_complete(std::int64_t time_us) const {
  // The wall clock may step back, as at a change of the leader.
  return sample_time_us_ &&
         (time_us < window_.start_us || time_us - window_.start_us >= movement_window_us);
}

void MovementRecorder::sample_poses(const ObjectStore& store, std::int64_t time_us) {
  if (sample_time_us_ && time_us / sample_interval_us <= *sample_time_us_ / sample_interval_us) {
    return;
  }
  if (!sample_time_us_) window_.start_us = time_us;
  sample_time_us_ = time_us;
  const auto time_ms = static_cast<std::int32_t>((time_us - window_.start_us) / 1'000);
  for (auto entry = tracks_.begin(); entry != tracks_.end();) {
    const Object* object = store.find(entry->first);
    if (is_recorded(object)) {
      add_sample(*object, time_ms, entry->second);
      ++entry;
    } else {
      append_held_sample(entry->second);
      entry = tracks_.erase(entry);
    }
  }
}

MovementRecorder::Window MovementRecorder::take_window() {
  for (auto& [id, open] : tracks_) {
    append_held_sample(open);
    open = {};
  }
  sample_time_us_.reset();
  return std::exchange(window_, {});
}

void MovementRecorder::track_object(const Object* object) {
  if (is_recorded(object)) tracks_.try_emplace(object->id);
}

void MovementRecorder::add_sample(const Object& object, std::int32_t time_ms, OpenTrack& open) {
  const Vector3 position = object.pose.position;
  const Sample sample{position.x >> sample_position_shift, position.y >> sample_position_shift,
                      position.z >> sample_position_shift,
                      object.pose.heading >> sample_heading_shift};
  const Cell cell = get_cell(object.pose, fine_cell_shift);
  if (open.track == nullptr || cell != open.cell || sample != open.sample) {
    append_held_sample(open);
    if (open.track == nullptr || cell != open.cell) {
      open = {window_.cells[cell].add_tracks(), cell};
      open.track->set_object(to_number(object.id));
      open.track->set_kind(object.data->kind());
    }
    append_sample(time_ms, sample, open);
  }
  open.seen_time_ms = time_ms;
}

void MovementRecorder::append_sample(std::int32_t time_ms, const Sample& sample, OpenTrack& open) {
  open.track->add_time_ms(time_ms - open.stored_time_ms);
  open.track->add_x(sample[0] - open.sample[0]);
  open.track->add_y(sample[1] - open.sample[1]);
  open.track->add_z(sample[2] - open.sample[2]);
  open.track->add_heading(sample[3] - open.sample[3]);
  open.sample = sample;
  open.stored_time_ms = time_ms;
}

void MovementRecorder::append_held_sample(OpenTrack& open) {
  if (open.track != nullptr && open.seen_time_ms > open.stored_time_ms) {
    append_sample(open.seen_time_ms, open.sample, open);
  }
}

}  // namespace nimbara::history
