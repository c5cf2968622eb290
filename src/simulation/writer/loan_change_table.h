// The borrowed roots of which a transaction has changed what a search shows. No feed has such a
// change until the lender has restored the loan.
#pragma once

#include <map>

#include "core/time.h"
#include "objects/object.h"

namespace nimbara::simulation {

struct LoanChange {
  Object lent;     // Before the first change.
  Object changed;  // After the latest one.
  bool is_repositioned = false;
  MessageId loan{};
  ObjectId borrower{};
  Instant arrival_time;  // That of the loan, or with is_restored a time after its restore.
  bool is_restored = false;
};

class LoanChangeTable {
 public:
  // It also removes the entries that the feeds have long reported.
  void add_change(LoanChange change);
  // The root has come to the partition, or a later loan of it.
  void mark_restored(ObjectId root, Instant now);
  [[nodiscard]] std::map<ObjectId, LoanChange>& get_changes() { return changes_; }

 private:
  std::map<ObjectId, LoanChange> changes_;
  Instant prune_time_;
};

}  // namespace nimbara::simulation
