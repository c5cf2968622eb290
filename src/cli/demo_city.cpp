#include "cli/demo_city.h"

#include <algorithm>
#include <array>
#include <random>

#include "cli/demo_park.h"
#include "cli/demo_plaza.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "tools/world/demo_scenario.h"
#include "tools/world/world_generator.h"

namespace nimbara::cli {
namespace {

constexpr double block_width_m = 100;
constexpr double min_setback_m = 9;  // From the edge of the block, which is a street's center.
constexpr double max_setback_m = 26;
constexpr double park_probability = 0.15;
constexpr int lot_count_per_side = 3;  // Applies to a block in the old town.
constexpr double lane_offset_m = 2;
constexpr int max_leg_block_count = 8;
constexpr int street_waypoint_count = 96;  // About an hour of driving; then the vehicle wanders.
constexpr std::int32_t wall_clearance = quanta_per_meter;

constexpr std::array given_names{"Ada",  "Bruno", "Cleo", "Dev",  "Elif", "Femi", "Gus",
                                 "Hana", "Ivo",   "Juno", "Kai",  "Lena", "Milo", "Noor",
                                 "Otto", "Pia",   "Remy", "Sana", "Teo",  "Uma",  "Vik"};
constexpr std::array shop_names{"Bakery",   "Books", "Café",    "Flowers",
                                "Hardware", "Kiosk", "Pawnshop"};
constexpr std::array item_names{"Apple", "Book",  "Camera", "Compass",  "Flowers", "Guitar",
                                "Hat",   "Radio", "Ring",   "Umbrella", "Watch",   "Wrench"};

double draw_uniform(std::mt19937_64& generator, double min, double max) {
  return std::uniform_real_distribution(min, max)(generator);
}

bool overlaps_zone(const bench::Scenario& scenario, const std::string& name, bench::Point point) {
  const bench::Zone& zone = *std::ranges::find(scenario.zones, name, &bench::Zone::name);
  return std::hypot(point.x - zone.center_m.x, point.y - zone.center_m.y) <= zone.radius_m;
}

bool is_in_park(Vector3 position) { return from_proto(to_rectangle(park_area)).contains(position); }

// Small buildings around a courtyard, with alleys between them.
void add_lots(bench::Point center, std::mt19937_64& generator, proto::WorldDefinition& definition) {
  const double half_width_m = block_width_m / 2 - min_setback_m;
  const double lot_width_m = 2 * half_width_m / lot_count_per_side;
  const auto draw_edges_m = [&](double center_m, int lot) {
    const double min_m = center_m - half_width_m + lot * lot_width_m;
    const double min_gap_m = lot == 0 ? 0 : draw_uniform(generator, 1, 3);
    const double max_gap_m = lot == lot_count_per_side - 1 ? 0 : draw_uniform(generator, 1, 3);
    return std::pair(min_m + min_gap_m, min_m + lot_width_m - max_gap_m);
  };
  for (int index = 0; index < lot_count_per_side * lot_count_per_side; ++index) {
    const auto [row, column] = std::div(index, lot_count_per_side);
    if (row == 1 && column == 1) continue;
    const auto [min_x, max_x] = draw_edges_m(center.x, column);
    const auto [min_y, max_y] = draw_edges_m(center.y, row);
    add_building(definition, {min_x, min_y, max_x, max_y}, draw_uniform(generator, 7, 28));
  }
}

void add_blocks(const bench::Scenario& scenario, std::mt19937_64& generator,
                proto::WorldDefinition& definition) {
  const auto draw_extent_m = [&] {
    return block_width_m / 2 - draw_uniform(generator, min_setback_m, max_setback_m);
  };
  const auto column_count = static_cast<int>(scenario.city.width_m / block_width_m);
  const auto row_count = static_cast<int>(scenario.city.height_m / block_width_m);
  for (int index = 0; index < column_count * row_count; ++index) {
    const auto [row, column] = std::div(index, column_count);
    const bench::Point center{(column + 0.5) * block_width_m, (row + 0.5) * block_width_m};
    if (overlaps_zone(scenario, "plaza", center) || overlaps_zone(scenario, "harbor", center) ||
        is_in_park(make_pose(center.x, center.y).position)) {
      continue;
    }
    if (overlaps_zone(scenario, "old_town", center)) {
      add_lots(center, generator, definition);
    } else if (!std::bernoulli_distribution(park_probability)(generator)) {
      const AreaInMeters area{center.x - draw_extent_m(), center.y - draw_extent_m(),
                              center.x + draw_extent_m(), center.y + draw_extent_m()};
      add_building(definition, area, draw_uniform(generator, 8, 60));
    }
  }
}

// Starts the vehicle at a crossing, and gives it a random path that keeps to the right-hand lane.
void route_along_streets(const bench::City& city, std::mt19937_64& generator,
                         proto::Object& vehicle) {
  proto::ServerState state = game::get_server_state(vehicle.data());
  const std::array block_counts{static_cast<int>(city.width_m / block_width_m),
                                static_cast<int>(city.height_m / block_width_m)};
  const Vector3 start = from_proto(vehicle.pose().position());
  std::array crossing{static_cast<int>(to_meters(start.x) / block_width_m),
                      static_cast<int>(to_meters(start.y) / block_width_m)};
  for (const int axis : {0, 1}) crossing[axis] = std::max(1, crossing[axis]);
  std::array<double, 2> lane_offsets_m{};
  for (int index = 0; index < street_waypoint_count; ++index) {
    const int axis = index % 2;
    int next = std::uniform_int_distribution(
        std::max(1, crossing[axis] - max_leg_block_count),
        std::min(block_counts[axis] - 2, crossing[axis] + max_leg_block_count))(generator);
    if (next >= crossing[axis]) ++next;
    const bool is_offset_positive = (next > crossing[axis]) == (axis == 1);
    lane_offsets_m[1 - axis] = is_offset_positive ? lane_offset_m : -lane_offset_m;
    *state.mutable_route()->add_waypoints() =
        to_proto(Vector3{to_quanta(crossing[0] * block_width_m + lane_offsets_m[0]),
                         to_quanta(crossing[1] * block_width_m + lane_offsets_m[1])});
    crossing[axis] = next;
  }
  *vehicle.mutable_pose()->mutable_position() = state.route().waypoints(0);
  vehicle.mutable_data()->set_server_state(state.SerializeAsString());
}

void assign_name(proto::Object& object) {
  proto::PublicState state = game::get_public_state(object.data());
  const std::uint64_t id = object.id();
  const proto::Kind kind = game::to_kind(object.data().kind());
  if (kind == proto::KIND_PLAYER_CHARACTER) state.set_name(given_names[id % given_names.size()]);
  if (kind == proto::KIND_SHOP) state.set_name(shop_names[id % shop_names.size()]);
  if (kind == proto::KIND_ITEM) state.set_name(item_names[id % item_names.size()]);
  object.mutable_data()->set_public_state(state.SerializeAsString());
}

// Moves a position that is inside a building to the outside of the nearest wall, and one in the
// park, where the level may cover it, to the sidewalk in the north.
void move_outdoors(const proto::WorldDefinition& definition, proto::Pose& pose) {
  const Vector3 position = from_proto(pose.position());
  if (is_in_park(position))
    return pose.mutable_position()->set_y(to_quanta(park_area.max_y) + wall_clearance);
  for (const proto::Building& building : definition.buildings()) {
    const Rectangle footprint = from_proto(building.footprint());
    if (!footprint.contains(position)) continue;
    const std::array exits{Vector3{footprint.min_x - wall_clearance, position.y},
                           Vector3{footprint.max_x + wall_clearance, position.y},
                           Vector3{position.x, footprint.min_y - wall_clearance},
                           Vector3{position.x, footprint.max_y + wall_clearance}};
    *pose.mutable_position() = to_proto(
        std::ranges::min(exits, {}, [&](Vector3 exit) { return get_distance(position, exit); }));
    return;
  }
}

}  // namespace

proto::CreateWorld generate_demo_city(std::uint64_t seed) {
  bench::Scenario scenario = bench::make_demo_scenario();
  scenario.seed = seed;
  proto::CreateWorld world = bench::generate_world(scenario).world;
  std::mt19937_64 generator(seed);
  add_blocks(scenario, generator, *world.mutable_definition());
  add_plaza_buildings(*world.mutable_definition());
  for (proto::Object& object : *world.mutable_objects()) {
    assign_name(object);
    if (object.data().kind() == proto::KIND_NPC_VEHICLE) {
      route_along_streets(scenario.city, generator, object);
    } else if (object.has_pose()) {
      move_outdoors(world.definition(), *object.mutable_pose());
    }
  }
  furnish_plaza(world);
  add_park(world);
  return world;
}

}  // namespace nimbara::cli
