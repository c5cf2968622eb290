#include "tools/checker/evidence/trade_ledger.h"

#include <utility>

#include "tools/scenario/scripted_trade.h"

namespace nimbara::bench {

bool TradeLedger::record_success(ObjectId actor, std::uint64_t action_sequence,
                                 const proto::Action& action) {
  if (const std::optional<proto::Action> offer = parse_scripted_offer(action)) {
    offers_[ObjectId{offer->target()}].push_back({actor, action_sequence, offer->offer_trade()});
  } else if (const Offer* accepted = find_offer(actor, action)) {
    std::vector<Offer>& offers = offers_[actor];
    return !std::exchange(offers[accepted - offers.data()].is_accepted, true);
  }
  return true;
}

const TradeLedger::Offer* TradeLedger::find_offer(ObjectId buyer,
                                                  const proto::Action& action) const {
  const std::int64_t number = parse_scripted_acceptance(action).value_or(0);
  const std::span<const Offer> offers = get_offers(buyer);
  return number >= 1 && number <= std::ssize(offers) ? &offers[number - 1] : nullptr;
}

std::span<const TradeLedger::Offer> TradeLedger::get_offers(ObjectId buyer) const {
  const auto entry = offers_.find(buyer);
  return entry == offers_.end() ? std::span<const Offer>{} : entry->second;
}

}  // namespace nimbara::bench
