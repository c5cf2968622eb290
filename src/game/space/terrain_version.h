// Districts copy a level at different times. A group names the level that its position belongs to,
// so that a district with an earlier one does not move it.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

void set_terrain_version(const proto::WorldDefinition& definition, InstanceId instance,
                         proto::ServerState& state);
// Returns whether save_terrain_version would change the steering root `root`.
[[nodiscard]] bool has_outdated_terrain_version(const proto::WorldDefinition& definition,
                                                const Object& root);
void save_terrain_version(Transaction& transaction, ObjectId root);
// Call it when root `id` leaves the group of `carrier`, on whose level it then is.
void inherit_terrain_version(Transaction& transaction, ObjectId id, const Object& carrier);
// Returns the version that `root` has saved, or 0 if a district with `definition` need not await
// it.
[[nodiscard]] std::uint64_t get_saved_terrain_version(const proto::WorldDefinition& definition,
                                                      const Object& root);
// Returns the WorldDefinition.version whose terrain a node with `definition` needs to move `root`.
[[nodiscard]] std::uint64_t get_required_terrain_version(const proto::WorldDefinition& definition,
                                                         const Object& root);

}  // namespace nimbara::game
