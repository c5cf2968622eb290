// Lua acts on some entries of a metatable without running an instruction: it follows a chain of
// __call values without a limit, obeys __mode, and calls every pending __close after an abort.
//
// A script can add those entries to a writable metatable at any time, so Lua never gets one. Such a
// table has a shared metatable instead, whose functions forward to the script's.
#pragma once

#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Registers the shared metatable.
void open_metatables(lua_State* state);

// Both replace Lua's function of that name.
int get_metatable(lua_State* state);
int set_metatable(lua_State* state);

// Pushes the metatable that a script has set on the value at `index`, or nil.
void push_script_metatable(lua_State* state, int index);
// Like luaL_getmetafield, for the metatable of the script.
int find_metafield(lua_State* state, int index, const char* name);

// Makes the table at the absolute `index`, which no script can write, safe as a real metatable.
void guard_metamethods(lua_State* state, int index);

}  // namespace nimbara::script
