// Lua closes every pending to-be-closed variable after an error. After an abort each of those calls
// would raise another error, and a handler can have hundreds of thousands, so they are skipped.
#pragma once

#include "script/sandbox.h"

namespace nimbara::script {

// Makes the __close function of the constant table at `index`, if any, return at once after an
// abort.
void guard_close_function(lua_State* state, int index);

// Records the writable metatable at `index` for disable_close_functions.
void track_metatable(lua_State* state, int index);
// Replaces the __close functions of the tracked metatables. It allocates nothing.
void disable_close_functions(lua_State* state);

}  // namespace nimbara::script
