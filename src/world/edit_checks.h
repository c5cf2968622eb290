// Refuses the edits of world files that would duplicate or strand saved objects.
#pragma once

#include "world/world.h"

namespace nimbara::world {

// The digest of each placement key that has been created.
using PlacementDigests = std::map<std::string, std::uint32_t>;
// Replaces the digest of a key that the files have declared as renamed or removed.
inline constexpr std::uint32_t retired_digest = 0;

// Both throw std::runtime_error that names the cause and the remedy.

// A new key may be a rename of any created key that the files no longer have, whatever else was
// edited and in however many saves. So none may be missing without a declaration.
void check_new_placement(const std::string& key, const World& world,
                         const PlacementDigests& digests);
// Offline characters and other objects in any shard may be inside any instance that ever existed.
void check_instances(const proto::Content& edited, const proto::Content& current);

}  // namespace nimbara::world
