#include "level/ground_path.h"

#include <algorithm>

#include "level/navmesh.h"

namespace nimbara::level {
namespace {

constexpr double max_horizontal_error = 0.02 * quanta_per_meter;
constexpr double max_vertical_error = 0.15 * quanta_per_meter;
constexpr int max_bisection_depth = 2;

// The rays are shorter than the agent, so they can't reach another floor. On a hill the navmesh may
// be further from the ground than that, but `previous_height`, which is that of a point nearby, is
// not.
Vector3 project_to_ground(const CollisionMesh& mesh, Vector3 point, std::int32_t previous_height,
                          std::size_t& test_count) {
  const Vector3 offset{0, 0, to_quanta(0.45 * agent_height_m)};
  for (const Vector3 center : {point, Vector3{point.x, point.y, previous_height}}) {
    if (const auto hit = mesh.cast_ray(center + offset, center - offset, &test_count))
      return hit->position;
  }
  return point;
}

// Further samples on a slope locate its crest and its foot.
void append_samples(const CollisionMesh& mesh, Vector3 end, int depth,
                    std::vector<Vector3>& samples, std::size_t& test_count) {
  if (samples.empty() || depth == max_bisection_depth ||
      std::abs(end.z - samples.back().z) <= max_vertical_error) {
    return samples.push_back(end);
  }
  const Vector3 middle = project_to_ground(mesh, interpolate_position(samples.back(), end, 0.5),
                                           samples.back().z, test_count);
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
                                        std::int32_t start_height, std::size_t& test_count) {
  std::vector<Vector3> samples;
  for (const Vector3& point : points) {
    const std::int32_t previous_height = samples.empty() ? start_height : samples.back().z;
    append_samples(mesh, project_to_ground(mesh, point, previous_height, test_count), 0, samples,
                   test_count);
  }
  return simplify_path(samples);
}

}  // namespace nimbara::level
