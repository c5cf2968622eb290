// Charges for the functions of Lua's standard library, in which the count hook does not run.
#pragma once

#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Calls the library function in upvalue 1 with the whole stack, and charges for its results.
int call_library_function(lua_State* state);

// Charges for a call of the value at the top of the stack with all the others, and makes it. Lua
// limits the depth of such calls.
int call_top_value(lua_State* state, int result_count);
// Like call_top_value, for upvalue 1.
int call_upvalue(lua_State* state);

// Replaces the functions `names` of the table at the top of the stack with closures of `wrapper`,
// which have the original function as upvalue 1.
void wrap_functions(lua_State* state, lua_CFunction wrapper,
                    std::initializer_list<const char*> names);

// Like wrap_functions, with a wrapper that charges GetCost before the call.
template <std::int64_t (*GetCost)(lua_State*)>
void meter_functions(lua_State* state, std::initializer_list<const char*> names) {
  const lua_CFunction call_metered = [](lua_State* call_state) {
    Sandbox::get(call_state).consume_instructions(GetCost(call_state));
    return call_library_function(call_state);
  };
  wrap_functions(state, call_metered, names);
}

// The work on a table with metamethods can't be known in advance. Replaces such a table at `index`
// with a proxy that charges for each access, and returns whether it did.
bool meter_table_accesses(lua_State* state, int index);

// Registers the metatable of those proxies.
void open_metering(lua_State* state);

}  // namespace nimbara::script
