#include "script/sandbox/metering.h"

namespace nimbara::script {
namespace {

constexpr const char* proxy_type_name = "MeteredTable";
constexpr std::int64_t access_cost = 4;

char target_key = 0;  // Its address is the only key of a proxy.

// Replaces the proxy at index 1 with its table.
void resolve_proxy(lua_State* state) {
  Sandbox::get(state).consume_instructions(access_cost);
  lua_rawgetp(state, 1, &target_key);
  lua_replace(state, 1);
}

int read_element(lua_State* state) {
  resolve_proxy(state);
  lua_gettable(state, 1);
  return 1;
}

int write_element(lua_State* state) {
  resolve_proxy(state);
  lua_settable(state, 1);
  return 0;
}

int read_length(lua_State* state) {
  resolve_proxy(state);
  lua_len(state, 1);
  return 1;
}

}  // namespace

int call_library_function(lua_State* state) {
  const int result_count = lua_tocfunction(state, lua_upvalueindex(1))(state);
  Sandbox::get(state).consume_instructions(result_count);
  return result_count;
}

int call_top_value(lua_State* state, int result_count) {
  Sandbox::get(state).consume_instructions(access_cost + lua_gettop(state) / 8);
  lua_insert(state, 1);
  lua_call(state, lua_gettop(state) - 1, result_count);
  return lua_gettop(state);
}

int call_upvalue(lua_State* state) {
  lua_pushvalue(state, lua_upvalueindex(1));
  return call_top_value(state, LUA_MULTRET);
}

void wrap_functions(lua_State* state, lua_CFunction wrapper,
                    std::initializer_list<const char*> names) {
  for (const char* name : names) {
    lua_getfield(state, -1, name);
    lua_pushcclosure(state, wrapper, 1);
    lua_setfield(state, -2, name);
  }
}

bool meter_table_accesses(lua_State* state, int index) {
  if (!lua_istable(state, index) || lua_getmetatable(state, index) == 0) return false;
  lua_pop(state, 1);
  lua_createtable(state, 0, 1);
  lua_pushvalue(state, index);
  lua_rawsetp(state, -2, &target_key);
  luaL_setmetatable(state, proxy_type_name);
  lua_replace(state, index);
  return true;
}

void open_metering(lua_State* state) {
  const luaL_Reg methods[] = {
      {"__index", read_element}, {"__newindex", write_element}, {"__len", read_length}, {}};
  luaL_newmetatable(state, proxy_type_name);
  luaL_setfuncs(state, methods, 0);
  lua_pop(state, 1);
}

}  // namespace nimbara::script
