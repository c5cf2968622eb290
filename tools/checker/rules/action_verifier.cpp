#include "tools/checker/rules/action_verifier.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

constexpr double range_tolerance_m = 0.001;
constexpr std::uint32_t default_max_health = 100;

}  // namespace

using enum proto::ResultCode;

bool is_incapacitated(const SavedDetails& character) {
  const proto::PublicState& state = character.public_state;
  return state.damage() >= (state.max_health() == 0 ? default_max_health : state.max_health());
}

ActionVerifier::ActionVerifier(ObjectId actor_id, const proto::Action& action,
                               const RuleContext& context)
    : action(action),
      context(context),
      actor_id(actor_id),
      target_id(ObjectId{action.target()}),
      actor(context.find_snapshot(actor_id)),
      target(context.find_snapshot(target_id)) {}

void ActionVerifier::require(bool condition, proto::ResultCode code, std::string_view failure) {
  allow_refusal(!condition, code);
  if (!condition && ruling.unmet_precondition.empty()) ruling.unmet_precondition = failure;
}

void ActionVerifier::allow_refusal(bool condition, proto::ResultCode code) {
  if (condition) ruling.refusal_codes.insert(code);
}

void ActionVerifier::require_unrestrained_actor() {
  require(!actor.details->public_state.is_frozen(), RESULT_FROZEN, "the actor is frozen");
  require(!is_incapacitated(*actor.details), RESULT_INCAPACITATED, "the actor is incapacitated");
}

void ActionVerifier::require_target_in_range(std::initializer_list<proto::Kind> kinds,
                                             std::optional<double> radius_m) {
  const SavedDetails& details = *target.details;
  require(target_id != actor_id, RESULT_MALFORMED, "the actor is the target");
  require(details.is_visible(), RESULT_UNKNOWN_TARGET, "the target is unknown or hidden");
  if (!details.is_present) return;
  require(std::ranges::any_of(kinds, [&](proto::Kind kind) { return details.has_kind(kind); }),
          RESULT_WRONG_KIND, "the target has another kind");
  const double excess_m = to_meters(get_distance(actor.position, target.position)) -
                          radius_m.value_or(context.definition.interaction_radius_m());
  require(details.instance == actor.details->instance && excess_m <= range_tolerance_m,
          RESULT_OUT_OF_RANGE, "the target is out of range");
  allow_refusal(excess_m > -range_tolerance_m, RESULT_OUT_OF_RANGE);
  if (!radius_m && excess_m <= range_tolerance_m && context.find_obstruction) {
    const Obstruction obstruction =
        context.find_obstruction(actor_id, target_id, action.has_mount() || action.has_grapple());
    require(obstruction != Obstruction::certain, RESULT_OBSTRUCTED, "an obstacle hides the target");
    allow_refusal(obstruction == Obstruction::uncertain, RESULT_OBSTRUCTED);
  }
  require(!details.public_state.is_locked() || action.has_lock() || action.has_unlock(),
          RESULT_LOCKED, "the target is locked");
}

// The action may also succeed with such a target: its message is then returned.
void ActionVerifier::require_remote_target() {
  const SavedDetails& details = *target.details;
  require(target_id != actor_id, RESULT_MALFORMED, "the actor is the target");
  allow_refusal(!details.is_present || details.holder != ObjectId{}, RESULT_UNKNOWN_TARGET);
  allow_refusal(!details.has_kind(proto::KIND_PLAYER_CHARACTER), RESULT_WRONG_KIND);
}

}  // namespace nimbara::bench
