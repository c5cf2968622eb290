#include "protocol/codec/client_definition.h"

#include <algorithm>

#include "protocol/content.pb.h"

namespace nimbara {

proto::WorldDefinition make_client_definition(proto::WorldDefinition definition) {
  definition.clear_spawn_points();
  definition.clear_new_character();
  definition.clear_version();
  definition.clear_shard();
  definition.clear_pending_changes();
  for (proto::District& district : *definition.mutable_districts()) {
    district.clear_replica_addresses();
  }
  for (proto::InstanceTemplate& entry : *definition.mutable_instance_templates())
    entry.clear_exit();
  for (proto::Level& level : *definition.mutable_levels()) {
    level.mutable_model()->clear_chunk_hashes();
    level.clear_collision();
    level.clear_navmesh();
    level.clear_navmesh_input_hash();
  }
  if (definition.has_client_directory()) definition.mutable_client_directory()->clear_files();
  proto::Content content;
  if (!content.ParseFromString(definition.content())) content.Clear();
  content.DiscardUnknownFields();  // A newer release may have added private ones.
  content.clear_scripts();
  content.clear_retired_types();
  content.clear_placement_keys();
  content.clear_placement_digests();
  const auto is_server_only = [](const proto::FieldDefinition& field) {
    return field.visibility() != proto::FieldDefinition::VISIBILITY_PUBLIC &&
           field.visibility() != proto::FieldDefinition::VISIBILITY_CONTROLLER;
  };
  for (proto::TypeDefinition& type : *content.mutable_types()) {
    type.clear_revision();
    type.clear_retired_fields();
    type.clear_migration_versions();
    type.clear_former_versions();
    type.clear_key_personal_to();
    type.clear_indexes();  // They may name server fields.
    auto& fields = *type.mutable_fields();
    fields.erase(std::remove_if(fields.begin(), fields.end(), is_server_only), fields.end());
    for (proto::FieldDefinition& field : fields) {
      field.clear_former_settings();
      field.clear_personal_to();
      field.clear_entries_personal_to();
    }
  }
  definition.set_content(content.SerializeAsString());
  return definition;
}

}  // namespace nimbara
