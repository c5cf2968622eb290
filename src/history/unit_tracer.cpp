#include "history/unit_tracer.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "history/container_search.h"
#include "history/entry_rows.h"
#include "history/schema.h"
#include "protocol/accounts.h"

namespace nimbara::history {
namespace {

using Ranges = std::vector<UnitRange>;

constexpr std::int64_t max_index = std::numeric_limits<std::int64_t>::max();
constexpr int max_earlier_transfer_count = 200;

std::int64_t count_units(const Ranges& ranges) {
  std::int64_t count = 0;
  for (const UnitRange& range : ranges) count += range.end - range.begin;
  return count;
}

Ranges get_complement(Ranges ranges) {
  std::ranges::sort(ranges, {}, &UnitRange::begin);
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
  const bool is_return = entry.name == "transfer.send" && !entry.payload.empty();
  return entry.name == "transfer.units" || is_return ||
         (entry.name == "transfer.mint" && entry.quantity < 0);
}

void append_units(Ranges& ranges, const Ranges& added) {
  ranges.insert(ranges.end(), added.begin(), added.end());
}

bool is_deposit(const Entry& entry) {
  return !entry.depositors.empty() && entry.depositors[0].depositor.id == entry.source_root.id;
}

bool is_withdrawal(const Entry& entry) { return !entry.depositors.empty() && !is_deposit(entry); }

bool is_stack_transfer(const Entry& entry) {
  return entry.name == "transfer.units" || entry.quantity > 1;
}

// Whether `entry` is a split or merge inside a root that may hold deposits.
bool restacks_deposits(const Entry& entry) {
  return entry.name == "transfer.units" && entry.source_root.id == entry.destination_root.id &&
         !entry.source_root.key.starts_with(account_key_prefix);
}

// Joins adjacent ranges, so that their number does not grow with each deposit.
void add_deposit(std::vector<std::pair<ObjectId, Ranges>>& deposits, ObjectId depositor,
                 UnitRange range) {
  const auto known = std::ranges::find(deposits, depositor, &std::pair<ObjectId, Ranges>::first);
  if (known == deposits.end()) {
    deposits.emplace_back(depositor, Ranges{range});
  } else if (known->second.back().end == range.begin) {
    known->second.back().end = range.end;
  } else {
    known->second.push_back(range);
  }
}

// Returns the cash or units of `entry` that `giver` held, or had deposited.
std::int64_t count_goods_from(const Entry& entry, ObjectId giver) {
  if (entry.source_root.id == giver) {
    return entry.item.id == ObjectId{} ? entry.balance : get_unit_count(entry);
  }
  return is_withdrawal(entry) ? count_units({get_lost_units(entry, giver)}) : 0;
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
    : owned_database_(open_for_reading(database_file)), database_(*owned_database_) {}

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

bool UnitTracer::is_trade(const Entry& entry) {
  constexpr int max_sequence_distance = 64;  // The entries of one action are consecutive.
  Statement row = database_.prepare(
      "SELECT 1 FROM entries AS payment JOIN entries AS other "
      "USING (shard, log_id, log_index, actor, action) WHERE payment.sequence = ?1 AND "
      "other.sequence BETWEEN ?1 - ?2 AND ?1 + ?2 AND other.source_root = payment.destination_root "
      "AND other.destination_root = payment.source_root AND "
      "other.item_name IS NOT payment.item_name");
  return row.bind(entry.sequence, max_sequence_distance).step();
}

std::vector<Entry> UnitTracer::list_mutual_transfers(const Entry& transfer, ObjectId owner,
                                                     bool is_later) {
  const bool is_cash = transfer.item.id == ObjectId{};
  const ObjectId receiver = transfer.destination_root.id;
  Statement rows = database_.prepare(fmt::format(
      "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "source_root != destination_root AND (destination_root = ?2 OR "
      "destination_root = ?1 AND (source_root = ?2 OR depositors IS NOT NULL) OR "
      "?1 IN (source_root, destination_root) AND payload IS NOT NULL) AND (item IS NULL) = ?4 AND "
      "coalesce(item_name, '') = ?5 AND name IN ('transfer.move', 'transfer.units', "
      "'transfer.cash', 'transfer.deliver') AND {}",
      is_later ? "sequence > ?3"
               : fmt::format("sequence < ?3 ORDER BY sequence DESC LIMIT {}",
                             max_earlier_transfer_count)));
  std::vector<Entry> entries;
  for (rows.bind(owner, receiver, transfer.sequence, is_cash, transfer.item_name); rows.step();) {
    Entry entry = read_traced_entry(rows.get_integer<std::uint64_t>(0), 0);
    if (is_cash || is_stack_transfer(entry) || is_stack_transfer(transfer)) {
      entries.push_back(std::move(entry));
    }
  }
  std::ranges::sort(entries, {}, &Entry::sequence);
  return entries;
}

std::map<std::uint64_t, DebtLedger::Counts> UnitTracer::trace_recoveries(
    const std::vector<Entry>& entries, ObjectId owner, ObjectId receiver) {
  std::map<std::uint64_t, DebtLedger::Counts> recoveries;
  for (const Entry& loss : entries | std::views::reverse) {
    if (loss.item.id == ObjectId{} || loss.destination_root.id != receiver) continue;
    DebtLedger::Counts counts;
    try {
      std::ignore = trace_units(loss, owner, entries.back().sequence + 1, 0, &counts);
    } catch (const std::invalid_argument&) {  // Past a limit, older losses settle only by count.
      break;
    }
    for (const auto& [sequence, count] : counts) recoveries[sequence][loss.sequence] = count;
  }
  return recoveries;
}

Repayments UnitTracer::count_repaid_goods(const Entry& transfer, ObjectId owner,
                                          const std::function<bool(ObjectId)>& has_equal_units) {
  const ObjectId receiver = transfer.destination_root.id;
  const std::vector<Entry> later_entries =
      list_mutual_transfers(transfer, owner, /*is_later=*/true);
  std::int64_t passed_count = 0;
  for (const Entry& entry : later_entries) {
    if (entry.destination_root.id != owner || find_return_mark(entry)) continue;
    passed_count += std::min(count_goods_from(entry, receiver), max_index - passed_count);
  }
  if (passed_count == 0) return {};
  std::vector<Entry> entries = list_mutual_transfers(transfer, owner, /*is_later=*/false);
  entries.push_back(transfer);
  // A transfer from a root that is no player, such as a fund, counts as the owner's loss.
  if (transfer.depositors.empty()) entries.back().source_root.id = owner;
  entries.insert(entries.end(), later_entries.begin(), later_entries.end());
  // Units from the stack that received the transfer are equal, even if fields have changed since.
  std::erase_if(entries, [&](const Entry& entry) {
    return entry.item.id != ObjectId{} && entry.sequence != transfer.sequence &&
           entry.item.id != get_receiving_stack(transfer) &&
           !has_equal_units(get_receiving_stack(entry));
  });
  // Another tracer has limits of its own.
  auto recoveries = UnitTracer(database_).trace_recoveries(entries, owner, receiver);
  DebtLedger ledger;
  for (const Entry& entry : entries) {
    const bool reaches_owner = entry.destination_root.id == owner;
    const std::optional<ReturnMark> mark = resolve_return_mark(entry);
    if (!mark) {
      const std::int64_t count = count_goods_from(entry, reaches_owner ? receiver : owner);
      if (count == 0) continue;
      if (reaches_owner) {
        ledger.add_repayment(entry.sequence, is_trade(entry) ? 0 : count,
                             recoveries[entry.sequence]);
      } else if (entry.sequence == transfer.sequence || !is_trade(entry)) {
        ledger.add_loss(entry.sequence, count);
      }
      continue;
    }
    const std::int64_t count = count_goods_from(entry, entry.source_root.id);
    if (reaches_owner) {
      ledger.reduce_debt(mark->sequence, count);
    } else if (entry.destination_root.id == receiver) {
      ledger.undo_repayment(mark->sequence, count);
    } else if (const auto loss = find_entry(mark->sequence);
               loss && loss->destination_root.id == receiver) {
      ledger.undo_repayment(std::nullopt, count);  // The receiver paid with another victim's units.
    }
  }
  return {passed_count, ledger.count_repaid_goods(transfer.sequence)};
}

bool UnitTracer::has_later_contents(const Entry& transfer, ObjectId bag,
                                    const std::set<ObjectId>& contents) {
  Statement rows = database_.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) "
      "WHERE object = ?1 AND sequence > ?2 AND destination = ?1");
  Statement next_removal = database_.prepare(
      "SELECT source FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence > ?2 AND item = ?1 AND name IN ('transfer.move', 'transfer.delete', "
      "'transfer.send') ORDER BY sequence LIMIT 1");
  // Also gets the former contents that passed goods on inside the bag, such as a merged stack.
  std::set<ObjectId> inner_items = contents;
  std::vector<ObjectId> pending_holders(contents.begin(), contents.end());
  pending_holders.push_back(bag);
  const auto is_inside = [&](ObjectId id) { return id == bag || inner_items.contains(id); };
  std::vector<Entry> entries;
  std::set<ObjectId> receiving_stacks;
  while (!pending_holders.empty()) {
    rows.bind(pending_holders.back(), transfer.sequence);
    pending_holders.pop_back();
    while (rows.step()) {
      const Entry& entry =
          entries.emplace_back(read_traced_entry(rows.get_integer<std::uint64_t>(0), 0));
      if (entry.name == "transfer.units") receiving_stacks.insert(entry.destination.id);
      if (entry.source.id != entry.source_root.id && !is_inside(entry.source.id) &&
          next_removal.bind(entry.source.id, entry.sequence).step() &&
          is_inside(next_removal.get_integer<ObjectId>(0))) {
        inner_items.insert(entry.source.id);
        pending_holders.push_back(entry.source.id);
      }
    }
  }
  return std::ranges::any_of(entries, [&](const Entry& entry) {
    if (is_inside(entry.source.id)) return false;
    if (entry.name != "transfer.move" && entry.name != "transfer.create") {
      return entry.balance > 0 || (entry.quantity > 0 && entry.destination.id != bag);
    }
    // A split creates an empty stack, whose units arrive in another entry.
    const bool is_split = entry.name == "transfer.create" && entry.quantity == 0 &&
                          entry.balance == 0 && receiving_stacks.contains(entry.item.id);
    return !is_split && inner_items.contains(entry.item.id);
  });
}

std::vector<Deposit> UnitTracer::find_returned_deposits(Entry entry) {
  entry.sequence = max_index;
  const Deposits& units_by_depositor = replay_deposits(entry.item.id, entry.sequence, 0);
  const Ranges removed = select_removed_units(entry, 0).units;
  std::vector<Deposit> deposits;
  for (const auto& [depositor, units] : units_by_depositor) {
    const std::int64_t count = count_units(renumber_units(units, removed, 0));
    if (count > 0) deposits.push_back({{depositor}, count});
  }
  return deposits;
}

Entry UnitTracer::read_traced_entry(std::uint64_t sequence, int depth) {
  if (++read_entry_count_ > max_traced_entry_count || depth > max_trace_depth) {
    throw std::invalid_argument(
        fmt::format("the trace exceeds {} entries or {} nested returns; return the goods by item",
                    max_traced_entry_count, max_trace_depth));
  }
  return *find_entry(sequence);
}

std::uint64_t UnitTracer::find_next_sequence(ObjectId stack, std::uint64_t sequence) {
  const auto [transfers, is_new] = container_transfers_.try_emplace(stack);
  if (is_new) {
    add_container_transfers(database_, {.object = stack, .limit = max_traced_entry_count},
                            transfers->second);
  }
  const auto unlisted = transfers->second.upper_bound(sequence);
  const bool has_unlisted = unlisted != transfers->second.end();
  if (!select_next_sequence_.bind(stack, sequence).step()) return has_unlisted ? *unlisted : 0;
  const auto listed = select_next_sequence_.get_integer<std::uint64_t>(0);
  return has_unlisted ? std::min(listed, *unlisted) : listed;
}

UnitTracer::Stacks UnitTracer::trace_units(const Entry& transfer, ObjectId owner,
                                           std::uint64_t end_sequence, int depth,
                                           DebtLedger::Counts* recovered_counts) {
  Stacks stacks;
  std::set<std::pair<std::uint64_t, ObjectId>> next_entries;  // Each stack's next sequence.
  const auto add_units = [&](ObjectId stack, const Ranges& ranges, std::uint64_t sequence) {
    // A return may take substitutes from the receiving stack after the traced units have left it.
    if (ranges.empty() && stack != get_receiving_stack(transfer)) return;
    Ranges& units = stacks[stack];
    for (const UnitRange& untraced : get_complement(units)) {
      append_units(units, renumber_units(ranges, {untraced}, untraced.begin));
    }
    std::ranges::sort(units, {}, &UnitRange::begin);
    if (const std::uint64_t next = find_next_sequence(stack, sequence); next != 0) {
      next_entries.emplace(next, stack);
    }
  };
  add_units(get_receiving_stack(transfer),
            renumber_units({get_lost_units(transfer, owner)}, {{0, get_unit_count(transfer)}},
                           transfer.stack_offset),
            transfer.sequence);
  while (!next_entries.empty() && next_entries.begin()->first < end_sequence) {
    const auto [sequence, stack] = next_entries.extract(next_entries.begin()).value();
    const Entry entry = read_traced_entry(sequence, depth);
    Ranges traced = std::exchange(stacks[stack], {});
    if (entry.item.id != stack) {  // The entry moves a bag that contains `stack`.
      add_units(stack, ends_loss(entry, transfer, owner) ? Ranges() : traced, sequence);
      continue;
    }
    if (removes_units(entry) || is_withdrawal(entry)) {
      const Removal removal = select_removed_units(entry, depth);
      add_units(stack, renumber_units(traced, get_complement(removal.units), 0), sequence);
      // Each counterpart assumes the identity of its substitute.
      const Ranges exchanged = renumber_units(traced, removal.substitutes, 0);
      std::int64_t offset = 0;
      for (const auto& [other_stack, counterparts] : removal.counterparts) {
        Ranges units;
        for (const UnitRange& kept : get_complement(counterparts)) {
          append_units(units, renumber_units(stacks[other_stack], {kept}, kept.begin));
        }
        for (const UnitRange& range : counterparts) {
          const std::int64_t begin = std::exchange(offset, offset + range.end - range.begin);
          append_units(units, renumber_units(exchanged, {{begin, offset}}, range.begin));
        }
        stacks[other_stack].clear();
        add_units(other_stack, units, sequence);
      }
      traced = renumber_units(traced,
                              get_first_units(removal.units, count_units(removal.units) - offset),
                              entry.stack_offset);
    }
    const bool is_destroyed =
        (entry.name == "transfer.mint" && entry.quantity < 0) || entry.name == "transfer.delete";
    if (!is_destroyed && !ends_loss(entry, transfer, owner)) {
      add_units(get_receiving_stack(entry), traced, sequence);
    } else if (recovered_counts != nullptr) {
      (*recovered_counts)[sequence] += count_units(traced);
    }
  }
  return stacks;
}

const UnitTracer::Deposits& UnitTracer::replay_deposits(ObjectId stack, std::uint64_t end_sequence,
                                                        int depth) {
  StackDeposits& state = deposits_[stack];
  while (state.sequence + 1 < end_sequence) {
    Statement rows = database_.prepare(
        "SELECT entries.* FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
        "participants.sequence > ?2 AND participants.sequence < ?3 AND (item = ?1 OR "
        "destination = ?1 AND name = 'transfer.units') ORDER BY participants.sequence LIMIT 256");
    const std::vector<Entry> page =
        read_entries(database_, rows.bind(stack, state.sequence, end_sequence));
    replayed_entry_count_ += page.size();
    if (replayed_entry_count_ > max_replayed_entry_count) {
      throw std::invalid_argument(
          fmt::format("the stored stacks of the trace exceed {} entries; return the goods by item",
                      max_replayed_entry_count));
    }
    if (page.empty()) state.sequence = end_sequence - 1;
    for (const Entry& entry : page) replay_entry(stack, entry, depth);
  }
  return state.units_by_depositor;
}

void UnitTracer::replay_entry(ObjectId stack, const Entry& entry, int depth) {
  auto& [sequence, deposits] = deposits_[stack];
  if (sequence >= entry.sequence) return;
  sequence = entry.sequence - 1;
  if (entry.item.id == stack && (removes_units(entry) || is_withdrawal(entry))) {
    const Ranges removed = select_removed_units(entry, depth + 1).units;
    if (sequence >= entry.sequence) return;  // A nested call has applied it.
    const Ranges kept = get_complement(removed);
    for (auto& [depositor, units] : deposits) {
      if (restacks_deposits(entry)) {
        restacked_deposits_[entry.sequence].emplace_back(
            depositor, renumber_units(units, removed, entry.stack_offset));
      }
      units = renumber_units(units, kept, 0);
    }
    std::erase_if(deposits, [](const auto& deposit) { return deposit.second.empty(); });
  } else if (restacks_deposits(entry)) {
    // Units from a longer chain of stacks count as nobody's deposit.
    if (depth < max_trace_depth / 2) {
      std::ignore = replay_deposits(entry.item.id, entry.sequence + 1, depth + 1);
    }
    for (const auto& [depositor, units] : restacked_deposits_[entry.sequence]) {
      for (const UnitRange& range : units) add_deposit(deposits, depositor, range);
    }
  }
  if (is_deposit(entry) && get_receiving_stack(entry) == stack) {
    add_deposit(deposits, entry.source_root.id,
                {entry.stack_offset, entry.stack_offset + get_unit_count(entry)});
  }
  sequence = entry.sequence;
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

// Where the stack lacks the units of the return or of the depositors, `entry` takes the first
// others.
UnitTracer::Removal UnitTracer::select_removed_units(const Entry& entry, int depth) {
  if (const auto known = removals_.find(entry.sequence); known != removals_.end()) {
    return known->second;
  }
  const std::int64_t quantity = std::max<std::int64_t>(std::abs(entry.quantity), 1);
  const std::optional<ReturnMark> mark = resolve_return_mark(entry);
  const std::optional<Entry> transfer = mark ? find_entry(mark->sequence) : std::nullopt;
  Removal removal;
  Stacks other_stacks;
  if (transfer && get_entry_id(*transfer) == mark->id) {
    other_stacks = trace_units(*transfer, mark->recipient, entry.sequence, depth + 1);
    removal.units = get_first_units(std::exchange(other_stacks[entry.item.id], {}), quantity);
    if (entry.item.id != get_receiving_stack(*transfer)) other_stacks.clear();
  } else if (is_withdrawal(entry)) {
    const Deposits& deposits = replay_deposits(entry.item.id, entry.sequence, depth);
    for (const Deposit& deposit : entry.depositors) {
      const auto units =
          std::ranges::find(deposits, deposit.depositor.id, &Deposits::value_type::first);
      if (units == deposits.end()) continue;
      append_units(removal.units, get_first_units(units->second, deposit.quantity));
    }
  } else if (restacks_deposits(entry)) {
    for (const auto& [depositor, units] : replay_deposits(entry.item.id, entry.sequence, depth)) {
      append_units(removal.units, get_first_units(units, quantity - count_units(removal.units)));
    }
  } else {
    return {.units = {{0, quantity}}};
  }
  const Ranges others =
      get_first_units(get_complement(removal.units), quantity - count_units(removal.units));
  append_units(removal.units, others);
  std::int64_t exchanged_count = 0;
  for (const auto& [stack, units] : other_stacks) {
    Ranges counterparts = get_first_units(units, count_units(others) - exchanged_count);
    exchanged_count += count_units(counterparts);
    if (!counterparts.empty()) removal.counterparts[stack] = std::move(counterparts);
  }
  removal.substitutes = get_first_units(others, exchanged_count);
  return removals_[entry.sequence] = removal;
}

}  // namespace nimbara::history
