// The step of a character or a player vehicle in an instance with a level. The server either moves
// the body itself, or validates the poses that its player's game reports.
#pragma once

#include "game/space/motion.h"
#include "game/space/obstacle_map.h"
#include "game/space/speed_limit.h"
#include "physics/pose_validator.h"

namespace nimbara::game {

struct BodyCommand {
  enum class Type : std::uint8_t {
    none,      // The latest move has no effect any more, or nobody steers.
    velocity,  // `vector` is the displacement, within the speed limit.
    report,    // `vector` is the offset to a new reported position.
  };

  Type type = Type::none;
  Vector3 vector;
  bool is_jump = false;
  physics::ReportLimits limits;
  bool has_second_begun = false;  // On the world clock, since the previous step.
  bool is_first_slot_of_second = false;
  std::size_t max_test_count = SIZE_MAX;  // The limit of the step's cost, as in LocalGeometry.
};

struct BodyStep {
  Vector3 displacement;
  PackedBody body{};
  // The violation of a refused report, not within 1 s of the previous one, and not for 1 to 2 s
  // after a teleport.
  physics::Violation violation = physics::Violation::none;
  bool is_above_door = false;  // So it may lose its ground at any time.
  std::size_t test_count = 0;  // Above BodyCommand::max_test_count, the step has changed nothing.
};

// Requires that the instance of `root` has a level. While that is not loaded, nothing moves.
[[nodiscard]] BodyStep step_level_body(const ObstacleMap& obstacles, const Object& root,
                                       const BodyCommand& command);

// Returns whether a body can get from `start` to `end` past the instance's level, the
// buildings and the closed doors.
[[nodiscard]] bool can_body_pass(const ObstacleMap& obstacles, const Pose& start, Vector3 end);
// Like can_body_pass, but the body may also jump over a low obstacle. Unless it can fly, it needs
// ground from which it can reach the height of `end`.
[[nodiscard]] bool can_pull_body(const ObstacleMap& obstacles, const Pose& start, Vector3 end,
                                 SpeedLimit limit);

}  // namespace nimbara::game
