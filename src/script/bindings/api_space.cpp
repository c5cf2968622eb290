// Positions, and the functions that take them.
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <set>

#include "game/actions/privileged_actions.h"
#include "game/space/motion.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "script/bindings/api.h"
#include "script/sandbox/freezing.h"

namespace nimbara::script {
namespace {

constexpr double max_coordinate_m = 500'000;
constexpr double max_angle_degrees = 1e6;
constexpr double heading_units_per_degree = 65'536 / 360.0;
// Independent of the number of objects that the node happens to hold.
constexpr std::int64_t nearby_search_cost = 20'000;

Object read_positioned_root(lua_State* state, int index) {
  Invocation& invocation = Invocation::get(state);
  Object root = invocation.get_transaction().get_store().get_root(invocation.read_object(index));
  game::require(root.has_pose, proto::RESULT_WRONG_KIND);
  return root;
}

int measure_distance(lua_State* state, Invocation& /*invocation*/) {
  const Pose first = read_pose(state, 1);
  lua_pushnumber(state, get_distance_m(first, read_pose(state, 2)));
  return 1;
}

// Removes the offsets between linked characters in the group of `anchor`, which does not move.
// Players choose these offsets, which could lead through a wall. The dependents of a moved member
// get its position too, so that the group can't become wider than max_group_width.
void gather_carried_characters(game::Transaction& transaction, ObjectId anchor) {
  std::set<ObjectId> visited_ids{anchor};
  std::vector<Object> pending_members{transaction.get_object(anchor)};  // With their former poses.
  while (!pending_members.empty()) {
    const Object member = std::move(pending_members.back());
    pending_members.pop_back();
    const Vector3 position = transaction.get_object(member.id).pose.position;
    for (const std::uint64_t link : member.data->links()) {
      if (!visited_ids.insert(ObjectId{link}).second) continue;
      const Object& linked = pending_members.emplace_back(transaction.get_object(ObjectId{link}));
      const bool are_characters = game::get_kind(member) == proto::KIND_PLAYER_CHARACTER &&
                                  game::get_kind(linked) == proto::KIND_PLAYER_CHARACTER;
      Pose pose = linked.pose;
      if (are_characters || position != member.pose.position) pose.position = position;
      if (pose != linked.pose) game::reposition_root(transaction, linked.id, pose);
    }
  }
}

int teleport(lua_State* state, Invocation& invocation) {
  const Pose destination = read_destination(state, 2);
  const Object object = invocation.read_root(1);
  game::require(object.has_pose, proto::RESULT_WRONG_KIND);
  game::require_instance(invocation.get_transaction(), destination.instance, object.id);
  gather_carried_characters(invocation.get_transaction(), object.id);
  game::teleport(invocation.get_transaction(), object, destination);
  const ObjectStore& store = invocation.get_transaction().get_store();
  invocation.get_replay_offsets().record_placement(store.collect_group(store.get(object.id)));
  return 0;
}

int set_route(lua_State* state, Invocation& invocation) {
  constexpr double mm_per_m = 1'000;
  proto::Route route;
  route.set_speed_mm_per_s(std::lround(
      mm_per_m * read_number(state, 2, "speed", 0, game::max_driving_speed_mm_per_s / mm_per_m)));
  luaL_checktype(state, 3, LUA_TTABLE);
  for (; lua_geti(state, 3, route.waypoints_size() + 1) != LUA_TNIL; lua_pop(state, 1)) {
    game::require_within_limit(route.waypoints_size() < static_cast<int>(game::max_waypoint_count),
                               "a route exceeds the limit of {} waypoints",
                               game::max_waypoint_count);
    *route.add_waypoints() = to_proto(read_pose(state, lua_gettop(state)).position);
  }
  game::set_route(invocation.get_transaction(), invocation.read_root(1), route);
  return 0;
}

bool has_fields_of_other_version(const game::Content& content, const Object& object) {
  const proto::TypeDefinition* type = content.find_type(object);
  return type != nullptr && object.data->state_version() != type->version() &&
         std::ranges::count(type->fields(), proto::FieldDefinition::VISIBILITY_PUBLIC,
                            &proto::FieldDefinition::visibility) > 0;
}

// Omits the objects that the handler has created. The partition's own objects are newer than their
// ghosts.
std::vector<Object> copy_nearby_objects(Invocation& invocation, const Search& search) {
  std::optional<std::vector<Object>> objects =
      invocation.get_host().request_ghosts(search, invocation.get_parties());
  if (!objects) invocation.wait_for_rerun();
  const game::Transaction& transaction = invocation.get_transaction();
  const ObjectStore& store = transaction.get_store();
  std::erase_if(*objects, [&](const Object& ghost) { return store.find(ghost.id) != nullptr; });
  std::ranges::copy_if(store.get_elements(), std::back_inserter(*objects),
                       [&](const Object& object) {
                         return search.finds_object(object) && !transaction.is_new_id(object.id);
                       });
  std::ranges::sort(*objects, {}, &Object::id);
  return std::move(*objects);
}

// Nearest first.
std::vector<Object> collect_nearby(Invocation& invocation, const Search& search) {
  ReadDigest& digest = invocation.get_digest();
  digest.add_pose(search.center);
  digest.add_number(std::bit_cast<std::uint64_t>(search.radius_m));
  digest.add_number(search.kind);
  auto objects = invocation.hold_input<std::vector<Object>>(
      search.type_name, [&] { return copy_nearby_objects(invocation, search); }, search);
  for (const Object& object : objects) {
    digest.add_number(to_number(object.id));
    digest.add_pose(object.pose);
    digest.add_bytes(object.data->public_state());
  }
  const game::Transaction& transaction = invocation.get_transaction();
  const auto& touched_objects = transaction.get_editor().get_touched_objects();
  std::erase_if(objects, [&](const Object& object) {
    return std::ranges::count(touched_objects, object.id, &TouchedObject::id) > 0;
  });
  for (const TouchedObject& touched : touched_objects) {
    const Object* object = transaction.get_store().find(touched.id);
    if (object != nullptr && search.finds_object(*object)) objects.push_back(*object);
  }
  std::ranges::sort(objects, {}, [&](const Object& object) {
    return std::pair{get_distance_m(search.center, object.pose), object.id};
  });
  return objects;
}

// The __index and the raw read hook of an entry without `fields`. Its upvalues are the object and
// its state_version.
int await_fields(lua_State* state, Invocation& invocation) {
  const bool is_raw_read = lua_gettop(state) == 0;
  if (!is_raw_read && (lua_type(state, 2) != LUA_TSTRING || get_string(state, 2) != "fields"))
    return 0;
  invocation.get_host().request_migration(
      read_object_id(state, lua_upvalueindex(1)),
      static_cast<std::uint32_t>(lua_tointeger(state, lua_upvalueindex(2))));
  invocation.wait_for_rerun();
}

void push_nearby_object(lua_State* state, const game::Content& content, const Object& object,
                        double distance_m) {
  lua_createtable(state, 0, 7);
  push_object(state, object.id);
  lua_setfield(state, -2, "object");
  push_string(state, get_kind_name(game::get_kind(object)));
  lua_setfield(state, -2, "kind");
  const std::string type_name = game::get_type_name(object);
  type_name.empty() ? lua_pushnil(state) : push_string(state, type_name);
  lua_setfield(state, -2, "type");
  push_string(state, game::get_public_state(*object.data).name());
  lua_setfield(state, -2, "name");
  push_position(state, object.pose);
  lua_setfield(state, -2, "position");
  lua_pushnumber(state, distance_m);
  lua_setfield(state, -2, "distance");

  if (has_fields_of_other_version(content, object)) {
    lua_createtable(state, 0, 2);
    push_object(state, object.id);
    lua_pushinteger(state, object.data->state_version());
    lua_pushcclosure(state, bind<await_fields>, 2);
    lua_pushvalue(state, -1);
    lua_setfield(state, -3, "__index");
    set_raw_read_hook(state);
    lua_setmetatable(state, -2);
    return;
  }
  const proto::TypeDefinition* type = content.find_type(type_name);
  lua_newtable(state);
  for (const proto::FieldDefinition& field :
       (type != nullptr ? *type : proto::TypeDefinition::default_instance()).fields()) {
    if (field.visibility() != proto::FieldDefinition::VISIBILITY_PUBLIC) continue;
    push_value(state, game::get_field(*object.data, field));
    lua_setfield(state, -2, field.name().c_str());
  }
  lua_setfield(state, -2, "fields");
}

int find_nearby(lua_State* state, Invocation& invocation) {
  Sandbox::get(state).consume_instructions(nearby_search_cost);
  const Pose center = read_pose(state, 1);
  const ObjectId origin = lua_islightuserdata(state, 1) ? read_object_id(state, 1) : ObjectId{};
  const double radius_m = read_number(state, 2, "radius", 0, max_nearby_radius_m);
  const int filter = push_options(state, 3, {"kind", "type"});
  const std::string_view kind = luaL_optstring(state, filter, "");
  const std::string_view type_name = luaL_optstring(state, filter + 1, "");
  if (!kind.empty() && parse_kind(kind) == proto::KIND_UNKNOWN)
    raise_error(state, fmt::format("'{}' is not a kind", kind));
  const std::vector<Object> objects =
      collect_nearby(invocation, {center, radius_m, parse_kind(kind), std::string(type_name)});

  game::Transaction& transaction = invocation.get_transaction();
  lua_newtable(state);
  for (lua_Integer count = 0; const Object& object : objects) {
    if (object.id == origin) continue;
    transaction.record_pose_read(object.id);
    if (const Object* present = transaction.get_store().find(object.id))
      invocation.get_replay_offsets().record_read({&object.id, 1},
                                                  present->pose.position - object.pose.position);
    push_nearby_object(state, transaction.get_content(), object,
                       get_distance_m(center, object.pose));
    lua_rawseti(state, -2, ++count);
  }
  return 1;
}

}  // namespace

InstanceId read_instance(lua_State* state, int index) {
  if (lua_isnil(state, index)) return {};
  if (lua_type(state, index) != LUA_TSTRING) {
    return InstanceId{static_cast<std::uint32_t>(
        read_number(state, index, "instance", 0, std::numeric_limits<std::uint32_t>::max()))};
  }
  const auto& instances =
      Invocation::get(state).get_transaction().get_content().get_message().instances();
  const std::string_view name = get_string(state, index);
  if (name == "city") return {};
  const auto instance = std::ranges::find(instances, name, &proto::Content::Instance::name);
  if (instance == instances.end())
    raise_error(state, fmt::format("the world has no instance '{}'", name));
  return InstanceId{instance->id()};
}

void push_position(lua_State* state, const Pose& pose) {
  lua_createtable(state, 0, 5);
  for (const auto& [name, number] : {std::pair{"x", to_meters(pose.position.x)},
                                     {"y", to_meters(pose.position.y)},
                                     {"z", to_meters(pose.position.z)},
                                     {"heading", pose.heading / heading_units_per_degree}}) {
    lua_pushnumber(state, number);
    lua_setfield(state, -2, name);
  }
  lua_pushinteger(state, to_number(pose.instance));
  lua_setfield(state, -2, "instance");
}

Pose read_destination(lua_State* state, int index) {
  const Pose pose =
      lua_islightuserdata(state, index)
          ? Invocation::get(state).read_root_coordinates(read_positioned_root(state, index))
          : read_pose(state, index);
  await_instance(state, pose.instance);
  return pose;
}

Pose read_pose(lua_State* state, int index) {
  if (lua_islightuserdata(state, index))
    return Invocation::get(state).read_root_pose(read_positioned_root(state, index));
  if (!lua_istable(state, index))
    raise_error(state, "a position must be an Object, or a table with x and y");
  const int first = push_options(state, index, {"x", "y", "z", "heading", "instance"});
  const auto read_coordinate = [&](int offset, const char* name) {
    return to_quanta(read_number(state, first + offset, name, -max_coordinate_m, max_coordinate_m));
  };
  Pose pose{read_instance(state, first + 4), {read_coordinate(0, "x"), read_coordinate(1, "y")}};
  if (!lua_isnil(state, first + 2)) pose.position.z = read_coordinate(2, "z");
  if (!lua_isnil(state, first + 3)) {
    pose.heading = static_cast<std::uint16_t>(
        std::lround(heading_units_per_degree * read_number(state, first + 3, "heading",
                                                           -max_angle_degrees, max_angle_degrees)));
  }
  lua_settop(state, first - 1);
  return pose;
}

void open_spatial_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"get_distance", bind<measure_distance>},
      {"teleport", bind<teleport>},
      {"set_route", bind<set_route>},
      {"find_nearby", bind<find_nearby>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
