// The checker's own record of scripted trades. It takes an offer's terms from the seller's action,
// not from the state that the script has saved.
#pragma once

#include <span>

#include "core/containers.h"
#include "core/ids.h"
#include "protocol/game.pb.h"

namespace nimbara::bench {

class TradeLedger {
 public:
  struct Offer {
    ObjectId seller{};
    std::uint64_t action_sequence = 0;
    proto::TradeTerms terms;
    bool is_accepted = false;
  };

  // Call it for each successful action, in log order. Returns false if the action accepts an offer
  // that was already accepted.
  [[nodiscard]] bool record_success(ObjectId actor, std::uint64_t action_sequence,
                                    const proto::Action& action);

  // Returns null unless `action` is an acceptance that names an offer to `buyer`.
  [[nodiscard]] const Offer* find_offer(ObjectId buyer, const proto::Action& action) const;
  // The offer with number N has the index N - 1.
  [[nodiscard]] std::span<const Offer> get_offers(ObjectId buyer) const;

 private:
  HashMap<ObjectId, std::vector<Offer>> offers_;  // By buyer.
};

}  // namespace nimbara::bench
