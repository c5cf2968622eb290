#include "game/space/terrain_version.h"

#include <algorithm>

#include "game/space/motion.h"
#include "game/space/terrain.h"
#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

// Returns 0 for an instance without a level.
std::uint64_t digest_level(const proto::WorldDefinition& definition, InstanceId instance) {
  const proto::Level* level = find_level_definition(definition, instance);
  if (level == nullptr) return 0;
  std::uint64_t digest = 0;
  for (const char byte : std::string_view(level->collision().hash()).substr(0, sizeof digest))
    digest = digest << 8U | static_cast<std::uint8_t>(byte);
  return digest;
}

}  // namespace

void set_terrain_version(const proto::WorldDefinition& definition, InstanceId instance,
                         proto::ServerState& state) {
  state.set_terrain_version(definition.version());
  state.set_terrain_digest(digest_level(definition, instance));
}

bool has_outdated_terrain_version(const proto::WorldDefinition& definition, const Object& root) {
  // A root that awaits a later level keeps that version.
  if (definition.districts().empty() || !can_steer(root) ||
      get_saved_terrain_version(definition, root) > definition.version())
    return false;
  const proto::ServerState state = get_server_state(*root.data);
  const std::uint64_t digest = digest_level(definition, root.pose.instance);
  return (digest != 0 || state.terrain_digest() != 0) &&
         (state.terrain_version() != definition.version() || state.terrain_digest() != digest);
}

void save_terrain_version(Transaction& transaction, ObjectId root) {
  const proto::WorldDefinition& definition = transaction.get_definition();
  const Object object = transaction.get_object(root);
  if (!has_outdated_terrain_version(definition, object)) return;
  proto::ServerState state = get_server_state(*object.data);
  set_terrain_version(definition, object.pose.instance, state);
  transaction.set_state(root, state);
}

void inherit_terrain_version(Transaction& transaction, ObjectId id, const Object& carrier) {
  const proto::WorldDefinition& definition = transaction.get_definition();
  const std::uint64_t version = get_saved_terrain_version(definition, carrier);
  const Object root = transaction.get_object(id);
  if (version < definition.version() || !can_steer(root)) return;
  proto::ServerState state = get_server_state(*root.data);
  if (version <= state.terrain_version()) return;
  state.set_terrain_version(version);
  state.set_terrain_digest(get_server_state(*carrier.data).terrain_digest());
  transaction.set_state(id, state);
}

std::uint64_t get_saved_terrain_version(const proto::WorldDefinition& definition,
                                        const Object& root) {
  if (definition.districts().empty() || !can_steer(root)) return 0;
  const proto::ServerState state = get_server_state(*root.data);
  // Shard 0 saves each definition first, so it lacks only one that a forced recovery has lost.
  const bool can_await = definition.shard() != 0 &&
                         state.terrain_digest() != digest_level(definition, root.pose.instance);
  return state.terrain_version() <= definition.version() || can_await ? state.terrain_version() : 0;
}

std::uint64_t get_required_terrain_version(const proto::WorldDefinition& definition,
                                           const Object& root) {
  const std::uint64_t version =
      std::max(definition.version(), get_saved_terrain_version(definition, root));
  if (!can_steer(root) || get_kind(root) == proto::KIND_PLAYER_CHARACTER) return version;
  // A placement can reach its district before its definition does.
  const proto::ScriptState state = get_server_state(*root.data).script();
  return state.is_initialized() ? version : std::max(version, state.definition_version());
}

}  // namespace nimbara::game
