#include "protocol/codec/world_field_map.h"

#include "protocol/codec/field_values.h"

namespace nimbara {

void WorldFieldMap::merge_field(const proto::WorldField& field) {
  if (!is_newer(field)) return;
  fields_[field.name()] = field;
  ++change_count_;
}

void WorldFieldMap::merge_fields(const proto::WorldFields& fields) {
  for (const proto::WorldField& field : fields.fields()) merge_field(field);
}

bool WorldFieldMap::is_newer(const proto::WorldField& field) const {
  const proto::WorldField* current = find_field(field.name());
  if (current == nullptr) return true;
  return field.version() != current->version() ? field.version() > current->version()
                                               : field.value() > current->value();
}

const proto::WorldField* WorldFieldMap::find_field(std::string_view name) const {
  const auto entry = fields_.find(name);
  return entry == fields_.end() ? nullptr : &entry->second;
}

proto::WorldFields WorldFieldMap::to_proto() const {
  proto::WorldFields fields;
  for (const auto& [name, field] : fields_) *fields.add_fields() = field;
  return fields;
}

proto::Value read_world_field(const proto::FieldDefinition& definition,
                              const proto::WorldField* field) {
  proto::Value value;
  if (field != nullptr && value.ParseFromString(field->value()) &&
      convert_to_field_type(definition, value))
    return value;
  return get_implicit_value(definition);
}

}  // namespace nimbara
