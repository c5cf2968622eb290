// Tells the goods that a transfer moved in a bag from those that were added to the bag later.
#pragma once

#include "history/unit_tracer.h"

namespace nimbara::history {

struct ItemGoods {
  ObjectId holder{};
  std::int64_t unit_count = 0;
  std::int64_t balance = 0;
};
using BagGoods = std::map<ObjectId, ItemGoods>;  // The bag and its contents, by item.

// Returns the part of `present` that was in `bag` at `transfer`, wherever it has been since. The
// tracer's snapshot must not be older than `present`. Throws std::invalid_argument past a limit.
[[nodiscard]] BagGoods select_transferred_goods(UnitTracer& tracer, const Entry& transfer,
                                                ObjectId bag, const BagGoods& present);

}  // namespace nimbara::history
