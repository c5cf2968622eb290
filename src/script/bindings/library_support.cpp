#include "script/bindings/library_support.h"

#include <fmt/core.h>

#include <algorithm>

#include "script/sandbox/freezing.h"

namespace nimbara::script {
namespace {

// Globals of other Lua versions and hosts, as in `unpack or table.unpack`. They are nil.
constexpr std::string_view foreign_global_names[] = {"bit",        "bit32",   "getfenv", "jit",
                                                     "loadstring", "love",    "module",  "newproxy",
                                                     "ngx",        "setfenv", "unpack"};

// The message handler runs after pcall has undone the call, and never for a limit of the sandbox.
constexpr std::string_view xpcall_source = R"lua(
local pcall = pcall
local function finish_call(handle_error, is_successful, ...)
  if is_successful then return true, ... end
  local _, message = pcall(handle_error, (...))
  return false, message
end
return function(body, handle_error, ...)
  if type(handle_error) ~= "function" then
    error("bad argument #2 to 'xpcall' (function expected)", 2)
  end
  return finish_call(handle_error, pcall(body, ...))
end)lua";

// Libraries copy these functions to locals while they load, also those that they never call.
constexpr std::string_view placeholder_source = R"(
local function make_placeholders(prefix, names)
  local placeholders = {}
  for name in names:gmatch("%S+") do
    local message = "'" .. prefix .. name .. "' is not available in the sandbox"
    placeholders[name] = function() error(message, 2) end
  end
  return placeholders
end
local globals = make_placeholders("", "collectgarbage dofile load loadfile")
globals.coroutine = make_placeholders("coroutine.", "create resume running status wrap yield")
globals.debug = make_placeholders("debug.", "getinfo traceback")
globals.io = make_placeholders("io.", "lines open popen read write")
globals.os = make_placeholders("os.", "clock date execute exit getenv remove rename time")
globals.package = make_placeholders("package.", "searchpath")
globals.package.config = "/\n;\n?\n!\n-\n"
return globals)";

void push_chunk_result(lua_State* state, std::string_view source, const char* chunk_name) {
  if (luaL_loadbuffer(state, source.data(), source.size(), chunk_name) != LUA_OK) lua_error(state);
  lua_call(state, 0, 1);
}

int get_raw_entry(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  luaL_checkany(state, 2);
  push_contents(state, 1);
  lua_pushvalue(state, 2);
  lua_rawget(state, -2);
  return 1;
}

int set_raw_entry(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  luaL_checkany(state, 3);
  lua_settop(state, 3);
  // The guard of a frozen table raises the error of an ordinary write.
  is_frozen(state, 1) ? lua_settable(state, 1) : lua_rawset(state, 1);
  return 1;
}

int get_raw_length(lua_State* state) {
  luaL_argexpected(state, lua_istable(state, 1) || lua_type(state, 1) == LUA_TSTRING, 1,
                   "table or string");
  push_contents(state, 1);
  lua_pushinteger(state, static_cast<lua_Integer>(lua_rawlen(state, -1)));
  return 1;
}

// Upvalue 1 has the placeholders.
int read_undefined_global(lua_State* state) {
  const std::string_view name = get_string(state, 2);
  if (std::ranges::count(foreign_global_names, name) > 0) return 0;
  lua_pushvalue(state, 2);
  const bool is_loading = Sandbox::get(state).invocation == nullptr;
  if (is_loading && lua_gettable(state, lua_upvalueindex(1)) != LUA_TNIL) return 1;
  raise_error(state, fmt::format("'{}' is not defined", name));
}

}  // namespace

void open_library_support(lua_State* state) {
  lua_register(state, "rawget", get_raw_entry);
  lua_register(state, "rawlen", get_raw_length);
  lua_register(state, "rawset", set_raw_entry);
  lua_getglobal(state, "print");
  lua_setglobal(state, "warn");
  push_chunk_result(state, xpcall_source, "=xpcall");
  lua_setglobal(state, "xpcall");
}

void push_undefined_global_handler(lua_State* state) {
  push_chunk_result(state, placeholder_source, "=sandbox");
  lua_pushcclosure(state, read_undefined_global, 1);
}

bool is_standard_module(std::string_view name) {
  constexpr std::string_view names[] = {"coroutine", "debug",  "io",    "math", "os",
                                        "package",   "string", "table", "utf8"};
  return std::ranges::count(names, name) > 0;
}

}  // namespace nimbara::script
