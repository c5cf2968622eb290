#include "script/sandbox/iteration.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <vector>

#include "script/sandbox/freezing.h"
#include "script/sandbox/metatables.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t sort_cost_per_key = 8;
constexpr std::int64_t scan_cost_per_key = 2;

// Numbers precede strings, booleans and objects. A long double holds every integer exactly.
using SortKey = std::tuple<int, long double, std::string_view>;
// Keys of other types have no order. They rank first, so that a traversal fails at its start.
constexpr SortKey unordered_key{-1, 0, {}};

SortKey make_sort_key(lua_State* state, int index) {
  switch (lua_type(state, index)) {
    case LUA_TNUMBER:
      if (lua_isinteger(state, index) != 0) return SortKey(0, lua_tointeger(state, index), "");
      return {0, lua_tonumber(state, index), {}};
    case LUA_TSTRING:
      return {1, 0, get_string(state, index)};
    case LUA_TBOOLEAN:
      return SortKey(2, lua_toboolean(state, index), "");
    case LUA_TLIGHTUSERDATA:
      return SortKey(3, reinterpret_cast<std::uintptr_t>(lua_touserdata(state, index)), "");
    default:
      return unordered_key;
  }
}

SortKey require_sort_key(lua_State* state, int index) {
  const SortKey key = make_sort_key(state, index);
  if (key != unordered_key) return key;
  raise_error(state, fmt::format("can't iterate over a table with a key of type {}",
                                 luaL_typename(state, index)));
}

// Pushes a sequence of the keys of the table at the absolute `index`.
void push_sorted_keys(lua_State* state, int index) {
  lua_newtable(state);
  const int unsorted_keys = lua_gettop(state);
  std::vector<std::pair<SortKey, lua_Integer>> keys;
  for (lua_pushnil(state); lua_next(state, index) != 0;) {
    Sandbox::get(state).consume_instructions(sort_cost_per_key);
    keys.emplace_back(require_sort_key(state, -2), keys.size() + 1);
    lua_copy(state, -2, -1);
    lua_rawseti(state, unsorted_keys, keys.back().second);
  }
  std::ranges::sort(keys);
  lua_createtable(state, static_cast<int>(keys.size()), 0);
  for (lua_Integer position = 0; const auto& key : keys) {
    lua_rawgeti(state, unsorted_keys, key.second);
    lua_rawseti(state, -2, ++position);
  }
  lua_remove(state, unsorted_keys);
}

// Returns the position of the first key above `key` in the sequence at the top of the stack, and
// whether the sequence has `key`.
std::pair<lua_Integer, bool> search_sorted_keys(lua_State* state, const SortKey& key) {
  const auto get_key = [&](int position) {
    lua_rawgeti(state, -1, position);
    const SortKey element = make_sort_key(state, -1);
    lua_pop(state, 1);
    return element;
  };
  const auto positions = std::views::iota(1, static_cast<int>(lua_rawlen(state, -1)) + 1);
  const auto count =
      static_cast<int>(std::ranges::upper_bound(positions, key, {}, get_key) - positions.begin());
  return {count + 1, count > 0 && get_key(count) == key};
}

// The stack of `next`.
constexpr int previous_key_index = 2;
constexpr int contents_index = 3;

int start_traversal(lua_State* state) {
  if (push_recorded_least_key(state, 1) == LUA_TNIL) {
    discard_sorted_keys(state, contents_index);
    Sandbox::get(state).consume_instructions(scan_cost_per_key *
                                             push_least_key(state, contents_index));
    if (lua_isnil(state, -1)) return 1;
  }
  require_sort_key(state, -1);
  lua_pushvalue(state, -1);
  lua_rawget(state, contents_index);
  return 2;
}

// Lua forbids new keys during a traversal, so its keys are sorted once.
int continue_traversal(lua_State* state) {
  const SortKey previous = require_sort_key(state, previous_key_index);
  push_run_table(state, RunTable::sorted_keys);
  const int cache = lua_gettop(state);
  lua_pushvalue(state, contents_index);
  lua_rawget(state, cache);
  auto [position, is_known_key] = search_sorted_keys(state, previous);
  if (!is_known_key) {
    push_sorted_keys(state, contents_index);
    lua_pushvalue(state, contents_index);
    lua_pushvalue(state, -2);
    lua_rawset(state, cache);
    position = search_sorted_keys(state, previous).first;
  }
  for (; lua_rawgeti(state, -1, position) != LUA_TNIL; ++position) {
    Sandbox::get(state).consume_instructions(sort_cost_per_key);
    lua_pushvalue(state, -1);
    if (lua_rawget(state, contents_index) != LUA_TNIL) return 2;
    lua_pop(state, 2);
  }
  return 1;
}

// The upvalues are the contents, their sorted keys, and the count of visited keys.
int advance_iterator(lua_State* state) {
  auto& count = *static_cast<lua_Integer*>(lua_touserdata(state, lua_upvalueindex(3)));
  while (lua_rawgeti(state, lua_upvalueindex(2), ++count) != LUA_TNIL) {
    lua_pushvalue(state, -1);
    if (lua_rawget(state, lua_upvalueindex(1)) != LUA_TNIL) return 2;
    lua_pop(state, 2);
  }
  return 1;
}

}  // namespace

void discard_sorted_keys(lua_State* state, int index) {
  if (find_run_table(state, RunTable::sorted_keys)) {
    lua_pushvalue(state, index);
    lua_pushnil(state);
    lua_rawset(state, -3);
  }
  lua_pop(state, 1);
}

std::int64_t push_least_key(lua_State* state, int index) {
  lua_pushnil(state);
  const int least = lua_gettop(state);
  std::int64_t key_count = 0;
  SortKey least_key;
  for (lua_pushnil(state); lua_next(state, index) != 0; lua_pop(state, 1)) {
    const SortKey key = make_sort_key(state, -2);
    if (++key_count > 1 && key >= least_key) continue;
    least_key = key;
    lua_copy(state, -2, least);
  }
  return key_count;
}

int find_next_entry(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  lua_settop(state, previous_key_index);
  push_contents(state, 1);
  return lua_isnil(state, previous_key_index) ? start_traversal(state) : continue_traversal(state);
}

int iterate_entries(lua_State* state) {
  lua_settop(state, 1);
  if (find_metafield(state, 1, "__pairs") != LUA_TNIL) {
    lua_pushvalue(state, 1);
    lua_call(state, 1, 3);
    return 3;
  }
  luaL_checktype(state, 1, LUA_TTABLE);
  push_contents(state, 1);
  push_sorted_keys(state, 2);
  *static_cast<lua_Integer*>(lua_newuserdatauv(state, sizeof(lua_Integer), 0)) = 0;
  lua_pushcclosure(state, advance_iterator, 3);
  return 1;
}

}  // namespace nimbara::script
