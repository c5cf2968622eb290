// Joins the shards of a consistent cut, as if every outbox had been delivered.
#pragma once

#include <span>

#include "authority/apply/authority.h"

namespace nimbara {

struct MergedCity {
  // Has no packed groups and no messages. The genesis session owns the live roots.
  ObjectStore store;
  std::vector<proto::Message> messages;  // Each target's in queue order. Every loan is returned.
  std::vector<ObjectId> recovery_accounts;
  proto::ShardState common_fields;            // Those that every shard needs.
  std::vector<proto::ShardState> own_fields;  // By former shard: those that stay with its number.
};

// `shards` is indexed by shard. Throws std::runtime_error if they form no consistent cut.
[[nodiscard]] MergedCity merge_city(std::span<const Authority* const> shards);

}  // namespace nimbara
