#include "script/bindings/saved_state.h"

#include <algorithm>

#include "game/transaction/objects.h"
#include "script/sandbox/limits.h"

namespace nimbara::script {

proto::ScriptState get_script_state(const Object& root) {
  return game::get_server_state(*root.data).script();
}

void set_script_state(game::Transaction& transaction, ObjectId root, proto::ScriptState state) {
  proto::ServerState server_state = game::get_server_state(*transaction.get_object(root).data);
  *server_state.mutable_script() = std::move(state);
  // An empty message would prevent a merge of stacks.
  if (server_state.script().ByteSizeLong() == 0) server_state.clear_script();
  transaction.set_state(root, server_state);
}

std::set<std::string> get_creation_names(const proto::ScriptState& state) {
  std::set<std::string> names(state.creation_names().begin(), state.creation_names().end());
  if (state.is_initialized()) names.emplace();
  return names;
}

void set_creation_names(proto::ScriptState& state, const std::set<std::string>& names) {
  state.set_is_initialized(names.contains(""));
  state.mutable_creation_names()->Assign(names.upper_bound(""), names.end());
}

void raise_definition_version(proto::ScriptState& state, std::uint64_t definition_version) {
  state.set_definition_version(std::max(state.definition_version(), definition_version));
}

std::uint64_t get_required_version(const proto::ServerState& state) {
  return std::max(state.script().definition_version(), state.presence().definition_version());
}

void add_timer(proto::ScriptState& state, Timer timer) {
  erase_timer(state, timer.name(), timer.key());
  *state.add_timers() = std::move(timer);
  // The limit omits the field that only a takeover reads.
  auto counted_timers = state.timers();
  for (Timer& counted : counted_timers) {
    if (!counted.is_wall_time()) counted.clear_max_remaining_us();
  }
  game::require_within_limit(game::count_bytes(counted_timers) <= max_timer_byte_count,
                             "the timers of an object exceed the limit of {} bytes",
                             max_timer_byte_count);
}

bool erase_timer(proto::ScriptState& state, const std::string& name, const std::string& key) {
  const auto timer = std::ranges::find_if(state.timers(), [&](const Timer& other) {
    return other.name() == name && other.key() == key;
  });
  if (timer == state.timers().end()) return false;
  state.mutable_timers()->erase(timer);
  return true;
}

}  // namespace nimbara::script
