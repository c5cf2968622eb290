#include "game/transaction/objects.h"

#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

constexpr std::uint32_t state_version = 1;

std::uint32_t get_anchor_rank(proto::Kind kind) {
  switch (kind) {
    case proto::KIND_PLAYER_CHARACTER:
    case proto::KIND_NPC_PEDESTRIAN:
      return 1;
    case proto::KIND_NPC_VEHICLE:
    case proto::KIND_PLAYER_VEHICLE:
      return 2;
    case proto::KIND_CONTAINER:
      return 3;
    case proto::KIND_DOOR:
    case proto::KIND_SHOP:
    case proto::KIND_PROP:
      return 4;
    default:
      return 0;
  }
}

std::uint32_t get_initial_layers(proto::Kind kind) {
  switch (kind) {
    case proto::KIND_PLAYER_CHARACTER:
      return proto::LAYER_NONE;
    case proto::KIND_PLAYER_VEHICLE:
      return proto::LAYER_FINE | proto::LAYER_COARSE;
    case proto::KIND_DOOR:
      return proto::LAYER_FINE | proto::LAYER_OBSTACLE;
    default:
      return proto::LAYER_FINE;
  }
}

proto::Object make_object(proto::Kind kind, ObjectId id) {
  proto::Object object;
  object.set_id(to_number(id));
  object.mutable_data()->set_kind(kind);
  object.mutable_data()->set_anchor_rank(get_anchor_rank(kind));
  object.mutable_data()->set_state_version(state_version);
  return object;
}

void set_seat_count(proto::Object& vehicle, std::uint32_t seat_count) {
  proto::PublicState state;
  state.set_seat_count(seat_count);
  vehicle.mutable_data()->set_public_state(state.SerializeAsString());
}

template <typename State>
State parse_state(const std::string& bytes) {
  State state;
  if (!bytes.empty() && !state.ParseFromString(bytes)) state.Clear();
  return state;
}

}  // namespace

proto::Object make_root(proto::Kind kind, ObjectId id, const Pose& pose) {
  proto::Object object = make_object(kind, id);
  *object.mutable_pose() = to_proto(pose);
  object.set_layers(get_initial_layers(kind));
  if (kind == proto::KIND_PLAYER_VEHICLE) set_seat_count(object, default_seat_count);
  return object;
}

proto::Object make_character(ObjectId id, const Pose& pose, std::int64_t balance) {
  proto::Object character = make_root(proto::KIND_PLAYER_CHARACTER, id, pose);
  character.mutable_data()->set_balance(balance);
  return character;
}

proto::Object make_npc(proto::Kind kind, ObjectId id, const Pose& pose, const proto::Route& route) {
  proto::Object npc = make_root(kind, id, pose);
  proto::ServerState state;
  *state.mutable_route() = route;
  npc.mutable_data()->set_server_state(state.SerializeAsString());
  return npc;
}

proto::Object make_player_vehicle(ObjectId id, const Pose& pose, std::uint32_t seat_count) {
  proto::Object vehicle = make_root(proto::KIND_PLAYER_VEHICLE, id, pose);
  set_seat_count(vehicle, seat_count);
  return vehicle;
}

proto::Object make_door(ObjectId id, const Pose& pose, bool is_open) {
  proto::Object door = make_root(proto::KIND_DOOR, id, pose);
  proto::PublicState state;
  state.set_is_open(is_open);
  door.mutable_data()->set_public_state(state.SerializeAsString());
  return door;
}

proto::Object make_shop(ObjectId id, const Pose& pose, std::int64_t balance) {
  proto::Object shop = make_root(proto::KIND_SHOP, id, pose);
  shop.mutable_data()->set_balance(balance);
  return shop;
}

proto::Object make_container(ObjectId id, const Pose& pose) {
  return make_root(proto::KIND_CONTAINER, id, pose);
}

proto::Object make_item(ObjectId id, ObjectId holder, std::int64_t price) {
  proto::Object item = make_object(proto::KIND_ITEM, id);
  item.set_holder(to_number(holder));
  item.mutable_data()->set_quantity(1);
  proto::PublicState state;
  state.set_price(price);
  item.mutable_data()->set_public_state(state.SerializeAsString());
  return item;
}

proto::Object make_account(ObjectId id, proto::Kind kind) { return make_object(kind, id); }

proto::PublicState get_public_state(const proto::ObjectData& data) {
  return parse_state<proto::PublicState>(data.public_state());
}

proto::ControllerState get_controller_state(const proto::ObjectData& data) {
  return parse_state<proto::ControllerState>(data.controller_state());
}

proto::ServerState get_server_state(const proto::ObjectData& data) {
  return parse_state<proto::ServerState>(data.server_state());
}

}  // namespace nimbara::game
