// Decides whether an attack hits its target, which it rewinds to where the attacker has seen it.
#pragma once

#include "game/space/obstacle_map.h"
#include "protocol/game.pb.h"

namespace nimbara::game {

struct Shot {
  proto::ResultCode code = proto::RESULT_OUT_OF_RANGE;  // Or RESULT_OK, or RESULT_OBSTRUCTED.
  // Both are valid unless the code is RESULT_OUT_OF_RANGE.
  Vector3 muzzle;
  Vector3 impact;
};

// `path` has the target's saved positions, one for each slot and newest first; it may be empty.
// Without `obstacles`, nothing obstructs the shot.
[[nodiscard]] Shot trace_shot(const proto::MessagePayload::HealthChange& attack,
                              const Object& target, std::span<const Vector3> path,
                              const proto::WorldDefinition& definition,
                              const ObstacleMap* obstacles);

}  // namespace nimbara::game
