// The ScriptState in a root's server section. The functions that take a
// Transaction& throw game::Refusal.
#pragma once

#include "game/custom_fields.h"

namespace nimbara::script {

using Trigger = proto::ScriptState::Trigger;
using Timer = proto::ScriptState::Timer;

[[nodiscard]] proto::ScriptState get_script_state(const Object& root);
void set_script_state(game::Transaction& transaction, ObjectId root, proto::ScriptState state);
void raise_definition_version(proto::ScriptState& state, std::uint64_t definition_version);
// Refuses if max_trigger_count triggers are waiting.
void add_trigger(proto::ScriptState& state, Trigger::Type type, const std::string& name,
                 std::uint64_t definition_version);
// Replaces a timer with the same name and key. Refuses beyond max_timer_byte_count.
void add_timer(proto::ScriptState& state, Timer timer);
// Returns whether `state` had the timer.
bool erase_timer(proto::ScriptState& state, const std::string& name, const std::string& key);

}  // namespace nimbara::script
