// The table that describes a built-in action to its hooks. It follows game.proto by reflection.
#include "protocol/codec/conversions.h"
#include "script/bindings/api.h"

namespace nimbara::script {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

void push_message(lua_State* state, const Message& message);

// Pushes nil for a list, an enumeration or an absent message.
void push_message_field(lua_State* state, const Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (field->is_repeated()) return lua_pushnil(state);
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return lua_pushboolean(state, reflection.GetBool(message, field));
    case FieldDescriptor::CPPTYPE_UINT32:
      return lua_pushinteger(state, reflection.GetUInt32(message, field));
    case FieldDescriptor::CPPTYPE_INT64: {
      // On the wire, quantity 0 means 1.
      const std::int64_t number = reflection.GetInt64(message, field);
      return lua_pushinteger(state,
                             number == 0 && field->name().ends_with("quantity") ? 1 : number);
    }
    case FieldDescriptor::CPPTYPE_UINT64: {
      const std::uint64_t number = reflection.GetUInt64(message, field);
      return field->name().ends_with("sequence")
                 ? lua_pushinteger(state, static_cast<lua_Integer>(number))
                 : push_object(state, ObjectId{number});
    }
    case FieldDescriptor::CPPTYPE_STRING:
      return push_string(state, reflection.GetString(message, field));
    case FieldDescriptor::CPPTYPE_MESSAGE:
      if (!reflection.HasField(message, field)) return lua_pushnil(state);
      return push_message(state, reflection.GetMessage(message, field));
    default:
      return lua_pushnil(state);
  }
}

void push_message(lua_State* state, const Message& message) {
  luaL_checkstack(state, LUA_MINSTACK, nullptr);
  if (const auto* pose = dynamic_cast<const proto::Pose*>(&message)) {
    return push_position(state, from_proto(*pose));
  }
  if (const auto* vector = dynamic_cast<const proto::Vector3*>(&message)) {
    push_position(state, {.position = from_proto(*vector)});
    for (const char* name : {"heading", "instance"}) {
      lua_pushnil(state);
      lua_setfield(state, -2, name);
    }
    return;
  }
  lua_newtable(state);
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    push_message_field(state, message, field);
    lua_setfield(state, -2, field->name().c_str());
  }
}

}  // namespace

void push_action(lua_State* state, const proto::Action& action, ObjectId created) {
  const FieldDescriptor* field = proto::Action::descriptor()->FindFieldByNumber(action.type_case());
  push_message_field(state, action, field);
  push_string(state, field->name());
  lua_setfield(state, -2, "action");
  push_object(state, ObjectId{action.target()});
  lua_setfield(state, -2, "target");
  push_object(state, created);
  lua_setfield(state, -2, "created");
}

}  // namespace nimbara::script
