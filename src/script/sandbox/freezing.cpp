#include "script/sandbox/freezing.h"

#include <fmt/core.h>

#include <bit>
#include <cstring>

#include "core/containers.h"
#include "script/sandbox/iteration.h"
#include "script/sandbox/metatables.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t max_small_table_key_count = 16;

// Only their addresses matter. The first four are keys in a metatable, the others in the registry.
char raw_read_hook_key = 0;
char contents_key = 0;
char metatable_key = 0;
char least_key_key = 0;
char owners_key = 0;    // Maps each table of contents to its frozen table.
char upvalues_key = 0;  // A sequence of triples: closure, upvalue index, value.

int push_registry_table(lua_State* state, const void* key) {
  if (lua_rawgetp(state, LUA_REGISTRYINDEX, key) == LUA_TNIL) {
    lua_pop(state, 1);
    lua_newtable(state);
    lua_pushvalue(state, -1);
    lua_rawsetp(state, LUA_REGISTRYINDEX, key);
  }
  return lua_gettop(state);
}

void append_top(lua_State* state, int list) {
  lua_rawseti(state, list, static_cast<lua_Integer>(lua_rawlen(state, list)) + 1);
}

int refuse_write(lua_State* state) {
  const std::string_view key = lua_isstring(state, 2) != 0 ? get_string(state, 2) : "?";
  raise_error(state,
              fmt::format("can't write '{}': {}", key, get_string(state, lua_upvalueindex(1))));
}

int get_frozen_length(lua_State* state) {
  push_contents(state, 1);
  lua_pushinteger(state, static_cast<lua_Integer>(lua_rawlen(state, -1)));
  return 1;
}

// Calls a script's __index function with the frozen table in place of its contents.
int forward_index(lua_State* state) {
  lua_pushvalue(state, lua_upvalueindex(1));
  lua_pushvalue(state, lua_upvalueindex(2));
  lua_pushvalue(state, 2);
  lua_call(state, 2, 1);
  return 1;
}

// Returns false only if neither the Lua function at the top of the stack nor one that it defines
// assigns an upvalue. lua_dump passes the instructions of each function as one block. Taking
// another block for instructions can only cause a needless check.
bool may_assign_upvalue(lua_State* state) {
  static_assert(LUA_VERSION_NUM == 504, "the instruction format is that of Lua 5.4");
  const lua_Writer scan_block = [](lua_State* /*state*/, const void* block, std::size_t size,
                                   void* /*context*/) {
    constexpr std::uint32_t opcode_mask = 0x7F;
    constexpr std::uint32_t set_upvalue_opcode = 10;
    std::uint32_t instruction = 0;
    for (std::size_t offset = 0; offset + sizeof instruction <= size;
         offset += sizeof instruction) {
      std::memcpy(&instruction, static_cast<const char*>(block) + offset, sizeof instruction);
      if ((instruction & opcode_mask) == set_upvalue_opcode) return 1;
    }
    return 0;
  };
  return lua_dump(state, scan_block, nullptr, /*strip=*/1) != 0;
}

// Finds the tables that are not frozen yet, and records the upvalues that may change.
class Collector {
 public:
  explicit Collector(lua_State* state) : state_(state) {}

  // Replaces the value at the top of the stack with the list of tables and functions.
  void collect() {
    lua_newtable(state_);
    lua_insert(state_, -2);
    list_ = lua_gettop(state_) - 1;
    add_top();
    for (lua_Integer index = 1; lua_rawgeti(state_, list_, index) != LUA_TNIL; ++index) {
      lua_istable(state_, -1) ? visit_table() : visit_function();
      lua_settop(state_, list_);
    }
    lua_settop(state_, list_);
  }

 private:
  void add_top() {
    const int type = lua_type(state_, -1);
    if (type == LUA_TUSERDATA) {
      raise_error(state_, "a script keeps an iterator after it has loaded, which would be state");
    }
    const bool is_mutable = type == LUA_TFUNCTION || (type == LUA_TTABLE && !is_frozen(state_, -1));
    if (is_mutable && visited_.insert(lua_topointer(state_, -1)).second) {
      append_top(state_, list_);
    } else {
      lua_pop(state_, 1);
    }
  }

  void visit_table() {
    const int table = lua_gettop(state_);
    push_script_metatable(state_, table);
    add_top();
    for (lua_pushnil(state_); lua_next(state_, table) != 0;) {
      add_top();
      lua_pushvalue(state_, -1);
      add_top();
    }
  }

  void visit_function() {
    const int closure = lua_gettop(state_);
    const bool is_writer = lua_iscfunction(state_, closure) == 0 && may_assign_upvalue(state_);
    const int upvalues = push_registry_table(state_, &upvalues_key);
    for (int index = 1; lua_getupvalue(state_, closure, index) != nullptr; ++index) {
      if (is_writer && visited_.insert(lua_upvalueid(state_, closure, index)).second) {
        lua_pushvalue(state_, closure);
        lua_rawseti(state_, upvalues, get_upvalue_offset(upvalues) + 1);
        lua_pushinteger(state_, index);
        lua_rawseti(state_, upvalues, get_upvalue_offset(upvalues) + 2);
        lua_pushvalue(state_, -1);
        lua_rawseti(state_, upvalues, get_upvalue_offset(upvalues) + 3);
        lua_pushinteger(state_, get_upvalue_offset(upvalues) + 3);
        lua_rawseti(state_, upvalues, 0);
      }
      add_top();
    }
  }

  // A value may be nil, so element 0 has the length.
  lua_Integer get_upvalue_offset(int upvalues) {
    lua_rawgeti(state_, upvalues, 0);
    const lua_Integer offset = lua_tointeger(state_, -1);
    lua_pop(state_, 1);
    return offset;
  }

  lua_State* state_;
  int list_ = 0;
  HashSet<const void*> visited_;
};

// Makes the lookups that miss `contents` continue at the __index that `guard` has inherited.
void chain_index(lua_State* state, int table, int contents, int guard) {
  lua_newtable(state);
  if (lua_getfield(state, guard, "__index") == LUA_TFUNCTION) {
    lua_pushvalue(state, table);
    lua_pushcclosure(state, forward_index, 2);
  }
  lua_setfield(state, -2, "__index");
  lua_setmetatable(state, contents);
}

void freeze_table(lua_State* state, int table, const char* message) {
  lua_newtable(state);
  const int contents = lua_gettop(state);
  copy_entries(state, table, contents);
  lua_newtable(state);
  const int guard = lua_gettop(state);
  push_script_metatable(state, table);
  if (lua_istable(state, -1)) {
    push_contents(state, -1);
    copy_entries(state, lua_gettop(state), guard);
    lua_pop(state, 1);
    chain_index(state, table, contents, guard);
  }
  lua_rawsetp(state, guard, &metatable_key);
  guard_metamethods(state, contents);
  guard_metamethods(state, guard);
  if (push_least_key(state, contents) > max_small_table_key_count)
    lua_rawsetp(state, guard, &least_key_key);
  for (const char* name : {"__gc", "__mode"}) {
    lua_pushnil(state);
    lua_setfield(state, guard, name);
  }
  lua_pushvalue(state, contents);
  lua_rawsetp(state, guard, &contents_key);
  lua_pushvalue(state, contents);
  lua_setfield(state, guard, "__index");
  lua_pushstring(state, message);
  lua_pushcclosure(state, refuse_write, 1);
  lua_setfield(state, guard, "__newindex");
  if (lua_getfield(state, guard, "__len") == LUA_TNIL) {
    lua_pushcfunction(state, get_frozen_length);
    lua_setfield(state, guard, "__len");
  }

  const int owners = push_registry_table(state, &owners_key);
  lua_pushvalue(state, contents);
  lua_pushvalue(state, table);
  lua_rawset(state, owners);
  for (lua_pushnil(state); lua_next(state, contents) != 0; lua_pop(state, 1)) {
    lua_pushvalue(state, -2);
    lua_pushnil(state);
    lua_rawset(state, table);
  }
  lua_pushvalue(state, guard);
  lua_setmetatable(state, table);
}

// Unlike lua_rawequal, it tells 1 from 1.0, and NaN is identical to itself.
bool are_top_values_identical(lua_State* state) {
  if (lua_type(state, -1) != LUA_TNUMBER || lua_type(state, -2) != LUA_TNUMBER) {
    return lua_rawequal(state, -1, -2) != 0;
  }
  if (lua_isinteger(state, -1) != lua_isinteger(state, -2)) return false;
  if (lua_isinteger(state, -1) != 0) return lua_rawequal(state, -1, -2) != 0;
  return std::bit_cast<std::uint64_t>(lua_tonumber(state, -1)) ==
         std::bit_cast<std::uint64_t>(lua_tonumber(state, -2));
}

}  // namespace

void freeze_reachable(lua_State* state, const char* message) {
  luaL_checkstack(state, LUA_MINSTACK, nullptr);
  Collector(state).collect();
  const int list = lua_gettop(state);
  for (lua_Integer index = 1; lua_rawgeti(state, list, index) != LUA_TNIL; ++index) {
    if (lua_istable(state, -1)) freeze_table(state, list + 1, message);
    lua_settop(state, list);
  }
  lua_settop(state, list - 1);
}

std::string restore_upvalues(lua_State* state) {
  const int upvalues = push_registry_table(state, &upvalues_key);
  const int closure = upvalues + 2;
  lua_rawgeti(state, upvalues, 0);
  const lua_Integer length = lua_tointeger(state, -1);
  std::string message;
  for (lua_Integer offset = 0; offset < length; offset += 3) {
    lua_rawgeti(state, upvalues, offset + 1);
    lua_rawgeti(state, upvalues, offset + 2);
    const auto index = static_cast<int>(lua_tointeger(state, -1));
    lua_getupvalue(state, closure, index);
    lua_rawgeti(state, upvalues, offset + 3);
    if (!are_top_values_identical(state)) {
      const char* name = lua_setupvalue(state, closure, index);
      lua_Debug function;
      lua_pushvalue(state, closure);
      lua_getinfo(state, ">S", &function);
      // The least message, because the order of the upvalues depends on addresses.
      std::string candidate = fmt::format(
          "can't write '{}' of {}: a variable outside a handler is constant once the script has "
          "loaded; keep state in an object's fields",
          name, function.source + 1);
      if (message.empty() || candidate < message) message = std::move(candidate);
    }
    lua_settop(state, closure - 1);
  }
  lua_settop(state, upvalues - 1);
  return message;
}

void copy_entries(lua_State* state, int source, int destination) {
  for (lua_pushnil(state); lua_next(state, source) != 0;) {
    lua_pushvalue(state, -2);
    lua_insert(state, -2);
    lua_rawset(state, destination);
  }
}

bool is_frozen(lua_State* state, int index) {
  if (!lua_istable(state, index) || lua_getmetatable(state, index) == 0) return false;
  const bool has_contents = lua_rawgetp(state, -1, &contents_key) != LUA_TNIL;
  lua_pop(state, 2);
  return has_contents;
}

void set_raw_read_hook(lua_State* state) { lua_rawsetp(state, -2, &raw_read_hook_key); }

void call_raw_read_hook(lua_State* state, int index) {
  if (!lua_istable(state, index) || lua_getmetatable(state, index) == 0) return;
  lua_rawgetp(state, -1, &raw_read_hook_key) == LUA_TNIL ? lua_pop(state, 1)
                                                         : lua_call(state, 0, 0);
  lua_pop(state, 1);
}

void push_contents(lua_State* state, int index) {
  call_raw_read_hook(state, index);
  if (!is_frozen(state, index)) return lua_pushvalue(state, index);
  lua_getmetatable(state, index);
  lua_rawgetp(state, -1, &contents_key);
  lua_remove(state, -2);
}

int push_recorded_least_key(lua_State* state, int index) {
  if (lua_getmetatable(state, index) == 0) {
    lua_pushnil(state);
  } else {
    lua_rawgetp(state, -1, &least_key_key);
    lua_remove(state, -2);
  }
  return lua_type(state, -1);
}

// A table whose metatable is frozen has that metatable's contents as its real one.
void push_original_metatable(lua_State* state, int index) {
  const bool has_guard = is_frozen(state, index);
  if (lua_getmetatable(state, index) == 0) return lua_pushnil(state);
  if (has_guard) {
    lua_rawgetp(state, -1, &metatable_key);
    return lua_remove(state, -2);
  }
  const int owners = push_registry_table(state, &owners_key);
  lua_pushvalue(state, owners - 1);
  if (lua_rawget(state, owners) != LUA_TNIL) lua_copy(state, -1, owners - 1);
  lua_settop(state, owners - 1);
}

}  // namespace nimbara::script
