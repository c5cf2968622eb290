// Finds the user commands that a release up to 0.5.0 has sent to a character instead of shard 0.
// They are older than every command that goes there directly, which must not overtake them.
#pragma once

#include <set>

#include "authority/apply/authority.h"

namespace nimbara::shard {

// Returns the target of the user command in `message`, or ObjectId{} unless it has an unapplied
// one.
[[nodiscard]] ObjectId get_command_target(const proto::Message& message);

// Returns those of `characters` for which this shard has such a command, in a queue or its outbox.
[[nodiscard]] std::set<ObjectId> select_stored_command_targets(
    const Authority& authority, const std::set<ObjectId>& characters);

// Returns every character of another shard for which this one has such a command.
[[nodiscard]] std::set<ObjectId> list_remote_command_targets(const Authority& authority);

}  // namespace nimbara::shard
