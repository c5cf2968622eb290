#include "simulation/scripts/presence_source.h"

#include <algorithm>

#include "core/planted_bugs.h"
#include "game/actions/presence_queue.h"
#include "game/transaction/objects.h"
#include "script/runtime/legacy_state.h"

namespace nimbara::simulation {

bool PresenceSource::ZoneWatch::is_exceeded(const Pose& current_pose) const {
  const Vector3 offset = current_pose.position - pose.position;
  return std::max({std::abs(std::int64_t{offset.x}), std::abs(std::int64_t{offset.y}),
                   std::abs(std::int64_t{offset.z})}) > clearance;
}

void PresenceSource::refresh_root(const Object& root, const RootScriptState& state) {
  if (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER) return;
  // The copy omits the custom fields and the timers, which may be large.
  proto::ServerState copy;
  *copy.mutable_presence() = state.saved.presence();
  *copy.mutable_zone_change_poses() = state.saved.zone_change_poses();
  copy.mutable_script()->set_definition_version(state.saved.script().definition_version());
  const bool has_unsaved_change =
      script::has_legacy_presence(state.saved) || update_state(root, copy);
  watch_zones(root, has_unsaved_change);
  if (has_unsaved_change || !copy.presence().changes().empty()) due_ids_.insert(root.id);
}

// A change waits for a kept on_create, for an earlier change whose handler waits, and for a failed
// change with the same `zone`.
Progress PresenceSource::run_next_handler(const RootScriptState& state) {
  if (script::has_kept_create_call(state.saved.script())) return Progress::idle;
  const auto& changes = state.saved.presence().changes();
  for (int index = 0; index < changes.size() && is_loaded(changes[index].definition_version());
       ++index) {
    const RetryKey key{RetryKey::Type::presence, changes[index].zone()};
    if (retries_.is_delayed(state.id, key)) continue;
    if (is_waiting(state.id, key)) return Progress::idle;
    return run_with_retry(state.id, game::trigger_transaction_name, key,
                          [&](game::Transaction& transaction, script::Host& host) {
                            return get_runtime()->run_presence_change(transaction, host, index);
                          });
  }
  return Progress::idle;
}

bool PresenceSource::record_changes(ObjectId id) {
  const Object& character = writer_.get_store().get(id);
  // The next owner of a sealed character finds the difference.
  if (game::get_kind(character) != proto::KIND_PLAYER_CHARACTER || character.session == SessionId{})
    return false;
  if (character.is_lent() && is_bug_planted("loan_skips_presence_changes")) return false;
  proto::ServerState state = game::get_server_state(*character.data);
  const bool has_changed = update_state(character, state);
  const bool is_saved = has_changed && writer_.run_transaction(id, "script_presence",
                                                               [&](game::Transaction& transaction) {
                                                                 transaction.set_state(id, state);
                                                               });
  watch_zones(writer_.get_store().get(id), has_changed && !is_saved);
  if (is_saved) due_ids_.insert(id);
  return is_saved;
}

void PresenceSource::record_zone_changes() {
  std::vector<ObjectId> root_ids;
  for (const auto& [id, watch] : zone_watches_) {
    const Object* root = writer_.get_store().find(id);
    if (root != nullptr && watch.is_exceeded(root->pose)) root_ids.push_back(id);
  }
  std::ranges::sort(root_ids);
  record_zone_changes(root_ids);
}

void PresenceSource::record_zone_changes(std::span<const ObjectId> root_ids) {
  for (const ObjectId id : root_ids) {
    const auto watch = zone_watches_.find(id);
    const Object* root = watch == zone_watches_.end() ? nullptr : writer_.get_store().find(id);
    if (root != nullptr && watch->second.is_exceeded(root->pose)) record_changes(id);
  }
}

bool PresenceSource::update_state(const Object& character, proto::ServerState& state) {
  if (get_runtime() == nullptr) {
    // In a world without scripts no handler would empty the queue, which stops its character.
    const bool discards_queue = !context_.scripts.is_unavailable() &&
                                is_loaded(script::get_required_version(state)) &&
                                game::has_full_presence_queue(character);
    if (!discards_queue) return false;
    state.mutable_presence()->clear_changes();
    state.clear_zone_change_poses();
    return true;
  }
  const bool has_converted = script::has_legacy_presence(state);
  if (has_converted) script::convert_presence(state);
  const script::PresenceUpdate update =
      get_runtime()->get_presence_rules().update_state(character, state);
  // A new change retries the calls that it waits for.
  for (const std::string& zone : update.changed_zones) {
    retries_.end_delay(character.id, {RetryKey::Type::creation});
    retries_.end_delay(character.id, {RetryKey::Type::presence, zone});
  }
  return has_converted || update.has_changed;
}

void PresenceSource::watch_zones(const Object& character, bool has_unsaved_change) {
  if (get_runtime() == nullptr || !get_runtime()->get_presence_rules().has_zones() ||
      character.layers == 0) {
    zone_watches_.erase(character.id);
    return;
  }
  zone_watches_[character.id] = {
      character.pose,
      has_unsaved_change ? -1 : get_runtime()->get_presence_rules().get_clearance(character.pose)};
}

}  // namespace nimbara::simulation
