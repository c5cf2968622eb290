// Makes everything that exists after the scripts have loaded constant, so that no handler can keep
// state that a failover would lose or a rollback would miss.
//
// A frozen table is empty. Its metatable, the guard, forwards reads to a hidden table of contents,
// and raises an error for every write.
#pragma once

#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Freezes the tables that the value at the top of the stack can reach, records the assignable
// upvalues that it can reach, and pops it. A write to one of the tables raises `message`.
void freeze_reachable(lua_State* state, const char* message);

// Restores the recorded upvalues. Returns an error message if one had changed, or else "".
[[nodiscard]] std::string restore_upvalues(lua_State* state);

// A raw copy between two tables, given by absolute indexes.
void copy_entries(lua_State* state, int source, int destination);

[[nodiscard]] bool is_frozen(lua_State* state, int index);
// Pops a function into the metatable below it. A table that lacks entries so far has such a
// metatable, and call_raw_read_hook calls the function without arguments.
void set_raw_read_hook(lua_State* state);
void call_raw_read_hook(lua_State* state, int index);
// Pushes the table for raw reads of the table at `index`. Never give the result to a script.
void push_contents(lua_State* state, int index);
// Pushes the least key of a large frozen table, or nil for any other table. Returns its type.
int push_recorded_least_key(lua_State* state, int index);
// Pushes the metatable of the value at `index`, or nil, as if nothing were frozen.
void push_original_metatable(lua_State* state, int index);

}  // namespace nimbara::script
