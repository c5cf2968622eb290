// The goods of a trade, as the replay has them.
#pragma once

#include "tools/checker/evidence/effects.h"

namespace nimbara::bench {

// By offerer and action sequence: the result of describe_trade_state when the offer was saved.
using OfferStates = std::map<std::pair<ObjectId, std::uint64_t>, std::string>;

// Returns what the recipient of `quantity` units of `item` must be shown.
[[nodiscard]] proto::OfferedItem describe_offered_item(const SnapshotLookup& find_snapshot,
                                                       ObjectId item, std::int64_t quantity);
// Returns the whole state of the items that the two sides hold for `terms`.
[[nodiscard]] std::string describe_trade_state(const SnapshotLookup& find_snapshot,
                                               const proto::TradeTerms& terms, ObjectId offerer,
                                               ObjectId partner);

}  // namespace nimbara::bench
