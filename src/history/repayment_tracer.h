// Decides which goods repay a transfer.
//
// One rule covers every route: goods repay a loss if they left its receiver after it, reached the
// owner with the fields that the lost goods had, and were neither traded nor owed on the way. A
// staff return undoes only the repayment that brought the goods that it takes.
#pragma once

#include <functional>

#include "history/unit_tracer.h"

namespace nimbara::history {

struct Repayments {
  // All cash, or all units of the same name, that have reached the owner from the receiver since
  // the transfer, other than by a return.
  std::int64_t passed_count = 0;
  // The transfer's own units that came back while it was settled, and so repaid other losses.
  std::int64_t reassigned_count = 0;
  // The search for goods in bags and for relayed units has reached a limit, so more may be repaid.
  bool is_incomplete = false;
  DebtLedger ledger;
};

// Returns digest_fields of an item's present state, or 0 if it does not exist.
using DigestLookup = std::function<std::uint64_t(ObjectId)>;

// Settles the transfers of goods like those of `transfer` from `owner` to its receiver. `transfer`
// need not be one of them. Throws std::invalid_argument past a limit.
[[nodiscard]] Repayments trace_repayments(Database& database, const Entry& transfer, ObjectId owner,
                                          const DigestLookup& find_digest);
// Returns the ledger of trace_repayments, even if no goods have reached `owner` since `transfer`.
[[nodiscard]] DebtLedger build_debt_ledger(Database& database, const Entry& transfer,
                                           ObjectId owner, const DigestLookup& find_digest);

}  // namespace nimbara::history
