// The parts of standard Lua that third-party libraries expect, within the sandbox's guarantees.
#pragma once

#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Defines rawget, rawlen, rawset, warn and xpcall. Requires the globals pcall and print.
void open_library_support(lua_State* state);

// Pushes the __index function of the global table. It raises an error, except for the names by
// which libraries detect their platform.
void push_undefined_global_handler(lua_State* state);

// Returns whether `name` is a standard library, for which `require` returns the global.
[[nodiscard]] bool is_standard_module(std::string_view name);

}  // namespace nimbara::script
