// Keeps one copy of each object and message of shards that form no consistent cut.
#pragma once

#include <string>
#include <vector>

#include "authority/repair/transfer_repair.h"

namespace nimbara {

// The result has the objects and messages of the outboxes in their destinations' states. It leaves
// the outboxes, tombstones and keys as they are. `states` has no packed groups, and is indexed by
// shard. Returns a description of each change that may lose or duplicate goods.
[[nodiscard]] std::vector<std::string> remove_duplicates(std::vector<proto::ShardState>& states,
                                                         const Arrivals& arrivals);

[[nodiscard]] ObjectId allocate_log_id(proto::ShardState& state);
// The message has neither a sender nor a target, so its goods go to a recovery account.
proto::Message& add_undeliverable_message(proto::ShardState& state);

}  // namespace nimbara
