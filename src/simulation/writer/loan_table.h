// The loans that the roots of one partition have received, and not yet returned.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/time.h"
#include "objects/object_store.h"
#include "protocol/peer.pb.h"

namespace nimbara::simulation {

class LoanTable {
 public:
  struct Entry {
    std::shared_ptr<const proto::Message> message;
    std::vector<ObjectId> usable_root_ids;  // Empty once a root has a pending link.
    proto::HandoffOrder recall;             // Only requests that are older keep the loan.
    bool is_stopped = false;   // The group stands still, so the lent poses are current.
    bool is_recalled = false;  // By a request of any age.
    Instant arrival_time;
    std::uint32_t reposition_count = 0;  // The teleports of its roots in this partition.
  };

  // Inserts the loan, or replaces its message.
  Entry& put_loan(std::shared_ptr<const proto::Message> message);
  void erase_loan(MessageId id);
  void erase_loans_without_borrower(const ObjectStore& store);
  // Returns 0 unless a transaction can use the root.
  [[nodiscard]] MessageId find_loan(ObjectId root) const;
  // Returns whether the root is borrowed, and its group is not stopped.
  [[nodiscard]] bool has_stale_pose(ObjectId root) const;
  [[nodiscard]] std::vector<MessageId> collect_loans(ObjectId borrower) const;
  [[nodiscard]] std::map<MessageId, Entry>& get_entries() { return entries_; }
  [[nodiscard]] const std::map<MessageId, Entry>& get_entries() const { return entries_; }

 private:
  std::map<MessageId, Entry> entries_;
  HashMap<ObjectId, MessageId> loan_ids_;  // By usable root.
};

}  // namespace nimbara::simulation
