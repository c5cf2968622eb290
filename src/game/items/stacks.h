// Stacks of items. Units move only by Operation.Transfer, so the log conserves them. The functions
// that change objects throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// An item of quantity 0 counts as one unit.
[[nodiscard]] std::int64_t get_unit_count(const Object& item);
[[nodiscard]] std::int64_t get_max_stack_size(const Transaction& transaction, const Object& item);

// Requires that `holder` directly holds `item`, with at least `quantity` units.
void require_units(const Transaction& transaction, ObjectId item, std::int64_t quantity,
                   ObjectId holder);
// Like require_units, and that no items or cash would go with the units.
void require_empty_units(const Transaction& transaction, ObjectId item, std::int64_t quantity,
                         ObjectId holder);

// Returns the server section of `item` without the script version of its key claims, which would
// prevent a merge.
[[nodiscard]] proto::ServerState make_unclaimed_state(const Object& item);

// Moves `quantity` units, fewer than `item` has, to a new stack in `destination`, and returns it.
// `is_sent` is that of Transaction::create_object.
ObjectId split_stack(Transaction& transaction, ObjectId item, std::int64_t quantity,
                     ObjectId destination, bool is_sent = false);
// Moves as many units as fit between two stacks of equal state, and deletes an emptied `source`.
void merge_stacks(Transaction& transaction, ObjectId source, ObjectId destination);

// Moves units from the holder `source` to the holder `destination`, into a stack of equal state if
// one has room for them all. Returns the stack that has them.
// `is_exchange` is that of Transaction::move_item.
ObjectId transfer_units(Transaction& transaction, ObjectId item, std::int64_t quantity,
                        ObjectId source, ObjectId destination, bool is_exchange = false);
// Returns a stack of exactly `quantity` units in `holder`: `item`, or one split from it. The
// caller must send it.
ObjectId isolate_units(Transaction& transaction, ObjectId item, std::int64_t quantity,
                       ObjectId holder);
// Destroys units. The last unit deletes the item with its contents.
void burn_units(Transaction& transaction, ObjectId item, std::int64_t quantity, ObjectId holder);

}  // namespace nimbara::game
