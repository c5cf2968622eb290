// The properties of an Object.
#include <fmt/core.h>

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/actions/doors.h"
#include "game/actions/health.h"
#include "game/actions/privileged_actions.h"
#include "game/actions/users.h"
#include "game/items/stacks.h"
#include "game/transaction/objects.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "script/bindings/api.h"
#include "script/bindings/source_checks.h"

namespace nimbara::script {
namespace {

constexpr const char* fields_type_name = "Fields";
// By proto::Kind.
constexpr std::string_view kind_names[] = {"unknown", "character", "npc_pedestrian", "npc_vehicle",
                                           "vehicle", "door",      "shop",           "container",
                                           "item",    "prop",      "account",        "record"};
static_assert(std::size(kind_names) == proto::Kind_ARRAYSIZE);

void push_strings(lua_State* state, const google::protobuf::RepeatedPtrField<std::string>& texts) {
  lua_createtable(state, texts.size(), 0);
  for (lua_Integer index = 0; const std::string& text : texts) {
    push_string(state, text);
    lua_rawseti(state, -2, ++index);
  }
}

void push_fields(lua_State* state, ObjectId id) {
  *static_cast<ObjectId*>(lua_newuserdatauv(state, sizeof(ObjectId), 0)) = id;
  luaL_setmetatable(state, fields_type_name);
}

// Both return false for a name that is not theirs.
bool push_public_property(lua_State* state, const Object& object, std::string_view name) {
  const proto::PublicState public_state = game::get_public_state(*object.data);
  const bool has_health = game::has_health(game::get_kind(object));
  if (name == "name") {
    push_string(state, public_state.name());
  } else if (name == "price") {
    lua_pushinteger(state, public_state.price());
  } else if (name == "parent") {
    push_object(state,
                game::has_stale_parent(object) ? ObjectId{} : ObjectId{public_state.parent()});
  } else if (name == "riders") {
    push_objects(state, public_state.riders());
  } else if (name == "is_open") {
    lua_pushboolean(state, public_state.is_open());
  } else if (name == "is_locked") {
    lua_pushboolean(state, public_state.is_locked());
  } else if (name == "is_frozen") {
    lua_pushboolean(state, public_state.is_frozen());
  } else if (name == "lock_name") {
    push_string(state, public_state.lock_name());
  } else if (name == "destination") {
    public_state.has_destination() ? push_position(state, from_proto(public_state.destination()))
                                   : lua_pushnil(state);
  } else if (name == "health") {
    lua_pushinteger(state, has_health ? game::get_health(public_state) : 0);
  } else if (name == "max_health") {
    lua_pushinteger(state, has_health ? game::get_max_health(public_state) : 0);
  } else {
    return false;
  }
  return true;
}

bool push_property(lua_State* state, const ObjectStore& store, const Object& object,
                   std::string_view name) {
  const bool is_character = game::get_kind(object) == proto::KIND_PLAYER_CHARACTER;
  if (name == "fields") {
    push_fields(state, object.id);
  } else if (name == "balance") {
    lua_pushinteger(state, object.data->balance());
  } else if (name == "kind") {
    push_string(state, get_kind_name(game::get_kind(object)));
  } else if (name == "type") {
    const std::string type_name = game::get_type_name(object);
    type_name.empty() ? lua_pushnil(state) : push_string(state, type_name);
  } else if (name == "position") {
    object.has_pose ? push_position(state, Invocation::get(state).read_root_coordinates(object))
                    : lua_pushnil(state);
  } else if (name == "quantity") {
    lua_pushinteger(state, object.is_root() ? 0 : game::get_unit_count(object));
  } else if (name == "holder") {
    push_object(state, object.holder);
  } else if (name == "items") {
    push_objects(state, store.get_held_ids(object.id));
  } else if (name == "account") {
    const auto key = is_character ? parse_account_key(object.data->unique_key()) : std::nullopt;
    key ? push_string(state, key->account) : lua_pushnil(state);
  } else if (name == "character_number") {
    const auto key = is_character ? parse_account_key(object.data->unique_key()) : std::nullopt;
    key ? lua_pushinteger(state, key->character_number) : lua_pushnil(state);
  } else if (name == "is_deleted") {
    lua_pushboolean(state, game::is_deleted(game::get_controller_state(*object.data).user()));
  } else if (name == "is_online") {
    lua_pushboolean(state, is_character && object.layers != 0);
  } else if (name == "is_muted") {
    const proto::VoiceSettings settings = game::get_controller_state(*object.data).voice();
    lua_pushboolean(state, settings.is_muted() || settings.is_muted_by_staff());
  } else if (name == "channels") {
    push_strings(state, game::get_controller_state(*object.data).channels());
  } else if (name == "zones") {
    // Its owner may have yet to convert what an earlier release saved.
    const proto::ServerState saved = game::get_server_state(*object.data);
    push_strings(state, saved.has_presence() ? saved.presence().zones() : saved.script().zones());
  } else {
    return push_public_property(state, object, name);
  }
  return true;
}

int get_property(lua_State* state, Invocation& invocation) {
  const ObjectId id = read_object_id(state, 1);
  const std::string_view name = get_string(state, 2);
  if (name == "id") {
    lua_pushinteger(state, static_cast<lua_Integer>(to_number(id)));
  } else if (name == "is_accessible") {
    lua_pushboolean(state, invocation.find_object(id) != nullptr);
  } else if (name == "exists") {
    // A pcall around an ownership check would otherwise take the error for a missing object.
    Sandbox::get(state).abort(renamed_property_message);
  } else if (!push_property(state, invocation.get_transaction().get_store(),
                            invocation.get_object(id), name)) {
    raise_error(
        state,
        fmt::format("an Object has no property '{0}'; a custom field is `fields.{0}`", name));
  }
  invocation.get_digest().add_lua_elements(state, -1);
  return 1;
}

bool read_boolean(lua_State* state, int index) {
  luaL_checktype(state, index, LUA_TBOOLEAN);
  return lua_toboolean(state, index) != 0;
}

int set_property(lua_State* state, Invocation& invocation) {
  const Object object = invocation.read_object(1);
  const std::string_view name = get_string(state, 2);
  invocation.require_writable(object.id);
  if (name == "is_locked") {
    game::set_locked(invocation.get_transaction(), object.id, read_boolean(state, 3));
    return 0;
  }
  if (name == "destination") {
    game::set_portal_destination(
        invocation.get_transaction(), object,
        lua_isnil(state, 3) ? std::nullopt : std::optional(read_destination(state, 3)));
    return 0;
  }
  proto::PublicState public_state = game::get_public_state(*object.data);
  if (name == "name") {
    public_state.set_name(read_text(state, 3, game::max_name_byte_count));
    invocation.get_assignments().emplace_back(object.id, nullptr);
  } else if (name == "lock_name") {
    public_state.set_lock_name(read_text(state, 3, game::max_name_byte_count));
  } else if (name == "price") {
    static_cast<void>(read_number(state, 3, "price", 0, game::max_cash_amount));
    public_state.set_price(luaL_checkinteger(state, 3));
  } else if (name == "is_open") {
    public_state.set_is_open(read_boolean(state, 3));
  } else if (name == "is_frozen") {
    public_state.set_is_frozen(read_boolean(state, 3));
  } else {
    raise_error(state, fmt::format("an Object has no writable property '{}'", name));
  }
  invocation.get_transaction().set_state(object.id, public_state);
  return 0;
}

int format_object(lua_State* state) {
  push_string(state, fmt::format("Object {}", to_number(read_object_id(state, 1))));
  return 1;
}

ObjectId read_fields_owner(lua_State* state) {
  return *static_cast<ObjectId*>(luaL_checkudata(state, 1, fields_type_name));
}

int get_custom_field(lua_State* state, Invocation& invocation) {
  invocation.push_field(read_fields_owner(state), std::string(get_string(state, 2)));
  return 1;
}

int set_custom_field(lua_State* state, Invocation& invocation) {
  invocation.write_field(read_fields_owner(state), std::string(get_string(state, 2)), 3);
  return 0;
}

}  // namespace

void open_object_properties(lua_State* state) {
  const luaL_Reg field_methods[] = {
      {"__index", bind<get_custom_field>}, {"__newindex", bind<set_custom_field>}, {}};
  luaL_newmetatable(state, fields_type_name);
  luaL_setfuncs(state, field_methods, 0);
  const luaL_Reg object_methods[] = {{"__index", bind<get_property>},
                                     {"__newindex", bind<set_property>},
                                     {"__tostring", format_object},
                                     {}};
  lua_pushlightuserdata(state, nullptr);
  luaL_newmetatable(state, "Object");
  luaL_setfuncs(state, object_methods, 0);
  lua_setmetatable(state, -2);
  lua_pop(state, 2);
}

std::string_view get_kind_name(proto::Kind kind) { return kind_names[kind]; }

proto::Kind parse_kind(std::string_view name) {
  return game::to_kind(
      static_cast<std::uint32_t>(std::ranges::find(kind_names, name) - kind_names));
}

}  // namespace nimbara::script
