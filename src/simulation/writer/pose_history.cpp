#include "simulation/writer/pose_history.h"

#include "game/actions/health.h"
#include "game/space/speed.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::simulation {

void PoseHistory::adopt_root(const Object& root) {
  if (!context_.content.has_weapons() || root.layers == 0 ||
      !game::has_health(game::get_kind(root)) || tracks_.contains(root.id)) {
    return;
  }
  const Pose& pose = root.pose;
  const std::int64_t slot_count = get_rewind_slot_count();
  const proto::RecentPath saved = game::get_server_state(*root.data).recent_path();
  const auto saved_slot = static_cast<std::int64_t>(saved.slot());
  if (!saved.positions().empty() && from_proto(saved.positions(0)) == pose.position &&
      saved_slot + slot_count >= get_current_slot()) {
    for (int index = saved.positions_size() - 1; index >= 0; --index)
      add_keyframe(root, saved_slot - index, from_proto(saved.positions(index)));
  } else if (pose.velocity != Vector3{}) {
    const std::int64_t age = game::is_npc(game::get_kind(root)) ? slot_count : 0;
    add_keyframe(root, get_current_slot() - age,
                 pose.position - game::scale_vector(pose.velocity, static_cast<double>(age)));
  }
}

void PoseHistory::restart_root(const Object& root) {
  tracks_.erase(root.id);
  if (context_.content.has_weapons()) add_keyframe(root, get_current_slot(), root.pose.position);
}

std::vector<Vector3> PoseHistory::get_path(const Object& root) const {
  std::vector<Vector3> path{root.pose.position};
  const auto entry = tracks_.find(root.id);
  if (entry == tracks_.end() || !context_.content.has_weapons()) return path;
  const Track& track = entry->second;
  Keyframe later{std::max(get_current_slot(), track.back().slot + 1), root.pose.position};
  const std::int64_t first_slot = later.slot - get_rewind_slot_count();
  for (auto earlier = track.rbegin(); earlier != track.rend(); later = *earlier++) {
    for (std::int64_t slot = later.slot - 1; slot >= std::max(earlier->slot, first_slot); --slot) {
      const double fraction = static_cast<double>(slot - earlier->slot) /
                              static_cast<double>(later.slot - earlier->slot);
      path.push_back(earlier->position +
                     game::scale_vector(later.position - earlier->position, fraction));
    }
  }
  return path;
}

// Nearly every NPC of a handoff is on a straight leg, which its pose implies.
std::optional<proto::RecentPath> PoseHistory::export_path(const Object& root) const {
  const auto entry = tracks_.find(root.id);
  if (entry == tracks_.end() ||
      (game::is_npc(game::get_kind(root)) &&
       entry->second.back().slot + get_rewind_slot_count() <= get_current_slot())) {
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

void PoseHistory::add_keyframe(const Object& root, std::int64_t slot, Vector3 position) {
  if (!game::has_health(game::get_kind(root))) return;
  Track& track = tracks_[root.id];
  // A root may catch up on earlier slots, and the world clock may go back.
  while (!track.empty() && track.back().slot >= slot) track.pop_back();
  track.push_back({slot, position});
  while (track.size() > 1 && track[1].slot + get_rewind_slot_count() <= slot)
    track.erase(track.begin());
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
