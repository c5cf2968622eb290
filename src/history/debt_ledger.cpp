#include "history/debt_ledger.h"

#include <algorithm>
#include <ranges>

namespace nimbara::history {

std::int64_t DebtLedger::reduce_debt(std::uint64_t loss, std::int64_t count) {
  const auto debt = debts_.find(loss);
  if (debt == debts_.end()) return 0;
  count = std::min(count, debt->second);
  debt->second -= count;
  if (debt->second == 0) debts_.erase(debt);
  return count;
}

void DebtLedger::add_repayment(const Repayment& repayment, Counts& traced_counts) {
  std::int64_t count = repayment.count;
  const auto settle_loss = [&](std::uint64_t loss, std::int64_t max_count, bool has_lost_units) {
    settlements_.push_back(
        {repayment.sequence, loss, reduce_debt(loss, max_count), has_lost_units});
    count -= settlements_.back().count;
  };
  for (auto& [loss, traced_count] : traced_counts) {
    if (loss >= repayment.departure) break;
    settle_loss(loss, std::min(count, traced_count), /*has_lost_units=*/true);
    traced_count -= settlements_.back().count;
  }
  while (count > 0 && debts_.lower_bound(repayment.departure) != debts_.begin()) {
    settle_loss(std::prev(debts_.lower_bound(repayment.departure))->first, count,
                /*has_lost_units=*/false);
  }
  settlements_.push_back({repayment.sequence, 0, count});
}

void DebtLedger::undo_repayment(std::uint64_t repayment, std::int64_t count) {
  for (Settlement& settlement : settlements_ | std::views::reverse) {
    const std::int64_t undone_count = std::min(count, settlement.count);
    if (undone_count == 0 || settlement.repayment != repayment) continue;
    settlement.count -= undone_count;
    count -= undone_count;
    if (settlement.loss != 0) debts_[settlement.loss] += undone_count;
  }
}

std::int64_t DebtLedger::count_repaid_goods(std::uint64_t loss) const {
  std::int64_t count = 0;
  for (const Settlement& settlement : settlements_) {
    if (settlement.loss == loss) count += settlement.count;
  }
  return count;
}

std::int64_t DebtLedger::count_recovered_units(std::uint64_t loss) const {
  std::int64_t count = 0;
  for (const Settlement& settlement : settlements_) {
    if (settlement.loss == loss && settlement.has_lost_units) count += settlement.count;
  }
  return count;
}

}  // namespace nimbara::history
