#include "simulation/writer/pose_history.h"

#include "game/actions/health.h"
#include "game/space/speed.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::simulation {

void PoseHistory::detect_weapon(const Object& object) {
  if (!is_recording() && !object.is_root() &&
      game::get_public_state(*object.data).weapon_damage() > 0)
    start_recording();
}

void PoseHistory::start_recording() {
  if (is_recording()) return;
  has_weapon_ = true;
  for (const Object& object : store_.get_elements()) {
    if (object.id != ObjectId{}) adopt_root(object);
  }
}

void PoseHistory::record_step(Slot slot) {
  const Step step{static_cast<std::int64_t>(to_number(slot)), steps_.back().index + 1};
  if (step.slot == steps_.back().slot) return;
  if (step.slot < steps_.back().slot) steps_.clear();  // The world clock has gone back.
  steps_.push_back(step);
  const std::int64_t first_slot = step.slot - game::max_rewind_duration / context_.step_duration;
  while (steps_.size() > 1 && steps_[1].slot <= first_slot) steps_.pop_front();
}

void PoseHistory::adopt_root(const Object& root) {
  if (root.layers == 0 || !is_recorded(root) || tracks_.contains(root.id)) return;
  const Pose& pose = root.pose;
  const std::int64_t slot_count = get_rewind_slot_count();
  const proto::RecentPath saved = game::get_server_state(*root.data).recent_path();
  const auto saved_slot = static_cast<std::int64_t>(saved.slot());
  if (!saved.positions().empty() && from_proto(saved.positions(0)) == pose.position &&
      saved_slot + slot_count >= get_current_slot()) {
    for (int index = saved.positions_size() - 1; index >= 0; --index)
      add_keyframe(root, get_step_index(saved_slot) - index, from_proto(saved.positions(index)));
  } else if (pose.velocity != Vector3{}) {
    const std::int64_t age = game::is_npc(game::get_kind(root)) ? slot_count : 0;
    add_keyframe(root, steps_.back().index - age,
                 pose.position - game::scale_vector(pose.velocity, static_cast<double>(age)));
  }
}

void PoseHistory::restart_root(const Object& root) {
  tracks_.erase(root.id);
  add_keyframe(root, steps_.back().index, root.pose.position);
}

void PoseHistory::record_pull(const Object& root, Vector3 former_position) {
  add_keyframe(root, steps_.back().index - 1, former_position);
  add_keyframe(root, steps_.back().index, root.pose.position);
}

void PoseHistory::record_turn(const Object& root, Slot slot) {
  add_keyframe(root, get_step_index(static_cast<std::int64_t>(to_number(slot)) - 1),
               root.pose.position);
}

std::vector<Vector3> PoseHistory::get_path(const Object& root) const {
  std::vector<Vector3> path{root.pose.position};
  const auto entry = tracks_.find(root.id);
  if (entry == tracks_.end() || !is_recording()) return path;
  const Track& track = entry->second;
  Keyframe later{std::max(steps_.back().index, track.back().step_index + 1), root.pose.position};
  const std::int64_t slot_count = get_rewind_slot_count();
  const std::int64_t first_index =
      std::max(get_step_index(get_current_slot() - slot_count), later.step_index - slot_count);
  for (auto earlier = track.rbegin(); earlier != track.rend(); later = *earlier++) {
    for (std::int64_t index = later.step_index - 1;
         index >= std::max(earlier->step_index, first_index); --index) {
      const double fraction = static_cast<double>(index - earlier->step_index) /
                              static_cast<double>(later.step_index - earlier->step_index);
      path.push_back(earlier->position +
                     game::scale_vector(later.position - earlier->position, fraction));
    }
  }
  return path;
}

// Nearly every NPC of a handoff is on a straight leg, which its pose implies.
std::optional<proto::RecentPath> PoseHistory::export_path(const Object& root) const {
  const auto entry = tracks_.find(root.id);
  if (entry == tracks_.end() || !is_recording() ||
      (game::is_npc(game::get_kind(root)) &&
       entry->second.back().step_index + get_rewind_slot_count() <= steps_.back().index)) {
    return std::nullopt;
  }
  const std::vector<Vector3> path = get_path(root);
  if (root.pose.velocity == Vector3{} && std::ranges::count(path, path.front()) == std::ssize(path))
    return std::nullopt;
  proto::RecentPath saved;
  saved.set_slot(get_current_slot());
  for (const Vector3 position : path) *saved.add_positions() = to_proto(position);
  return saved;
}

// The first attack may come from a weapon in another partition. A character's velocity, unlike an
// NPC's, then says little about its recent path.
bool PoseHistory::is_recorded(const Object& root) const {
  const proto::Kind kind = game::get_kind(root);
  return kind == proto::KIND_PLAYER_CHARACTER || (is_recording() && game::has_health(kind));
}

void PoseHistory::add_keyframe(const Object& root, std::int64_t step_index, Vector3 position) {
  if (!is_recorded(root)) return;
  Track& track = tracks_[root.id];
  // A root may catch up on earlier slots.
  while (!track.empty() && track.back().step_index >= step_index) track.pop_back();
  track.push_back({step_index, position});
  while (track.size() > 1 && track[1].step_index + get_rewind_slot_count() <= step_index)
    track.erase(track.begin());
}

std::int64_t PoseHistory::get_step_index(std::int64_t slot) const {
  const auto step = std::find_if(steps_.rbegin(), steps_.rend(),
                                 [&](const Step& other) { return other.slot <= slot; });
  return step != steps_.rend() ? step->index : steps_.front().index - (steps_.front().slot - slot);
}

std::int64_t PoseHistory::get_current_slot() const {
  return static_cast<std::int64_t>(to_number(context_.get_current_slot()));
}

std::int64_t PoseHistory::get_rewind_slot_count() const {
  const proto::Content& content = context_.content.get_message();
  const Duration duration = content.has_max_rewind_ms() ? Duration{1ms * content.max_rewind_ms()}
                                                        : game::default_rewind_duration;
  return std::min(duration, game::max_rewind_duration) / context_.step_duration;
}

}  // namespace nimbara::simulation
