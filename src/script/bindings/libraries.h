// The part of Lua's standard library that scripts get: no access to the outside, a charge for work
// that the instruction count misses, and no result that depends on an address or a clock.
#pragma once

#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Sets the globals, other than pcall, require and nimbara.
void open_libraries(lua_State* state);

}  // namespace nimbara::script
