#include "world_test/action_reader.h"

#include <fmt/format.h>

#include <string>
#include <vector>

namespace nimbara::world_test {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::string format_settable_fields(const google::protobuf::Descriptor& descriptor) {
  std::vector<std::string> names;
  for (int index = 0; index < descriptor.field_count(); ++index) {
    if (!descriptor.field(index)->is_repeated()) names.push_back(descriptor.field(index)->name());
  }
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

void read_message(const proto::Value& value, Message& message) {
  if (message.GetDescriptor() == proto::Value::descriptor()) return message.CopyFrom(value);
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (const proto::Field& entry : value.table().fields()) {
    const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(entry.name());
    if (field == nullptr || field->is_repeated()) {
      throw std::runtime_error(fmt::format("the action has no field '{}'; valid fields: {}",
                                           entry.name(),
                                           format_settable_fields(*message.GetDescriptor())));
    }
    const proto::Value& element = entry.value();
    const bool is_table =
        element.has_table() || (element.has_list() && element.list().elements().empty());
    const FieldDescriptor::CppType type = field->cpp_type();
    if (type == FieldDescriptor::CPPTYPE_BOOL && element.has_boolean()) {
      reflection.SetBool(&message, field, element.boolean());
    } else if (type == FieldDescriptor::CPPTYPE_INT64 && element.has_integer()) {
      reflection.SetInt64(&message, field, element.integer());
    } else if (type == FieldDescriptor::CPPTYPE_UINT64 && element.has_integer()) {
      reflection.SetUInt64(&message, field, element.integer());
    } else if (type == FieldDescriptor::CPPTYPE_UINT64 && element.has_object()) {
      reflection.SetUInt64(&message, field, element.object());
    } else if (type == FieldDescriptor::CPPTYPE_STRING && element.has_text()) {
      reflection.SetString(&message, field, element.text());
    } else if (type == FieldDescriptor::CPPTYPE_MESSAGE &&
               (is_table || field->message_type() == proto::Value::descriptor())) {
      read_message(element, *reflection.MutableMessage(&message, field));
    } else {
      throw std::runtime_error(
          fmt::format("the action's field '{}', of type {}, can't take this value", entry.name(),
                      field->type_name()));
    }
  }
}

}  // namespace

proto::Action read_action(const proto::Value& value) {
  proto::Action action;
  read_message(value, action);
  return action;
}

}  // namespace nimbara::world_test
