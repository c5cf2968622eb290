#include "script/bindings/libraries.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "script/bindings/invocation.h"
#include "script/sandbox/freezing.h"
#include "script/sandbox/iteration.h"
#include "script/sandbox/metatables.h"
#include "script/sandbox/metering.h"
#include "script/sandbox/pattern_cost.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t bytes_per_instruction = 8;
constexpr std::int64_t print_cost = 10'000;

// A stable merge sort. Lua's own draws its pivots from the clock.
constexpr std::string_view sort_source = R"(
local table = table
function table.sort(list, is_less)
  is_less = is_less or function(left, right) return left < right end
  local count, width, target = #list, 1, {}
  if count < 2 then return end
  local source = table.move(list, 1, count, 1, {}) -- An error of is_less leaves `list` unchanged.
  while width < count do
    for first = 1, count, 2 * width do
      local left, right = first, first + width
      local left_end, right_end = right, right + width
      if right_end > count then right_end = count + 1 end
      for index = first, right_end - 1 do
        if right < right_end and (left == left_end or is_less(source[right], source[left])) then
          target[index], right = source[right], right + 1
        else
          target[index], left = source[left], left + 1
        end
      end
    end
    width, source, target = 2 * width, target, source
  end
  table.move(source, 1, count, 1, list)
end)";

std::int64_t get_no_cost(lua_State* /*state*/) { return 0; }

std::int64_t get_text_cost(lua_State* state) {
  return lua_type(state, 1) == LUA_TSTRING
             ? std::ssize(get_string(state, 1)) / bytes_per_instruction
             : 0;
}

// A string that stands for a number is parsed, and may have any count of leading spaces.
std::int64_t get_conversion_cost(lua_State* state) {
  std::int64_t byte_count = 0;
  for (int index = 1; index <= lua_gettop(state); ++index) {
    if (lua_type(state, index) == LUA_TSTRING) byte_count += std::ssize(get_string(state, index));
  }
  return byte_count / 64;
}

std::int64_t get_repetition_cost(lua_State* state) {
  return luaL_checkinteger(state, 2) / bytes_per_instruction;
}

// Saturates. The result is negative for an empty range.
std::int64_t get_range_cost(lua_Integer first, lua_Integer last) {
  std::int64_t count = 0;
  return __builtin_sub_overflow(last, first, &count) ? std::numeric_limits<std::int64_t>::max()
                                                     : count;
}

lua_Integer get_raw_length(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  return static_cast<lua_Integer>(lua_rawlen(state, 1));
}

std::int64_t prepare_unpack(lua_State* state) {
  meter_table_accesses(state, 1);
  return 0;
}

std::int64_t prepare_concat(lua_State* state) {
  if (meter_table_accesses(state, 1)) return 0;
  return get_range_cost(luaL_optinteger(state, 3, 1),
                        luaL_optinteger(state, 4, get_raw_length(state)));
}

// With `PositionalCount` arguments, insert and remove shift elements.
template <int PositionalCount>
std::int64_t prepare_shift(lua_State* state) {
  if (lua_gettop(state) < PositionalCount || meter_table_accesses(state, 1)) return 0;
  const lua_Integer length = get_raw_length(state);
  return get_range_cost(luaL_optinteger(state, 2, length), length);
}

// table.move compares its two tables, and returns the destination.
int move_elements(lua_State* state) {
  constexpr int destination = 5;
  lua_settop(state, destination);
  if (lua_isnil(state, destination)) lua_copy(state, 1, destination);
  lua_pushvalue(state, destination);
  const bool is_one_table = lua_rawequal(state, 1, destination) != 0;
  Sandbox::get(state).consume_instructions(
      get_range_cost(luaL_checkinteger(state, 2), luaL_checkinteger(state, 3)));
  meter_table_accesses(state, 1);
  if (is_one_table) {
    lua_copy(state, 1, destination);
  } else {
    meter_table_accesses(state, destination);
  }
  call_library_function(state);
  lua_settop(state, destination + 1);
  return 1;
}

std::int64_t get_search_cost(lua_State* state, lua_Integer start, bool can_anchor,
                             PatternSearch search) {
  const std::string_view subject = get_string(state, 1);
  std::string_view pattern = get_string(state, 2);
  const bool is_anchored = can_anchor && pattern.starts_with('^');
  if (is_anchored) pattern.remove_prefix(1);
  if (start < 0) start += std::ssize(subject) + 1;
  return count_pattern_steps(subject, std::max<lua_Integer>(start, 1) - 1, pattern, is_anchored,
                             search, Sandbox::get(state).get_remaining_instruction_count());
}

std::int64_t get_match_cost(lua_State* state) {
  return get_search_cost(state, luaL_optinteger(state, 3, 1), true, PatternSearch::first_match);
}

std::int64_t get_find_cost(lua_State* state) {
  const std::string_view pattern = get_string(state, 2);
  const bool is_plain =
      lua_toboolean(state, 4) != 0 || pattern.find_first_of("^$*+?.([%-") == std::string_view::npos;
  return is_plain ? get_text_cost(state) * (1 + std::ssize(pattern) / 64) : get_match_cost(state);
}

// An iterator that has ended or failed repeats its last search at each call.
int find_next_match(lua_State* state) {
  Sandbox::get(state).check_cpu_time();
  return call_upvalue(state);
}

int iterate_matches(lua_State* state) {
  Sandbox::get(state).consume_instructions(
      get_search_cost(state, luaL_optinteger(state, 3, 1), false, PatternSearch::all_matches));
  call_library_function(state);
  lua_pushcclosure(state, find_next_match, 1);
  return 1;
}

std::int64_t prepare_gsub(lua_State* state) {
  meter_table_accesses(state, 3);
  if (lua_iscfunction(state, 3) != 0) {
    lua_pushvalue(state, 3);
    lua_pushcclosure(state, call_upvalue, 1);
    lua_replace(state, 3);
  }
  const std::string_view replacement =
      lua_type(state, 3) == LUA_TSTRING ? get_string(state, 3) : "";
  return get_search_cost(state, 1, true, PatternSearch::all_matches) *
         (1 + std::ssize(replacement) / 256 + std::ranges::count(replacement, '%') / 16);
}

// Like luaL_tolstring, without addresses.
void push_text(lua_State* state, int index) {
  const int top = lua_gettop(state);
  const bool has_address = (lua_type(state, index) > LUA_TSTRING) &&
                           find_metafield(state, index, "__tostring") == LUA_TNIL;
  lua_settop(state, top);
  has_address ? lua_pushstring(state, luaL_typename(state, index))
              : luaL_tolstring(state, index, nullptr);
}

int convert_to_text(lua_State* state) {
  luaL_checkany(state, 1);
  push_text(state, 1);
  return 1;
}

// Also replaces the arguments that string.format would show as addresses.
std::int64_t prepare_format(lua_State* state) {
  const std::string_view format = get_string(state, 1);
  for (std::size_t index = format.find('%'); index < format.size();
       index = format.find('%', index + 1)) {
    index = format.find_first_not_of("-+ #.0123456789", index + 1);
    if (index >= format.size()) break;
    if (format[index] == 'p') raise_error(state, "string.format has no '%p'");
  }
  for (int index = 2; index <= lua_gettop(state); ++index) {
    if (lua_type(state, index) <= LUA_TSTRING) continue;
    Sandbox::get(state).consume_instructions(1);
    push_text(state, index);
    lua_replace(state, index);
  }
  return get_text_cost(state) + get_conversion_cost(state);
}

int print_values(lua_State* state) {
  Sandbox::get(state).consume_instructions(print_cost);
  std::string line;
  for (int index = 1; index <= lua_gettop(state); ++index) {
    push_text(state, index);
    Sandbox::get(state).consume_instructions(std::ssize(get_string(state, -1)));
    line.append(index > 1 ? "\t" : "").append(get_string(state, -1));
    lua_pop(state, 1);
  }
  luaL_where(state, 1);
  spdlog::info("[script] {}{}", get_string(state, -1), line);
  return 0;
}

// Lua's math.max and math.min also compare strings and tables, which can be slow.
template <bool IsMaximum>
int find_extreme_value(lua_State* state) {
  luaL_checkany(state, 1);
  int extreme_index = 1;
  for (int index = 2; index <= lua_gettop(state); ++index) {
    Sandbox::get(state).consume_instructions(1);
    if (lua_compare(state, IsMaximum ? extreme_index : index, IsMaximum ? index : extreme_index,
                    LUA_OPLT) != 0)
      extreme_index = index;
  }
  lua_pushvalue(state, extreme_index);
  return 1;
}

int draw_random_number(lua_State* state) {
  const std::uint64_t bits = Invocation::get(state).draw_random_number();
  if (lua_gettop(state) == 0) {
    lua_pushnumber(state, static_cast<double>(bits >> 11U) * 0x1p-53);
    return 1;
  }
  const lua_Integer low = lua_gettop(state) == 1 ? 1 : luaL_checkinteger(state, 1);
  const lua_Integer high = luaL_checkinteger(state, lua_gettop(state) == 1 ? 1 : 2);
  luaL_argcheck(state, low <= high, lua_gettop(state), "interval is empty");
  const std::uint64_t count =
      static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low) + 1;
  lua_pushinteger(state, static_cast<lua_Integer>(low + (count == 0 ? bits : bits % count)));
  return 1;
}

// Each of these two edits the table at the top of the stack.
void remove_functions(lua_State* state, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    lua_pushnil(state);
    lua_setfield(state, -2, name);
  }
}

void set_function(lua_State* state, const char* name, lua_CFunction function) {
  lua_pushcfunction(state, function);
  lua_setfield(state, -2, name);
}

void open_library(lua_State* state, const char* name, lua_CFunction open) {
  lua_pushcfunction(state, open);
  lua_call(state, 0, 1);
  lua_pushvalue(state, -1);
  lua_setglobal(state, name);
}

void open_base_library(lua_State* state) {
  open_library(state, LUA_GNAME, luaopen_base);
  remove_functions(state, {"collectgarbage", "dofile", "load", "loadfile", "rawget", "rawlen",
                           "rawset", "warn", "xpcall"});
  meter_functions<get_text_cost>(state, {"tonumber"});
  set_function(state, "getmetatable", get_metatable);
  set_function(state, "setmetatable", set_metatable);
  set_function(state, "next", find_next_entry);
  set_function(state, "pairs", iterate_entries);
  set_function(state, "print", print_values);
  set_function(state, "tostring", convert_to_text);
}

void open_string_library(lua_State* state) {
  open_library(state, LUA_STRLIBNAME, luaopen_string);
  remove_functions(state, {"dump", "pack", "packsize", "unpack"});
  meter_functions<get_no_cost>(state, {"byte"});
  meter_functions<get_conversion_cost>(state, {"char"});
  meter_functions<get_repetition_cost>(state, {"rep"});
  meter_functions<prepare_format>(state, {"format"});
  meter_functions<get_find_cost>(state, {"find"});
  meter_functions<get_match_cost>(state, {"match"});
  wrap_functions(state, iterate_matches, {"gmatch"});
  meter_functions<prepare_gsub>(state, {"gsub"});
  open_library(state, LUA_UTF8LIBNAME, luaopen_utf8);
  meter_functions<get_text_cost>(state, {"codepoint", "len", "offset"});
  meter_functions<get_conversion_cost>(state, {"char"});
}

void open_table_library(lua_State* state) {
  open_library(state, LUA_TABLIBNAME, luaopen_table);
  meter_functions<prepare_unpack>(state, {"unpack"});
  meter_functions<prepare_concat>(state, {"concat"});
  meter_functions<prepare_shift<3>>(state, {"insert"});
  meter_functions<prepare_shift<2>>(state, {"remove"});
  wrap_functions(state, move_elements, {"move"});
  if (luaL_loadbuffer(state, sort_source.data(), sort_source.size(), "=table.sort") != LUA_OK) {
    lua_error(state);
  }
  lua_call(state, 0, 0);
}

}  // namespace

void open_libraries(lua_State* state) {
  const int top = lua_gettop(state);
  open_metering(state);
  open_metatables(state);
  open_base_library(state);
  open_string_library(state);
  open_table_library(state);
  open_library(state, LUA_MATHLIBNAME, luaopen_math);
  remove_functions(state, {"randomseed"});
  set_function(state, "max", find_extreme_value<true>);
  set_function(state, "min", find_extreme_value<false>);
  set_function(state, "random", draw_random_number);
  lua_settop(state, top);
}

}  // namespace nimbara::script
