#include "simulation/scripts/creation_source.h"

#include "game/actions/presence_queue.h"

namespace nimbara::simulation {

void CreationSource::refresh_root(const Object& root, const RootScriptState& state) {
  if (get_runtime() == nullptr) return;
  if (get_runtime()->needs_initialization(root, state.saved.script()) &&
      new_ids_.insert(root.id).second && writer_.get_creation_gate().is_created_locally(root.id) &&
      get_object_counter(root.id) > last_nested_counter_) {
    due_ids_.insert(root.id);
  }
  if (script::has_kept_create_call(state.saved.script())) due_ids_.insert(root.id);
}

Progress CreationSource::run_next_handler(const RootScriptState& state) {
  const ObjectId id = state.id;
  const RetryKey key{RetryKey::Type::creation};
  if (get_runtime()->needs_initialization(writer_.get_store().get(id), state.saved.script())) {
    if (!state.is_up_to_date || context_.has_partial_edit() || is_waiting(id, key))
      return Progress::blocked;
    const std::uint32_t former_counter = context_.last_counter;
    const Progress progress =
        run_once(id, game::create_transaction_name, key,
                 std::bind_front(&script::Runtime::run_initialization, get_runtime()));
    if (context_.last_counter != former_counter) last_nested_counter_ = context_.last_counter;
    return progress;
  }
  const std::optional<int> index = script::find_kept_create_call(state.saved.script());
  if (!index || !is_loaded(state.saved.script().failed_calls(*index).definition_version()) ||
      retries_.is_delayed(id, key)) {
    return Progress::idle;
  }
  if (is_waiting(id, key)) return Progress::blocked;
  const Progress progress =
      run_with_retry(id, game::create_transaction_name, key,
                     [&, call_index = *index](game::Transaction& transaction, script::Host& host) {
                       return get_runtime()->retry_call(transaction, host, id, call_index);
                     });
  // The root's other calls may have failed only in Invocation::require_writable.
  if (progress == Progress::advanced && !retries_.is_delayed(id, key)) retries_.remove_root(id);
  return progress;
}

}  // namespace nimbara::simulation
