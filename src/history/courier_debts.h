// Counts the units that a root has got from another and not given back, directly or through
// stashes.
#pragma once

#include "history/unit_tracer.h"

namespace nimbara::history {

class CourierDebts {
 public:
  CourierDebts(UnitTracer& tracer, std::string item_name)
      : tracer_(tracer), item_name_(std::move(item_name)) {}

  // Covers at least the debtor's latest 1,000 entries before `end_sequence`, which must not
  // decrease between calls. Throws std::invalid_argument past a limit.
  [[nodiscard]] std::int64_t count_debt(ObjectId debtor, ObjectId creditor,
                                        std::uint64_t end_sequence);

 private:
  struct Debts {
    std::uint64_t end_sequence = 0;           // The entries before it are applied.
    std::map<ObjectId, std::int64_t> counts;  // By creditor.
  };

  void apply_entries(ObjectId debtor, std::uint64_t end_sequence);

  UnitTracer& tracer_;
  std::string item_name_;
  std::map<ObjectId, Debts> debts_;  // By debtor.
  Statement select_window_start_ = tracer_.get_database().prepare(
      "SELECT sequence FROM participants WHERE object = ? AND sequence >= ? AND sequence < ? "
      "ORDER BY sequence DESC LIMIT 1 OFFSET 1000");
  Statement select_transfers_ = tracer_.get_database().prepare(
      "SELECT source_root, destination_root, max(quantity, 1), iif(depositors IS NULL, 0, "
      "sequence) "
      "FROM participants CROSS JOIN entries USING (sequence) WHERE object = ? AND "
      "sequence >= ? AND sequence < ? AND coalesce(item_name, '') = ? AND "
      "name IN ('transfer.move', 'transfer.units', 'transfer.deliver') ORDER BY sequence");
};

}  // namespace nimbara::history
