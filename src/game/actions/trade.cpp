#include "game/actions/trade.h"

#include <algorithm>
#include <utility>

#include "core/limits.h"
#include "game/actions/health.h"
#include "game/actions/item_actions.h"
#include "game/items/goods.h"
#include "game/items/stacks.h"
#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

struct Offer {
  proto::ControllerState::TradeOffer shown;
  std::uint64_t digest = 0;
};

// An offer that an earlier release saved has no digest, and counts as expired.
std::vector<Offer> read_current_offers(const Transaction& transaction, const Object& character) {
  proto::ControllerState state = get_controller_state(*character.data);
  const proto::ServerState server_state = get_server_state(*character.data);
  std::vector<Offer> offers;
  if (server_state.trade_offer_digests_size() != state.trade_offers_size()) return offers;
  for (int index = 0; index < state.trade_offers_size(); ++index) {
    if (state.trade_offers(index).expiry_world_time_us() <= transaction.get_world_time_us())
      continue;
    offers.push_back(
        {std::move(*state.mutable_trade_offers(index)), server_state.trade_offer_digests(index)});
  }
  return offers;
}

void save_offers(Transaction& transaction, ObjectId id, std::vector<Offer> offers) {
  const Object character = transaction.get_object(id);
  proto::ControllerState state = get_controller_state(*character.data);
  proto::ServerState server_state = get_server_state(*character.data);
  state.clear_trade_offers();
  server_state.clear_trade_offer_digests();
  for (Offer& offer : offers) {
    *state.add_trade_offers() = std::move(offer.shown);
    server_state.add_trade_offer_digests(offer.digest);
  }
  transaction.set_state(id, state);
  transaction.set_state(id, server_state);
}

// Returns the fraction of `limit` that the offers of `offerer` use, or all of them for 0.
double measure_share(const std::vector<Offer>& offers, std::uint64_t offerer, OfferLimit limit) {
  double offer_count = 0;
  double byte_count = 0;
  for (const Offer& offer : offers) {
    if (offerer != 0 && offer.shown.offerer() != offerer) continue;
    ++offer_count;
    byte_count += static_cast<double>(offer.shown.ByteSizeLong());
  }
  return std::max(offer_count / static_cast<double>(limit.offer_count),
                  byte_count / static_cast<double>(limit.byte_count));
}

// Returns the size up to which the last offer, its sender's only one, is exempt from
// recipient_offer_limit.byte_count. Each free slot has a reserve, and an offer gets only a fraction
// of the rest, so that a few large offers can't block all others.
std::size_t get_exempt_byte_count(const std::vector<Offer>& offers) {
  constexpr std::size_t reserved_byte_count = 128;
  constexpr std::size_t spare_divisor = 4;
  std::size_t byte_count =
      reserved_byte_count * (recipient_offer_limit.offer_count + 1 - offers.size());
  for (const Offer& offer : std::span(offers).first(offers.size() - 1))
    byte_count += std::max(offer.shown.ByteSizeLong(), reserved_byte_count);
  return reserved_byte_count +
         (max_total_offer_byte_count - std::min(byte_count, max_total_offer_byte_count)) /
             spare_divisor;
}

// An offer displaces only older offers of its own sender, of a sender with a larger share, who
// always keeps its newest, or of a declined sender, unless its own sender is one too.
void add_offer(std::vector<Offer>& offers, Offer offer, const proto::ServerState& recipient_state) {
  const std::uint64_t offerer = offer.shown.offerer();
  require(offer.shown.ByteSizeLong() <= sender_offer_limit.byte_count,
          proto::RESULT_LIMIT_EXCEEDED);
  offers.push_back(std::move(offer));
  while (measure_share(offers, offerer, sender_offer_limit) > 1) {
    offers.erase(std::ranges::find_if(
        offers, [&](const Offer& other) { return other.shown.offerer() == offerer; }));
  }
  const auto get_sender_share = [&](const Offer& other) {
    return measure_share(offers, other.shown.offerer(), recipient_offer_limit);
  };
  const auto is_only_offer = [&](const Offer& candidate) {
    return std::ranges::count_if(offers, [&](const Offer& other) {
             return other.shown.offerer() == candidate.shown.offerer();
           }) == 1;
  };
  const auto get_displaceable_share = [&](const Offer& other) {
    return is_only_offer(other) ? 0.0 : get_sender_share(other);
  };
  const auto is_declined = [&](const Offer& other) {
    return std::ranges::count(recipient_state.declined_offerers(), other.shown.offerer()) > 0;
  };
  while (measure_share(offers, 0, recipient_offer_limit) > 1) {
    const auto declined = std::ranges::find_if(offers, is_declined);
    if (declined != offers.end() && !is_declined(offers.back())) {
      offers.erase(declined);
      continue;
    }
    const auto largest = std::ranges::max_element(offers, {}, get_displaceable_share);
    if (get_displaceable_share(*largest) <= get_sender_share(offers.back())) {
      require(offers.size() <= recipient_offer_limit.offer_count && is_only_offer(offers.back()) &&
                  offers.back().shown.ByteSizeLong() <= get_exempt_byte_count(offers),
              proto::RESULT_LIMIT_EXCEEDED);
      return;
    }
    offers.erase(largest);
  }
}

std::vector<Offer>::iterator require_offer(std::vector<Offer>& offers, ObjectId offerer,
                                           std::uint64_t offer_sequence) {
  const auto offer = std::ranges::find_if(offers, [&](const Offer& candidate) {
    return ObjectId{candidate.shown.offerer()} == offerer &&
           candidate.shown.offer_sequence() == offer_sequence;
  });
  require(offer != offers.end(), proto::RESULT_NO_SUCH_OFFER);
  return offer;
}

// Updates the actor's declined_offerers, which has room for every sender of a full set of offers.
void set_offerer_declined(Transaction& transaction, ObjectId offerer, bool is_declined) {
  proto::ServerState state = get_server_state(*transaction.get_actor().data);
  auto& ids = *state.mutable_declined_offerers();
  const auto position = std::find(ids.begin(), ids.end(), to_number(offerer));
  if ((position != ids.end()) == is_declined) return;
  if (is_declined) {
    if (std::cmp_greater_equal(ids.size(), recipient_offer_limit.offer_count))
      ids.erase(ids.begin());
    ids.Add(to_number(offerer));
  } else {
    ids.erase(position);
  }
  transaction.set_state(transaction.get_actor_id(), state);
}

Goods get_offered_goods(const proto::TradeTerms& terms) {
  return {ObjectId{terms.offered_item()}, get_quantity(terms.offered_quantity())};
}

Goods get_requested_goods(const proto::TradeTerms& terms) {
  return {ObjectId{terms.requested_item()}, get_quantity(terms.requested_quantity())};
}

void require_goods(const Transaction& transaction, Goods goods, ObjectId holder) {
  if (goods.item != ObjectId{}) require_units(transaction, goods.item, goods.quantity, holder);
}

void transfer_goods(Transaction& transaction, Goods goods, ObjectId source, ObjectId destination,
                    bool is_exchange = false) {
  if (goods.item == ObjectId{}) return;
  transfer_units(transaction, goods.item, goods.quantity, source, destination, is_exchange);
}

// Returns false, without any change, if the transfer is refused.
bool try_transfer_goods(Transaction& transaction, Goods goods, ObjectId source,
                        ObjectId destination, bool is_exchange) {
  const Transaction::Savepoint savepoint = transaction.get_savepoint();
  try {
    transfer_goods(transaction, goods, source, destination, is_exchange);
    return true;
  } catch (const Refusal&) {
    transaction.roll_back(savepoint);
    return false;
  }
}

// Omits an item that its side does not hold.
std::uint64_t digest_terms(const ObjectStore& store, const proto::TradeTerms& terms,
                           ObjectId offerer, ObjectId partner) {
  std::vector<Goods> held_goods;
  for (const auto& [goods, holder] :
       {std::pair{get_offered_goods(terms), offerer}, {get_requested_goods(terms), partner}}) {
    const Object* item = store.find(goods.item);
    if (item != nullptr && item->holder == holder) held_goods.push_back(goods);
  }
  return digest_goods(store, held_goods);
}

void exchange_goods(Transaction& transaction, const Offer& offer) {
  const proto::TradeTerms& terms = offer.shown.terms();
  const ObjectId offerer{offer.shown.offerer()};
  const ObjectId partner = transaction.get_actor_id();
  // Each side must have its goods before it receives the other's.
  require_goods(transaction, get_offered_goods(terms), offerer);
  require_goods(transaction, get_requested_goods(terms), partner);
  require(digest_terms(transaction.get_store(), terms, offerer, partner) == offer.digest,
          proto::RESULT_TERMS_CHANGED);
  const auto count_held = [&](ObjectId id) {
    return transaction.get_store().get_held_ids(id).size();
  };
  const std::size_t offerer_count = count_held(offerer);
  const Goods requested = get_requested_goods(terms);
  // A full partner gives first if it can, since that frees an item slot or room in a stack.
  const bool is_partner_first =
      count_held(partner) >= max_held_object_count &&
      try_transfer_goods(transaction, requested, partner, offerer,
                         /*is_exchange=*/offerer_count == max_held_object_count);
  // A partner near its size limit can receive only after it has given.
  const Goods offered = get_offered_goods(terms);
  const bool is_offerer_first =
      !is_partner_first &&
      try_transfer_goods(transaction, offered, offerer, partner, /*is_exchange=*/false);
  if (!is_partner_first) transfer_goods(transaction, requested, partner, offerer);
  if (!is_offerer_first) transfer_goods(transaction, offered, offerer, partner);
  require(count_held(offerer) <= std::max(offerer_count, max_held_object_count),
          proto::RESULT_LIMIT_EXCEEDED);
  require_cash(transaction, offerer, terms.offered_cash());
  require_cash(transaction, partner, terms.requested_cash());
  transaction.transfer_cash(offerer, partner, terms.offered_cash());
  transaction.transfer_cash(partner, offerer, terms.requested_cash());
}

// Returns whether `offer` has changed.
bool redact_offer(const Content& content, proto::ControllerState::TradeOffer& offer) {
  return offer.has_offered_item() && remove_hidden_fields(content, *offer.mutable_offered_item());
}

}  // namespace

void offer_trade(Transaction& transaction, const Object& partner, const proto::TradeTerms& terms) {
  const bool has_goods = terms.offered_item() != 0 || terms.offered_cash() != 0 ||
                         terms.requested_item() != 0 || terms.requested_cash() != 0;
  require(has_goods && terms.requested_cash() >= 0 && terms.requested_quantity() >= 0,
          proto::RESULT_MALFORMED);
  // The partner's goods are private, so only accept_trade checks them.
  const ObjectId offerer = transaction.get_actor_id();
  require_goods(transaction, get_offered_goods(terms), offerer);
  require_cash(transaction, offerer, terms.offered_cash());

  Offer offer;
  offer.shown.set_offerer(to_number(offerer));
  offer.shown.set_offer_sequence(transaction.get_record().action_sequence());
  *offer.shown.mutable_terms() = terms;
  offer.shown.mutable_terms()->DiscardUnknownFields();
  offer.shown.set_expiry_world_time_us(transaction.get_world_time_us() +
                                       to_microseconds(trade_offer_timeout));
  if (terms.offered_item() != 0) {
    *offer.shown.mutable_offered_item() =
        describe_goods(transaction, get_offered_goods(terms), sender_offer_limit.byte_count);
  }
  std::vector<Offer> offers = read_current_offers(transaction, partner);
  add_offer(offers, std::move(offer), get_server_state(*partner.data));
  // It reads all contents, so it follows the checks of the limits.
  offers.back().digest = digest_terms(transaction.get_store(), terms, offerer, partner.id);
  save_offers(transaction, partner.id, std::move(offers));
}

void accept_trade(Transaction& transaction, ObjectId offerer, std::uint64_t offer_sequence) {
  std::vector<Offer> offers = read_current_offers(transaction, transaction.get_actor());
  const auto offer = require_offer(offers, offerer, offer_sequence);
  const proto::ResultCode restraint =
      find_restraint(get_public_state(*transaction.get_object(offerer).data));
  require(restraint == proto::RESULT_OK, restraint);
  exchange_goods(transaction, *offer);
  offers.erase(offer);
  save_offers(transaction, transaction.get_actor_id(), std::move(offers));
  set_offerer_declined(transaction, offerer, /*is_declined=*/false);
}

void decline_trade(Transaction& transaction, ObjectId offerer, std::uint64_t offer_sequence) {
  std::vector<Offer> offers = read_current_offers(transaction, transaction.get_actor());
  offers.erase(require_offer(offers, offerer, offer_sequence));
  save_offers(transaction, transaction.get_actor_id(), std::move(offers));
  set_offerer_declined(transaction, offerer, /*is_declined=*/true);
}

bool has_offer_from(const Transaction& transaction, ObjectId offerer) {
  return std::ranges::any_of(
      read_current_offers(transaction, transaction.get_actor()),
      [&](const Offer& offer) { return ObjectId{offer.shown.offerer()} == offerer; });
}

Duration find_offer_expiry(const Object& character) {
  Duration expiry = Duration::max();
  const proto::ControllerState state = get_controller_state(*character.data);
  for (const auto& offer : state.trade_offers()) {
    expiry = std::min<Duration>(expiry, std::chrono::microseconds{offer.expiry_world_time_us()});
  }
  return expiry;
}

void remove_expired_offers(Transaction& transaction) {
  save_offers(transaction, transaction.get_actor_id(),
              read_current_offers(transaction, transaction.get_actor()));
}

bool has_outdated_offers(const Content& content, const Object& object) {
  if (get_kind(object) != proto::KIND_PLAYER_CHARACTER) return false;
  proto::ControllerState state = get_controller_state(*object.data);
  return std::ranges::any_of(*state.mutable_trade_offers(),
                             [&](auto& offer) { return redact_offer(content, offer); });
}

void redact_outdated_offers(Transaction& transaction) {
  std::vector<Offer> offers = read_current_offers(transaction, transaction.get_actor());
  for (Offer& offer : offers) {
    // The offer no longer describes the goods, even if a later edit restores the field.
    if (redact_offer(transaction.get_content(), offer.shown)) offer.digest = 0;
  }
  save_offers(transaction, transaction.get_actor_id(), std::move(offers));
}

}  // namespace nimbara::game
