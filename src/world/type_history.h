// Keeps the meaning of saved custom fields across edits of their types. Dormant objects may have
// the state of any earlier definition, so the running definition carries what they depend on.
#pragma once

#include "protocol/content.pb.h"
#include "protocol/record.pb.h"

namespace nimbara::world {

// Adds the history of the types of `current` to `edited`, which is as the files define it, and
// completes the new objects and the new_character of `change` accordingly. Throws
// std::runtime_error, with the cause and the remedy, if saved values would lose their meaning.
void inherit_type_history(const proto::Content& current, proto::Content& edited,
                          proto::ChangeDefinition& change);

// Adds the history that only `other`, the definition of another shard, has to the types of
// `current`. Throws std::runtime_error if the two contradict each other.
void merge_type_history(const proto::WorldDefinition& other, proto::Content& current);

}  // namespace nimbara::world
