#include "history/deposit_ledger.h"

#include "history/unit_tracer.h"

namespace nimbara::history {

DepositLedger::DepositLedger(Database& database)
    : database_(&database),
      select_(database.prepare("SELECT depositor, quantity FROM deposits WHERE item = ? "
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
  const std::vector<Deposit> deposits = entry.is_deposit
                                            ? std::vector{Deposit{entry.source_root, quantity}}
                                            : withdraw_units(entry, quantity);
  const bool stays_in_root = entry.source_root.id == entry.destination_root.id;
  if (entry.is_deposit || stays_in_root) {
    for (const Deposit& deposit : deposits) {
      add_.run(get_receiving_stack(entry), deposit.depositor.id, deposit.quantity);
    }
  }
  return stays_in_root ? std::vector<Deposit>() : deposits;
}

std::optional<std::map<ObjectId, std::int64_t>> DepositLedger::trace_return(const Entry& entry) {
  if (entry.name != "transfer.units" || !find_return_mark(entry)) return std::nullopt;
  try {
    std::map<ObjectId, std::int64_t> quantities;
    for (const Deposit& deposit : UnitTracer(*database_).find_returned_deposits(entry)) {
      quantities[deposit.depositor.id] = deposit.quantity;
    }
    return quantities.empty() ? std::nullopt : std::optional(quantities);
  } catch (const std::invalid_argument&) {  // A limit of the trace must not stop the history.
    return std::nullopt;
  }
}

std::vector<Deposit> DepositLedger::withdraw_units(const Entry& entry, std::int64_t quantity) {
  const ObjectId stack = entry.item.id;
  const ObjectId taker = entry.destination_root.id;
  if (!select_.bind(stack, taker).step()) return {};
  auto returned_quantities = trace_return(entry);
  std::vector<Deposit> deposits;
  for (select_.bind(stack, taker); quantity > 0 && select_.step();) {
    const auto depositor = select_.get_integer<ObjectId>(0);
    const std::int64_t count = std::min(
        select_.get_integer(1), returned_quantities ? (*returned_quantities)[depositor] : quantity);
    if (count > 0) deposits.push_back({{depositor}, count});
    quantity -= count;
  }
  select_.reset();
  for (const Deposit& deposit : deposits) add_.run(stack, deposit.depositor.id, -deposit.quantity);
  if (!deposits.empty()) delete_empty_.run(stack);
  return deposits;
}

}  // namespace nimbara::history
