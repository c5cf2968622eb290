#include "operations/history/database/deposit_order.h"

#include <algorithm>

namespace nimbara::history {

DepositOrder::DepositOrder(Database& database)
    : database_(&database),
      keys_(database),
      stashes_(database),
      select_entries_(database.prepare(
          "SELECT * FROM entries WHERE sequence IN (SELECT sequence FROM participants WHERE "
          "object = ? AND sequence > ? AND sequence < ? ORDER BY sequence DESC LIMIT ?) AND "
          "is_transfer AND item IS NOT NULL ORDER BY sequence")),
      select_last_sender_(database.prepare(
          "SELECT source_root FROM participants JOIN entries USING (sequence) WHERE object = ? AND "
          "participants.sequence < ? AND is_transfer AND destination_root = ?3 AND "
          "source_root != ?3 ORDER BY participants.sequence DESC LIMIT 1")) {}

Ranges DepositOrder::find_own_units(const Entry& removal) {
  if (removal.name != "transfer.units" || !stashes_.has_totals(removal.source_root.id)) return {};
  return replay_entries(removal.item.id, removal.sequence).list_units(find_withdrawer(removal));
}

const DepositOrder::Stack& DepositOrder::replay_entries(ObjectId id, std::uint64_t end_sequence) {
  Stack& stack = stacks_[id];
  select_entries_.bind(id, stack.last_sequence, end_sequence, max_replayed_deposit_entry_count);
  while (select_entries_.step()) apply_entry(read_entry(select_entries_, keys_), id, stack);
  stack.last_sequence = end_sequence - 1;
  return stack;
}

void DepositOrder::apply_entry(const Entry& entry, ObjectId id, Stack& stack) {
  const bool is_mint = entry.name == "transfer.mint";
  if (!is_mint && entry.name != "transfer.units") {
    if (changes_root(entry)) stack.deposits = {{entry.source_root.id, max_index}};
  } else if (entry.destination.id == id && entry.quantity > 0) {
    stack.append_deposit(entry.stack_offset,
                         {is_mint ? ObjectId{} : find_depositor(entry), entry.quantity});
  } else if (entry.item.id == id) {
    stack.remove_units(is_mint ? ObjectId{} : find_withdrawer(entry), std::abs(entry.quantity));
  }
}

// A delivered stack is merged after its arrival, in a further entry.
ObjectId DepositOrder::find_depositor(const Entry& addition) {
  if (changes_root(addition)) return addition.source_root.id;
  return select_last_sender_.bind(addition.item.id, addition.sequence, addition.source_root.id)
                 .step()
             ? select_last_sender_.get_integer<ObjectId>(0)
             : ObjectId{};
}

// A staff return takes what the receiver of its transfer has deposited. Any other message splits
// its units off inside the stash.
ObjectId DepositOrder::find_withdrawer(const Entry& removal) {
  if (const std::optional<ReturnMark> mark = find_return_mark(removal)) {
    const std::optional<Entry> transfer = find_marked_entry(*database_, *mark);
    if (!transfer) return {};
    return transfer->destination_root.id == removal.source_root.id ? transfer->source_root.id
                                                                   : transfer->destination_root.id;
  }
  return changes_root(removal) ? removal.destination_root.id : removal.actor.id;
}

Ranges DepositOrder::Stack::list_units(ObjectId depositor) const {
  Ranges units;
  if (depositor == ObjectId{}) return units;
  for (std::int64_t begin = 0; const Deposit& deposit : deposits) {
    const std::int64_t end = add_counts(begin, deposit.unit_count);
    if (deposit.depositor == depositor) units.push_back({begin, end});
    begin = end;
  }
  return units;
}

// `offset` is the size of the stack, which corrects the counts after a gap too.
void DepositOrder::Stack::append_deposit(std::int64_t offset, Deposit deposit) {
  for (Deposit& earlier : deposits) {
    earlier.unit_count = std::min(earlier.unit_count, offset);
    offset -= earlier.unit_count;
  }
  deposits.push_back({ObjectId{}, offset});
  std::erase_if(deposits, [](const Deposit& earlier) { return earlier.unit_count == 0; });
  if (deposits.empty() || deposits.back().depositor != deposit.depositor) {
    deposits.push_back(deposit);
  } else {
    deposits.back().unit_count = add_counts(deposits.back().unit_count, deposit.unit_count);
  }
}

void DepositOrder::Stack::remove_units(ObjectId depositor, std::int64_t count) {
  const auto remove_from = [&](Deposit& deposit) {
    const std::int64_t removed_count = std::min(count, deposit.unit_count);
    deposit.unit_count -= removed_count;
    count -= removed_count;
  };
  for (Deposit& deposit : deposits) {
    if (depositor != ObjectId{} && deposit.depositor == depositor) remove_from(deposit);
  }
  std::ranges::for_each(deposits, remove_from);
}

}  // namespace nimbara::history
