// The actions that move cash and units of items.
#include <algorithm>

#include "core/limits.h"
#include "tools/checker/rules/action_verifier.h"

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

std::int64_t get_max_stack_size(const ActionVerifier& verifier, const SavedDetails& item) {
  const auto& types = verifier.context.content.types();
  const auto type =
      std::ranges::find(types, item.public_state.type_name(), &proto::TypeDefinition::name);
  return type == types.end() ? 1 : get_unit_count(type->max_stack_size());
}

void allow_full_holder(ActionVerifier& verifier, ObjectId holder) {
  verifier.allow_refusal(verifier.get_details(holder).held_ids.size() >= max_held_object_count,
                         RESULT_LIMIT_EXCEEDED);
}

void move_units(ActionVerifier& verifier, ObjectId item, std::int64_t quantity, ObjectId source,
                ObjectId destination) {
  const std::int64_t unit_count = get_unit_count(quantity);
  require_units(verifier, item, unit_count, source);
  allow_full_holder(verifier, destination);
  if (unit_count < 0) return;
  const SavedDetails& details = verifier.get_details(item);
  Effects& effects = verifier.ruling.effects;
  effects.add_units(source, details.data, -unit_count);
  effects.add_units(destination, details.data, unit_count);
  effects.stacks.item_destinations[item] = destination;
  if (details.data.quantity() > 1 || get_max_stack_size(verifier, details) > 1) {
    verifier.ruling.effect_scope = EffectScope::without_stacks;
  }
}

void move_units(ActionVerifier& verifier, const Action::Item& units, ObjectId source,
                ObjectId destination) {
  move_units(verifier, ObjectId{units.item()}, units.quantity(), source, destination);
}

void require_cash(ActionVerifier& verifier, std::int64_t amount, ObjectId payer) {
  verifier.require(amount >= 0, RESULT_MALFORMED, "an amount is negative");
  verifier.require(verifier.get_details(payer).data.balance() >= amount, RESULT_INSUFFICIENT_FUNDS,
                   "the payer has too little cash");
}

void move_cash(ActionVerifier& verifier, std::int64_t amount, ObjectId payer, ObjectId payee) {
  require_cash(verifier, amount, payer);
  verifier.ruling.effects.add_payment(payer, payee, std::max<std::int64_t>(amount, 0));
}

void delete_with_contents(ActionVerifier& verifier, ObjectId id) {
  const SavedDetails& details = verifier.get_details(id);
  Effects& effects = verifier.ruling.effects;
  effects.stacks.deleted_ids.insert(id);
  effects.add_units(details.holder, details.data, -get_unit_count(details.data.quantity()));
  effects.add_balance(id, -details.data.balance());
  if (!details.data.unique_key().empty()) effects.deleted_keys.insert(details.data.unique_key());
  for (const ObjectId held : details.held_ids) delete_with_contents(verifier, held);
}

void verify_sale(ActionVerifier& verifier, const Action::Item& units, ObjectId seller,
                 ObjectId buyer) {
  verifier.require_target_in_range({proto::KIND_SHOP});
  move_units(verifier, units, seller, buyer);
  const proto::PublicState& state = verifier.get_details(ObjectId{units.item()}).public_state;
  verifier.require(!units.has_expected() || units.expected().price() == state.price(),
                   RESULT_TERMS_CHANGED, "the price is not the expected one");
  for (const proto::Field& field : units.expected().fields()) {
    const auto saved = std::ranges::find(state.fields(), field.name(), &proto::Field::name);
    verifier.allow_refusal(
        saved == state.fields().end() || saved->SerializeAsString() != field.SerializeAsString(),
        RESULT_TERMS_CHANGED);
  }
  std::int64_t total_price = 0;
  if (__builtin_mul_overflow(state.price(), get_unit_count(units.quantity()), &total_price)) {
    total_price = INT64_MAX;
  }
  move_cash(verifier, total_price, buyer, seller);
}

// Expired offers take no room, and a sender with several gives way to one with a smaller share.
// A declined sender gives way to every other.
void verify_offer_limits(ActionVerifier& verifier, const proto::TradeTerms& terms) {
  const std::size_t new_byte_count =
      max_offer_header_byte_count + terms.ByteSizeLong() +
      describe_offered_item(verifier.context.find_snapshot, ObjectId{terms.offered_item()},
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
  const proto::ControllerState state = verifier.target.details->parse_controller_state();
  const proto::ServerState server_state = verifier.target.details->parse_server_state();
  const auto is_declined = [&](std::uint64_t offerer) {
    return std::ranges::count(server_state.declined_offerers(), offerer) > 0;
  };
  for (const auto& offer : state.trade_offers()) {
    if (offer.expiry_world_time_us() <= verifier.context.min_world_time_us) continue;
    if (is_declined(offer.offerer()) && !is_declined(to_number(verifier.actor_id))) continue;
    ++offer_count;
    byte_count += offer.ByteSizeLong();
    if (ObjectId{offer.offerer()} == verifier.actor_id) {
      ++own_count;
      own_byte_count += offer.ByteSizeLong();
    } else if (offer.expiry_world_time_us() > verifier.context.max_world_time_us) {
      max_other_count = std::max(max_other_count, ++other_counts[offer.offerer()]);
    }
  }
  verifier.require(other_counts.size() < max_offer_count, RESULT_LIMIT_EXCEEDED,
                   "the recipient has no room for another sender's offer");
  const bool replaces_offer =
      own_count > max_sender_offer_count ||
      (max_other_count > own_count &&
       max_other_count * max_offer_byte_count > own_byte_count * max_offer_count);
  verifier.allow_refusal(new_byte_count > max_sender_offer_byte_count ||
                             byte_count > max_offer_byte_count ||
                             (offer_count > max_offer_count && !replaces_offer),
                         RESULT_LIMIT_EXCEEDED);
}

void require_unchanged_goods(ActionVerifier& verifier,
                             const proto::ControllerState::TradeOffer& offer) {
  const RuleContext& context = verifier.context;
  const proto::TradeTerms& terms = offer.terms();
  if (terms.offered_item() != 0) {
    const proto::OfferedItem item = describe_offered_item(
        context.find_snapshot, ObjectId{terms.offered_item()}, terms.offered_quantity());
    verifier.require(item.SerializeAsString() == offer.offered_item().SerializeAsString(),
                     RESULT_TERMS_CHANGED, "the offer shows other goods");
  }
  if (context.offer_states == nullptr) return;
  const auto state = context.offer_states->find({verifier.target_id, offer.offer_sequence()});
  verifier.require(state == context.offer_states->end() ||
                       state->second == describe_trade_state(context.find_snapshot, terms,
                                                             verifier.target_id, verifier.actor_id),
                   RESULT_TERMS_CHANGED, "the goods have changed since the offer");
}

// An offer moves nothing, and only the offerer's side must be available.
void verify_offer(ActionVerifier& verifier) {
  const proto::TradeTerms& terms = verifier.action.offer_trade();
  verifier.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  const bool has_goods = terms.offered_item() != 0 || terms.offered_cash() != 0 ||
                         terms.requested_item() != 0 || terms.requested_cash() != 0;
  verifier.require(has_goods && terms.requested_cash() >= 0 && terms.requested_quantity() >= 0,
                   RESULT_MALFORMED, "the terms are malformed");
  if (terms.offered_item() != 0) {
    require_units(verifier, ObjectId{terms.offered_item()},
                  get_unit_count(terms.offered_quantity()), verifier.actor_id);
  }
  require_cash(verifier, terms.offered_cash(), verifier.actor_id);
  verify_offer_limits(verifier, terms);
}

void verify_decline(ActionVerifier& verifier) {
  const Action::DeclineTrade& decline = verifier.action.decline_trade();
  const proto::ControllerState state = verifier.actor.details->parse_controller_state();
  const auto offer = std::ranges::find_if(state.trade_offers(), [&](const auto& candidate) {
    return candidate.offerer() == decline.offerer() &&
           candidate.offer_sequence() == decline.offer_sequence();
  });
  const std::int64_t expiry_us =
      offer != state.trade_offers().end() ? offer->expiry_world_time_us() : 0;
  verifier.require(expiry_us > verifier.context.min_world_time_us, RESULT_NO_SUCH_OFFER,
                   "the actor has no such offer");
  verifier.allow_refusal(expiry_us <= verifier.context.max_world_time_us, RESULT_NO_SUCH_OFFER);
}

void verify_acceptance(ActionVerifier& verifier) {
  verifier.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
  const proto::ControllerState state = verifier.actor.details->parse_controller_state();
  const auto offer = std::ranges::find_if(state.trade_offers(), [&](const auto& candidate) {
    return ObjectId{candidate.offerer()} == verifier.target_id &&
           candidate.offer_sequence() == verifier.action.accept_trade().offer_sequence();
  });
  const bool has_offer = offer != state.trade_offers().end();
  verifier.require(has_offer && offer->expiry_world_time_us() > verifier.context.min_world_time_us,
                   RESULT_NO_SUCH_OFFER, "the actor has no such offer");
  if (!has_offer) return;
  verifier.allow_refusal(offer->expiry_world_time_us() <= verifier.context.max_world_time_us,
                         RESULT_NO_SUCH_OFFER);
  exchange_goods(verifier, offer->terms());
  require_unchanged_goods(verifier, *offer);
}

void verify_consumption(ActionVerifier& verifier) {
  const ObjectId item{verifier.action.consume().item()};
  const std::int64_t unit_count = get_unit_count(verifier.action.consume().quantity());
  burn_units(verifier, item, unit_count);
  restore_health(verifier, verifier.actor_id, item, unit_count);
}

void verify_split(ActionVerifier& verifier) {
  const ObjectId item{verifier.action.split_stack().item()};
  const std::int64_t unit_count = get_unit_count(verifier.action.split_stack().quantity());
  require_units(verifier, item, unit_count, verifier.actor_id);
  verifier.require(unit_count < verifier.get_details(item).data.quantity(), RESULT_MALFORMED,
                   "the split takes every unit");
  allow_full_holder(verifier, verifier.actor_id);
  verifier.ruling.effects.stacks.created_count = 1;
  if (unit_count > 0) verifier.ruling.effects.stacks.quantity_changes[item] = -unit_count;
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

void verify_merge(ActionVerifier& verifier) {
  const ObjectId source_id{verifier.action.merge_stacks().source()};
  const ObjectId destination_id{verifier.action.merge_stacks().destination()};
  for (const ObjectId item : {source_id, destination_id}) {
    require_units(verifier, item, 1, verifier.actor_id);
  }
  verifier.require(source_id != destination_id, RESULT_MALFORMED, "the source is the destination");
  const SavedDetails& source = verifier.get_details(source_id);
  const SavedDetails& destination = verifier.get_details(destination_id);
  verifier.require(is_fungible(source) && is_fungible(destination) &&
                       have_equal_state(source.data, destination.data),
                   RESULT_WRONG_KIND, "the stacks differ in more than their quantity");
  const std::int64_t free_count =
      get_max_stack_size(verifier, destination) - destination.data.quantity();
  verifier.require(free_count > 0, RESULT_LIMIT_EXCEEDED, "the destination is full");
  StackChanges& stacks = verifier.ruling.effects.stacks;
  stacks.quantity_changes[destination_id] = std::min(free_count, source.data.quantity());
  if (free_count >= source.data.quantity()) {
    stacks.deleted_ids = {source_id};
  } else {
    stacks.quantity_changes[source_id] = -free_count;
  }
}

}  // namespace

void require_units(ActionVerifier& verifier, ObjectId item, std::int64_t unit_count,
                   ObjectId holder) {
  const SavedDetails& details = verifier.get_details(item);
  verifier.require(unit_count > 0, RESULT_MALFORMED, "a quantity is negative");
  verifier.require(details.is_present && details.holder == holder &&
                       get_unit_count(details.data.quantity()) >= unit_count,
                   RESULT_ITEM_NOT_HELD, "the source does not hold the item");
}

void burn_units(ActionVerifier& verifier, ObjectId item, std::int64_t unit_count) {
  require_units(verifier, item, unit_count, verifier.actor_id);
  const proto::ObjectData& data = verifier.get_details(item).data;
  if (unit_count == get_unit_count(data.quantity())) return delete_with_contents(verifier, item);
  if (unit_count < 0) return;
  verifier.ruling.effects.add_units(verifier.actor_id, data, -unit_count);
  verifier.ruling.effects.stacks.quantity_changes[item] = -unit_count;
}

// The target is the offerer.
void exchange_goods(ActionVerifier& verifier, const proto::TradeTerms& terms) {
  if (terms.offered_item() != 0) {
    move_units(verifier, ObjectId{terms.offered_item()}, terms.offered_quantity(),
               verifier.target_id, verifier.actor_id);
  }
  if (terms.requested_item() != 0) {
    move_units(verifier, ObjectId{terms.requested_item()}, terms.requested_quantity(),
               verifier.actor_id, verifier.target_id);
  }
  move_cash(verifier, terms.offered_cash(), verifier.target_id, verifier.actor_id);
  move_cash(verifier, terms.requested_cash(), verifier.actor_id, verifier.target_id);
}

bool verify_item_action(ActionVerifier& verifier) {
  const Action& action = verifier.action;
  switch (action.type_case()) {
    case Action::kGive:
      verifier.require_target_in_range({proto::KIND_PLAYER_CHARACTER});
      move_units(verifier, action.give(), verifier.actor_id, verifier.target_id);
      break;
    case Action::kTake:
      verifier.require_target_in_range({proto::KIND_CONTAINER, proto::KIND_PLAYER_VEHICLE});
      move_units(verifier, action.take(), verifier.target_id, verifier.actor_id);
      break;
    case Action::kStore:
      verifier.require_target_in_range({proto::KIND_CONTAINER, proto::KIND_PLAYER_VEHICLE});
      move_units(verifier, action.store(), verifier.actor_id, verifier.target_id);
      break;
    case Action::kConsume:
      verify_consumption(verifier);
      break;
    case Action::kBuy:
      verify_sale(verifier, action.buy(), verifier.target_id, verifier.actor_id);
      break;
    case Action::kSell:
      verify_sale(verifier, action.sell(), verifier.actor_id, verifier.target_id);
      break;
    case Action::kOfferTrade:
      verify_offer(verifier);
      break;
    case Action::kAcceptTrade:
      verify_acceptance(verifier);
      break;
    case Action::kDeclineTrade:
      verify_decline(verifier);
      break;
    case Action::kRemotePay:
      verifier.require_remote_target();
      verifier.require(action.remote_pay().amount() != 0, RESULT_MALFORMED, "the amount is 0");
      move_cash(verifier, action.remote_pay().amount(), verifier.actor_id, verifier.target_id);
      break;
    case Action::kRemoteGive:
      verifier.require_remote_target();
      allow_full_holder(verifier, verifier.actor_id);
      move_units(verifier, action.remote_give(), verifier.actor_id, verifier.target_id);
      break;
    case Action::kSplitStack:
      verify_split(verifier);
      break;
    case Action::kMergeStacks:
      verify_merge(verifier);
      break;
    default:
      return false;
  }
  return true;
}

}  // namespace nimbara::bench
