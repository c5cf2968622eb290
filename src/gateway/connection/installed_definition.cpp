#include "gateway/connection/installed_definition.h"

#include "game/transaction/content.h"
#include "gateway/connection/access_control.h"
#include "protocol/codec/client_definition.h"
#include "protocol/codec/field_values.h"

namespace nimbara::gateway {

bool InstalledDefinition::install_definition(const proto::WorldDefinition& full_definition) {
  const game::Content content(full_definition);
  const proto::TypeDefinition* character_type = content.find_type(character_type_name);
  character_revision_ = character_type == nullptr ? 0 : character_type->revision();
  proto::WorldDefinition message = make_client_definition(full_definition);
  if (is_installed() && message_.SerializeAsString() == message.SerializeAsString()) return false;
  message_ = std::move(message);
  world_fields_.install_definition(message_);
  is_allowlist_required_ = gateway::is_allowlist_required(message_);
  terrain_ = game::Terrain(message_, levels_->geometries);
  policy_ = ViewPolicy(message_);
  policy_.definition_version = ++change_count_;
  return true;
}

void InstalledDefinition::set_levels(std::shared_ptr<const GatewayLevels> levels) {
  levels_ = std::move(levels);
  terrain_.set_levels(levels_->geometries);
}

const game::Terrain* InstalledDefinition::find_terrain(InstanceId instance) const {
  const proto::Level* level = game::find_level_definition(message_, instance);
  const auto loaded = levels_->model_hashes.find(get_defined_instance(message_, instance));
  const bool is_current = loaded == levels_->model_hashes.end()
                              ? level == nullptr
                              : level != nullptr && level->model().hash() == loaded->second;
  return is_current ? &terrain_ : nullptr;
}

}  // namespace nimbara::gateway
