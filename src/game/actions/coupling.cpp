#include "game/actions/coupling.h"

#include <algorithm>

#include "game/actions/doors.h"
#include "game/actions/health.h"
#include "game/actions/loans.h"
#include "game/space/level_body.h"
#include "game/space/motion.h"
#include "game/space/reach.h"
#include "game/space/speed.h"
#include "game/space/speed_limit.h"
#include "game/space/terrain.h"
#include "game/space/terrain_version.h"
#include "game/transaction/objects.h"
#include "game/transaction/reachable_position.h"

namespace nimbara::game {
namespace {

constexpr std::size_t max_detached_state_byte_count = max_transaction_byte_count / 4;

bool is_linked(const Object& object, ObjectId other) {
  return std::ranges::binary_search(object.data->links(), to_number(other));
}

// Returns nullptr for a free object.
const Object* find_parent(const ObjectStore& store, const Object& object) {
  const ObjectId parent{get_public_state(*object.data).parent()};
  return is_linked(object, parent) ? store.find(parent) : nullptr;
}

bool has_parent_of_kind(const ObjectStore& store, const Object& object, proto::Kind kind) {
  const Object* parent = find_parent(store, object);
  return parent != nullptr && get_kind(*parent) == kind;
}

std::vector<ObjectId> collect_children(const ObjectStore& store, const Object& object) {
  std::vector<ObjectId> children;
  for (const std::uint64_t link : object.data->links()) {
    const Object* parent = find_parent(store, *store.find(ObjectId{link}));
    if (parent != nullptr && parent->id == object.id) children.push_back(ObjectId{link});
  }
  return children;
}

// Returns the member without a parent, or the preferred anchor among the members of the cycle.
const Object& find_root(const ObjectStore& store, const Object& member) {
  if (member.data->links().empty()) return member;
  HashSet<ObjectId> visited_ids;
  const Object* current = &member;
  while (visited_ids.insert(current->id).second) {
    const Object* parent = find_parent(store, *current);
    if (parent == nullptr) return *current;
    current = parent;
  }
  const Object* root = current;
  for (const Object* other = find_parent(store, *current); other != current;
       other = find_parent(store, *other)) {
    if (is_preferred_anchor(*other, *root)) root = other;
  }
  return *root;
}

bool is_vehicle(const Object& object) {
  return get_kind(object) == proto::KIND_PLAYER_VEHICLE ||
         get_kind(object) == proto::KIND_NPC_VEHICLE;
}

bool is_incapacitated(const Object& character) {
  return get_health(get_public_state(*character.data)) == 0;
}

void set_parent(Transaction& transaction, const Object& child, ObjectId parent) {
  proto::PublicState state = get_public_state(*child.data);
  state.set_parent(to_number(parent));
  transaction.set_state(child.id, state);
  leave_navmesh_path(transaction, child.id);
}

bool has_level(const Transaction& transaction, const Object& object) {
  return find_level_definition(transaction.get_definition(), object.pose.instance) != nullptr;
}

Vector3 limit_velocity(const Transaction& transaction, const Object& steering_root,
                       Vector3 velocity) {
  if (is_npc(get_kind(steering_root))) return velocity;
  SpeedLimit limit = get_speed_limit(transaction.get_content(), steering_root);
  if (get_kind(steering_root) == proto::KIND_PLAYER_CHARACTER &&
      decode_motion(steering_root).momentum_step_count > 0)
    limit.add_momentum(get_server_state(*steering_root.data).momentum_mm_per_s());
  if (!limit.can_fly && has_level(transaction, steering_root)) velocity.z = 0;
  return limit_length(
      velocity, get_step_length(limit.max_speed_mm_per_s, transaction.get_definition().tick_hz()));
}

// Does nothing unless `rider` has a seat in `vehicle`.
void vacate_seat(Transaction& transaction, const Object& rider, const Object& vehicle,
                 const Object& steering_root) {
  proto::PublicState vehicle_state = get_public_state(*vehicle.data);
  const auto seat = std::ranges::find(vehicle_state.riders(), to_number(rider.id));
  if (seat == vehicle_state.riders().end()) return;
  vehicle_state.mutable_riders()->erase(seat);
  transaction.set_state(vehicle.id, vehicle_state);
  const Vector3 velocity = limit_velocity(transaction, steering_root, vehicle.pose.velocity);
  start_momentum(transaction, rider.id, velocity,
                 get_speed_mm_per_s(velocity, transaction.get_definition().tick_hz()));
}

// Pulls the group of `member` to `carrier`, which belongs to another group or has just left it.
void gather_group(Transaction& transaction, ObjectId member, const Object& carrier) {
  const ObjectStore& store = transaction.get_store();
  for (const ObjectId id : store.collect_group(store.get(member))) {
    if (id == member || store.get(id).pose.position != carrier.pose.position)
      pull_root(transaction, id, carrier.pose);
  }
  invalidate_group_reports(transaction, member);
}

// On a level only `steering_root` collides, so the offset of `member` may have taken it behind a
// wall or a door, or into a hill. A shop or a prop has taken it nowhere.
bool has_untested_offset(const proto::WorldDefinition& definition, const Object& member,
                         const Object& steering_root) {
  return member.pose.position != steering_root.pose.position && can_steer(steering_root) &&
         find_level_definition(definition, member.pose.instance) != nullptr;
}

// A door that is not loaded counts as closed.
bool is_cut_off(const Transaction& transaction, const Object& member, const Object& steering_root) {
  const ObstacleMap* obstacles = transaction.get_obstacles();
  return obstacles != nullptr &&
         has_untested_offset(transaction.get_definition(), member, steering_root) &&
         (!obstacles->load_doors(steering_root.pose, member.pose.position) ||
          !can_body_pass(*obstacles, steering_root.pose, member.pose.position));
}

// Unlike is_cut_off, it is false if a door has closed after the member was put where it is.
bool has_crossed_obstacle(const Transaction& transaction, const Object& member,
                          const Object& steering_root) {
  return !is_position_reachable(member.motion_state) &&
         is_cut_off(transaction, member, steering_root);
}

// A line of sight also passes between bars, up a wall and across a street.
void require_passage(const Transaction& transaction, const Object& body, const Object& carrier) {
  const ObstacleMap* obstacles = transaction.get_obstacles();
  if (obstacles == nullptr || !has_level(transaction, body)) return;
  const ObjectStore& store = transaction.get_store();
  const Steering steering = find_steering(store, carrier);
  SpeedLimit limit = get_speed_limit(transaction.get_content(), body);
  // Such a carrier could also come to the body.
  limit.can_fly |= steering.driver != ObjectId{} &&
                   get_speed_limit(transaction.get_content(), store.get(steering.root)).can_fly;
  require(can_pull_body(*obstacles, body.pose, carrier.pose.position, limit),
          proto::RESULT_OBSTRUCTED);
}

// A player at its parent's position may have been pulled there, through whatever the parent has. An
// object of another kind may have been placed inside the level, so only the next step tests it.
void mark_coupled_position(Transaction& transaction, const Object& child, const Object& parent) {
  if (get_kind(child) == proto::KIND_PLAYER_CHARACTER && has_level(transaction, child) &&
      (child.pose.position != parent.pose.position || is_position_reachable(parent.motion_state)))
    transaction.set_pose(child.id, child.pose, set_position_reachable(child.motion_state, true));
}

void free_detached_child(Transaction& transaction, const Object& child,
                         const Object& steering_root) {
  if (child.id == steering_root.id) return;
  inherit_terrain_version(transaction, child.id, steering_root);
  if (has_level(transaction, child)) inherit_body_state(transaction, child.id, steering_root);
  if (has_crossed_obstacle(transaction, child, steering_root))
    gather_group(transaction, child.id, steering_root);
}

}  // namespace

Steering find_steering(const ObjectStore& store, const Object& member) {
  const Object& root = find_root(store, member);
  const proto::Kind kind = get_kind(root);
  if (kind == proto::KIND_PLAYER_CHARACTER || is_npc(kind)) return {root.id, root.id};
  const proto::PublicState state = get_public_state(*root.data);
  for (const std::uint64_t number : state.riders()) {
    const ObjectId rider{number};
    if (is_linked(root, rider) && !is_incapacitated(store.get(rider))) return {root.id, rider};
  }
  return {root.id, ObjectId{}};
}

bool load_group_doors(const proto::WorldDefinition& definition, const ObstacleMap& obstacles,
                      const ObjectStore& store, const Object& member) {
  const Object& root = find_root(store, member);
  return !has_untested_offset(definition, member, root) ||
         obstacles.load_doors(root.pose, member.pose.position);
}

bool is_pull(const Transaction& transaction, ObjectId root) {
  const std::string& name = transaction.get_record().action();
  return (name == "mount" || name == "grapple") && !transaction.has_teleported(root);
}

Vector3 get_limited_velocity(const Transaction& transaction, const Object& member) {
  return limit_velocity(transaction, find_root(transaction.get_store(), member),
                        member.pose.velocity);
}

std::optional<Pose> find_second_sight_origin(const Transaction& transaction, ObjectId target) {
  const Object actor = transaction.get_actor();
  if (actor.data->links().empty()) return std::nullopt;
  const ObjectStore& store = transaction.get_store();
  const Object& root = find_root(store, actor);
  const Object* local_target = store.find(target);
  if ((local_target != nullptr && find_root(store, *local_target).id == root.id) ||
      !has_crossed_obstacle(transaction, actor, root))
    return std::nullopt;
  return root.pose;
}

void require_group_reach(const Transaction& transaction, const Object& target) {
  require_in_reach(transaction, target);
  if (const std::optional<Pose> origin = find_second_sight_origin(transaction, target.id))
    require_line_of_sight(transaction, *origin, target);
}

// The reports of the other members move nothing.
void invalidate_group_reports(Transaction& transaction, ObjectId member) {
  const ObjectStore& store = transaction.get_store();
  const Object* driver = store.find(find_steering(store, store.get(member)).driver);
  if (driver != nullptr && get_kind(*driver) == proto::KIND_PLAYER_CHARACTER)
    invalidate_reports(transaction, driver->id);
}

void couple_objects(Transaction& transaction, const Object& child, const Object& parent) {
  require(find_parent(transaction.get_store(), child) == nullptr && !is_linked(child, parent.id),
          proto::RESULT_ALREADY_COUPLED);
  require(!get_public_state(*child.data).is_frozen(), proto::RESULT_FROZEN);
  const ObjectStore& store = transaction.get_store();
  const Object former_root = find_root(store, store.get(parent.id));
  transaction.link_objects(child.id, parent.id);
  set_parent(transaction, child, parent.id);
  mark_coupled_position(transaction, transaction.get_object(child.id),
                        transaction.get_object(parent.id));
  // A cycle follows its preferred anchor.
  if (former_root.id != child.id) return;
  const Object root = find_root(store, store.get(child.id));
  require(!has_crossed_obstacle(transaction, root, former_root), proto::RESULT_OBSTRUCTED);
  inherit_body_state(transaction, root.id, former_root);
}

void mount(Transaction& transaction, const Object& vehicle) {
  const Object rider = transaction.get_actor();
  require(rider.data->links().empty(), proto::RESULT_ALREADY_COUPLED);
  proto::PublicState state = get_public_state(*vehicle.data);
  require(static_cast<std::uint32_t>(state.riders_size()) < state.seat_count(),
          proto::RESULT_NO_FREE_SEAT);
  // The dismount would take the rider through the obstacle.
  require(!is_cut_off(transaction, vehicle, find_root(transaction.get_store(), vehicle)),
          proto::RESULT_OBSTRUCTED);
  require_passage(transaction, rider, vehicle);
  gather_group(transaction, rider.id, vehicle);  // First, so that the link widens no group.
  couple_objects(transaction, rider, vehicle);
  state.add_riders(to_number(rider.id));
  transaction.set_state(vehicle.id, state);
}

void dismount(Transaction& transaction) {
  const Object rider = transaction.get_actor();
  require(has_parent_of_kind(transaction.get_store(), rider, proto::KIND_PLAYER_VEHICLE),
          proto::RESULT_NOT_COUPLED);
  detach_object(transaction, rider);
}

void grapple(Transaction& transaction, const Object& target) {
  const Object actor = transaction.get_actor();
  const ObjectStore& store = transaction.get_store();
  require(!has_parent_of_kind(store, actor, proto::KIND_PLAYER_VEHICLE) &&
              collect_children(store, actor).empty(),
          proto::RESULT_ALREADY_COUPLED);
  if (is_incapacitated(target) && has_parent_of_kind(store, target, proto::KIND_PLAYER_VEHICLE)) {
    require_unlocked(*find_parent(store, target));
    detach_object(transaction, target);
  }
  // A level stops only the steering root, so an offset would take the target through a wall. In a
  // cycle the target is that root already.
  if (has_level(transaction, actor) && find_parent(store, store.get(target.id)) == nullptr &&
      find_root(store, actor).id != target.id) {
    require_passage(transaction, store.get(target.id), actor);
    for (const ObjectId id : store.collect_group(store.get(target.id)))
      require(!get_public_state(*store.get(id).data).is_frozen(), proto::RESULT_FROZEN);
    gather_group(transaction, target.id, actor);
  }
  couple_objects(transaction, transaction.get_object(target.id), actor);
}

void release(Transaction& transaction) {
  const Object actor = transaction.get_actor();
  const std::vector<ObjectId> children = collect_children(transaction.get_store(), actor);
  if (!children.empty()) {
    detach_object(transaction, transaction.get_object(children.front()));
    return;
  }
  require(has_parent_of_kind(transaction.get_store(), actor, proto::KIND_PLAYER_CHARACTER),
          proto::RESULT_NOT_COUPLED);
  detach_object(transaction, actor);
}

void attach_object(Transaction& transaction, const Object& target, const Object& parent) {
  require((is_vehicle(target) || get_kind(target) == proto::KIND_CONTAINER) && is_vehicle(parent),
          proto::RESULT_WRONG_KIND);
  require(target.pose.instance == parent.pose.instance, proto::RESULT_OUT_OF_RANGE);
  couple_objects(transaction, target, parent);
}

void detach_object(Transaction& transaction, const Object& target) {
  const Object* parent = find_parent(transaction.get_store(), target);
  if (parent == nullptr) throw Refusal{proto::RESULT_NOT_COUPLED};
  const ObjectId parent_id = parent->id;
  const Object steering_root = find_root(transaction.get_store(), target);
  transaction.unlink_objects(target.id, parent_id);
  set_parent(transaction, target, ObjectId{});
  vacate_seat(transaction, target, transaction.get_object(parent_id), steering_root);
  free_detached_child(transaction, target, steering_root);
}

void remove_couplings(Transaction& transaction, ObjectId id) {
  const ObjectStore& store = transaction.get_store();
  Object object = transaction.get_object(id);
  const Object steering_root = find_root(store, object);
  std::size_t state_byte_count = 0;
  for (const ObjectId child_id : collect_children(store, object)) {
    const Object child = transaction.get_object(child_id);
    transaction.unlink_objects(child_id, id);
    state_byte_count += child.data->public_state().size();
    if (state_byte_count <= max_detached_state_byte_count)
      set_parent(transaction, child, ObjectId{});
    vacate_seat(transaction, child, transaction.get_object(id), steering_root);
    free_detached_child(transaction, child, steering_root);
  }
  object = transaction.get_object(id);
  if (find_parent(store, object) != nullptr) detach_object(transaction, object);
}

bool has_stale_parent(const Object& root) {
  const ObjectId parent{get_public_state(*root.data).parent()};
  return parent != ObjectId{} && !is_linked(root, parent) && !has_pending_links(*root.data);
}

void clear_parent(Transaction& transaction) {
  set_parent(transaction, transaction.get_actor(), ObjectId{});
}

}  // namespace nimbara::game
