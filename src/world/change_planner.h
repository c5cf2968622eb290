// The log records that take a running world to the state of its files.
#pragma once

#include <optional>
#include <span>

#include "protocol/record.pb.h"
#include "world/world.h"

namespace nimbara::world {

struct PlannedChange {
  proto::ChangeDefinition change;
  std::vector<std::string> created_keys;
  std::vector<std::string> edited_keys;  // Created earlier; their objects don't change.
  bool has_remaining_placements =
      false;  // They, or the objects of an interrupted apply, need another change.
};

// Returns the next change for shard 0, whose definition is `current`, or no value if it is up to
// date. Many new placements take several changes. A change creates its objects and records their
// keys atomically, so each placement is created once however often a change is planned or proposed.
// It also keeps the type history of `other_definitions`, those of the other shards.
[[nodiscard]] std::optional<PlannedChange> plan_change(
    const World& world, const proto::WorldDefinition& current,
    std::span<const proto::WorldDefinition> other_definitions = {});

}  // namespace nimbara::world
