#include "game/actions/privileged_actions.h"

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/actions/instances.h"
#include "game/actions/presence_queue.h"
#include "game/space/motion.h"
#include "game/space/route.h"
#include "game/space/terrain.h"
#include "game/space/terrain_version.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

using CreateObject = proto::Action::CreateObject;

// Returns the route without unknown fields.
proto::Route validate_route(const Transaction& transaction, proto::Kind kind, InstanceId instance,
                            proto::Route route) {
  require(is_npc(kind), proto::RESULT_WRONG_KIND);
  const std::uint32_t max_speed =
      kind == proto::KIND_NPC_VEHICLE ? max_driving_speed_mm_per_s : max_walking_speed_mm_per_s;
  require_within_limit(route.speed_mm_per_s() <= max_speed &&
                           route.weave_degrees() <= max_weave_degrees &&
                           static_cast<std::size_t>(route.waypoints_size()) <= max_waypoint_count,
                       "a route exceeds the limit of {} mm/s, {} degrees of weave or {} waypoints",
                       max_speed, max_weave_degrees, max_waypoint_count);
  for (const proto::Vector3& waypoint : route.waypoints()) {
    require_in_bounds(transaction, {instance, from_proto(waypoint)});
  }
  route.DiscardUnknownFields();
  return route;
}

// The request's values replace the type's defaults.
proto::PublicState make_public_state(const Transaction& transaction, const CreateObject& request,
                                     const proto::TypeDefinition& type) {
  require(request.public_state().fields().empty(), proto::RESULT_MALFORMED);
  proto::PublicState state = type.public_state();
  if (request.public_state().has_destination()) state.clear_destination();
  state.MergeFrom(request.public_state());
  state.set_type_name(type.name());
  require(state.riders().empty() && state.parent() == 0, proto::RESULT_MALFORMED);
  require_within_limit(state.seat_count() <= max_seat_count &&
                           state.name().size() <= max_name_byte_count &&
                           state.lock_name().size() <= max_name_byte_count,
                       "an object exceeds the limit of {} seats, or of {} bytes for a name",
                       max_seat_count, max_name_byte_count);
  require_within_limit(
      state.door_width_mm() <= transaction.get_content().get_message().max_door_width_mm() &&
          1ms * state.attack_interval_ms() <= max_attack_interval,
      "door_width_mm {} exceeds the widest door of the world's files, or attack_interval_ms {} "
      "exceeds {}",
      state.door_width_mm(), state.attack_interval_ms(), max_attack_interval / 1ms);
  require_valid_amount(state.price());
  if (state.has_destination()) {
    require_in_bounds(transaction, from_proto(state.destination()));
    require_instance(transaction, InstanceId{state.destination().instance()},
                     transaction.get_actor_id());
  }
  if (type.kind() == proto::KIND_PLAYER_VEHICLE && state.seat_count() == 0) {
    state.set_seat_count(default_seat_count);
  }
  state.DiscardUnknownFields();
  return state;
}

proto::Object make_held_item(const Object& holder, const CreateObject& request,
                             const proto::TypeDefinition& type) {
  require(!request.has_pose() && request.quantity() >= 0, proto::RESULT_MALFORMED);
  require(!is_npc(get_kind(holder)) && get_kind(holder) != proto::KIND_DOOR,
          proto::RESULT_WRONG_KIND);
  const std::int64_t max_stack_size = std::max<std::int64_t>(type.max_stack_size(), 1);
  require_within_limit(request.quantity() <= max_stack_size,
                       "quantity {} exceeds the max_stack_size {} of type '{}'", request.quantity(),
                       max_stack_size, type.name());
  proto::Object item = make_item(ObjectId{}, holder.id, 0);
  item.mutable_data()->set_quantity(std::max<std::int64_t>(request.quantity(), 1));
  return item;
}

proto::Object make_new_root(const Transaction& transaction, const CreateObject& request,
                            proto::Kind kind) {
  require(request.has_pose() == has_position(kind), proto::RESULT_MALFORMED);
  if (!has_position(kind)) return make_account(ObjectId{}, kind);
  Pose pose = from_proto(request.pose());
  pose.velocity = {};
  require_in_bounds(transaction, pose);
  require_instance(transaction, pose.instance, transaction.get_actor_id());
  if (!request.has_route()) return make_root(kind, ObjectId{}, pose);
  return make_npc(kind, ObjectId{}, pose,
                  validate_route(transaction, kind, pose.instance, request.route()));
}

}  // namespace

void require_in_bounds(const Transaction& transaction, const Pose& pose) {
  const Rectangle bounds = from_proto(transaction.get_definition().bounds());
  const std::int32_t floor_height = get_floor_height(transaction.get_definition(), pose.instance);
  require(clamp_position(bounds, floor_height, pose.position) == pose.position,
          proto::RESULT_OUT_OF_RANGE);
}

bool has_instance(const Transaction& transaction, InstanceId instance) {
  return instance == InstanceId{} ||
         InstanceTable(transaction).get_state(instance) == CopyState::existing ||
         std::ranges::count(transaction.get_content().get_message().instances(),
                            to_number(instance), &proto::Content::Instance::id) > 0;
}

void require_instance(const Transaction& transaction, InstanceId instance, ObjectId occupant) {
  const Object* object = transaction.get_store().find(occupant);
  require(has_instance(transaction, instance) ||
              (object != nullptr && object->pose.instance == instance &&
               InstanceTable(transaction).get_state(instance) != CopyState::deleted),
          proto::RESULT_OUT_OF_RANGE);
}

void require_valid_amount(std::int64_t amount) {
  require(amount >= 0, proto::RESULT_MALFORMED);
  require_within_limit(amount <= max_cash_amount, "amount {} exceeds the limit of {}", amount,
                       max_cash_amount);
}

void teleport(Transaction& transaction, const Object& target, const Pose& destination) {
  require_in_bounds(transaction, destination);
  const Vector3 offset = destination.position - target.pose.position;
  for (const ObjectId id : transaction.get_store().collect_group(target)) {
    require_presence_capacity(transaction, transaction.get_object(id));
    Pose pose = transaction.get_object(id).pose;
    pose.instance = destination.instance;
    pose.position = pose.position + offset;
    pose.position.z =
        std::max(pose.position.z, get_floor_height(transaction.get_definition(), pose.instance));
    pose.heading = destination.heading;
    require_in_bounds(transaction, pose);
    reposition_root(transaction, id, pose);
    transaction.record_teleport(id);
  }
  invalidate_group_reports(transaction, target.id);
  const ObjectStore& store = transaction.get_store();
  save_terrain_version(transaction, find_steering(store, store.get(target.id)).root);
}

void teleport_above_floor(Transaction& transaction, const Object& target, Pose destination) {
  destination.position.z = std::max(
      destination.position.z, get_floor_height(transaction.get_definition(), destination.instance));
  teleport(transaction, target, destination);
}

void set_portal_destination(Transaction& transaction, const Object& portal,
                            const std::optional<Pose>& destination) {
  require(get_kind(portal) == proto::KIND_DOOR || get_kind(portal) == proto::KIND_PROP,
          proto::RESULT_WRONG_KIND);
  proto::PublicState state = get_public_state(*portal.data);
  state.clear_destination();
  if (destination) {
    require_in_bounds(transaction, *destination);
    require_instance(transaction, destination->instance, portal.id);
    *state.mutable_destination() = to_proto(
        Pose{destination->instance, destination->position, /*velocity=*/{}, destination->heading});
  }
  transaction.set_state(portal.id, state);
}

void set_route(Transaction& transaction, const Object& npc, const proto::Route& route) {
  proto::ServerState state = get_server_state(*npc.data);
  *state.mutable_route() = validate_route(transaction, get_kind(npc), npc.pose.instance, route);
  transaction.set_state(npc.id, state);
  transaction.record_route_assignment(npc.id);
}

ObjectId create_object(Transaction& transaction, const Object& holder,
                       const CreateObject& request) {
  proto::TypeDefinition plain_type;
  plain_type.set_kind(to_kind(static_cast<std::uint32_t>(request.kind())));
  const proto::TypeDefinition* type =
      request.type_name().empty() ? &plain_type
                                  : transaction.get_content().find_type(request.type_name());
  if (type == nullptr) throw Refusal{proto::RESULT_UNKNOWN_TYPE};
  const proto::Kind kind = type->kind();
  require(proto::Kind_IsValid(kind) && kind != proto::KIND_UNKNOWN &&
              kind != proto::KIND_PLAYER_CHARACTER,
          proto::RESULT_WRONG_KIND);
  require_valid_amount(request.balance());
  proto::Object object = kind == proto::KIND_ITEM ? make_held_item(holder, request, *type)
                                                  : make_new_root(transaction, request, kind);
  proto::ObjectData& data = *object.mutable_data();
  data.set_balance(request.balance());
  data.set_public_state(make_public_state(transaction, request, *type).SerializeAsString());
  if (type != &plain_type) data.set_state_version(type->version());
  initialize_fields(*type, data);
  return transaction.create_object(std::move(object));
}

void delete_object(Transaction& transaction, const Object& target) {
  require(get_kind(target) != proto::KIND_PLAYER_CHARACTER, proto::RESULT_WRONG_KIND);
  require(target.data->unique_key() != instance_registry_key, proto::RESULT_NOT_PERMITTED);
  remove_couplings(transaction, target.id);
  transaction.delete_with_contents(target.id);
}

void set_script_cost(Transaction& transaction, const Object& target, std::uint32_t cost_us) {
  require(cost_us <= max_script_cost_us, proto::RESULT_LIMIT_EXCEEDED);
  proto::ServerState state = get_server_state(*target.data);
  state.set_script_cost_us(cost_us);
  transaction.set_state(target.id, state);
}

}  // namespace nimbara::game
