#include "gateway/connection/client_world_fields.h"

namespace nimbara::gateway {

void ClientWorldFields::install_definition(const proto::WorldDefinition& definition) {
  proto::Content content;
  content.ParseFromString(definition.content());
  definitions_ = content.world_fields();
  update_encoding();
}

void ClientWorldFields::merge_fields(const proto::WorldFields& fields) {
  fields_.merge_fields(fields);
  update_encoding();
}

void ClientWorldFields::update_encoding() {
  proto::Value::Table table;
  for (const proto::FieldDefinition& definition : definitions_) {
    proto::Field& field = *table.add_fields();
    field.set_name(definition.name());
    *field.mutable_value() = read_world_field(definition, fields_.find_field(definition.name()));
  }
  const std::string previous_encoding = std::exchange(encoding_, table.SerializeAsString());
  if (encoding_ != previous_encoding) ++change_count_;
}

}  // namespace nimbara::gateway
