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
  reserve_version(fields.reserved_version());
}

void WorldFieldMap::reserve_version(std::uint64_t version) {
  const std::uint64_t previous_epoch = get_epoch();
  reserved_version_ = std::max(reserved_version_, version);
  if (get_epoch() != previous_epoch) ++change_count_;
}

std::uint64_t WorldFieldMap::get_highest_version() const {
  std::uint64_t version = reserved_version_;
  for (const auto& [name, field] : fields_) version = std::max(version, field.version());
  return version;
}

bool WorldFieldMap::is_newer(const proto::WorldField& field) const {
  const proto::WorldField* current = find_field(field.name());
  if (current == nullptr) return true;
  const auto get_order = [](const proto::WorldField& assignment) {
    return std::tuple(assignment.version(), assignment.writer(),
                      std::string_view(assignment.value()));
  };
  return get_order(field) > get_order(*current);
}

const proto::WorldField* WorldFieldMap::find_field(std::string_view name) const {
  const auto entry = fields_.find(name);
  return entry == fields_.end() ? nullptr : &entry->second;
}

proto::WorldFields WorldFieldMap::to_proto() const {
  proto::WorldFields fields;
  for (const auto& [name, field] : fields_) *fields.add_fields() = field;
  fields.set_reserved_version(reserved_version_);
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
