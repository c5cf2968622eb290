#include "history/courier_debts.h"

#include <algorithm>

namespace nimbara::history {

std::int64_t CourierDebts::count_debt(ObjectId debtor, ObjectId creditor,
                                      std::uint64_t end_sequence) {
  apply_entries(debtor, end_sequence);
  return debts_[debtor].counts[creditor];
}

void CourierDebts::apply_entries(ObjectId debtor, std::uint64_t end_sequence) {
  Debts& debts = debts_[debtor];
  if (select_window_start_.bind(debtor, debts.end_sequence, end_sequence).step()) {
    debts = {.end_sequence = select_window_start_.get_integer<std::uint64_t>(0)};
  }
  const auto apply_transfer = [&](ObjectId source, ObjectId destination, std::int64_t count) {
    if (source == destination) return;
    if (source == debtor) {
      debts.counts[destination] -= std::min(count, debts.counts[destination]);
    } else if (destination == debtor) {
      debts.counts[source] += std::min(count, max_index - debts.counts[source]);
    }
  };
  Statement& rows = select_transfers_.bind(debtor, debts.end_sequence, end_sequence, item_name_);
  while (rows.step()) {
    const auto destination = rows.get_integer<ObjectId>(1);
    apply_transfer(rows.get_integer<ObjectId>(0), destination, rows.get_integer(2));
    if (rows.get_integer(3) == 0) continue;
    const Entry entry = tracer_.read_traced_entry(rows.get_integer<std::uint64_t>(3));
    if (!is_withdrawal(entry)) continue;
    for (const Deposit& deposit : entry.depositors) {
      apply_transfer(deposit.depositor.id, destination, deposit.quantity);
    }
  }
  debts.end_sequence = end_sequence;
}

}  // namespace nimbara::history
