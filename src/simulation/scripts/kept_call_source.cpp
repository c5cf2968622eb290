#include "simulation/scripts/kept_call_source.h"

#include "script/runtime/legacy_state.h"

namespace nimbara::simulation {

void KeptCallSource::refresh_root(const Object& root, const RootScriptState& state) {
  if (!state.saved.script().failed_calls().empty() || item_ids_.contains(root.id))
    due_ids_.insert(root.id);
}

Progress KeptCallSource::run_next_handler(const RootScriptState& state) {
  Progress progress = retry_next_call(state.id, state.id, state.saved.script());
  const auto entry = item_ids_.find(state.id);
  if (entry == item_ids_.end()) return progress;
  const ObjectStore& store = writer_.get_store();
  std::set<ObjectId>& ids = entry->second;
  for (auto id = ids.begin(); id != ids.end() && progress == Progress::idle;) {
    const Object* item = store.find(*id);
    const proto::ScriptState item_state = item != nullptr && store.get_root(*item).id == state.id
                                              ? script::get_script_state(*item)
                                              : proto::ScriptState{};
    if (item_state.failed_calls().empty()) {
      // No operation names the contents of a bag that changes its root.
      if (item != nullptr) writer_.get_key_claims().track_object(*item);
      id = ids.erase(id);
    } else {
      progress = retry_next_call(state.id, *id++, item_state);
    }
  }
  if (ids.empty()) item_ids_.erase(entry);
  return progress;
}

void KeptCallSource::release_root(ObjectId id) {
  const auto entry = item_ids_.extract(id);
  if (!entry) return;
  for (const ObjectId item_id : entry.mapped()) {
    if (const Object* item = writer_.get_store().find(item_id))
      writer_.get_key_claims().track_object(*item);
  }
}

void KeptCallSource::start_step(Slot /*slot*/) {
  const ObjectStore& store = writer_.get_store();
  for (const ObjectId id : writer_.get_key_claims().take_items_with_kept_calls()) {
    const Object* item = store.find(id);
    if (item == nullptr) continue;
    const ObjectId root = store.get_root(*item).id;
    item_ids_[root].insert(id);
    due_ids_.insert(root);
  }
}

Progress KeptCallSource::retry_next_call(ObjectId root, ObjectId subject,
                                         const proto::ScriptState& state) {
  for (int index = 0; index < state.failed_calls_size(); ++index) {
    const script::Call& call = state.failed_calls(index);
    if (script::get_handler_type(call) == script::HandlerType::create ||
        script::is_legacy_call(subject, call) || !is_loaded(call.definition_version())) {
      continue;
    }
    const RetryKey key = make_retry_key(call);
    if (retries_.is_delayed(root, key) || is_waiting(root, key)) continue;
    return run_with_retry(root, "script_retry", key,
                          [&](game::Transaction& transaction, script::Host& host) {
                            return get_runtime()->retry_call(transaction, host, subject, index);
                          });
  }
  return Progress::idle;
}

}  // namespace nimbara::simulation
