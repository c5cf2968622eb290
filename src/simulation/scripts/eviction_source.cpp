#include "simulation/scripts/eviction_source.h"

#include "game/actions/instances.h"
#include "index/saved_fields.h"

namespace nimbara::simulation {

// A service character is never visible, and the console's returns to its pose after a teleport.
void EvictionSource::refresh_root(const Object& root, const RootScriptState& /*state*/) {
  const InstanceId instance = root.pose.instance;
  if (get_range_template(instance) == InstanceId{} || is_service_character(*root.data))
    return release_root(root.id);
  Occupant& occupant = occupants_[root.id];
  if (occupant.instance != instance) {
    const game::CopyState state = game::InstanceTable(context_.world_fields).get_state(instance);
    occupant = {instance, state == game::CopyState::deleted};
  }
  if (occupant.is_evictable) due_ids_.insert(root.id);
}

void EvictionSource::start_step(Slot /*slot*/) {
  const std::uint64_t change_count = context_.world_fields.get_change_count();
  if (std::exchange(field_change_count_, change_count) == change_count) return;
  game::InstanceTable table(context_.world_fields);
  for (auto& [id, occupant] : occupants_) {
    if (occupant.is_evictable || table.get_state(occupant.instance) != game::CopyState::deleted)
      continue;
    occupant.is_evictable = true;
    due_ids_.insert(id);
  }
}

bool EvictionSource::is_evictable(ObjectId id) const {
  const auto occupant = occupants_.find(id);
  return occupant != occupants_.end() && occupant->second.is_evictable;
}

Progress EvictionSource::run_next_handler(const RootScriptState& state) {
  if (!is_evictable(state.id)) return Progress::idle;
  const Object& root = writer_.get_store().get(state.id);
  const RetryKey key{RetryKey::Type::eviction};
  // An earlier handler may have moved the root since its refresh_root.
  if (root.pose.instance != occupants_.at(state.id).instance ||
      writer_.get_store().get_anchor(root).id != root.id || retries_.is_delayed(root.id, key)) {
    return Progress::idle;
  }
  if (get_runtime() == nullptr) {
    const bool is_saved = writer_.run_transaction(
        state.id, game::eviction_transaction_name, [&](game::Transaction& transaction) {
          game::evict_group(transaction, state.id, /*may_delete=*/true);
        });
    is_saved ? retries_.record_success(state.id, key) : retries_.record_failure(state.id, key);
    return Progress::advanced;
  }

  if (!state.is_up_to_date || is_waiting(state.id, key)) return Progress::idle;
  return run_with_retry(state.id, game::eviction_transaction_name, key,
                        [&](game::Transaction& transaction, script::Host& host) {
                          return get_runtime()->run_eviction(transaction, host);
                        });
}

}  // namespace nimbara::simulation
