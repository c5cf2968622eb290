// Rays and paths in the static geometry.
#include <fmt/core.h>

#include "game/actions/privileged_actions.h"
#include "game/space/obstacle_map.h"
#include "game/space/raycast.h"
#include "game/transaction/objects.h"
#include "level/path_finder.h"
#include "protocol/codec/conversions.h"
#include "script/bindings/api.h"

namespace nimbara::script {
namespace {

constexpr double max_ray_length_m = 2'000;
constexpr int default_node_budget = 8'192;
constexpr int max_node_budget = 32'768;
// In instructions (journal/level-geometry-library.md).
constexpr std::int64_t query_cost = 200;
constexpr std::int64_t shape_test_cost = 20;
constexpr std::int64_t search_node_cost = 20;

const game::Terrain& get_terrain(lua_State* state, Invocation& invocation) {
  const game::ObstacleMap* obstacles = invocation.get_transaction().get_obstacles();
  if (obstacles == nullptr) raise_error(state, "this handler has no access to the geometry");
  return obstacles->get_terrain();
}

void charge_query(lua_State* state, std::size_t test_count, int search_node_count = 0) {
  Sandbox::get(state).consume_instructions(query_cost +
                                           shape_test_cost * static_cast<std::int64_t>(test_count) +
                                           search_node_cost * search_node_count);
}

// A table without `instance` is in the instance of `start`.
Vector3 read_end_position(lua_State* state, int index, const Pose& start) {
  const Pose end = read_pose(state, index);
  bool has_instance = true;
  if (lua_istable(state, index)) {
    has_instance = lua_getfield(state, index, "instance") != LUA_TNIL;
    lua_pop(state, 1);
  }
  if (has_instance && end.instance != start.instance) {
    raise_error(state, fmt::format("the positions are in the instances {} and {}; expected one",
                                   to_number(start.instance), to_number(end.instance)));
  }
  return end.position;
}

int cast_ray(lua_State* state, Invocation& invocation) {
  const Pose start = read_pose(state, 1);
  const Vector3 end = read_end_position(state, 2, start);
  const double length_m = to_meters(get_distance(start.position, end));
  if (length_m > max_ray_length_m) {
    raise_error(state, fmt::format("the ray is {:.0f} m long; the limit is {} m", length_m,
                                   max_ray_length_m));
  }
  std::size_t test_count = 0;
  const auto hit = game::cast_ray(get_terrain(state, invocation), start, end, test_count);
  charge_query(state, test_count);
  if (!hit) {
    lua_pushnil(state);
    return 1;
  }
  lua_createtable(state, 0, 3);
  push_position(state, {start.instance, hit->position});
  lua_setfield(state, -2, "position");
  lua_pushnumber(state, hit->fraction * length_m);
  lua_setfield(state, -2, "distance");
  lua_createtable(state, 0, 3);
  for (std::size_t axis = 0; const char* name : {"x", "y", "z"}) {
    lua_pushnumber(state, hit->normal[axis++]);
    lua_setfield(state, -2, name);
  }
  lua_setfield(state, -2, "normal");
  return 1;
}

int get_ground_height(lua_State* state, Invocation& invocation) {
  const Pose pose = read_pose(state, 1);
  std::size_t test_count = 0;
  const std::int32_t height =
      game::find_ground_height(get_terrain(state, invocation), pose, test_count);
  charge_query(state, test_count);
  lua_pushnumber(state, to_meters(height));
  return 1;
}

struct Path {
  std::vector<Vector3> waypoints;
  std::string_view failure;  // A PathFailure of sdk/lua/nimbara.lua; empty if a path exists.
};

std::string_view get_failure_name(level::PathStatus status) {
  switch (status) {
    case level::PathStatus::start_not_walkable:
      return "start_not_walkable";
    case level::PathStatus::destination_not_walkable:
      return "destination_not_walkable";
    case level::PathStatus::unreachable:
      return "unreachable";
    case level::PathStatus::search_limit_exceeded:
      return "search_limit_exceeded";
    case level::PathStatus::too_long:
      return "too_long";
    case level::PathStatus::found:
      break;
  }
  return {};
}

// Reads the destination at `index`, and the PathOptions after it.
Path search_path(lua_State* state, Invocation& invocation, const Pose& start, int index) {
  lua_settop(state, index + 1);
  const Vector3 destination = read_end_position(state, index, start);
  const int option = push_options(state, index + 1, {"max_node_count"});
  const int node_budget =
      lua_isnil(state, option)
          ? default_node_budget
          : static_cast<int>(read_number(state, option, "max_node_count", 1, max_node_budget));
  const game::Terrain& terrain = get_terrain(state, invocation);
  const level::LoadedLevel* level = terrain.find_level(start.instance);
  if (level == nullptr || level->path_finder == nullptr) return {.failure = "no_navmesh"};
  level::PathResult result =
      level->path_finder->find_path(start.position, destination, node_budget);
  charge_query(state, result.test_count, result.search_node_count);
  if (result.corners.size() > game::max_waypoint_count) result = {level::PathStatus::too_long};
  // The path finder's own test of the way to the first corner has no buildings.
  if (!result.corners.empty() &&
      !terrain.is_path_clear_of_boxes(
          start, terrain.clamp_position(start.instance, result.corners.front()) - start.position)) {
    result = {level::PathStatus::start_not_walkable};
  }
  for (Vector3& corner : result.corners) corner = terrain.clamp_position(start.instance, corner);
  return {std::move(result.corners), get_failure_name(result.status)};
}

int find_path(lua_State* state, Invocation& invocation) {
  const Pose start = read_pose(state, 1);
  const Path path = search_path(state, invocation, start, 2);
  if (!path.failure.empty()) {
    lua_pushnil(state);
    push_string(state, path.failure);
    return 2;
  }
  lua_createtable(state, static_cast<int>(path.waypoints.size()), 0);
  for (lua_Integer count = 0; const Vector3& waypoint : path.waypoints) {
    push_position(state, {start.instance, waypoint});
    lua_rawseti(state, -2, ++count);
  }
  return 1;
}

int set_destination(lua_State* state, Invocation& invocation) {
  constexpr double mm_per_m = 1'000;
  proto::Route route;
  route.set_speed_mm_per_s(std::lround(
      mm_per_m * read_number(state, 2, "speed", 0, game::max_driving_speed_mm_per_s / mm_per_m)));
  route.set_is_navmesh_path(true);
  const Object npc = invocation.read_root(1);
  game::require(game::is_npc(game::get_kind(npc)), proto::RESULT_WRONG_KIND);
  const Path path = search_path(state, invocation, read_pose(state, 1), 3);
  lua_pushboolean(state, static_cast<int>(path.failure.empty()));
  if (!path.failure.empty()) {
    push_string(state, path.failure);
    return 2;
  }
  for (const Vector3& waypoint : path.waypoints) *route.add_waypoints() = to_proto(waypoint);
  game::set_route(invocation.get_transaction(), npc, route);
  return 1;
}

}  // namespace

void open_level_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"raycast", bind<cast_ray>},
      {"get_ground_height", bind<get_ground_height>},
      {"find_path", bind<find_path>},
      {"set_destination", bind<set_destination>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
