#include "history/unit_tracer.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "history/entry_rows.h"
#include "history/schema.h"

namespace nimbara::history {
namespace {

using Ranges = std::vector<UnitRange>;

constexpr std::int64_t max_index = std::numeric_limits<std::int64_t>::max();

std::int64_t count_units(const Ranges& ranges) {
  std::int64_t count = 0;
  for (const UnitRange& range : ranges) count += range.end - range.begin;
  return count;
}

Ranges get_complement(const Ranges& ranges) {
  Ranges complement{{0, max_index}};
  for (const UnitRange& range : ranges) {
    complement.back().end = range.begin;
    complement.push_back({range.end, max_index});
  }
  return complement;
}

Ranges get_first_units(const Ranges& ranges, std::int64_t count) {
  Ranges first;
  for (const UnitRange& range : ranges) {
    const std::int64_t size = std::min(count, range.end - range.begin);
    if (size > 0) first.push_back({range.begin, range.begin + size});
    count -= size;
  }
  return first;
}

// The `selected` units become consecutive from `offset`. Returns the new indexes of the traced
// ones.
Ranges renumber_units(const Ranges& traced, const Ranges& selected, std::int64_t offset) {
  Ranges result;
  for (const UnitRange& selection : selected) {
    for (const UnitRange& range : traced) {
      const std::int64_t begin = std::max(range.begin, selection.begin) - selection.begin;
      const std::int64_t end = std::min(range.end, selection.end) - selection.begin;
      if (begin < end) result.push_back({offset + begin, offset + end});
    }
    offset += selection.end - selection.begin;
  }
  return result;
}

bool removes_units(const Entry& entry) {
  return entry.name == "transfer.units" || (entry.name == "transfer.mint" && entry.quantity < 0);
}

}  // namespace

UnitRange get_lost_units(const Entry& transfer, ObjectId owner) {
  if (transfer.depositors.empty()) return {0, get_unit_count(transfer)};
  std::int64_t begin = 0;
  for (const Deposit& deposit : transfer.depositors) {
    if (deposit.depositor.id == owner) return {begin, begin + deposit.quantity};
    begin += deposit.quantity;
  }
  return {};
}

UnitTracer::UnitTracer(const std::filesystem::path& database_file)
    : database_(open_for_reading(database_file)),
      select_entry_(database_.prepare("SELECT * FROM entries WHERE sequence = ?")),
      select_next_sequence_(database_.prepare(
          "SELECT sequence FROM participants JOIN entries USING (sequence) "
          "WHERE object = ?1 AND sequence > ?2 AND item = ?1 ORDER BY sequence LIMIT 1")) {}

std::optional<Entry> UnitTracer::find_entry(std::uint64_t sequence) {
  std::vector<Entry> entries = read_entries(database_, select_entry_.bind(sequence));
  return entries.empty() ? std::nullopt : std::optional(std::move(entries.front()));
}

bool UnitTracer::has_gap_after(const Entry& transfer) {
  return std::ranges::any_of(read_gap_rows(database_), [&](const Gap& gap) {
    return gap.shard == transfer.shard ? gap.last_index > transfer.log_index
                                       : gap.end_us > transfer.time_us;
  });
}

// Without depositors the goods are one share, whoever has received them.
std::int64_t UnitTracer::count_returned_goods(const Entry& transfer, ObjectId owner) {
  Statement rows = database_.prepare(
      "SELECT * FROM entries WHERE is_transfer AND payload IS NOT NULL AND "
      "payload ->> '$.returned_transfer.id' = ? AND name = 'transfer.deliver'");
  std::int64_t count = 0;
  for (const Entry& entry : read_entries(database_, rows.bind(get_entry_id(transfer)))) {
    if (!transfer.depositors.empty() && entry.destination.id != owner) continue;
    count += entry.item.id == ObjectId{} ? entry.balance : get_unit_count(entry);
  }
  return count;
}

std::map<ObjectId, std::int64_t> UnitTracer::locate_units(const Entry& transfer, ObjectId owner) {
  std::map<ObjectId, std::int64_t> counts;
  for (const auto& [stack, ranges] : trace_units(transfer, owner, max_index, 0)) {
    if (const std::int64_t count = count_units(ranges); count > 0) counts[stack] = count;
  }
  return counts;
}

UnitTracer::Stacks UnitTracer::trace_units(const Entry& transfer, ObjectId owner,
                                           std::uint64_t end_sequence, int depth) {
  Stacks stacks;
  std::set<std::uint64_t> next_sequences;  // Of each stack's next entry.
  const auto add_units = [&](ObjectId stack, const Ranges& ranges, std::uint64_t sequence) {
    if (ranges.empty()) return;
    std::ranges::copy(ranges, std::back_inserter(stacks[stack]));
    if (select_next_sequence_.bind(stack, sequence).step()) {
      next_sequences.insert(select_next_sequence_.get_integer<std::uint64_t>(0));
    }
  };
  add_units(get_receiving_stack(transfer),
            renumber_units({get_lost_units(transfer, owner)}, {{0, get_unit_count(transfer)}},
                           transfer.stack_offset),
            transfer.sequence);
  while (!next_sequences.empty() && *next_sequences.begin() < end_sequence) {
    if (++read_entry_count_ > max_traced_entry_count || depth > max_trace_depth) {
      throw std::invalid_argument(
          fmt::format("the trace exceeds {} entries or {} nested returns; return the goods by item",
                      max_traced_entry_count, max_trace_depth));
    }
    const Entry entry = *find_entry(next_sequences.extract(next_sequences.begin()).value());
    Ranges traced = std::exchange(stacks[entry.item.id], {});
    if (removes_units(entry)) {
      const Ranges removed = select_removed_units(entry, depth);
      add_units(entry.item.id, renumber_units(traced, get_complement(removed), 0), entry.sequence);
      traced = renumber_units(traced, removed, entry.stack_offset);
    }
    const bool is_destroyed =
        (entry.name == "transfer.mint" && entry.quantity < 0) || entry.name == "transfer.delete";
    if (!is_destroyed && !ends_loss(entry, transfer, owner)) {
      add_units(get_receiving_stack(entry), traced, entry.sequence);
    }
  }
  return stacks;
}

bool UnitTracer::ends_loss(const Entry& entry, const Entry& transfer, ObjectId owner) {
  if (entry.name == "transfer.send" || entry.name == "transfer.refuse") return false;
  const std::optional<ReturnMark> mark = resolve_return_mark(entry);
  return entry.destination_root.id == owner ||
         (entry.name == "transfer.deliver" && mark && mark->sequence <= transfer.sequence);
}

std::optional<ReturnMark> UnitTracer::resolve_return_mark(const Entry& entry) {
  std::optional<ReturnMark> mark = find_return_mark(entry);
  if (!mark) return mark;
  const auto [known, is_new] = marked_sequences_.try_emplace(mark->id, mark->sequence);
  if (is_new) {
    // The last condition is get_entry_id. The first row usually matches.
    Statement row = database_.prepare(
        "SELECT sequence FROM entries WHERE sequence BETWEEN ? AND ? AND "
        "printf('%016x-%d-%s%d', log_id, log_index, iif(ordinal < 0, 'o', 'e'), abs(ordinal)) = ?");
    if (row.bind(mark->sequence, entry.sequence, mark->id).step()) {
      known->second = row.get_integer<std::uint64_t>(0);
    }
  }
  mark->sequence = known->second;
  return mark;
}

// A return's units may have left the stack after it was planned. It then took the first others.
UnitTracer::Ranges UnitTracer::select_removed_units(const Entry& entry, int depth) {
  const std::int64_t quantity = std::abs(entry.quantity);
  const std::optional<ReturnMark> mark = resolve_return_mark(entry);
  const std::optional<Entry> transfer = mark ? find_entry(mark->sequence) : std::nullopt;
  if (!transfer || get_entry_id(*transfer) != mark->id) return {{0, quantity}};
  if (const auto known = returned_units_.find(entry.sequence); known != returned_units_.end()) {
    return known->second;
  }
  Ranges removed = get_first_units(
      trace_units(*transfer, mark->recipient, entry.sequence, depth + 1)[entry.item.id], quantity);
  std::ranges::copy(get_first_units(get_complement(removed), quantity - count_units(removed)),
                    std::back_inserter(removed));
  std::ranges::sort(removed, {}, &UnitRange::begin);
  return returned_units_[entry.sequence] = removed;
}

}  // namespace nimbara::history
