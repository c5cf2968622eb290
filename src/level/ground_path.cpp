#include "level/ground_path.h"

#include <algorithm>

#include "level/navmesh.h"

namespace nimbara::level {
namespace {

constexpr double max_horizontal_error = 0.02 * quanta_per_meter;
constexpr double max_vertical_error = 0.15 * quanta_per_meter;
constexpr int max_bisection_depth = 2;

// The ray is shorter than the agent, so it can't reach another floor.
Vector3 project_to_ground(const CollisionMesh& mesh, Vector3 point, std::size_t& test_count) {
  const Vector3 offset{0, 0, to_quanta(0.45 * agent_height_m)};
  const std::optional<RayHit> hit = mesh.cast_ray(point + offset, point - offset, &test_count);
  return hit ? hit->position : point;
}

// Further samples on a slope locate its crest and its foot.
void append_samples(const CollisionMesh& mesh, Vector3 end, int depth,
                    std::vector<Vector3>& samples, std::size_t& test_count) {
  if (samples.empty() || depth == max_bisection_depth ||
      std::abs(end.z - samples.back().z) <= max_vertical_error) {
    return samples.push_back(end);
  }
  const Vector3 middle =
      project_to_ground(mesh, interpolate_position(samples.back(), end, 0.5), test_count);
  append_samples(mesh, middle, depth + 1, samples, test_count);
  append_samples(mesh, end, depth + 1, samples, test_count);
}

// Returns the distance of `point` from the segment, as a multiple of the permitted error.
double measure_error(Vector3 start, Vector3 end, Vector3 point) {
  const Vector3 direction = end - start;
  const Vector3 offset = point - start;
  const double x = direction.x;
  const double y = direction.y;
  const double fraction =
      std::clamp((x * offset.x + y * offset.y) / std::max(1.0, x * x + y * y), 0.0, 1.0);
  const double error_x = offset.x - fraction * x;
  const double error_y = offset.y - fraction * y;
  return std::max(std::sqrt(error_x * error_x + error_y * error_y) / max_horizontal_error,
                  std::abs(offset.z - fraction * direction.z) / max_vertical_error);
}

// The Ramer-Douglas-Peucker algorithm.
std::vector<Vector3> simplify_path(std::span<const Vector3> samples) {
  std::vector<Vector3> waypoints{samples.front()};
  std::vector<std::size_t> end_indexes{samples.size() - 1};
  for (std::size_t start_index = 0; !end_indexes.empty();) {
    const std::size_t end_index = end_indexes.back();
    std::pair<double, std::size_t> worst_sample{1, 0};
    for (std::size_t index = start_index + 1; index < end_index; ++index) {
      worst_sample = std::max(
          worst_sample,
          {measure_error(samples[start_index], samples[end_index], samples[index]), index});
    }
    if (worst_sample.second != 0) {
      end_indexes.push_back(worst_sample.second);
      continue;
    }
    if (samples[end_index] != waypoints.back()) waypoints.push_back(samples[end_index]);
    start_index = end_index;
    end_indexes.pop_back();
  }
  return waypoints;
}

}  // namespace

std::vector<Vector3> fit_path_to_ground(const CollisionMesh& mesh, std::span<const Vector3> points,
                                        std::size_t& test_count) {
  std::vector<Vector3> samples;
  for (const Vector3& point : points)
    append_samples(mesh, project_to_ground(mesh, point, test_count), 0, samples, test_count);
  return simplify_path(samples);
}

}  // namespace nimbara::level
