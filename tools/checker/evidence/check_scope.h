// What one process of the checker audits. docs/internals/checker.md describes the division.
#pragma once

#include <algorithm>

#include "tools/checker/evidence/timeline.h"

namespace nimbara::bench {

// The scopes of all shards include each record, object and client once. The default is the whole
// city.
struct CheckScope {
  std::optional<ShardId> shard;
  std::size_t shard_count = 1;
  HashMap<ObjectId, ShardId> character_homes;

  [[nodiscard]] bool has_shard(ShardId id) const { return !shard || *shard == id; }
  // Returns whether the scope has the checks that concern no single shard, object or client.
  [[nodiscard]] bool has_city() const { return has_shard(ShardId{}); }
  // A client is in the scope of its character. An object stays in one scope wherever it moves.
  [[nodiscard]] bool has_object(ObjectId id) const {
    if (!shard) return true;
    const auto home = character_homes.find(id);
    return home == character_homes.end()
               ? to_number(get_allocating_shard(id)) % shard_count == to_number(*shard)
               : home->second == *shard;
  }
};

}  // namespace nimbara::bench
