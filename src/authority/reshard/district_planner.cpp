#include "authority/reshard/district_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "protocol/codec/partition_map.h"
#include "protocol/game.pb.h"

namespace nimbara {
namespace {

// Objects within this distance of a border cause ghosts and handoffs between shards.
constexpr std::int64_t border_margin = std::int64_t{48} * quanta_per_meter;
constexpr std::int64_t max_candidate_count = 1'024;  // For each axis of an area.
// A crowd is a square of two by two cells whose characters have at least this load, and
// min_crowd_ratio times that of the median occupied square.
constexpr std::int32_t crowd_cell_width = 16 * quanta_per_meter;
constexpr double min_crowd_load = 100;
constexpr double min_crowd_ratio = 4;

struct LoadPoint {
  Vector3 position;
  double load = 0;
  bool is_character = false;
  bool is_in_crowd = false;
};

struct Axis {
  std::int32_t Vector3::*coordinate;
  std::int32_t Rectangle::*min_edge;
  std::int32_t Rectangle::*max_edge;

  [[nodiscard]] std::int64_t get_length(const Rectangle& area) const {
    return std::int64_t{area.*max_edge} - area.*min_edge;
  }
};
constexpr Axis x_axis{&Vector3::x, &Rectangle::min_x, &Rectangle::max_x};
constexpr Axis y_axis{&Vector3::y, &Rectangle::min_y, &Rectangle::max_y};

struct Border {
  double cost = std::numeric_limits<double>::infinity();
  Axis axis = x_axis;
  std::int32_t coordinate = 0;
};

// A city is often stored while nobody plays. Offline characters then show where players will be.
std::vector<LoadPoint> collect_load_points(const ObjectStore& store) {
  constexpr double online_character_load = 10;
  constexpr double offline_character_load = 2;
  std::vector<LoadPoint> points;
  for (const Object& object : store.get_elements()) {
    if (!object.has_pose) continue;
    if (object.data->kind() == proto::KIND_PLAYER_CHARACTER) {
      points.push_back({object.pose.position,
                        object.layers != 0 ? online_character_load : offline_character_load, true});
    } else if (object.layers != 0) {
      points.push_back({object.pose.position, 1});
    }
  }
  return points;
}

void mark_crowds(std::span<LoadPoint> points) {
  using Square = std::pair<std::int64_t, std::int64_t>;
  const auto list_squares = [](const LoadPoint& point) {
    const std::int64_t x = (std::int64_t{point.position.x} - whole_area.min_x) / crowd_cell_width;
    const std::int64_t y = (std::int64_t{point.position.y} - whole_area.min_y) / crowd_cell_width;
    return std::array<Square, 4>{{{x, y}, {x + 1, y}, {x, y + 1}, {x + 1, y + 1}}};
  };
  std::map<Square, double> square_loads;
  for (const LoadPoint& point : points) {
    for (const Square& square : list_squares(point))
      square_loads[square] += point.is_character ? point.load : 0;
  }
  std::vector<double> loads{0};
  for (const auto& [square, load] : square_loads) loads.push_back(load);
  std::ranges::sort(loads);
  const double threshold = std::max(min_crowd_load, min_crowd_ratio * loads[loads.size() / 2]);
  for (LoadPoint& point : points) {
    point.is_in_crowd = std::ranges::any_of(list_squares(point), [&](const Square& square) {
      return square_loads[square] >= threshold;
    });
  }
}

// `expected_share` is the part of the load that belongs below the border.
Border find_best_border(std::span<LoadPoint> points, const Rectangle& area, const Axis& axis,
                        double expected_share) {
  // The cost is in units of a misplaced share of the load, which is at most 1.
  constexpr double border_load_cost = 1;
  constexpr double crowd_cost = 4;
  constexpr double shape_cost = 0.02;
  struct Sums {
    double load = 0;
    std::size_t crowd_point_count = 0;
  };
  const auto get_coordinate = [&](const LoadPoint& point) -> std::int64_t {
    return point.position.*axis.coordinate;
  };
  std::ranges::sort(points, {}, get_coordinate);
  std::vector<Sums> prefix_sums(1);
  for (const LoadPoint& point : points) {
    prefix_sums.push_back({prefix_sums.back().load + point.load,
                           prefix_sums.back().crowd_point_count + (point.is_in_crowd ? 1 : 0)});
  }
  const auto get_sums_below = [&](std::int64_t coordinate) {
    return prefix_sums[std::ranges::lower_bound(points, coordinate, {}, get_coordinate) -
                       points.begin()];
  };
  const double total_load = std::max(prefix_sums.back().load, 1.0);
  const std::int64_t length = axis.get_length(area);
  const bool is_shorter_axis = length < std::max(x_axis.get_length(area), y_axis.get_length(area));
  const std::int64_t min_width = std::clamp<std::int64_t>(length / 3, 1, border_margin);
  Border best;
  for (std::int64_t offset = min_width; offset <= length - min_width;
       offset += length / max_candidate_count + 1) {
    const std::int64_t coordinate = area.*axis.min_edge + offset;
    const Sums start = get_sums_below(coordinate - border_margin);
    const Sums end = get_sums_below(coordinate + border_margin);
    const double length_share = static_cast<double>(offset) / static_cast<double>(length);
    const double cost =
        std::abs(get_sums_below(coordinate).load / total_load - expected_share) +
        border_load_cost * (end.load - start.load) / total_load +
        (end.crowd_point_count > start.crowd_point_count ? crowd_cost : 0) +
        shape_cost * (std::abs(length_share - expected_share) + (is_shorter_axis ? 1 : 0));
    if (cost < best.cost) best = {cost, axis, static_cast<std::int32_t>(coordinate)};
  }
  return best;
}

void split_area(std::span<LoadPoint> points, const Rectangle& area, std::size_t district_count,
                std::vector<Rectangle>& areas) {
  if (district_count == 1) return areas.push_back(area);
  const std::size_t lower_count = district_count / 2;
  const double share = static_cast<double>(lower_count) / static_cast<double>(district_count);
  const Border border = std::ranges::min({find_best_border(points, area, x_axis, share),
                                          find_best_border(points, area, y_axis, share)},
                                         {}, &Border::cost);
  if (std::isinf(border.cost)) return;
  Rectangle lower = area;
  Rectangle upper = area;
  lower.*border.axis.max_edge = upper.*border.axis.min_edge = border.coordinate;
  const auto middle = std::partition(points.begin(), points.end(), [&](const LoadPoint& point) {
    return point.position.*border.axis.coordinate < border.coordinate;
  });
  split_area({points.begin(), middle}, lower, lower_count, areas);
  split_area({middle, points.end()}, upper, district_count - lower_count, areas);
}

}  // namespace

std::vector<Rectangle> plan_districts(const ObjectStore& store, const Rectangle& bounds,
                                      std::size_t district_count) {
  std::vector<LoadPoint> points = collect_load_points(store);
  mark_crowds(points);
  std::vector<Rectangle> areas;
  split_area(points, bounds, district_count, areas);
  if (areas.size() != district_count) {
    throw std::runtime_error(
        fmt::format("the world's bounds are too small for {} districts", district_count));
  }
  for (Rectangle& area : areas) {
    for (const auto edge :
         {&Rectangle::min_x, &Rectangle::min_y, &Rectangle::max_x, &Rectangle::max_y}) {
      if (area.*edge == bounds.*edge) area.*edge = whole_area.*edge;
    }
  }
  return areas;
}

}  // namespace nimbara
