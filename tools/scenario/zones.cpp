#include "tools/scenario/zones.h"

#include <limits>
#include <numbers>

#include "tools/scenario/points.h"

namespace nimbara::bench {
namespace {

constexpr int max_draw_count = 200;
constexpr double edge_margin_m = 1;

}  // namespace

std::vector<Circle> make_circles(const Zone& zone, const Scenario& scenario) {
  if (zone.generated_count == 0) return {{zone.center_m, zone.radius_m}};
  RandomStream random(scenario.seed, "zone:" + zone.name);
  const City& city = scenario.city;
  std::vector<Circle> circles;
  int failure_count = 0;
  while (std::ssize(circles) < zone.generated_count && failure_count++ < max_draw_count * 10) {
    const double radius_m = random.draw_uniform(zone.radius_range_m);
    if (2 * radius_m > std::min(city.width_m, city.height_m)) continue;
    const Point center{random.draw_uniform({radius_m, city.width_m - radius_m}),
                       random.draw_uniform({radius_m, city.height_m - radius_m})};
    const auto overlaps = [&](const Circle& other) {
      return get_length(other.center - center) < other.radius_m + radius_m;
    };
    if (std::ranges::any_of(circles, overlaps)) continue;
    circles.push_back({center, radius_m});
    failure_count = 0;
  }
  return circles;
}

ZoneMap::ZoneMap(const Scenario& scenario) : city_(scenario.city) {
  for (const Zone& zone : scenario.zones) {
    std::vector<Circle> circles = make_circles(zone, scenario);
    if (zone.excludes_players) {
      excluded_circles_.insert(excluded_circles_.end(), circles.begin(), circles.end());
    }
    ResolvedZone& resolved = zones_[zone.name];
    resolved.zipf_exponent = zone.zipf_exponent;
    resolved.rankings[-std::numeric_limits<double>::infinity()] = circles;
    RandomStream random(scenario.seed, "ranks:" + zone.name);
    for (const double time_s : zone.rerank_at_s) {
      random.shuffle_elements(circles);
      resolved.rankings[time_s] = circles;
    }
  }
}

bool ZoneMap::contains(const std::string& zone, Point point) const {
  if (zone == city_zone_name) return true;
  return std::ranges::any_of(zones_.at(zone).rankings.begin()->second, [&](const Circle& circle) {
    return get_length(point - circle.center) <= circle.radius_m;
  });
}

Area ZoneMap::draw_area(const std::string& zone, double time_s, RandomStream& random) const {
  if (zone == city_zone_name) return std::nullopt;
  const ResolvedZone& resolved = zones_.at(zone);
  const std::vector<Circle>& circles = std::prev(resolved.rankings.upper_bound(time_s))->second;
  return circles[random.draw_zipf_rank(circles.size(), resolved.zipf_exponent)];
}

Point ZoneMap::draw_point(const Area& area, RandomStream& random) const {
  if (!area) {
    return clamp_to_city(
        {random.draw_uniform({0, city_.width_m}), random.draw_uniform({0, city_.height_m})});
  }
  for (int draw_count = 0; draw_count < max_draw_count; ++draw_count) {
    const double distance_m = area->radius_m * std::sqrt(random.draw_uniform({0, 1}));
    const double angle = random.draw_uniform({0, 2 * std::numbers::pi});
    const Point point = area->center + Point{std::cos(angle), std::sin(angle)} * distance_m;
    if (get_length(clamp_to_city(point) - point) == 0) return point;
  }
  return clamp_to_city(area->center);
}

Point ZoneMap::draw_player_point(const Area& area, std::optional<Point> origin,
                                 RandomStream& random) const {
  for (int draw_count = 0; draw_count < max_draw_count; ++draw_count) {
    const Point point = draw_point(area, random);
    if (!crosses_excluded_zone(origin.value_or(point), point)) return point;
  }
  return draw_point(area, random);
}

bool ZoneMap::is_player_point(const Area& area, Point origin, Point point) const {
  return (!area || get_length(point - area->center) <= area->radius_m) &&
         get_length(clamp_to_city(point) - point) == 0 && !crosses_excluded_zone(origin, point);
}

bool ZoneMap::crosses_excluded_zone(Point start, Point end) const {
  return std::ranges::any_of(excluded_circles_, [&](const Circle& circle) {
    return get_segment_distance(circle.center, start, end) <= circle.radius_m;
  });
}

Point ZoneMap::clamp_to_city(Point point) const {
  return {std::clamp(point.x, edge_margin_m, city_.width_m - edge_margin_m),
          std::clamp(point.y, edge_margin_m, city_.height_m - edge_margin_m)};
}

Point ZoneMap::clip_segment(Point start, Point end) const {
  const Point offset = end - start;
  const Point clamped_offset = clamp_to_city(end) - start;
  double fraction = 1;
  if (offset.x != 0) fraction = std::min(fraction, clamped_offset.x / offset.x);
  if (offset.y != 0) fraction = std::min(fraction, clamped_offset.y / offset.y);
  return start + offset * std::max(fraction, 0.0);
}

}  // namespace nimbara::bench
