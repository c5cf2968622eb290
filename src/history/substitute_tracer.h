// Spares a player whom a thief has repaid with another victim's units.
//
// If both victims' units were in one stack, only the queue order has decided which of them went
// into the repayment. The repaid player's own units are then surplus, and replace them.
#pragma once

#include <functional>

#include "history/repayment_tracer.h"

namespace nimbara::history {

struct UnitSource {
  ObjectId stack{};
  std::int64_t count = 0;
  std::optional<ReturnMark> repaid_transfer;  // Whose units these are, if they are substitutes.
};

// Returns what a return of `transfer` takes for its `located` units, which have left its receiver,
// and for Repayments::reassigned_count.
// `find_root` returns a stack's present root, or 0.
[[nodiscard]] std::vector<UnitSource> substitute_repaid_units(
    UnitTracer& tracer, const Entry& transfer, ObjectId owner, const Stacks& located,
    std::int64_t reassigned_count, const std::function<ObjectId(ObjectId)>& find_root,
    const DigestLookup& find_digest);

}  // namespace nimbara::history
