// Which player has stored the units in stashes and trunks. Those have no owner, so only this
// relates a theft to its victim.
#pragma once

#include <map>

#include "history/entry.h"
#include "history/sqlite.h"

namespace nimbara::history {

// Its state is the table `deposits`, which changes in the caller's transaction.
class DepositLedger {
 public:
  explicit DepositLedger(Database& database);

  // Call it for each entry in order. Returns the value of Entry::depositors.
  [[nodiscard]] std::vector<Deposit> apply_entry(const Entry& entry);

 private:
  // Takes the traced units for a staff return; otherwise the taker's, and then the oldest deposits.
  [[nodiscard]] std::vector<Deposit> withdraw_units(const Entry& entry, std::int64_t quantity);
  // Returns the quantity of each depositor, if `entry` is a staff return that can be traced.
  [[nodiscard]] std::optional<std::map<ObjectId, std::int64_t>> trace_return(const Entry& entry);

  Database* database_;
  Statement select_;
  Statement add_;
  Statement delete_empty_;
};

}  // namespace nimbara::history
