#include "simulation/writer/loan_change_table.h"

namespace nimbara::simulation {
namespace {

// Longer than the takeover of a lender, and than any action waits for a stopped district.
constexpr Duration retention_time = 60s;

}  // namespace

void LoanChangeTable::add_change(LoanChange change) {
  if (const Instant time = change.arrival_time; time >= prune_time_) {
    prune_time_ = time + retention_time;
    std::erase_if(changes_, [&](const auto& entry) {
      return entry.second.arrival_time + retention_time < time;
    });
  }
  const ObjectId id = change.changed.id;
  if (const auto earlier = changes_.find(id);
      earlier != changes_.end() && earlier->second.loan == change.loan) {
    change.lent = earlier->second.lent;
    change.is_repositioned |= earlier->second.is_repositioned;
  }
  changes_.insert_or_assign(id, std::move(change));
}

void LoanChangeTable::mark_restored(ObjectId root, Instant now) {
  const auto entry = changes_.find(root);
  if (entry == changes_.end() || entry->second.is_restored) return;
  entry->second.is_restored = true;
  entry->second.arrival_time = now;
}

}  // namespace nimbara::simulation
