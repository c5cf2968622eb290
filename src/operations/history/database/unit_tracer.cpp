#include "operations/history/database/unit_tracer.h"

#include <algorithm>
#include <utility>

#include "operations/history/database/deposit_order.h"

namespace nimbara::history {
namespace {

bool is_burn(const Entry& entry) { return entry.name == "transfer.mint" && entry.quantity < 0; }

class UnitTracer {
 public:
  UnitTracer(Database& database, const Entry& transfer, ObjectId player)
      : transfer_id_(get_entry_id(transfer)),
        player_(player),
        keys_(database),
        deposits_(database),
        select_entry_(database.prepare("SELECT * FROM entries WHERE sequence = ?")),
        select_next_sequence_(database.prepare(
            "SELECT sequence FROM participants JOIN entries USING (sequence) "
            "WHERE object = ?1 AND sequence > ?2 AND (item = ?1 OR item IS NOT NULL AND "
            "?1 NOT IN (source, destination)) ORDER BY sequence LIMIT 1")) {
    for (const ItemGoods& item : list_moved_items(transfer)) {
      add_units(item.id, {{transfer.stack_offset, transfer.stack_offset + item.unit_count}},
                transfer.sequence);
    }
    trace_.arrival_sequences[transfer.destination_root.id].insert(transfer.sequence);
  }

  UnitTrace follow_units(std::size_t max_entry_count) && {
    for (std::size_t count = 0; count < max_entry_count && !next_entries_.empty(); ++count) {
      const auto [sequence, stack] = next_entries_.extract(next_entries_.begin()).value();
      if (select_entry_.bind(sequence).step()) apply_entry(read_entry(select_entry_, keys_), stack);
    }
    trace_.is_incomplete = !next_entries_.empty();
    for (const auto& [stack, units] : stacks_) trace_.unit_counts[stack] = count_units(units);
    return std::move(trace_);
  }

 private:
  void add_units(ObjectId stack, const Ranges& added, std::uint64_t sequence) {
    if (added.empty()) return;
    Ranges& units = stacks_[stack];
    append_units(units, added);
    std::ranges::sort(units, {}, &UnitRange::begin);
    if (select_next_sequence_.bind(stack, sequence).step()) {
      next_entries_.emplace(select_next_sequence_.get_integer<std::uint64_t>(0), stack);
    }
  }

  // `entry` changes `stack`, or moves it alone or in a bag.
  void apply_entry(const Entry& entry, ObjectId stack) {
    const std::optional<ReturnMark> mark = find_return_mark(entry);
    const bool is_return = mark && mark->id == transfer_id_;
    const bool is_in_bag = entry.item.id != stack;
    Ranges moved = std::exchange(stacks_[stack], {});
    if (!is_in_bag && (entry.name == "transfer.units" || is_burn(entry))) {
      Ranges order = is_return ? moved : deposits_.find_own_units(entry);
      append_units(order, get_complement(order));
      const Ranges removed = get_first_units(order, std::abs(entry.quantity));
      add_units(stack, renumber_units(moved, get_complement(removed), 0), entry.sequence);
      moved = renumber_units(moved, removed, entry.stack_offset);
    }
    if (moved.empty() || is_burn(entry) || entry.name == "transfer.delete") return;
    if (changes_root(entry)) {
      if (is_return || entry.destination_root.id == player_) return;
      trace_.arrival_sequences[entry.destination_root.id].insert(entry.sequence);
    }
    add_units(is_in_bag ? stack : get_receiving_stack(entry), moved, entry.sequence);
  }

  std::string transfer_id_;
  ObjectId player_;
  KeyLookup keys_;
  DepositOrder deposits_;
  Statement select_entry_;
  Statement select_next_sequence_;
  std::map<ObjectId, Ranges> stacks_;
  std::set<std::pair<std::uint64_t, ObjectId>> next_entries_;  // Each stack's next sequence.
  UnitTrace trace_;
};

}  // namespace

UnitTrace trace_units(Database& database, const Entry& transfer, ObjectId player,
                      std::size_t max_entry_count) {
  return UnitTracer(database, transfer, player).follow_units(max_entry_count);
}

}  // namespace nimbara::history
