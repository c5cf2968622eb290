#include "history/deposit_ledger.h"

namespace nimbara::history {

DepositLedger::DepositLedger(Database& database)
    : select_(database.prepare("SELECT depositor, quantity FROM deposits WHERE item = ? "
                               "ORDER BY depositor != ?, rowid")),
      add_(database.prepare("INSERT INTO deposits VALUES (?, ?, ?) "
                            "ON CONFLICT DO UPDATE SET quantity = quantity + excluded.quantity")),
      delete_empty_(database.prepare("DELETE FROM deposits WHERE item = ? AND quantity = 0")) {}

std::vector<Deposit> DepositLedger::apply_entry(const Entry& entry) {
  const bool is_mint = entry.name == "transfer.mint";
  if (!entry.is_transfer || entry.item.id == ObjectId{} || (is_mint && entry.quantity > 0)) {
    return {};
  }
  const std::int64_t quantity = is_mint ? -entry.quantity : get_unit_count(entry);
  const std::vector<Deposit> deposits =
      entry.is_deposit ? std::vector{Deposit{entry.source_root, quantity}}
                       : withdraw_units(entry.item.id, quantity, entry.destination_root.id);
  const bool stays_in_root = entry.source_root.id == entry.destination_root.id;
  if (entry.is_deposit || stays_in_root) {
    for (const Deposit& deposit : deposits) {
      add_.run(get_receiving_stack(entry), deposit.depositor.id, deposit.quantity);
    }
  }
  return stays_in_root ? std::vector<Deposit>() : deposits;
}

std::vector<Deposit> DepositLedger::withdraw_units(ObjectId stack, std::int64_t quantity,
                                                   ObjectId taker) {
  std::vector<Deposit> deposits;
  for (select_.bind(stack, taker); quantity > 0 && select_.step();) {
    deposits.push_back(
        {{select_.get_integer<ObjectId>(0)}, std::min(quantity, select_.get_integer(1))});
    quantity -= deposits.back().quantity;
  }
  select_.reset();
  for (const Deposit& deposit : deposits) add_.run(stack, deposit.depositor.id, -deposit.quantity);
  if (!deposits.empty()) delete_empty_.run(stack);
  return deposits;
}

}  // namespace nimbara::history
