#include "script/closing.h"

namespace nimbara::script {
namespace {

int skip_closing(lua_State* /*state*/) { return 0; }

int close_unless_aborted(lua_State* state) {
  if (Sandbox::get(state).is_aborted()) return 0;
  lua_pushvalue(state, lua_upvalueindex(1));
  lua_insert(state, 1);
  lua_call(state, lua_gettop(state) - 1, 0);
  return 0;
}

// Replaces the __close function of the table at `index`, if any, with `replacement`, which gets the
// function as an upvalue if `upvalue_count` is 1.
void replace_close_function(lua_State* state, int index, lua_CFunction replacement,
                            int upvalue_count) {
  const int top = lua_gettop(state);
  lua_pushliteral(state, "__close");
  lua_pushvalue(state, -1);
  if (lua_rawget(state, index) != LUA_TNIL) {
    lua_pop(state, 1 - upvalue_count);
    lua_pushcclosure(state, replacement, upvalue_count);
    lua_rawset(state, index);
  }
  lua_settop(state, top);
}

}  // namespace

void guard_close_function(lua_State* state, int index) {
  replace_close_function(state, index, close_unless_aborted, 1);
}

void track_metatable(lua_State* state, int index) {
  index = lua_absindex(state, index);
  push_run_table(state, RunTable::metatables);
  lua_pushvalue(state, index);
  lua_pushboolean(state, 1);
  lua_rawset(state, -3);
  lua_pop(state, 1);
}

void disable_close_functions(lua_State* state) {
  if (find_run_table(state, RunTable::metatables)) {
    for (lua_pushnil(state); lua_next(state, -2) != 0; lua_pop(state, 1))
      replace_close_function(state, lua_gettop(state) - 1, skip_closing, 0);
  }
  lua_pop(state, 1);
}

}  // namespace nimbara::script
