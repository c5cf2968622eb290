// Factories for the objects of the built-in game, and access to their state sections.
#pragma once

#include <cstdint>

#include "game/transaction/constants.h"
#include "objects/object.h"
#include "protocol/game.pb.h"

namespace nimbara::game {

inline constexpr std::uint8_t online_character_layers = proto::LAYER_FINE | proto::LAYER_COARSE;

// Returns a root of `kind` with the layers, anchor_rank and default state of that kind. A character
// is offline, so it has no layer; a player vehicle has default_seat_count seats; a door is closed.
[[nodiscard]] proto::Object make_root(proto::Kind kind, ObjectId id, const Pose& pose);

// The data of the result is also a valid WorldDefinition.new_character.
[[nodiscard]] proto::Object make_character(ObjectId id, const Pose& pose, std::int64_t balance);
// `kind` is KIND_NPC_PEDESTRIAN or KIND_NPC_VEHICLE.
[[nodiscard]] proto::Object make_npc(proto::Kind kind, ObjectId id, const Pose& pose,
                                     const proto::Route& route);
[[nodiscard]] proto::Object make_player_vehicle(ObjectId id, const Pose& pose,
                                                std::uint32_t seat_count = default_seat_count);
[[nodiscard]] proto::Object make_door(ObjectId id, const Pose& pose, bool is_open = false);
[[nodiscard]] proto::Object make_shop(ObjectId id, const Pose& pose, std::int64_t balance);
[[nodiscard]] proto::Object make_container(ObjectId id, const Pose& pose);
[[nodiscard]] proto::Object make_item(ObjectId id, ObjectId holder, std::int64_t price);
// `kind` is KIND_ACCOUNT or KIND_RECORD.
[[nodiscard]] proto::Object make_account(ObjectId id, proto::Kind kind = proto::KIND_ACCOUNT);

[[nodiscard]] constexpr proto::Kind to_kind(std::uint32_t number) {
  return number <= proto::Kind_MAX ? static_cast<proto::Kind>(number) : proto::KIND_UNKNOWN;
}

[[nodiscard]] inline proto::Kind get_kind(const Object& object) {
  return to_kind(object.data->kind());
}

[[nodiscard]] constexpr bool is_npc(proto::Kind kind) {
  return kind == proto::KIND_NPC_PEDESTRIAN || kind == proto::KIND_NPC_VEHICLE;
}

// `kind` is that of a root.
[[nodiscard]] constexpr bool has_position(proto::Kind kind) {
  return kind != proto::KIND_ACCOUNT && kind != proto::KIND_RECORD;
}

// These return the default state for a section that does not parse.
[[nodiscard]] proto::PublicState get_public_state(const proto::ObjectData& data);
[[nodiscard]] proto::ControllerState get_controller_state(const proto::ObjectData& data);
[[nodiscard]] proto::ServerState get_server_state(const proto::ObjectData& data);

}  // namespace nimbara::game
