// What the history has recorded about one transfer and after it. Nothing here infers an intent.
#pragma once

#include <span>

#include "operations/history/database/entry.h"
#include "operations/history/database/sqlite.h"

namespace nimbara::history {

// The cash, or the units of one type, that a transfer has moved, contents included.
struct Loss {
  [[nodiscard]] std::int64_t get_remaining_count() const {
    return std::max<std::int64_t>(lost_count - returned_count, 0);
  }
  void add_returned(std::int64_t count) { returned_count = add_counts(returned_count, count); }

  std::optional<ItemGoods> item;  // The first of that type; absent for cash.
  std::int64_t lost_count = 0;
  std::int64_t returned_count = 0;  // By staff, to any player.
};

// Returns the index of the loss of the type of `item`, or without one that of cash.
[[nodiscard]] std::optional<std::size_t> find_loss(std::span<const Loss> losses,
                                                   const std::optional<ItemGoods>& item);
// Counts up to `count` of that loss as returned, and returns how much of it was remaining.
std::int64_t deduct_goods(std::span<Loss> losses, const std::optional<ItemGoods>& item,
                          std::int64_t count);

[[nodiscard]] std::optional<Entry> find_entry(Database& database, std::uint64_t sequence);
// Returns whether a gap may hide a move of the goods of `transfer`, or their return.
[[nodiscard]] bool has_gap_after(Database& database, const Entry& transfer);
// Returns the deliveries of the staff returns of `transfer`, oldest first.
[[nodiscard]] std::vector<Entry> list_returns(Database& database, const Entry& transfer);
// The first loss is that of the transfer's item, or of its cash if it has none.
[[nodiscard]] std::vector<Loss> count_losses(const Entry& transfer, std::span<const Entry> returns);
// Returns the latest `limit` entries after `transfer`, oldest first, in which goods of `losses`
// reached `player`, or went from the transfer's receiver to its source. An item whose contents are
// not recorded may have any goods.
[[nodiscard]] std::vector<Entry> list_receipts(Database& database, const Entry& transfer,
                                               ObjectId player, std::span<const Loss> losses,
                                               std::size_t limit);
// Returns what the receiver of `transfer` gave or sent in the same transaction.
[[nodiscard]] std::vector<Entry> list_payments(Database& database, const Entry& transfer);
// Returns the sequence of a transfer after `sequence` that involves one of `objects`.
[[nodiscard]] std::optional<std::uint64_t> find_later_transfer(Database& database,
                                                               std::span<const ObjectId> objects,
                                                               std::uint64_t sequence);
// Returns `goods` without the units and cash that transfers after `sequence` have added. It has no
// units if such a transfer has created or moved the item.
[[nodiscard]] ItemGoods subtract_later_additions(Database& database, ItemGoods goods,
                                                 std::uint64_t sequence);
// Sets Entry::return_state and Entry::stash_totals, which include those of `player`.
void annotate_entries(Database& database, std::span<Entry> entries, ObjectId player);

}  // namespace nimbara::history
