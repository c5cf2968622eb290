#include "protocol/codec/field_values.h"

#include <cmath>

namespace nimbara {

using proto::FieldDefinition;

bool convert_to_field_type(const FieldDefinition& field, proto::Value& value) {
  constexpr double max_exact_integer = 0x1p53;
  switch (field.type()) {
    case FieldDefinition::TYPE_BOOLEAN:
      return value.has_boolean();
    case FieldDefinition::TYPE_INTEGER:
      if (value.has_number() && std::trunc(value.number()) == value.number() &&
          std::abs(value.number()) <= max_exact_integer) {
        value.set_integer(static_cast<std::int64_t>(value.number()));
      }
      return value.has_integer();
    case FieldDefinition::TYPE_NUMBER:
      if (value.has_integer()) value.set_number(static_cast<double>(value.integer()));
      return value.has_number();
    case FieldDefinition::TYPE_TEXT:
      return value.has_text();
    case FieldDefinition::TYPE_OBJECT:
      return value.has_object();
    default:
      return value.has_list() || value.has_table();
  }
}

proto::Value get_implicit_value(const FieldDefinition& field) {
  proto::Value value = field.default_value();
  if (convert_to_field_type(field, value)) return value;
  value.Clear();
  if (field.type() == FieldDefinition::TYPE_BOOLEAN) value.set_boolean(false);
  if (field.type() == FieldDefinition::TYPE_INTEGER) value.set_integer(0);
  if (field.type() == FieldDefinition::TYPE_NUMBER) value.set_number(0);
  if (field.type() == FieldDefinition::TYPE_TEXT) value.set_text("");
  if (field.type() == FieldDefinition::TYPE_TABLE) value.mutable_list();
  return value;
}

}  // namespace nimbara
