// Gives the outcome of a loan to a copy of its lender from before the lending, which is not locked.
// Only the loan's own changes apply, since the lent state has those of lost records too.
#pragma once

#include "core/containers.h"
#include "protocol/object.pb.h"

namespace nimbara {

using ObjectList = google::protobuf::RepeatedPtrField<proto::Object>;

// Returns what the transactions of `loan` have added to the balance of the lent `root`.
[[nodiscard]] std::int64_t get_balance_change(const proto::Loan& loan, std::uint64_t root);

// Adds as much of `amount` to `count` as keeps it from 0 to INT64_MAX, and leaves the rest in
// `amount`.
[[nodiscard]] std::int64_t add_within_range(std::int64_t count, std::int64_t& amount);

// Applies the difference of `lent_items` and `returned_items` to `objects`. An item moves to
// `lender` if the loan has changed its holder, or if its holder is neither an item nor in `roots`.
// An item that has left the loan stays unless it is in `deleted_ids`, since a later copy replaces
// it.
// Returns the unchanged items that `objects` lacks, with holder 0.
[[nodiscard]] ObjectList merge_loan_items(const ObjectList& lent_items,
                                          const ObjectList& returned_items,
                                          const HashSet<std::uint64_t>& deleted_ids,
                                          std::uint64_t lender, const ObjectList& roots,
                                          ObjectList& objects);

}  // namespace nimbara
