// The actions that move cash and units of items.
#include <algorithm>

#include "core/limits.h"
#include "tools/checker/rules/action_judge.h"

namespace nimbara::bench {
namespace {

using enum proto::ResultCode;
using Action = proto::Action;

// From docs/reference/limits.md.
constexpr std::size_t max_offer_count = 64;
constexpr std::size_t max_sender_offer_count = 8;
constexpr std::size_t max_offer_byte_count = 7'168;
constexpr std::size_t max_sender_offer_byte_count = 3'072;
constexpr std::size_t max_offer_header_byte_count = 40;

std::int64_t get_max_stack_size(const ActionJudge& judge, const SavedDetails& item) {
  const auto& types = judge.context.content.types();
  const auto type =
      std::ranges::find(types, item.public_state.type_name(), &proto::TypeDefinition::name);
  return type == types.end() ? 1 : get_unit_count(type->max_stack_size());
}

void allow_full_holder(ActionJudge& judge, ObjectId holder) {
  judge.allow_refusal(judge.get_details(holder).held_ids.size() >= max_held_object_count,
                      RESULT_LIMIT_EXCEEDED);
}

void move_units(ActionJudge& judge, ObjectId item, std::int64_t quantity, ObjectId source,
                ObjectId destination) {
  const std::int64_t unit_count = get_unit_count(quantity);
  require_units(judge, item, unit_count, source);
  allow_full_holder(judge, destination);
  if (unit_count < 0) return;
  const SavedDetails& details = judge.get_details(item);
  Effects& effects = judge.ruling.effects;
  effects.add_units(source, details.data, -unit_count);
  effects.add_units(destination, details.data, unit_count);
  effects.stacks.item_destinations[item] = destination;
  if (details.data.quantity() > 1 || get_max_stack_size(judge, details) > 1) {
    judge.ruling.effect_scope = EffectScope::without_stacks;
  }
}

void move_units(ActionJudge& judge, const Action::Item& units, ObjectId source,
                ObjectId destination) {
  move_units(judge, ObjectId{units.item()}, units.quantity(), source, destination);
}

void require_cash(ActionJudge& judge, std::int64_t amount, ObjectId payer) {
  judge.require(amount >= 0, RESULT_MALFORMED, "an amount is negative");
  judge.require(judge.get_details(payer).data.balance() >= amount, RESULT_INSUFFICIENT_FUNDS,
                "the payer has too little cash");
}

void move_cash(ActionJudge& judge, std::int64_t amount, ObjectId payer, ObjectId payee) {
  require_cash(judge, amount, payer);
  judge.ruling.effects.add_payment(payer, payee, std::max<std::int64_t>(amount, 0));
}

void delete_with_contents(ActionJudge& judge, ObjectId id) {
  const SavedDetails& details = judge.get_details(id);
  Effects& effects = judge.ruling.effects;
  effects.stacks.deleted_ids.insert(id);
  effects.add_units(details.holder, details.data, -get_unit_count(details.data.quantity()));
  effects.add_balance(id, -details.data.balance());
  if (!details.data.unique_key().empty()) effects.deleted_keys.insert(details.data.unique_key());
  for (const ObjectId held : details.held_ids) delete_with_contents(judge, held);
}

void judge_sale(ActionJudge& judge, const Action::Item& units, ObjectId seller, ObjectId buyer) {
  judge.require_target_in_range({proto::KIND_SHOP});
  move_units(judge, units, seller, buyer);
  const proto::PublicState& state = judge.get_details(ObjectId{units.item()}).public_state;
  judge.require(!units.has_expected() || units.expected().price() == state.price(),
                RESULT_TERMS_CHANGED, "the price is not the expected one");
  for (const proto::Field& field : units.expected().fields()) {
    const auto saved = std::ranges::find(state.fields(), field.name(), &proto::Field::name);
    judge.allow_refusal(
        saved == state.fields().end() || saved->SerializeAsString() != field.SerializeAsString(),
        RESULT_TERMS_CHANGED);
  }
  std::int64_t total_price = 0;
  if (__builtin_mul_overflow(state.price(), get_unit_count(units.quantity()), &total_price)) {
    total_price = INT64_MAX;
  }
  move_cash(judge, total_price, buyer, seller);
}

// Expired offers take no room, and a sender with several gives way to one with a smaller share.
void judge_offer_limits(ActionJudge& judge, const proto::TradeTerms& terms) {
  const std::size_t new_byte_count =
      max_offer_header_byte_count + terms.ByteSizeLong() +
      describe_offered_item(judge.context.find_snapshot, ObjectId{terms.offered_item()},
                            terms.offered_quantity())
          .ByteSizeLong();
  // These include the new offer, and those that may have just expired.
  std::size_t offer_count = 1;
  std::size_t byte_count = new_byte_count;
  std::size_t own_count = 1;
  std::size_t own_byte_count = new_byte_count;
  // The counts of certainly unexpired offers, by sender.
  std::map<std::uint64_t, std::size_t> other_counts;
  std::size_t max_other_count = 0;
  const proto::ControllerState state = judge.target.details->parse_controller_state();
  for (const auto& offer : state.trade_offers()) {
    if (offer.expiry_world_time_us() <= judge.context.min_world_time_us) continue;
    ++offer_count;
    byte_count += offer.ByteSizeLong();
    if (ObjectId{offer.offerer()} == judge.actor_id) {
      ++own_count;
      own_byte_count += offer.ByteSizeLong();
    } else if (offer.expiry_world_time_us() > judge.context.max_world_time_us) {
      max_other_count = std::max(max_other_count, ++other_counts[offer.offerer()]);
    }
  }
  judge.require(other_counts.size() < max_offer_count, RESULT_LIMIT_EXCEEDED,
                "the recipient has no room for another sender's offer");
  const bool replaces_offer =
      own_count > max_sender_offer_count ||
      (max_other_count > own_count &&
       max_other_count * max_offer_byte_count > own_byte_count * max_offer_count);
  judge.allow_refusal(new_byte_count > max_sender_offer_byte_count ||
                          byte_count > max_offer_byte_count ||
                          (offer_count > max_offer_count && !replaces_offer),
                      RESULT_LIMIT_EXCEEDED);
}

void require_unchanged_goods(ActionJudge& judge, const proto::ControllerState::TradeOffer& offer) {
  const RuleContext& context = judge.context;
  const proto::TradeTerms& terms = offer.terms();
  if (terms.offered_item() != 0) {
    const proto::OfferedItem item = describe_offered_item(
        context.find_snapshot, ObjectId{terms.offered_item()}, terms.offered_quantity());
    judge.require(item.SerializeAsString() == offer.offered_item().SerializeAsString(),
                  RESULT_TERMS_CHANGED, "the offer shows other goods");
  }
  if (context.offer_states == nullptr) return;
  const auto state = context.offer_states->find({judge.target_id, offer.offer_sequence()});
  judge.require(state == context.offer_states->end() ||
                    state->second == describe_trade_state(context.find_snapshot, terms,
                                                          judge.target_id, judge.actor_id),
                RESULT_TERMS_CHANGED, "the goods have changed since the offer");
}

// An offer moves nothing, and only the offerer's side must be available.
void judge_offer(ActionJudge& judge) {
  const proto::TradeTerms& terms = judge.action.offer_trade();
  judge.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  const bool has_goods = terms.offered_item() != 0 || terms.offered_cash() != 0 ||
                         terms.requested_item() != 0 || terms.requested_cash() != 0;
  judge.require(has_goods && terms.requested_cash() >= 0 && terms.requested_quantity() >= 0,
                RESULT_MALFORMED, "the terms are malformed");
  if (terms.offered_item() != 0) {
    require_units(judge, ObjectId{terms.offered_item()}, get_unit_count(terms.offered_quantity()),
                  judge.actor_id);
  }
  require_cash(judge, terms.offered_cash(), judge.actor_id);
  judge_offer_limits(judge, terms);
}

void judge_acceptance(ActionJudge& judge) {
  judge.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  const proto::ControllerState state = judge.actor.details->parse_controller_state();
  const auto offer = std::ranges::find_if(state.trade_offers(), [&](const auto& candidate) {
    return ObjectId{candidate.offerer()} == judge.target_id &&
           candidate.offer_sequence() == judge.action.accept_trade().offer_sequence();
  });
  const bool has_offer = offer != state.trade_offers().end();
  judge.require(has_offer && offer->expiry_world_time_us() > judge.context.min_world_time_us,
                RESULT_NO_SUCH_OFFER, "the actor has no such offer");
  if (!has_offer) return;
  judge.allow_refusal(offer->expiry_world_time_us() <= judge.context.max_world_time_us,
                      RESULT_NO_SUCH_OFFER);
  exchange_goods(judge, offer->terms());
  require_unchanged_goods(judge, *offer);
}

void judge_consumption(ActionJudge& judge) {
  const ObjectId item{judge.action.consume().item()};
  const std::int64_t unit_count = get_unit_count(judge.action.consume().quantity());
  burn_units(judge, item, unit_count);
  restore_health(judge, judge.actor_id, item, unit_count);
}

void judge_split(ActionJudge& judge) {
  const ObjectId item{judge.action.split_stack().item()};
  const std::int64_t unit_count = get_unit_count(judge.action.split_stack().quantity());
  require_units(judge, item, unit_count, judge.actor_id);
  judge.require(unit_count < judge.get_details(item).data.quantity(), RESULT_MALFORMED,
                "the split takes every unit");
  allow_full_holder(judge, judge.actor_id);
  judge.ruling.effects.stacks.created_count = 1;
  if (unit_count > 0) judge.ruling.effects.stacks.quantity_changes[item] = -unit_count;
}

bool is_fungible(const SavedDetails& item) {
  return item.data.quantity() > 0 && item.data.balance() == 0 && item.data.unique_key().empty() &&
         item.data.key_claims().empty() && item.held_ids.empty();
}

bool have_equal_state(const proto::ObjectData& first, const proto::ObjectData& second) {
  return first.kind() == second.kind() && first.state_version() == second.state_version() &&
         first.public_state() == second.public_state() &&
         first.controller_state() == second.controller_state() &&
         first.server_state() == second.server_state();
}

void judge_merge(ActionJudge& judge) {
  const ObjectId source_id{judge.action.merge_stacks().source()};
  const ObjectId destination_id{judge.action.merge_stacks().destination()};
  for (const ObjectId item : {source_id, destination_id}) {
    require_units(judge, item, 1, judge.actor_id);
  }
  judge.require(source_id != destination_id, RESULT_MALFORMED, "the source is the destination");
  const SavedDetails& source = judge.get_details(source_id);
  const SavedDetails& destination = judge.get_details(destination_id);
  judge.require(is_fungible(source) && is_fungible(destination) &&
                    have_equal_state(source.data, destination.data),
                RESULT_WRONG_KIND, "the stacks differ in more than their quantity");
  const std::int64_t free_count =
      get_max_stack_size(judge, destination) - destination.data.quantity();
  judge.require(free_count > 0, RESULT_LIMIT_EXCEEDED, "the destination is full");
  StackChanges& stacks = judge.ruling.effects.stacks;
  stacks.quantity_changes[destination_id] = std::min(free_count, source.data.quantity());
  if (free_count >= source.data.quantity()) {
    stacks.deleted_ids = {source_id};
  } else {
    stacks.quantity_changes[source_id] = -free_count;
  }
}

}  // namespace

void require_units(ActionJudge& judge, ObjectId item, std::int64_t unit_count, ObjectId holder) {
  const SavedDetails& details = judge.get_details(item);
  judge.require(unit_count > 0, RESULT_MALFORMED, "a quantity is negative");
  judge.require(details.is_present && details.holder == holder &&
                    get_unit_count(details.data.quantity()) >= unit_count,
                RESULT_ITEM_NOT_HELD, "the source does not hold the item");
}

void burn_units(ActionJudge& judge, ObjectId item, std::int64_t unit_count) {
  require_units(judge, item, unit_count, judge.actor_id);
  const proto::ObjectData& data = judge.get_details(item).data;
  if (unit_count == get_unit_count(data.quantity())) return delete_with_contents(judge, item);
  if (unit_count < 0) return;
  judge.ruling.effects.add_units(judge.actor_id, data, -unit_count);
  judge.ruling.effects.stacks.quantity_changes[item] = -unit_count;
}

// The target is the offerer.
void exchange_goods(ActionJudge& judge, const proto::TradeTerms& terms) {
  if (terms.offered_item() != 0) {
    move_units(judge, ObjectId{terms.offered_item()}, terms.offered_quantity(), judge.target_id,
               judge.actor_id);
  }
  if (terms.requested_item() != 0) {
    move_units(judge, ObjectId{terms.requested_item()}, terms.requested_quantity(), judge.actor_id,
               judge.target_id);
  }
  move_cash(judge, terms.offered_cash(), judge.target_id, judge.actor_id);
  move_cash(judge, terms.requested_cash(), judge.actor_id, judge.target_id);
}

bool judge_item_action(ActionJudge& judge) {
  const Action& action = judge.action;
  switch (action.type_case()) {
    case Action::kGive:
      judge.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
      move_units(judge, action.give(), judge.actor_id, judge.target_id);
      break;
    case Action::kTake:
      judge.require_target_in_range({proto::KIND_CONTAINER, proto::KIND_PLAYER_VEHICLE});
      move_units(judge, action.take(), judge.target_id, judge.actor_id);
      break;
    case Action::kStore:
      judge.require_target_in_range({proto::KIND_CONTAINER, proto::KIND_PLAYER_VEHICLE});
      move_units(judge, action.store(), judge.actor_id, judge.target_id);
      break;
    case Action::kConsume:
      judge_consumption(judge);
      break;
    case Action::kBuy:
      judge_sale(judge, action.buy(), judge.target_id, judge.actor_id);
      break;
    case Action::kSell:
      judge_sale(judge, action.sell(), judge.actor_id, judge.target_id);
      break;
    case Action::kOfferTrade:
      judge_offer(judge);
      break;
    case Action::kAcceptTrade:
      judge_acceptance(judge);
      break;
    case Action::kRemotePay:
      judge.require_remote_target();
      judge.require(action.remote_pay().amount() != 0, RESULT_MALFORMED, "the amount is 0");
      move_cash(judge, action.remote_pay().amount(), judge.actor_id, judge.target_id);
      break;
    case Action::kRemoteGive:
      judge.require_remote_target();
      allow_full_holder(judge, judge.actor_id);
      move_units(judge, action.remote_give(), judge.actor_id, judge.target_id);
      break;
    case Action::kSplitStack:
      judge_split(judge);
      break;
    case Action::kMergeStacks:
      judge_merge(judge);
      break;
    default:
      return false;
  }
  return true;
}

}  // namespace nimbara::bench
