// The log records that take a running world to the state of its files.
#pragma once

#include <optional>
#include <span>

#include "assets/asset.h"
#include "protocol/record.pb.h"
#include "world/world.h"

namespace nimbara::world {

// A change stops taking placements at this size, which bounds the pause of the log.
inline constexpr std::size_t default_placement_byte_budget = 512U << 10U;

struct PlannedChange {
  proto::ChangeDefinition change;
  std::vector<std::string> created_keys;
  std::vector<std::string> edited_keys;  // Created earlier; their objects don't change.
  // The types that had an unnamed on_create and now have more. Their existing objects run none.
  std::vector<std::string> types_with_added_on_create;
  bool has_remaining_placements = false;  // They need another change.
};

// Returns the next change for shard 0, whose definition is `current`, or no value if it is up to
// date. Many new placements take several changes. A change creates its objects and records their
// keys atomically, so each placement is created once however often a change is planned or proposed.
// It also keeps the type history of `other_definitions`, those of the other shards.
[[nodiscard]] std::optional<PlannedChange> plan_change(
    const World& world, const proto::WorldDefinition& current,
    std::span<const proto::WorldDefinition> other_definitions = {},
    std::size_t placement_byte_budget = default_placement_byte_budget);
// Returns `first` and the changes that follow it. Each names the later ones as pending_changes,
// whose chunks it adds to `chunks`, unless a definition can't name so many.
[[nodiscard]] std::vector<PlannedChange> plan_further_changes(const World& world,
                                                              PlannedChange first,
                                                              assets::ChunkMap& chunks);

}  // namespace nimbara::world
