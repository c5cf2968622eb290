// The part of the world definition that clients receive, and what the gateway derives from it.
#pragma once

#include "game/space/terrain.h"
#include "gateway/connection/client_world_fields.h"
#include "gateway/view/view_policy.h"

namespace nimbara::gateway {

struct GatewayLevels {
  level::LevelSet geometries;
  std::map<InstanceId, std::string> model_hashes;  // Of the levels that `geometries` belong to.
};

// The references that it returns stay valid across installations.
class InstalledDefinition {
 public:
  // Returns whether the clients' part of `full_definition` differs from the installed one.
  [[nodiscard]] bool install_definition(const proto::WorldDefinition& full_definition);
  void set_levels(std::shared_ptr<const GatewayLevels> levels);
  // Each set_levels changes the pointer.
  [[nodiscard]] const std::shared_ptr<const GatewayLevels>& get_levels() const { return levels_; }
  // Returns null until the loaded level of `instance` is the one of the installed definition.
  [[nodiscard]] const game::Terrain* find_terrain(InstanceId instance) const;

  [[nodiscard]] bool is_installed() const { return change_count_ > 0; }
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] const proto::WorldDefinition& get_message() const { return message_; }
  [[nodiscard]] const ViewPolicy& get_policy() const { return policy_; }
  [[nodiscard]] bool is_allowlist_required() const { return is_allowlist_required_; }
  [[nodiscard]] std::uint32_t get_character_revision() const { return character_revision_; }
  [[nodiscard]] ClientWorldFields& get_world_fields() { return world_fields_; }
  [[nodiscard]] const ClientWorldFields& get_world_fields() const { return world_fields_; }

 private:
  std::uint64_t change_count_ = 0;
  ClientWorldFields world_fields_;
  proto::WorldDefinition message_;
  std::shared_ptr<const GatewayLevels> levels_ = std::make_shared<GatewayLevels>();
  game::Terrain terrain_{proto::WorldDefinition{}};
  ViewPolicy policy_;
  bool is_allowlist_required_ = false;
  std::uint32_t character_revision_ = 0;  // TypeDefinition.revision, which clients don't get.
};

}  // namespace nimbara::gateway
