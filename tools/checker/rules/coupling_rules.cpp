// The actions that link and unlink objects.
#include "core/limits.h"
#include "tools/checker/rules/action_judge.h"

namespace nimbara::bench {
namespace {

using enum proto::ResultCode;

ObjectId get_parent(const SavedDetails& details) { return ObjectId{details.public_state.parent()}; }

bool is_mounted(const ActionJudge& judge) {
  return judge.get_details(get_parent(*judge.actor.details)).has_kind(proto::KIND_PLAYER_VEHICLE);
}

// Returns 0 if the actor grapples nobody.
ObjectId find_grappled_character(const ActionJudge& judge) {
  for (const std::uint64_t link : judge.actor.details->data.links()) {
    if (get_parent(judge.get_details(ObjectId{link})) == judge.actor_id) return ObjectId{link};
  }
  return {};
}

void link_target(ActionJudge& judge) {
  std::vector<ObjectId> members{judge.actor_id, judge.target_id};
  HashSet<ObjectId> visited_ids(members.begin(), members.end());
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::uint64_t link : judge.get_details(members[index]).data.links()) {
      if (visited_ids.insert(ObjectId{link}).second) members.push_back(ObjectId{link});
    }
  }
  judge.require(members.size() <= max_group_member_count, RESULT_LIMIT_EXCEEDED,
                "the group is too large");
  judge.ruling.effects.added_links.insert(make_link(judge.actor_id, judge.target_id));
}

void judge_mount(ActionJudge& judge) {
  judge.require_target_in_range({proto::KIND_PLAYER_VEHICLE});
  const proto::PublicState& vehicle = judge.target.details->public_state;
  judge.require(static_cast<std::uint32_t>(vehicle.riders_size()) < vehicle.seat_count(),
                RESULT_NO_FREE_SEAT, "the vehicle has no free seat");
  judge.require(judge.actor.details->data.links().empty(), RESULT_ALREADY_COUPLED,
                "the actor is coupled");
  link_target(judge);
  judge.ruling.effects.set_actor_destination(judge.actor, judge.target.details->instance,
                                             judge.target.position);
}

void judge_dismount(ActionJudge& judge) {
  judge.require(is_mounted(judge), RESULT_NOT_COUPLED, "the actor is not mounted");
  judge.ruling.effects.removed_links.insert(
      make_link(judge.actor_id, get_parent(*judge.actor.details)));
}

void judge_grapple(ActionJudge& judge) {
  judge.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  const ObjectId parent = get_parent(*judge.target.details);
  const bool pulls_rider = is_incapacitated(*judge.target.details) &&
                           judge.get_details(parent).has_kind(proto::KIND_PLAYER_VEHICLE);
  if (pulls_rider) {
    judge.require(!judge.get_details(parent).public_state.is_locked(), RESULT_LOCKED,
                  "the target's vehicle is locked");
    judge.ruling.effects.removed_links.insert(make_link(judge.target_id, parent));
  }
  judge.require((parent == ObjectId{} || pulls_rider) &&
                    get_parent(*judge.actor.details) != judge.target_id && !is_mounted(judge) &&
                    find_grappled_character(judge) == ObjectId{},
                RESULT_ALREADY_COUPLED, "the actor or the target is coupled");
  judge.require(!judge.target.details->public_state.is_frozen(), RESULT_FROZEN,
                "the target is frozen");
  link_target(judge);
}

void judge_release(ActionJudge& judge) {
  ObjectId partner = find_grappled_character(judge);
  if (partner == ObjectId{} && !is_mounted(judge)) partner = get_parent(*judge.actor.details);
  judge.require(partner != ObjectId{}, RESULT_NOT_COUPLED, "the actor is in no grapple");
  judge.ruling.effects.removed_links.insert(make_link(judge.actor_id, partner));
}

}  // namespace

bool judge_coupling_action(ActionJudge& judge) {
  switch (judge.action.type_case()) {
    case proto::Action::kMount:
      judge_mount(judge);
      return true;
    case proto::Action::kDismount:
      judge_dismount(judge);
      return true;
    case proto::Action::kGrapple:
      judge_grapple(judge);
      return true;
    case proto::Action::kRelease:
      judge_release(judge);
      return true;
    default:
      return false;
  }
}

}  // namespace nimbara::bench
