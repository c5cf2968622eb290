#include "tools/checker/rules/game_rules.h"

#include <algorithm>

#include "tools/checker/rules/action_verifier.h"
#include "tools/scenario/scripted_trade.h"

namespace nimbara::bench {
namespace {

using enum proto::ResultCode;
using Action = proto::Action;

constexpr std::size_t max_scripted_offer_count = 64;  // Per buyer, as in trade.lua.

Ruling verify_built_in_action(ObjectId actor, const Action& action, const RuleContext& context) {
  ActionVerifier verifier(actor, action, context);
  verifier.require(verifier.actor.details->is_visible(), RESULT_NOT_PERMITTED,
                   "the actor is hidden");
  if (!action.has_chat() && !action.has_join_channel() && !action.has_leave_channel() &&
      !action.has_respawn()) {
    verifier.require_unrestrained_actor();
  }
  if (action.has_script()) {
    verifier.require(false, RESULT_UNKNOWN_ACTION, "the world has no scripts");
  } else if (!verify_item_action(verifier) && !verify_coupling_action(verifier) &&
             !verify_roleplay_action(verifier)) {
    verifier.require(false, RESULT_MALFORMED, "the action has no type that the checker knows");
    // The log omits the arguments of an action that is too large.
    verifier.allow_refusal(action.ByteSizeLong() == 0, RESULT_LIMIT_EXCEEDED);
  }
  return std::move(verifier.ruling);
}

Ruling verify_scripted_acceptance(ObjectId actor, Action action, const RuleContext& context) {
  const TradeLedger::Offer* offer = context.scripted_trades->find_offer(actor, action);
  action.set_target(offer == nullptr ? 0 : to_number(offer->seller));
  ActionVerifier verifier(actor, action, context);
  verifier.require(offer != nullptr, RESULT_REFUSED, "the actor has no such offer");
  verifier.require_target_in_range({proto::KIND_PLAYER_CHARACTER}, scripted_trade_radius_m);
  if (offer != nullptr) exchange_goods(verifier, offer->terms);
  const SavedDetails& buyer = *verifier.actor.details;
  const bool has_expired = std::ranges::count(list_scripted_offers(buyer.parse_controller_state()),
                                              parse_scripted_acceptance(action)) == 0;
  verifier.allow_refusal(has_expired || buyer.public_state.is_frozen() || is_incapacitated(buyer),
                         RESULT_REFUSED);
  return std::move(verifier.ruling);
}

// The scripts of the example city choose the code of a refusal.
Ruling verify_example_script(ObjectId actor, const Action& action, const RuleContext& context) {
  const std::optional<Action> offer = parse_scripted_offer(action);
  if (!offer && !parse_scripted_acceptance(action)) {
    return {.permits_any_refusal = true, .effect_scope = EffectScope::total_cash};
  }
  Ruling ruling = offer ? verify_built_in_action(actor, *offer, context)
                        : verify_scripted_acceptance(actor, action, context);
  const SavedDetails& buyer = *context.find_snapshot(ObjectId{action.target()}).details;
  ruling.permits_any_refusal =
      !ruling.refusal_codes.empty() ||
      (offer &&
       list_scripted_offers(buyer.parse_controller_state()).size() >= max_scripted_offer_count);
  return ruling;
}

}  // namespace

bool Ruling::permits_effects(Effects saved) const {
  if (effect_scope == EffectScope::total_cash) {
    std::int64_t minted_amount = 0;
    for (const auto& [id, change] : saved.balance_changes) minted_amount += change;
    return minted_amount == 0;
  }
  if (effect_scope == EffectScope::without_stacks) saved.stacks = effects.stacks;
  if (saved.actor_destination &&
      std::ranges::count(optional_destinations, saved.actor_destination->second) > 0)
    saved.actor_destination.reset();
  return effect_scope == EffectScope::nothing || saved == effects;
}

bool is_privileged(const Action& action) {
  return action.has_staff() ||
         (action.type_case() >= Action::kTeleport && action.type_case() <= Action::kDetachObject);
}

std::string_view get_action_name(Action::TypeCase type) {
  const auto* field = Action::descriptor()->FindFieldByNumber(type);
  return field == nullptr ? std::string_view{"malformed"} : field->name();
}

Ruling verify_action(ObjectId actor, const Action& action, const RuleContext& context) {
  return action.has_script() && context.scripted_trades
             ? verify_example_script(actor, action, context)
             : verify_built_in_action(actor, action, context);
}

double get_speed_limit_mps(const SavedDetails& details) {
  if (details.public_state.parent() != 0 || details.has_kind(proto::KIND_PLAYER_VEHICLE)) {
    return driving_speed_limit_mps;
  }
  if (details.is_npc()) return details.route_speed_mm_per_s / 1000.0;
  return details.has_kind(proto::KIND_PLAYER_CHARACTER) ? walking_speed_limit_mps : 0;
}

}  // namespace nimbara::bench
