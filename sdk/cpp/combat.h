// Aimed attacks, for a game that leaves the hit test to the library.
#pragma once

#include "client.h"

namespace nimbara {

// Returns an attack for Client::send_action. Its target is the nearest character or NPC with health
// that the ray hits where get_displayed_pose shows it now, or 0. `direction` may have any length
// but 0.
[[nodiscard]] proto::Action make_shot(const Client& client, ObjectId weapon, Vector3 origin,
                                      Vector3 direction);

}  // namespace nimbara
