#include "simulation/scripts/conversion_source.h"

#include "script/runtime/legacy_state.h"

namespace nimbara::simulation {
namespace {

// Nothing signals that an item has arrived, or that a destination has completed its calls.
constexpr Duration max_retry_delay = 30s;

}  // namespace

void ConversionSource::refresh_root(const Object& root, const RootScriptState& state) {
  if (script::has_legacy_calls(root.id, state.saved.script())) due_ids_.insert(root.id);
}

Progress ConversionSource::run_next_handler(const RootScriptState& state) {
  const RetryKey key{RetryKey::Type::conversion};
  if (!script::has_legacy_calls(state.id, state.saved.script()) ||
      retries_.is_delayed(state.id, key)) {
    return Progress::idle;
  }
  if (is_waiting(state.id, key)) return Progress::blocked;
  return run_with_retry(state.id, "script_retry", key, script::convert_calls, max_retry_delay);
}

}  // namespace nimbara::simulation
