// Converts the pending calls that releases up to 0.4.0 saved. The owner of a root applies it before
// it runs any of the root's handlers.
#pragma once

#include "script/runtime/runtime.h"

namespace nimbara::script {

[[nodiscard]] bool has_legacy_presence(const proto::ServerState& state);
// Moves the zones and the login epoch into state.presence. It is idempotent,
// so the result may be saved in a lent root, whose restore can bring the legacy fields back.
void convert_presence(proto::ServerState& state);

// Returns whether `call`, which object `id` has, must pass through convert_calls before it runs.
[[nodiscard]] bool is_legacy_call(ObjectId id, const Call& call);
[[nodiscard]] bool has_legacy_calls(ObjectId root, const proto::ScriptState& state);
// Moves some of the actor's legacy calls to the objects that they concern, and deletes an overflow
// account once it is empty. The outcome is postponed if no call can move yet: its item is not in
// the partition, or its destination is full. Such a call stays saved.
[[nodiscard]] Outcome convert_calls(game::Transaction& transaction, Host& host);

}  // namespace nimbara::script
