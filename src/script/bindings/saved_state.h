// The ScriptState in a root's server section. The functions that take a
// Transaction& throw game::Refusal.
#pragma once

#include <set>

#include "game/transaction/custom_fields.h"

namespace nimbara::script {

using Timer = proto::ScriptState::Timer;

[[nodiscard]] proto::ScriptState get_script_state(const Object& root);
void set_script_state(game::Transaction& transaction, ObjectId root, proto::ScriptState state);
// Both are for the names of the on_create handlers that have run, with "" for the unnamed ones.
[[nodiscard]] std::set<std::string> get_creation_names(const proto::ScriptState& state);
void set_creation_names(proto::ScriptState& state, const std::set<std::string>& names);
void raise_definition_version(proto::ScriptState& state, std::uint64_t definition_version);
// Returns the highest WorldDefinition.version whose scripts have left work in `state`.
[[nodiscard]] std::uint64_t get_required_version(const proto::ServerState& state);
// Replaces a timer with the same name and key. Refuses beyond max_timer_byte_count.
void add_timer(proto::ScriptState& state, Timer timer);
// Returns whether `state` had the timer.
bool erase_timer(proto::ScriptState& state, const std::string& name, const std::string& key);

}  // namespace nimbara::script
