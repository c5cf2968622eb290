// Which player has stored the units in stashes and trunks. Those have no owner, so only this
// relates a theft to its victim.
#pragma once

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
  // Takes the units of `taker` first, and then the oldest deposits.
  [[nodiscard]] std::vector<Deposit> withdraw_units(ObjectId stack, std::int64_t quantity,
                                                    ObjectId taker);

  Statement select_;
  Statement add_;
  Statement delete_empty_;
};

}  // namespace nimbara::history
