// Reconstructs the cash in an item. An entry has only the balance of its outermost item.
#pragma once

#include "history/unit_tracer.h"

namespace nimbara::history {

// Returns the balance of `item` before `entry`, or nothing if no entry up to that one has created
// or moved the item. Throws std::invalid_argument past a limit.
[[nodiscard]] std::optional<std::int64_t> find_item_balance(UnitTracer& tracer, ObjectId item,
                                                            const Entry& entry);

}  // namespace nimbara::history
