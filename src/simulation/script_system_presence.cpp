// Saves the triggers of logins, logouts and zone changes.
#include <algorithm>

#include "game/objects.h"
#include "protocol/conversions.h"
#include "script/limits.h"
#include "simulation/script_system.h"

namespace nimbara::simulation {
namespace {

constexpr std::size_t max_unsaved_pose_count = 4'096;  // Per character.
constexpr int max_saved_pose_count = 256;              // In its server section.

// Login epochs are not saved, so each copy has the present one.
std::vector<Object> copy_with_saved_poses(const Object& character,
                                          const proto::ServerState& state) {
  std::vector<Object> copies;
  for (const proto::Pose& pose : state.zone_change_poses())
    copies.emplace_back(character).pose = from_proto(pose);
  return copies;
}

void save_server_state(PartitionWriter& writer, ObjectId id, const proto::ServerState& state) {
  writer.run_transaction(id, "script_presence",
                         [&](game::Transaction& transaction) { transaction.set_state(id, state); });
}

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
    } else {
      defer_zone_change(*root);
    }
  }
}

// The triggers of a lent character belong to its loan, but the rest of its server section is
// writable, so the next owner gets the poses from there.
void ScriptSystem::defer_zone_change(const Object& character) {
  proto::ServerState state = game::get_server_state(*character.data);
  const auto [entry, is_new] = unsaved_poses_.try_emplace(character.id);
  std::vector<Object>& copies = entry->second;
  if (is_new) copies = copy_with_saved_poses(character, state);
  const script::PresenceRules& rules = context_.scripts.get_runtime()->get_presence_rules();
  std::vector<std::string> previous_zones(state.script().zones().begin(),
                                          state.script().zones().end());
  if (!copies.empty()) previous_zones = rules.find_zones(copies.back());
  if (copies.size() >= max_unsaved_pose_count || rules.find_zones(character) == previous_zones) {
    if (copies.empty()) unsaved_poses_.erase(entry);
    return;
  }
  copies.push_back(character);
  if (state.zone_change_poses_size() >= max_saved_pose_count || character.session == SessionId{})
    return;
  *state.add_zone_change_poses() = to_proto(Pose{character.pose.instance, character.pose.position});
  save_server_state(writer_, character.id, state);
}

bool ScriptSystem::save_presence(ObjectId id) {
  const Object& root = writer_.get_store().get(id);
  if (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER || writer_.is_locked(root)) return false;
  proto::ServerState server_state = game::get_server_state(*root.data);
  std::vector<Object> copies = copy_with_saved_poses(root, server_state);
  if (auto entry = unsaved_poses_.extract(id)) copies = std::move(entry.mapped());
  copies.push_back(root);
  if (!server_state.zone_change_poses().empty()) {
    server_state.clear_zone_change_poses();
    save_server_state(writer_, id, server_state);
  }
  const script::PresenceRules& rules = context_.scripts.get_runtime()->get_presence_rules();
  const auto save_next_change = [&](const Object& copy) {
    Object character = writer_.get_store().get(id);
    proto::ScriptState state = script::get_script_state(character);
    character.pose = copy.pose;
    character.data = copy.data;
    if (rules.update_state(character, state)) return save_state(id, "script_presence", state);
    return state.triggers_size() >= script::max_trigger_count &&
           writer_.run_transaction(id, "script_presence", script::defer_oldest_trigger);
  };
  bool has_saved = false;
  for (const Object& copy : copies) {
    while (save_next_change(copy)) has_saved = true;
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
