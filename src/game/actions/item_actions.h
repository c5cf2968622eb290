// The rules of the actions that move items and cash. They throw Refusal. The caller has checked
// the other party's kind and range.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

using ItemUnits = proto::Action::Item;

// In an action, quantity 0 means 1.
[[nodiscard]] constexpr std::int64_t get_quantity(std::int64_t quantity) {
  return quantity == 0 ? 1 : quantity;
}

void require_cash(const Transaction& transaction, ObjectId payer, std::int64_t amount);

// give, take and store.
void transfer_item(Transaction& transaction, const ItemUnits& units, ObjectId source,
                   ObjectId destination);
void consume_item(Transaction& transaction, const ItemUnits& units);
// split_stack, which returns the new stack, and merge_stacks.
ObjectId split_own_stack(Transaction& transaction, const ItemUnits& units);
void merge_own_stacks(Transaction& transaction, ObjectId source, ObjectId destination);
// buy and sell, at the item's price for each unit.
void sell_item(Transaction& transaction, const ItemUnits& units, ObjectId seller, ObjectId buyer);
void send_cash(Transaction& transaction, ObjectId recipient, std::int64_t amount);
void send_item(Transaction& transaction, ObjectId recipient, const ItemUnits& units);

}  // namespace nimbara::game
