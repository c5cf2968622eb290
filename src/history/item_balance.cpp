#include "history/item_balance.h"

#include <algorithm>
#include <ranges>

namespace nimbara::history {
namespace {

bool has_total_balance(const Entry& entry, ObjectId item) {
  return entry.item.id == item && entry.name != "transfer.units" && entry.name != "transfer.mint";
}

}  // namespace

std::optional<std::int64_t> find_item_balance(UnitTracer& tracer, ObjectId item,
                                              const Entry& entry) {
  if (has_total_balance(entry, item)) return entry.balance;
  Statement rows = tracer.get_database().prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence < ?2 AND iif(name IN ('transfer.cash', 'transfer.units', 'transfer.mint'), "
      "balance != 0 AND ?1 IN (source, destination), item = ?1) ORDER BY sequence DESC");
  std::vector<std::int64_t> changes;  // Newest first.
  for (rows.bind(item, entry.sequence); rows.step();) {
    const Entry earlier = tracer.read_traced_entry(rows.get_integer<std::uint64_t>(0));
    if (!has_total_balance(earlier, item)) {
      if (earlier.destination.id == item) changes.push_back(earlier.balance);
      if (earlier.source.id == item) changes.push_back(-earlier.balance);
      continue;
    }
    std::int64_t balance = earlier.balance;
    for (const std::int64_t change : changes | std::views::reverse) {
      balance += std::clamp(change, -balance, max_index - balance);  // A gap may hide changes.
    }
    return balance;
  }
  return std::nullopt;
}

}  // namespace nimbara::history
