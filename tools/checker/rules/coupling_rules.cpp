// The actions that link and unlink objects.
#include "core/limits.h"
#include "tools/checker/rules/action_verifier.h"

namespace nimbara::bench {
namespace {

using enum proto::ResultCode;

ObjectId get_parent(const SavedDetails& details) { return ObjectId{details.public_state.parent()}; }

bool is_mounted(const ActionVerifier& verifier) {
  return verifier.get_details(get_parent(*verifier.actor.details))
      .has_kind(proto::KIND_PLAYER_VEHICLE);
}

// Returns 0 if the actor grapples nobody.
ObjectId find_grappled_character(const ActionVerifier& verifier) {
  for (const std::uint64_t link : verifier.actor.details->data.links()) {
    if (get_parent(verifier.get_details(ObjectId{link})) == verifier.actor_id)
      return ObjectId{link};
  }
  return {};
}

// Returns `members` and everything that is linked with them.
std::vector<ObjectId> collect_members(const ActionVerifier& verifier,
                                      std::vector<ObjectId> members) {
  HashSet<ObjectId> visited_ids(members.begin(), members.end());
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::uint64_t link : verifier.get_details(members[index]).data.links()) {
      if (visited_ids.insert(ObjectId{link}).second) members.push_back(ObjectId{link});
    }
  }
  return members;
}

void link_target(ActionVerifier& verifier) {
  const auto members = collect_members(verifier, {verifier.actor_id, verifier.target_id});
  verifier.require(members.size() <= max_group_member_count, RESULT_LIMIT_EXCEEDED,
                   "the group is too large");
  verifier.ruling.effects.added_links.insert(make_link(verifier.actor_id, verifier.target_id));
}

// Returns the positions of the members that may steer `member` from behind an obstacle.
std::vector<Vector3> list_obstructed_steering_positions(const ActionVerifier& verifier,
                                                        ObjectId member) {
  if (!verifier.context.may_obstruct_body) return {};
  const ObjectSnapshot snapshot = verifier.context.find_snapshot(member);
  HashSet<ObjectId> visited_ids{member};
  std::vector<Vector3> positions;
  ObjectId id = get_parent(*snapshot.details);
  for (; id != ObjectId{} && visited_ids.insert(id).second;
       id = get_parent(verifier.get_details(id)))
    positions.push_back(verifier.context.find_snapshot(id).position);
  // Any member of a cycle may steer.
  if (id == ObjectId{} && !positions.empty()) positions = {positions.back()};
  std::erase_if(positions, [&](Vector3 position) {
    return !verifier.context.may_obstruct_body(snapshot.details->instance, position,
                                               snapshot.position);
  });
  return positions;
}

// An actor that leaves its group behind a wall moves to the member that has steered.
void allow_return_to_steering_root(ActionVerifier& verifier) {
  verifier.ruling.optional_destinations =
      list_obstructed_steering_positions(verifier, verifier.actor_id);
}

void verify_mount(ActionVerifier& verifier) {
  verifier.require_target_in_range({proto::KIND_PLAYER_VEHICLE});
  const proto::PublicState& vehicle = verifier.target.details->public_state;
  verifier.require(static_cast<std::uint32_t>(vehicle.riders_size()) < vehicle.seat_count(),
                   RESULT_NO_FREE_SEAT, "the vehicle has no free seat");
  verifier.require(verifier.actor.details->data.links().empty(), RESULT_ALREADY_COUPLED,
                   "the actor is coupled");
  verifier.allow_refusal(!list_obstructed_steering_positions(verifier, verifier.target_id).empty(),
                         RESULT_OBSTRUCTED);
  link_target(verifier);
  verifier.ruling.effects.set_actor_destination(verifier.actor, verifier.target.details->instance,
                                                verifier.target.position);
}

void verify_dismount(ActionVerifier& verifier) {
  verifier.require(is_mounted(verifier), RESULT_NOT_COUPLED, "the actor is not mounted");
  allow_return_to_steering_root(verifier);
  verifier.ruling.effects.removed_links.insert(
      make_link(verifier.actor_id, get_parent(*verifier.actor.details)));
}

void verify_grapple(ActionVerifier& verifier) {
  verifier.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  const ObjectId parent = get_parent(*verifier.target.details);
  const bool pulls_rider = is_incapacitated(*verifier.target.details) &&
                           verifier.get_details(parent).has_kind(proto::KIND_PLAYER_VEHICLE);
  if (pulls_rider) {
    verifier.require(!verifier.get_details(parent).public_state.is_locked(), RESULT_LOCKED,
                     "the target's vehicle is locked");
    verifier.ruling.effects.removed_links.insert(make_link(verifier.target_id, parent));
  }
  verifier.require((parent == ObjectId{} || pulls_rider) &&
                       get_parent(*verifier.actor.details) != verifier.target_id &&
                       !is_mounted(verifier) && find_grappled_character(verifier) == ObjectId{},
                   RESULT_ALREADY_COUPLED, "the actor or the target is coupled");
  verifier.require(!verifier.target.details->public_state.is_frozen(), RESULT_FROZEN,
                   "the target is frozen");
  // In a cycle, a member that is behind an obstacle could start to steer.
  const auto members = collect_members(verifier, {verifier.actor_id});
  if (std::ranges::count(members, verifier.target_id) > 0) {
    for (const ObjectId member : members)
      verifier.allow_refusal(!list_obstructed_steering_positions(verifier, member).empty(),
                             RESULT_OBSTRUCTED);
  }
  // On a level it pulls the target's whole group.
  for (const ObjectId member : collect_members(verifier, {verifier.target_id}))
    verifier.allow_refusal(verifier.get_details(member).public_state.is_frozen(), RESULT_FROZEN);
  link_target(verifier);
}

void verify_release(ActionVerifier& verifier) {
  ObjectId partner = find_grappled_character(verifier);
  if (partner == ObjectId{} && !is_mounted(verifier)) partner = get_parent(*verifier.actor.details);
  verifier.require(partner != ObjectId{}, RESULT_NOT_COUPLED, "the actor is in no grapple");
  allow_return_to_steering_root(verifier);
  verifier.ruling.effects.removed_links.insert(make_link(verifier.actor_id, partner));
}

}  // namespace

bool verify_coupling_action(ActionVerifier& verifier) {
  switch (verifier.action.type_case()) {
    case proto::Action::kMount:
      verify_mount(verifier);
      return true;
    case proto::Action::kDismount:
      verify_dismount(verifier);
      return true;
    case proto::Action::kGrapple:
      verify_grapple(verifier);
      return true;
    case proto::Action::kRelease:
      verify_release(verifier);
      return true;
    default:
      return false;
  }
}

}  // namespace nimbara::bench
