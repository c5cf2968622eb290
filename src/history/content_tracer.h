// Tells the goods that a transfer moved in a bag from those that were added to the bag later.
#pragma once

#include "history/unit_tracer.h"

namespace nimbara::history {

struct ItemGoods {
  ObjectId holder{};
  std::int64_t unit_count = 0;
  std::int64_t balance = 0;

  bool operator==(const ItemGoods&) const = default;
};
using BagGoods = std::map<ObjectId, ItemGoods>;  // The bag and its contents, by item.

// Returns the part of `present` that was in `bag` at `transfer`, wherever it has been since.
// `present` is the state before the entry `end_sequence`. Throws std::invalid_argument past a
// limit, or if equal units or cash have both entered and left the bag, so that the part is
// ambiguous.
[[nodiscard]] BagGoods select_transferred_goods(UnitTracer& tracer, const Entry& transfer,
                                                ObjectId bag, const BagGoods& present,
                                                std::uint64_t end_sequence);

// `split` belongs to a return of the bag of `transfer`. Returns the indexes in its item, before it,
// of the units that were not in the bag at `transfer`.
[[nodiscard]] Ranges select_added_units(UnitTracer& tracer, const Entry& transfer,
                                        const Entry& split, int depth);

}  // namespace nimbara::history
