#include "script/sandbox/metatables.h"

#include <fmt/core.h>

#include "script/sandbox/freezing.h"
#include "script/sandbox/metering.h"

namespace nimbara::script {
namespace {

constexpr const char* forwarder_key = "forwarder";  // In the registry.
constexpr std::int64_t forwarding_cost = 2;

// Returns false, and pushes nothing, unless the value at `index` has the shared metatable.
bool find_forwarded_metatable(lua_State* state, int index) {
  index = lua_absindex(state, index);
  if (lua_getmetatable(state, index) == 0) return false;
  luaL_getmetatable(state, forwarder_key);
  const bool is_forwarded = lua_rawequal(state, -1, -2) != 0;
  lua_pop(state, 2);
  if (!is_forwarded) return false;
  push_run_table(state, RunTable::metatables);
  lua_pushvalue(state, index);
  lua_rawget(state, -2);
  lua_remove(state, -2);
  return true;
}

// After an abort each call would raise another error, and a handler can have hundreds of thousands.
template <lua_CFunction Function>
int call_unless_aborted(lua_State* state) {
  return Sandbox::get(state).is_aborted() ? 0 : Function(state);
}

// Follows the entries `name` from the table at index 1, which lacks the key at index 2, while they
// lead to more such tables with the shared metatable. Puts the last table at index 1, and returns
// find_metafield of it.
int follow_table_chain(lua_State* state, const char* name) {
  for (const int top = lua_gettop(state);; lua_replace(state, 1)) {
    Sandbox::get(state).consume_instructions(forwarding_cost);
    const int type = find_metafield(state, 1, name);
    if (type != LUA_TTABLE || !find_forwarded_metatable(state, -1)) return type;
    lua_pushvalue(state, 2);
    const bool has_key = lua_rawget(state, top + 1) != LUA_TNIL;
    lua_settop(state, top + 1);
    if (has_key) return type;
  }
}

int forward_read(lua_State* state) {
  const int type = follow_table_chain(state, "__index");
  if (type == LUA_TNIL) return 0;
  if (type == LUA_TFUNCTION) return call_top_value(state, 1);
  lua_replace(state, 1);
  lua_gettable(state, 1);
  return 1;
}

int forward_write(lua_State* state) {
  const int type = follow_table_chain(state, "__newindex");
  if (type == LUA_TFUNCTION) return call_top_value(state, 0);
  if (type == LUA_TNIL) {
    lua_rawset(state, 1);
  } else {
    lua_replace(state, 1);
    lua_settable(state, 1);
  }
  return 0;
}

int forward_length(lua_State* state) {
  if (find_metafield(state, 1, "__len") != LUA_TNIL) return call_top_value(state, 1);
  lua_pushinteger(state, static_cast<lua_Integer>(lua_rawlen(state, 1)));
  return 1;
}

// The metamethods of a string would call the forwarder again.
bool find_operator(lua_State* state, const char* name) {
  return (lua_istable(state, 1) && find_metafield(state, 1, name) != LUA_TNIL) ||
         (lua_istable(state, 2) && find_metafield(state, 2, name) != LUA_TNIL);
}

int forward_equality(lua_State* state) {
  return find_operator(state, "__eq") ? call_top_value(state, 1) : 0;
}

// The functions below have the name of their metamethod as upvalue 1.
const char* get_metamethod_name(lua_State* state) {
  return lua_tostring(state, lua_upvalueindex(1));
}

[[noreturn]] void raise_missing_metamethod(lua_State* state) {
  Sandbox::get(state).consume_instructions(forwarding_cost);
  raise_error(state, fmt::format("attempt to use a table value without the metamethod {}",
                                 get_metamethod_name(state)));
}

int forward_method(lua_State* state) {
  if (find_metafield(state, 1, get_metamethod_name(state)) == LUA_TNIL)
    raise_missing_metamethod(state);
  return call_top_value(state, LUA_MULTRET);
}

int forward_operator(lua_State* state) {
  if (!find_operator(state, get_metamethod_name(state))) raise_missing_metamethod(state);
  return call_top_value(state, 1);
}

// Without __le, `a <= b` is `not (b < a)`, as in a Lua library built with LUA_COMPAT_5_3.
int forward_less_equal(lua_State* state) {
  if (find_operator(state, "__le")) return call_top_value(state, 1);
  lua_insert(state, 1);
  lua_pushboolean(state, lua_compare(state, 1, 2, LUA_OPLT) == 0);
  return 1;
}

// Replaces the entry `name`, unless it is nil or has `safe_type`, with a closure of `wrapper` over
// it.
void wrap_entry(lua_State* state, int index, const char* name, lua_CFunction wrapper,
                int safe_type) {
  lua_pushstring(state, name);
  lua_pushvalue(state, -1);
  const int type = lua_rawget(state, index);
  if (type == LUA_TNIL || type == safe_type) return lua_pop(state, 2);
  lua_pushcclosure(state, wrapper, 1);
  lua_rawset(state, index);
}

}  // namespace

void open_metatables(lua_State* state) {
  lua_newtable(state);
  const auto add_forwarder = [&](const char* name, lua_CFunction function) {
    lua_pushstring(state, name);
    lua_pushcclosure(state, function, 1);
    lua_setfield(state, -2, name);
  };
  for (const char* name : {"__add", "__sub", "__mul", "__div", "__mod", "__pow", "__idiv", "__band",
                           "__bor", "__bxor", "__shl", "__shr", "__concat", "__lt"}) {
    add_forwarder(name, forward_operator);
  }
  for (const char* name : {"__call", "__tostring", "__unm", "__bnot"})
    add_forwarder(name, forward_method);
  add_forwarder("__close", call_unless_aborted<forward_method>);
  add_forwarder("__eq", forward_equality);
  add_forwarder("__index", forward_read);
  add_forwarder("__le", forward_less_equal);
  add_forwarder("__len", forward_length);
  add_forwarder("__newindex", forward_write);
  lua_setfield(state, LUA_REGISTRYINDEX, forwarder_key);
}

int get_metatable(lua_State* state) {
  call_raw_read_hook(state, 1);
  if (!lua_istable(state, 1)) {
    lua_pushnil(state);
  } else if (find_metafield(state, 1, "__metatable") == LUA_TNIL) {
    push_script_metatable(state, 1);
  }
  return 1;
}

int set_metatable(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  luaL_argexpected(state, lua_isnil(state, 2) || lua_istable(state, 2), 2, "nil or table");
  call_raw_read_hook(state, 1);
  if (is_frozen(state, 1) || find_metafield(state, 1, "__metatable") != LUA_TNIL) {
    raise_error(state, "can't change the metatable of a constant or protected table");
  }
  push_contents(state, 2);
  for (const char* name : {"__gc", "__mode"}) {
    if (lua_isnil(state, -1)) break;
    lua_pushstring(state, name);
    if (lua_rawget(state, -2) != LUA_TNIL) {
      raise_error(state, fmt::format("a metatable can't have {}", name));
    }
    lua_pop(state, 1);
  }
  // A pending to-be-closed variable that lost its __close would raise an error without a charge.
  if ((lua_istable(state, 2) && !is_frozen(state, 2)) ||
      luaL_getmetafield(state, 1, "__close") != LUA_TNIL) {
    push_run_table(state, RunTable::metatables);
    lua_pushvalue(state, 1);
    lua_pushvalue(state, 2);
    lua_rawset(state, -3);
    luaL_getmetatable(state, forwarder_key);
  }
  lua_setmetatable(state, 1);
  lua_settop(state, 1);
  return 1;
}

void push_script_metatable(lua_State* state, int index) {
  if (!find_forwarded_metatable(state, index)) push_original_metatable(state, index);
}

int find_metafield(lua_State* state, int index, const char* name) {
  if (!find_forwarded_metatable(state, index)) return luaL_getmetafield(state, index, name);
  if (lua_istable(state, -1)) {
    push_contents(state, -1);
    lua_pushstring(state, name);
    lua_rawget(state, -2);
    lua_replace(state, -3);
    lua_pop(state, 1);
  }
  const int type = lua_type(state, -1);
  if (type == LUA_TNIL) lua_pop(state, 1);
  return type;
}

void guard_metamethods(lua_State* state, int index) {
  wrap_entry(state, index, "__close", call_unless_aborted<call_upvalue>, LUA_TNIL);
  wrap_entry(state, index, "__call", call_upvalue, LUA_TFUNCTION);
}

}  // namespace nimbara::script
