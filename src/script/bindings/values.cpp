#include "script/bindings/values.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <cstring>

#include "core/limits.h"
#include "game/transaction/custom_fields.h"
#include "protocol/game.pb.h"
#include "script/bindings/value_checks.h"
#include "script/sandbox/freezing.h"

namespace nimbara::script {
namespace {

constexpr const char* refusal_type_name = "Refusal";
constexpr const char* invalid_text_message = "a string that is saved or sent must be UTF-8";
constexpr std::int64_t cost_per_element = 4;

class ValueReader {
 public:
  struct InvalidValue {};

  // Unless `raises_errors`, it throws InvalidValue instead.
  ValueReader(lua_State* state, std::string_view subject, bool raises_errors = true)
      : state_(state), subject_(subject), raises_errors_(raises_errors) {}

  void read(int index, int depth, proto::Value& value) {
    Sandbox::get(state_).consume_instructions(cost_per_element);
    add_bytes(1);
    switch (lua_type(state_, index)) {
      case LUA_TNONE:
      case LUA_TNIL:
        return;
      case LUA_TBOOLEAN:
        return value.set_boolean(lua_toboolean(state_, index) != 0);
      case LUA_TNUMBER:
        if (lua_isinteger(state_, index) != 0)
          return value.set_integer(lua_tointeger(state_, index));
        if (!std::isfinite(lua_tonumber(state_, index))) {
          reject_value("a number that is not finite can't be saved or sent");
        }
        return value.set_number(lua_tonumber(state_, index));
      case LUA_TSTRING:
        return value.set_text(read_string(index));
      case LUA_TLIGHTUSERDATA:
        return value.set_object(to_number(read_object_id(state_, index)));
      case LUA_TTABLE:
        return read_table(index, depth, value);
      default:
        reject_value(fmt::format("a {} can't be saved or sent", luaL_typename(state_, index)));
    }
  }

  void check_size(std::size_t byte_count) {
    if (byte_count <= max_value_byte_count) return;
    reject_value(fmt::format("a value exceeds the limit of {} bytes", max_value_byte_count),
                 /*is_limit=*/true);
  }

 private:
  // A lower bound of the size, which stops the conversion of a huge table early.
  void add_bytes(std::size_t count) { check_size(byte_count_ += count); }

  std::string read_string(int index) {
    const std::string_view text = get_string(state_, index);
    add_bytes(text.size());
    if (!is_utf8(text)) reject_value(invalid_text_message);
    return std::string(text);
  }

  void read_table(int index, int depth, proto::Value& value) {
    if (depth == max_value_depth) {
      reject_value(
          fmt::format("a value nests more than {} tables, or contains itself", max_value_depth),
          /*is_limit=*/true);
    }
    luaL_checkstack(state_, LUA_MINSTACK, nullptr);
    push_contents(state_, index);
    const int table = lua_gettop(state_);
    std::vector<std::string> names;
    lua_Integer key_count = 0;
    for (lua_pushnil(state_); lua_next(state_, table) != 0; lua_pop(state_, 1)) {
      check_size(++key_count);
      if (lua_type(state_, -2) == LUA_TSTRING) names.push_back(read_string(-2));
    }
    std::ranges::sort(names);
    if (names.empty()) value.mutable_list();
    if (!names.empty() && std::ssize(names) != key_count) raise_mixed_keys();
    for (lua_Integer position = 0; position < key_count; ++position) {
      names.empty() ? lua_pushinteger(state_, position + 1) : push_string(state_, names[position]);
      if (lua_rawget(state_, table) == LUA_TNIL) raise_mixed_keys();
      if (names.empty()) {
        read(table + 1, depth + 1, *value.mutable_list()->add_elements());
      } else {
        proto::Field& field = *value.mutable_table()->add_fields();
        field.set_name(names[position]);
        read(table + 1, depth + 1, *field.mutable_value());
      }
      lua_pop(state_, 1);
    }
    lua_pop(state_, 1);
  }

  [[noreturn]] void raise_mixed_keys() {
    reject_value(
        "a table that is saved or sent must be a sequence without gaps, or have only string keys");
  }

  [[noreturn]] void reject_value(const std::string& cause, bool is_limit = false) {
    if (!raises_errors_) throw InvalidValue{};
    const std::string message = subject_.empty() ? cause : fmt::format("{}: {}", subject_, cause);
    if (is_limit) Sandbox::get(state_).abort(message);
    raise_error(state_, message);
  }

  lua_State* state_;
  std::string_view subject_;
  bool raises_errors_;
  std::size_t byte_count_ = 0;
};

const char* describe_type(proto::FieldDefinition::Type type) {
  constexpr const char* descriptions[] = {"a boolean", "an integer", "a number",
                                          "a string",  "an Object",  "a table"};
  return descriptions[std::min<std::size_t>(type, std::size(descriptions) - 1)];
}

// Returns a name such as "insufficient_funds".
std::string get_code_name(const proto::ActionResult& result) {
  return boost::to_lower_copy(proto::ResultCode_Name(result.code()).substr(std::strlen("RESULT_")));
}

int index_refusal(lua_State* state) {
  const proto::ActionResult result = find_refusal(state, 1).value();
  proto::Value value;
  if (get_string(state, 2) == "code") value.set_text(get_code_name(result));
  const char* detail_name = result.code() == proto::RESULT_LIMIT_EXCEEDED ? "message" : "reason";
  if (get_string(state, 2) == detail_name) value.ParseFromString(result.detail());
  push_value(state, value);
  return 1;
}

int format_refusal(lua_State* state) {
  push_string(state, get_code_name(find_refusal(state, 1).value()));
  return 1;
}

}  // namespace

void push_value(lua_State* state, const proto::Value& value) {
  luaL_checkstack(state, 3, nullptr);
  Sandbox::get(state).consume_instructions(cost_per_element);
  switch (value.type_case()) {
    case proto::Value::kBoolean:
      return lua_pushboolean(state, value.boolean() ? 1 : 0);
    case proto::Value::kInteger:
      return lua_pushinteger(state, value.integer());
    case proto::Value::kNumber:
      return lua_pushnumber(state, value.number());
    case proto::Value::kText:
      return push_string(state, value.text());
    case proto::Value::kObject:
      return push_object(state, ObjectId{value.object()});
    case proto::Value::kList:
      lua_createtable(state, value.list().elements_size(), 0);
      for (lua_Integer index = 0; const proto::Value& element : value.list().elements()) {
        push_value(state, element);
        lua_rawseti(state, -2, ++index);
      }
      return;
    case proto::Value::kTable:
      lua_createtable(state, 0, value.table().fields_size());
      for (const proto::Field& field : value.table().fields()) {
        push_string(state, field.name());
        push_value(state, field.value());
        lua_rawset(state, -3);
      }
      return;
    case proto::Value::TYPE_NOT_SET:
      return lua_pushnil(state);
  }
}

proto::Value read_value(lua_State* state, int index, std::string_view subject) {
  proto::Value value;
  ValueReader reader(state, subject);
  reader.read(lua_absindex(state, index), 0, value);
  reader.check_size(value.ByteSizeLong());
  return value;
}

std::optional<proto::Value> try_read_value(lua_State* state, int index) {
  const int top = lua_gettop(state);
  try {
    proto::Value value;
    ValueReader reader(state, {}, /*raises_errors=*/false);
    reader.read(lua_absindex(state, index), 0, value);
    reader.check_size(value.ByteSizeLong());
    return value;
  } catch (const ValueReader::InvalidValue&) {
    lua_settop(state, top);
    return std::nullopt;
  }
}

std::string describe_field(const proto::FieldDefinition& field) {
  return fmt::format("field '{}'", field.name());
}

proto::Value read_field_value(lua_State* state, const proto::FieldDefinition& field, int index) {
  proto::Value value = read_value(state, index, describe_field(field));
  if (lua_isnil(state, index) || game::convert_to_field_type(field, value)) return value;
  raise_error(state, fmt::format("field '{}' needs {}, not this {}", field.name(),
                                 describe_type(field.type()),
                                 value.has_object() ? "Object" : luaL_typename(state, index)));
}

void push_object(lua_State* state, ObjectId id) {
  if (id == ObjectId{}) return lua_pushnil(state);
  lua_pushlightuserdata(state, std::bit_cast<void*>(id));
}

ObjectId read_object_id(lua_State* state, int index) {
  luaL_argexpected(state, lua_islightuserdata(state, index), index, "Object");
  return std::bit_cast<ObjectId>(lua_touserdata(state, index));
}

std::string read_text(lua_State* state, int index, std::size_t max_byte_count) {
  const std::string_view text = get_string(state, index);
  if (text.size() > max_byte_count) {
    raise_error(state,
                fmt::format("a string has {} bytes; the limit is {}", text.size(), max_byte_count));
  }
  if (!is_utf8(text)) raise_error(state, invalid_text_message);
  return std::string(text);
}

std::string read_name(lua_State* state, int index) {
  luaL_argcheck(state, !get_string(state, index).empty(), index, "the name is empty");
  return read_text(state, index, max_unique_key_byte_count);
}

double read_number(lua_State* state, int index, const char* name, double minimum, double maximum) {
  const double number = lua_tonumber(state, index);
  if (lua_type(state, index) == LUA_TNUMBER && number >= minimum && number <= maximum)
    return number;
  raise_error(state, fmt::format("{} must be a number from {} to {}", name, minimum, maximum));
}

int push_options(lua_State* state, int index, std::initializer_list<const char*> names) {
  const bool has_options = !lua_isnoneornil(state, index);
  if (has_options) {
    luaL_checktype(state, index, LUA_TTABLE);
    push_contents(state, index);
    for (lua_pushnil(state); lua_next(state, -2) != 0; lua_pop(state, 1)) {
      if (lua_type(state, -2) != LUA_TSTRING ||
          std::ranges::count(names, get_string(state, -2)) == 0) {
        raise_error(state,
                    fmt::format("the table may have only the keys {}", fmt::join(names, ", ")));
      }
    }
    lua_pop(state, 1);
  }
  luaL_checkstack(state, static_cast<int>(names.size()) + LUA_MINSTACK, nullptr);
  const int first = lua_gettop(state) + 1;
  for (const char* name : names) {
    has_options ? static_cast<void>(lua_getfield(state, index, name)) : lua_pushnil(state);
  }
  return first;
}

void raise_refusal(lua_State* state, const proto::ActionResult& result) {
  luaL_checkstack(state, 3, nullptr);
  const std::size_t size = result.ByteSizeLong();
  result.SerializeToArray(lua_newuserdatauv(state, size, 0), static_cast<int>(size));
  if (luaL_newmetatable(state, refusal_type_name) != 0) {
    const luaL_Reg methods[] = {{"__index", index_refusal}, {"__tostring", format_refusal}, {}};
    luaL_setfuncs(state, methods, 0);
  }
  lua_setmetatable(state, -2);
  lua_error(state);
  __builtin_unreachable();
}

std::optional<proto::ActionResult> find_refusal(lua_State* state, int index) {
  const void* bytes = luaL_testudata(state, index, refusal_type_name);
  if (bytes == nullptr) return std::nullopt;
  proto::ActionResult result;
  result.ParseFromArray(bytes, static_cast<int>(lua_rawlen(state, index)));
  return result;
}

}  // namespace nimbara::script
