#include "tests/simulator/world_builder.h"

#include "game/actions/instances.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "tests/support/world_definition.h"

namespace nimbara {

Pose make_pose(double x_m, double y_m) { return {.position = {to_quanta(x_m), to_quanta(y_m), 0}}; }

std::string get_account_name(ObjectId character) {
  return "player-" + std::to_string(to_number(character));
}

WorldBuilder::WorldBuilder(double side_m) {
  *world_.mutable_definition() = make_world_definition(side_m);
}

ObjectId WorldBuilder::add_character(const Pose& pose, std::int64_t balance) {
  proto::Object character = game::make_character(get_next_id(), pose, balance);
  character.mutable_data()->set_unique_key("account:" + get_account_name(get_next_id()));
  return add_object(std::move(character));
}

ObjectId WorldBuilder::add_service_character(const Pose& pose) {
  const ObjectId id = add_character(pose, /*balance=*/0);
  proto::ControllerState state;
  state.mutable_access()->set_is_service(true);
  world_.mutable_objects()->rbegin()->mutable_data()->set_controller_state(
      state.SerializeAsString());
  return id;
}

ObjectId WorldBuilder::add_shop(const Pose& pose, std::int64_t balance) {
  return add_object(game::make_shop(get_next_id(), pose, balance));
}

ObjectId WorldBuilder::add_root(proto::Kind kind, const Pose& pose) {
  return add_object(game::make_root(kind, get_next_id(), pose));
}

ObjectId WorldBuilder::add_wandering_npc(const Pose& pose, std::uint32_t speed_mm_per_s) {
  proto::Route route;
  route.set_speed_mm_per_s(speed_mm_per_s);
  route.set_is_wandering_city(true);
  return add_object(game::make_npc(proto::KIND_NPC_VEHICLE, get_next_id(), pose, route));
}

ObjectId WorldBuilder::add_driving_npc(const Pose& pose, const Pose& waypoint,
                                       std::uint32_t speed_mm_per_s) {
  proto::Route route;
  route.set_speed_mm_per_s(speed_mm_per_s);
  *route.add_waypoints() = to_proto(waypoint.position);
  return add_object(game::make_npc(proto::KIND_NPC_VEHICLE, get_next_id(), pose, route));
}

ObjectId WorldBuilder::add_item(ObjectId holder, std::int64_t price) {
  return add_object(game::make_item(get_next_id(), holder, price));
}

ObjectId WorldBuilder::add_stack(ObjectId holder, const std::string& type_name,
                                 std::int64_t quantity) {
  proto::Object stack = game::make_item(get_next_id(), holder, /*price=*/0);
  proto::PublicState state;
  state.set_type_name(type_name);
  stack.mutable_data()->set_public_state(state.SerializeAsString());
  stack.mutable_data()->set_quantity(quantity);
  return add_object(std::move(stack));
}

ObjectId WorldBuilder::add_instance_template(InstanceId instance, const Pose& exit) {
  proto::InstanceTemplate& entry = *world_.mutable_definition()->add_instance_templates();
  entry.set_instance(to_number(instance));
  *entry.mutable_exit() = to_proto(exit);
  proto::Object registry = game::make_account(get_next_id(), proto::KIND_ACCOUNT);
  registry.mutable_data()->set_unique_key(game::instance_registry_key);
  return add_object(std::move(registry));
}

ObjectId WorldBuilder::get_next_id() const {
  return make_object_id({}, {}, world_.objects_size() + 1);
}

ObjectId WorldBuilder::add_object(proto::Object object) {
  const ObjectId id{object.id()};
  *world_.add_objects() = std::move(object);
  return id;
}

}  // namespace nimbara
