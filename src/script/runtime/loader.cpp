#include "script/runtime/loader.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <set>

#include "script/bindings/api.h"
#include "script/bindings/libraries.h"
#include "script/bindings/library_support.h"
#include "script/bindings/source_checks.h"
#include "script/sandbox/freezing.h"

namespace nimbara::script {
namespace {

constexpr const char* global_write_message =
    "globals and libraries are constant; use `local`, or keep state in an object's fields";
constexpr const char* table_write_message =
    "a table that a script created while it loaded is constant; keep state in an object's fields";

// Tables in the registry, by module name.
constexpr const char* chunks_key = "chunks";    // The compiled scripts that have yet to run.
constexpr const char* modules_key = "modules";  // Their return values; false while one runs.

// Makes "scripts/jobs/taxi.lua", "jobs/taxi" and "jobs.taxi" equal.
std::string get_module_name(std::string_view path) {
  if (boost::iends_with(path, ".lua")) path.remove_suffix(4);
  std::string name(path);
  std::ranges::replace(name, '.', '/');
  return name.starts_with("scripts/") ? name.substr(name.find('/') + 1) : name;
}

bool has_script(lua_State* state, const std::string& module_name) {
  lua_getfield(state, LUA_REGISTRYINDEX, chunks_key);
  const bool is_found = lua_getfield(state, -1, module_name.c_str()) != LUA_TNIL;
  lua_pop(state, 2);
  return is_found;
}

int require_module(lua_State* state) {
  std::string name = get_module_name(get_string(state, 1));
  if (!has_script(state, name)) {
    if (is_standard_module(name)) {
      lua_getglobal(state, name.c_str());
      return 1;
    }
    if (has_script(state, name + "/init")) name += "/init";
  }
  lua_getfield(state, LUA_REGISTRYINDEX, modules_key);
  const int modules = lua_gettop(state);
  push_contents(state, modules);
  if (lua_getfield(state, -1, name.c_str()) != LUA_TNIL) {
    if (lua_toboolean(state, -1) != 0) return 1;
    raise_error(state, fmt::format("script '{}' requires itself, or has failed", name));
  }
  lua_getfield(state, LUA_REGISTRYINDEX, chunks_key);
  if (lua_getfield(state, -1, name.c_str()) == LUA_TNIL) {
    raise_error(state, fmt::format("the world has no script '{}'", name));
  }
  lua_pushboolean(state, 0);
  lua_setfield(state, modules, name.c_str());
  lua_call(state, 0, 1);
  if (lua_toboolean(state, -1) == 0) lua_pushboolean(state, 1);
  lua_pushvalue(state, -1);
  lua_setfield(state, modules, name.c_str());
  return 1;
}

void open_environment(lua_State* state, HandlerTable& handlers, const game::Content& content) {
  for (const char* key : {chunks_key, modules_key}) {
    lua_newtable(state);
    lua_setfield(state, LUA_REGISTRYINDEX, key);
  }
  open_libraries(state);
  lua_register(state, "pcall", call_protected);
  lua_register(state, "require", require_module);
  open_library_support(state);
  open_object_properties(state);
  lua_newtable(state);
  handlers.open_functions(state, content);
  open_object_functions(state);
  open_item_functions(state);
  open_query_functions(state);
  open_event_functions(state);
  open_access_functions(state);
  open_spatial_functions(state);
  open_level_functions(state);
  open_instance_functions(state);
  lua_setglobal(state, "nimbara");

  lua_pushglobaltable(state);
  lua_newtable(state);
  push_undefined_global_handler(state);
  lua_setfield(state, -2, "__index");
  lua_setmetatable(state, -2);
  freeze_reachable(state, global_write_message);
}

std::string_view get_source(const proto::Script& script) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  std::string_view source = script.source();
  if (source.starts_with(byte_order_mark)) source.remove_prefix(byte_order_mark.size());
  return source;
}

void compile_script(lua_State* state, const proto::Script& script) {
  const std::string_view source = get_source(script);
  const std::string name = get_module_name(script.name());
  lua_getfield(state, LUA_REGISTRYINDEX, chunks_key);
  if (lua_getfield(state, 1, name.c_str()) != LUA_TNIL) {
    raise_error(state, fmt::format("another script also has the name '{}'", name));
  }
  if (source.starts_with(LUA_SIGNATURE[0])) {
    raise_error(state,
                "the file starts with an escape character (0x1B), as Lua bytecode does; expected "
                "source text");
  }
  if (luaL_loadbufferx(state, source.data(), source.size(), ("@" + script.name()).c_str(), "t") !=
      LUA_OK) {
    lua_error(state);
  }
  lua_setfield(state, 1, name.c_str());
}

// Moves the position that starts a Lua message, "FILE:LINE: ", out of it.
LoadError make_load_error(const Failure& failure, const std::string& script_name) {
  LoadError error{failure.file.empty() ? script_name : failure.file, failure.line, failure.message};
  const std::string& text = failure.message;
  const std::size_t end = text.find(": ");
  const std::size_t start =
      end == std::string::npos || end == 0 ? std::string::npos : text.rfind(':', end - 1);
  int line = 0;
  if (start != std::string::npos &&
      std::from_chars(&text[start + 1], &text[end], line).ptr == &text[end]) {
    error.message = text.substr(end + 2);
    if (error.line == 0) error.line = line;
  }
  return error;
}

}  // namespace

std::vector<LoadError> load_scripts(Sandbox& sandbox, HandlerTable& handlers,
                                    const game::Content& content, const Budget& budget) {
  std::vector<LoadError> errors;
  const auto run = [&](const std::string& script_name,
                       const std::function<void(lua_State*)>& body) {
    if (const auto failure = sandbox.run(body))
      errors.push_back(make_load_error(*failure, script_name));
  };
  sandbox.reset_budget(budget);
  run("", [&](lua_State* state) { open_environment(state, handlers, content); });
  for (const proto::Script& script : content.get_message().scripts()) {
    if (sandbox.is_aborted()) break;
    const auto failure = sandbox.run([&](lua_State* state) { compile_script(state, script); });
    if (!failure) continue;
    errors.push_back(make_load_error(*failure, script.name()));
    std::string cause = describe_unexpected_character(get_source(script), failure->message);
    if (!cause.empty()) errors.back().message = std::move(cause);
  }
  for (const proto::Script& script : content.get_message().scripts()) {
    if (!errors.empty()) return errors;
    run(script.name(), [&](lua_State* state) {
      push_string(state, script.name());
      require_module(state);
    });
  }
  if (!errors.empty()) return errors;
  run("", [&](lua_State* state) {
    handlers.push_all(state);
    lua_getfield(state, LUA_REGISTRYINDEX, modules_key);
    lua_setfield(state, -2, modules_key);
    freeze_reachable(state, table_write_message);
  });
  return errors;
}

std::vector<LoadError> validate_scripts(proto::Content& content,
                                        HandlerCounts* create_handler_counts) {
  Sandbox sandbox;
  HandlerTable handlers;
  std::vector<LoadError> errors =
      load_scripts(sandbox, handlers, game::Content(content), load_budget);
  const auto count_unnamed_create_handlers = [&](const std::string& type_name) {
    if (create_handler_counts == nullptr) return;
    create_handler_counts->emplace(
        type_name, std::ranges::count(handlers.find(HandlerType::create, type_name), "",
                                      &Handler::creation_name));
  };
  count_unnamed_create_handlers(std::string(game::character_type_name));  // It may be undeclared.
  for (proto::TypeDefinition& type : *content.mutable_types()) {
    count_unnamed_create_handlers(type.name());
    std::set<std::uint32_t> versions;
    for (const Handler& migration : handlers.find(HandlerType::migration, type.name()))
      versions.insert(migration.version);
    type.mutable_migration_versions()->Assign(versions.upper_bound(1), versions.end());
  }
  const std::set<std::string>& actions = handlers.get_untargeted_actions();
  content.mutable_untargeted_actions()->Assign(actions.begin(), actions.end());
  return errors;
}

std::map<std::string, std::set<std::string>> list_creation_names(const game::Content& content) {
  Sandbox sandbox;
  HandlerTable handlers;
  std::map<std::string, std::set<std::string>> names;
  if (!load_scripts(sandbox, handlers, content, node_load_budget).empty()) return names;
  for (const proto::TypeDefinition& type : content.get_message().types())
    names[type.name()] = handlers.list_creation_names(type.name());
  const std::string character_name(game::character_type_name);
  names[character_name] = handlers.list_creation_names(character_name);
  return names;
}

}  // namespace nimbara::script
