// The areas of a scenario's zones.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/scenario/random_stream.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

struct Circle {
  Point center;
  double radius_m = 0;
};

// Returns the zone's circles; fewer than generated_count if no more fit into the city.
[[nodiscard]] std::vector<Circle> make_circles(const Zone& zone, const Scenario& scenario);

// One circle of a zone, or the whole city if it has no value.
using Area = std::optional<Circle>;

// Zone names must be "city" or names in the scenario.
class ZoneMap {
 public:
  explicit ZoneMap(const Scenario& scenario);

  [[nodiscard]] bool contains(const std::string& zone, Point point) const;
  // Returns the zone's circle; for a generated zone, one drawn by its Zipf rank at `time_s`.
  [[nodiscard]] Area draw_area(const std::string& zone, double time_s, RandomStream& random) const;
  // Returns a uniform point of the part of `area` that is in the city.
  [[nodiscard]] Point draw_point(const Area& area, RandomStream& random) const;
  // Like draw_point, but outside the zones with excludes_players and, if `origin` is present,
  // reachable from it in a straight line that avoids them. Falls back to any point of `area`.
  [[nodiscard]] Point draw_player_point(const Area& area, std::optional<Point> origin,
                                        RandomStream& random) const;
  // Returns whether draw_player_point may return `point` without its fallback.
  [[nodiscard]] bool is_player_point(const Area& area, Point origin, Point point) const;
  // Returns the nearest point that keeps a small margin from the city's edges.
  [[nodiscard]] Point clamp_to_city(Point point) const;
  // Returns the last point on the way from `start` to `end` that keeps that margin.
  [[nodiscard]] Point clip_segment(Point start, Point end) const;

 private:
  struct ResolvedZone {
    double zipf_exponent = 0;
    std::map<double, std::vector<Circle>> rankings;  // By start time; the first is at -infinity.
  };

  [[nodiscard]] bool crosses_excluded_zone(Point start, Point end) const;

  City city_;
  std::map<std::string, ResolvedZone> zones_;
  std::vector<Circle> excluded_circles_;
};

}  // namespace nimbara::bench
