// The functions next and pairs, which visit keys in ascending order. Lua's own order depends on a
// hash seed that it takes from addresses and the time.
#pragma once

#include "script/sandbox/sandbox.h"

namespace nimbara::script {

int find_next_entry(lua_State* state);
int iterate_entries(lua_State* state);

// Call it if the table at the absolute `index` may gain a key during a traversal with `next`.
void discard_sorted_keys(lua_State* state, int index);

// Pushes the least key of the table at the absolute `index`, or nil. Returns the number of keys.
std::int64_t push_least_key(lua_State* state, int index);

}  // namespace nimbara::script
