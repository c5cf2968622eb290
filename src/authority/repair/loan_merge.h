// Gives the outcome of a loan to a copy of its lender from before the lending, which is not locked.
#pragma once

#include "protocol/object.pb.h"

namespace nimbara {

using ObjectList = google::protobuf::RepeatedPtrField<proto::Object>;

// Adds to the balance of `root` what the transactions of `loan` have added to its lent copy, as far
// as the range of a balance allows. Returns the amount that it has added.
std::int64_t merge_loan_balance(const proto::Loan& loan, proto::Object& root);

// Replaces the copies of `lent_items` in `objects` by `returned_items`. An item whose holder is
// gone moves to `lender`.
void merge_loan_items(const ObjectList& lent_items, ObjectList returned_items, std::uint64_t lender,
                      ObjectList& objects);

}  // namespace nimbara
