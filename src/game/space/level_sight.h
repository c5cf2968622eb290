// Lines of sight between positions that stand on the floors of a level.
#pragma once

#include <functional>

#include "core/geometry.h"
#include "level/loaded_level.h"

namespace nimbara::game {

// A position counts as standing on a surface that is less than this far above it.
inline constexpr double max_foot_depth_m = 0.25;
inline constexpr double eye_height_m = 1.5;

// Returns the point at `height` above `feet`, or one just below a lower ceiling.
[[nodiscard]] Vector3 find_body_point(const level::CollisionMesh& mesh, Vector3 feet,
                                      std::int32_t height);

// Returns whether `level` hides both the eye height and the feet of `target` from the eye height of
// `origin`. An eye stays below any ceiling. A level that is not loaded yet hides everything.
// `crosses_box` tests a ray against the other obstacles.
[[nodiscard]] bool is_sight_obstructed(
    const level::LoadedLevel& level, Vector3 origin, Vector3 target,
    const std::function<bool(Vector3 start, Vector3 end)>& crosses_box);

}  // namespace nimbara::game
