#include "script/bindings/handler_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "script/bindings/values.h"
#include "script/sandbox/limits.h"

namespace nimbara::script {
namespace {

constexpr std::pair<const char*, HandlerType> functions[] = {
    {"define_action", HandlerType::action},
    {"before_action", HandlerType::before_action},
    {"after_action", HandlerType::after_action},
    {"before_login", HandlerType::before_login},
    {"before_character_delete", HandlerType::before_character_delete},
    {"on_login", HandlerType::login},
    {"on_logout", HandlerType::logout},
    {"on_zone_enter", HandlerType::zone_enter},
    {"on_zone_leave", HandlerType::zone_leave},
    {"on_create", HandlerType::create},
    {"on_timer", HandlerType::timer},
    {"on_message", HandlerType::message},
    {"on_message_return", HandlerType::message_return},
    {"on_key_claim", HandlerType::key_claim},
    {"define_migration", HandlerType::migration},
    {"before_damage", HandlerType::before_damage},
    {"on_incapacitation", HandlerType::incapacitation},
    {"on_movement_violation", HandlerType::movement_violation},
    {"on_staff_return", HandlerType::staff_return},
    {"on_eviction", HandlerType::eviction},
};

// Returns an error message, or "" if `name` suits a handler of that type.
std::string check_name(const game::Content& content, HandlerType type, const std::string& name) {
  if (type == HandlerType::before_action || type == HandlerType::after_action) {
    const auto* field = proto::Action::descriptor()->FindFieldByName(name);
    if (field == nullptr || field->containing_oneof() == nullptr || name == "script") {
      return fmt::format("'{}' is not a built-in action", name);
    }
  } else if (type == HandlerType::zone_enter || type == HandlerType::zone_leave) {
    if (std::ranges::count(content.get_message().zones(), name, &proto::Zone::name) == 0) {
      return fmt::format("the world has no zone '{}'", name);
    }
  } else if (type == HandlerType::eviction) {
    const auto& instances = content.get_message().instances();
    const auto instance = std::ranges::find(instances, name, &proto::Content::Instance::name);
    if (instance == instances.end() || !instance->is_template())
      return fmt::format("the world has no instance '{}' with is_template", name);
  } else if (type == HandlerType::create || type == HandlerType::migration) {
    const proto::TypeDefinition* definition = content.find_type(name);
    if (type == HandlerType::create && name == game::character_type_name) return "";
    if (definition == nullptr) return fmt::format("the world has no type '{}'", name);
    if (type == HandlerType::create && definition->kind() == proto::KIND_ITEM) {
      return fmt::format("on_create is not for items, such as '{}'", name);
    }
  }
  return "";
}

// The parameters of an action are the actor, the arguments and the target.
bool has_target_parameter(lua_State* state, int function_index) {
  lua_Debug function{};
  lua_pushvalue(state, function_index);
  lua_getinfo(state, ">u", &function);
  return function.nparams >= 3 || function.isvararg != 0;
}

ActionOptions read_action_options(lua_State* state) {
  const int first = push_options(
      state, 3,
      {"is_privileged", "allows_remote_target", "allows_restrained_actor", "allows_locked_target"});
  return {lua_toboolean(state, first) != 0, lua_toboolean(state, first + 1) != 0,
          lua_toboolean(state, first + 2) != 0, lua_toboolean(state, first + 3) != 0};
}

// `handlers` are the type's earlier ones.
std::string read_creation_name(lua_State* state, std::span<const Handler> handlers) {
  const int index = push_options(state, 3, {"name"});
  if (lua_isnil(state, index)) return "";
  std::string name = read_text(state, index, max_creation_name_byte_count);
  if (name.empty()) raise_error(state, "the name of an on_create is empty");
  if (std::ranges::count(handlers, name, &Handler::creation_name) > 0)
    raise_error(state, fmt::format("the type has two on_create with the name '{}'", name));
  if (std::ssize(handlers) - std::ranges::count(handlers, "", &Handler::creation_name) ==
      max_creation_name_count) {
    raise_error(state,
                fmt::format("the type has over {} named on_create", max_creation_name_count));
  }
  return name;
}

}  // namespace

std::string describe_handler(HandlerType type, const std::string& name) {
  const char* function =
      std::ranges::find(functions, type, &std::pair<const char*, HandlerType>::second)->first;
  return name.empty() ? function : fmt::format("{}('{}')", function, name);
}

void HandlerTable::open_functions(lua_State* state, const game::Content& content) {
  for (const auto& [name, type] : functions) {
    lua_pushlightuserdata(state, this);
    lua_pushlightuserdata(state, const_cast<game::Content*>(&content));
    lua_pushinteger(state, static_cast<int>(type));
    lua_pushcclosure(state, register_handler, 3);
    lua_setfield(state, -2, name);
  }
}

void HandlerTable::push_all(lua_State* state) const {
  lua_newtable(state);
  for (lua_Integer index = 0; const auto& [key, handlers] : handlers_) {
    for (const Handler& handler : handlers) {
      lua_rawgeti(state, LUA_REGISTRYINDEX, handler.reference);
      lua_rawseti(state, -2, ++index);
    }
  }
}

std::span<const Handler> HandlerTable::find(HandlerType type, const std::string& name) const {
  const auto entry = handlers_.find({type, name});
  return entry == handlers_.end() ? std::span<const Handler>{} : entry->second;
}

std::set<std::string> HandlerTable::list_creation_names(const std::string& type_name) const {
  std::set<std::string> names;
  for (const Handler& handler : find(HandlerType::create, type_name))
    names.insert(handler.creation_name);
  return names;
}

bool HandlerTable::has_any(HandlerType type) const {
  const auto entry = handlers_.lower_bound({type, ""});
  return entry != handlers_.end() && entry->first.first == type;
}

int HandlerTable::register_handler(lua_State* state) {
  if (Sandbox::get(state).invocation != nullptr) {
    raise_error(state, "a handler can be registered only while the script loads");
  }
  auto& table = *static_cast<HandlerTable*>(lua_touserdata(state, lua_upvalueindex(1)));
  const auto& content = *static_cast<game::Content*>(lua_touserdata(state, lua_upvalueindex(2)));
  const auto type = static_cast<HandlerType>(lua_tointeger(state, lua_upvalueindex(3)));
  const bool has_name = type != HandlerType::login && type != HandlerType::logout &&
                        type != HandlerType::key_claim &&
                        (type <= HandlerType::migration || type == HandlerType::eviction);
  const std::string name = has_name ? read_name(state, 1) : "";
  if (const std::string error = check_name(content, type, name); !error.empty()) {
    raise_error(state, error);
  }

  Handler handler;
  int function_index = has_name ? 2 : 1;
  if (type == HandlerType::migration) {
    handler.version = static_cast<std::uint32_t>(read_number(state, function_index++,
                                                             "the version of the migration", 1,
                                                             content.find_type(name)->version()));
  }
  luaL_checktype(state, function_index, LUA_TFUNCTION);
  if (type == HandlerType::action) {
    handler.options = read_action_options(state);
    if (!table.find(type, name).empty()) {
      raise_error(state, fmt::format("action '{}' is defined twice", name));
    }
    if (!handler.options.is_privileged && !has_target_parameter(state, function_index))
      table.untargeted_actions_.insert(name);
  }
  if (type == HandlerType::create)
    handler.creation_name = read_creation_name(state, table.find(type, name));
  table.has_named_creation_ |= !handler.creation_name.empty();
  lua_pushvalue(state, function_index);
  handler.reference = luaL_ref(state, LUA_REGISTRYINDEX);
  std::vector<Handler>& handlers = table.handlers_[{type, name}];
  handlers.insert(std::ranges::upper_bound(handlers, handler.version, {}, &Handler::version),
                  handler);
  return 0;
}

}  // namespace nimbara::script
