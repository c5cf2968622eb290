// Trades between two players. An acceptance applies only to the goods as they were at the offer.
// The functions that take a Transaction& throw Refusal.
#pragma once

#include "core/time.h"
#include "game/transaction/transaction.h"

namespace nimbara::game {

// Limits the size of a recipient's offers, with those that are exempt from recipient_offer_limit.
inline constexpr std::size_t max_total_offer_byte_count = 34'816;

// The rules of the actions with the same names. The caller has checked the partner's kind and
// range.
void offer_trade(Transaction& transaction, const Object& partner, const proto::TradeTerms& terms);
void accept_trade(Transaction& transaction, ObjectId offerer, std::uint64_t offer_sequence);
void decline_trade(Transaction& transaction, ObjectId offerer, std::uint64_t offer_sequence);

// Returns whether the actor has an unexpired offer from `offerer`.
[[nodiscard]] bool has_offer_from(const Transaction& transaction, ObjectId offerer);
// Returns the world time at which the character's first offer expires, or Duration::max().
[[nodiscard]] Duration find_offer_expiry(const Object& character);
// Removes the actor's expired offers.
void remove_expired_offers(Transaction& transaction);

// Returns whether an offer to `object` shows a field that `content` does not define as public.
[[nodiscard]] bool has_outdated_offers(const Content& content, const Object& object);
// Removes those fields from the actor's offers. Accepting such an offer is RESULT_TERMS_CHANGED.
void redact_outdated_offers(Transaction& transaction);

}  // namespace nimbara::game
