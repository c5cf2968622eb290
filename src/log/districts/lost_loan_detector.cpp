#include "log/districts/lost_loan_detector.h"

#include <spdlog/spdlog.h>

namespace nimbara::shard {

void LostLoanDetector::handle_applied(const proto::Record& record, const ApplyResult& result,
                                      Instant now) {
  for (const ObjectId id : collect_lent_roots(record, store_)) track_root(id, now);
  for (const ObjectId id : result.granted_roots) {
    if (record.has_import_entries() || !lenders_.contains(id)) track_root(id, now);
  }
}

Instant LostLoanDetector::poll(Instant now) {
  if (!std::exchange(has_scanned_store_, true)) {
    for (const Object& object : store_.get_elements()) {
      if (object.id != ObjectId{} && object.is_lent()) track_root(object.id, now);
    }
  }
  if (lenders_.empty()) return Instant::max();
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + loss_poll_interval;
  std::erase_if(lenders_, [&](const auto& entry) { return !is_lent(entry.first); });
  int search_count = 0;
  for (auto& [id, lender] : lenders_) {
    if (now >= lender.search_time && search_count++ < max_loss_search_count_per_poll)
      advance_search(id, lender, now);
  }
  return next_poll_time_;
}

bool LostLoanDetector::is_lent(ObjectId id) const {
  const ObjectIndex index = store_.find_index(id);
  return index != absent_object_index && store_.get_element(index).is_lent();
}

void LostLoanDetector::track_root(ObjectId id, Instant now) {
  if (is_lent(id)) lenders_[id] = {now + absence_confirmation_delay};
}

// Each lend clears was_absent, so the second search begins and ends during one loan.
void LostLoanDetector::advance_search(ObjectId id, Lender& lender, Instant now) {
  const auto result = searcher_.poll_search(to_number(id), id, /*is_loan=*/true);
  if (!result) return;
  const bool is_absent = !result->is_found && result->has_forced_recovery;
  const bool is_lost = is_absent && lender.was_absent;
  lender = {now + absence_confirmation_delay, is_absent && !is_lost};
  if (!is_lost) return;
  proto::Record record;
  record.mutable_cancel_lost_loan()->set_root(to_number(id));
  record.mutable_cancel_lost_loan()->set_borrower(store_.get(id).data->borrower());
  proposer_.propose(std::move(record));
  spdlog::error(
      "the loan of object {} is in no shard after a forced recovery; its group is unlocked without "
      "its items",
      to_number(id));
}

}  // namespace nimbara::shard
