// Saves the triggers of logins, logouts and zone changes.
#include <algorithm>

#include "game/objects.h"
#include "script/limits.h"
#include "simulation/script_system.h"

namespace nimbara::simulation {
namespace {

constexpr std::size_t max_unsaved_pose_count = 4'096;  // Per character.

}  // namespace

bool ScriptSystem::ZoneWatch::is_exceeded(const Pose& current_pose) const {
  const Vector3 offset = current_pose.position - pose.position;
  return std::max(std::abs(std::int64_t{offset.x}), std::abs(std::int64_t{offset.y})) > clearance;
}

void ScriptSystem::record_zone_changes() {
  std::vector<ObjectId> root_ids;
  for (const auto& [id, watch] : zone_watches_) {
    const Object* root = writer_.get_store().find(id);
    if (root != nullptr && watch.is_exceeded(root->pose)) root_ids.push_back(id);
  }
  std::ranges::sort(root_ids);
  record_zone_changes(root_ids);
}

void ScriptSystem::record_zone_changes(std::span<const ObjectId> root_ids) {
  for (const ObjectId id : root_ids) {
    const auto watch = zone_watches_.find(id);
    const Object* root = watch == zone_watches_.end() ? nullptr : writer_.get_store().find(id);
    if (root == nullptr || !watch->second.is_exceeded(root->pose)) continue;
    watch->second = {
        root->pose, context_.scripts.get_runtime()->get_presence_rules().get_clearance(root->pose)};
    if (!writer_.is_locked(*root)) {
      if (save_presence(id)) due_ids_.insert(id);
    } else if (std::vector<Pose>& poses = unsaved_poses_[id];
               poses.size() < max_unsaved_pose_count) {
      poses.push_back(root->pose);
    }
  }
}

bool ScriptSystem::save_presence(ObjectId id) {
  const Object& root = writer_.get_store().get(id);
  if (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER || writer_.is_locked(root)) return false;
  std::vector<Pose> poses;
  if (auto entry = unsaved_poses_.extract(id)) poses = std::move(entry.mapped());
  poses.push_back(root.pose);
  const script::PresenceRules& rules = context_.scripts.get_runtime()->get_presence_rules();
  const auto save_next_change = [&](const Pose& pose) {
    Object character = writer_.get_store().get(id);
    character.pose = pose;
    proto::ScriptState state = script::get_script_state(character);
    if (rules.update_state(character, state)) return save_state(id, "script_presence", state);
    return state.triggers_size() >= script::max_trigger_count &&
           writer_.run_transaction(id, "script_presence", script::defer_oldest_trigger);
  };
  bool has_saved = false;
  for (const Pose& pose : poses) {
    while (save_next_change(pose)) has_saved = true;
  }
  return has_saved;
}

bool ScriptSystem::update_presence(const Object& root, proto::ScriptState& state) {
  if (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER) return false;
  const script::PresenceRules& rules = context_.scripts.get_runtime()->get_presence_rules();
  const bool has_changed = rules.update_state(root, state);
  if (rules.has_zones() && root.layers != 0) {
    zone_watches_[root.id] = {root.pose, has_changed ? -1 : rules.get_clearance(root.pose)};
  } else {
    zone_watches_.erase(root.id);
  }
  return has_changed;
}

}  // namespace nimbara::simulation
