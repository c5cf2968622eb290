#include "gateway/connection/installed_definition.h"

#include "gateway/connection/access_control.h"
#include "protocol/codec/client_definition.h"

namespace nimbara::gateway {

bool InstalledDefinition::install_definition(const proto::WorldDefinition& full_definition) {
  proto::WorldDefinition message = make_client_definition(full_definition);
  if (is_installed() && message_.SerializeAsString() == message.SerializeAsString()) return false;
  message_ = std::move(message);
  world_fields_.install_definition(message_);
  is_allowlist_required_ = gateway::is_allowlist_required(message_);
  terrain_ = game::Terrain(message_, levels_);
  policy_ = ViewPolicy(message_);
  policy_.definition_version = ++change_count_;
  return true;
}

}  // namespace nimbara::gateway
