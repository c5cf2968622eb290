#include "history/unit_tracer.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "history/container_search.h"
#include "history/content_tracer.h"
#include "history/entry_rows.h"
#include "history/schema.h"
#include "protocol/accounts.h"

namespace nimbara::history {
namespace {

bool removes_units(const Entry& entry) {
  const bool is_return = entry.name == "transfer.send" && !entry.payload.empty();
  return entry.name == "transfer.units" || is_return ||
         (entry.name == "transfer.mint" && entry.quantity < 0);
}

bool is_deposit(const Entry& entry) {
  return !entry.depositors.empty() && entry.depositors[0].depositor.id == entry.source_root.id;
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

bool adds_units(const Entry& entry) {
  return entry.name == "transfer.units" || (entry.name == "transfer.mint" && entry.quantity > 0);
}

}  // namespace

bool is_withdrawal(const Entry& entry) { return !entry.depositors.empty() && !is_deposit(entry); }

bool is_stack_transfer(const Entry& entry) {
  return entry.name == "transfer.units" || entry.quantity > 1;
}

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
std::vector<Entry> UnitTracer::list_returns(const Entry& transfer, ObjectId owner) {
  Statement rows = database_.prepare(
      "SELECT * FROM entries WHERE is_transfer AND payload IS NOT NULL AND "
      "payload ->> '$.returned_transfer.id' = ? AND name = 'transfer.deliver'");
  std::vector<Entry> entries = read_entries(database_, rows.bind(get_entry_id(transfer)));
  std::erase_if(entries, [&](const Entry& entry) {
    return !transfer.depositors.empty() && entry.destination.id != owner;
  });
  return entries;
}

std::int64_t UnitTracer::count_returned_goods(const Entry& transfer, ObjectId owner) {
  std::int64_t count = 0;
  for (const Entry& entry : list_returns(transfer, owner)) {
    count += entry.item.id == ObjectId{} ? entry.balance : get_unit_count(entry);
  }
  return count;
}

UnitTracer::StackState UnitTracer::find_stack_state(ObjectId stack, std::uint64_t end_sequence) {
  StackState state;
  for (std::uint64_t sequence = end_sequence;;) {
    sequence = find_previous_sequence(stack, sequence, /*includes_bags=*/false);
    if (sequence == 0) break;
    const Entry entry = read_traced_entry(sequence);
    const bool is_destination = entry.destination.id == stack && adds_units(entry);
    if (state.last_entry.sequence == 0) state.last_entry = entry;
    if (!is_destination && removes_units(entry)) {
      state.unit_count -= std::abs(entry.quantity);
      continue;
    }
    state.unit_count += entry.stack_offset + get_unit_count(entry);
    break;
  }
  state.unit_count = std::max<std::int64_t>(state.unit_count, 0);
  return state;
}

ObjectId UnitTracer::find_holder(ObjectId item, std::uint64_t end_sequence) {
  return select_holder_.bind(item, end_sequence).step() ? select_holder_.get_integer<ObjectId>(0)
                                                        : ObjectId{};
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

const std::set<std::uint64_t>& UnitTracer::get_container_transfers(ObjectId stack) {
  const auto [transfers, is_new] = container_transfers_.try_emplace(stack);
  if (is_new) {
    add_container_transfers(database_, {.object = stack, .limit = max_traced_entry_count},
                            transfers->second);
  }
  return transfers->second;
}

std::uint64_t UnitTracer::find_previous_sequence(ObjectId stack, std::uint64_t sequence,
                                                 bool includes_bags) {
  Statement& row = select_previous_sequence_.bind(stack, sequence, includes_bags);
  const std::uint64_t listed = row.step() ? row.get_integer<std::uint64_t>(0) : 0;
  if (!includes_bags) return listed;
  const std::set<std::uint64_t>& transfers = get_container_transfers(stack);
  const auto later = transfers.lower_bound(sequence);
  return later == transfers.begin() ? listed : std::max(listed, *std::prev(later));
}

std::uint64_t UnitTracer::find_next_sequence(ObjectId stack, std::uint64_t sequence) {
  const std::set<std::uint64_t>& transfers = get_container_transfers(stack);
  const auto unlisted = transfers.upper_bound(sequence);
  const bool has_unlisted = unlisted != transfers.end();
  if (!select_next_sequence_.bind(stack, sequence).step()) return has_unlisted ? *unlisted : 0;
  const auto listed = select_next_sequence_.get_integer<std::uint64_t>(0);
  return has_unlisted ? std::min(listed, *unlisted) : listed;
}

Stacks UnitTracer::trace_units(const Entry& transfer, ObjectId owner, const TraceOptions& options) {
  Stacks stacks;
  std::set<std::pair<std::uint64_t, ObjectId>> next_entries;  // Each stack's next sequence.
  const auto add_units = [&](ObjectId stack, const Ranges& ranges, std::uint64_t sequence) {
    // A return may take substitutes from the receiving stack after the traced units have left it.
    if (ranges.empty() && stack != get_receiving_stack(transfer)) return;
    Ranges& units = stacks[stack];
    append_units(units, subtract_units(ranges, units));
    std::ranges::sort(units, {}, &UnitRange::begin);
    if (const std::uint64_t next = find_next_sequence(stack, sequence); next != 0) {
      next_entries.emplace(next, stack);
    }
  };
  if (options.contents != nullptr) {
    for (const auto& [stack, units] : *options.contents) add_units(stack, units, transfer.sequence);
  } else {
    add_units(get_receiving_stack(transfer),
              renumber_units({get_lost_units(transfer, owner)}, {{0, get_unit_count(transfer)}},
                             transfer.stack_offset),
              transfer.sequence);
  }
  const Entry* other_transfer = options.sharing_transfer;
  const auto keep_shared_stack = [&] {
    const ObjectId shared_stack = get_receiving_stack(*std::exchange(other_transfer, nullptr));
    std::erase_if(stacks, [&](const auto& stack) { return stack.first != shared_stack; });
  };
  while (!next_entries.empty() && next_entries.begin()->first < options.end_sequence) {
    const auto [sequence, stack] = next_entries.extract(next_entries.begin()).value();
    if (other_transfer != nullptr && sequence > other_transfer->sequence) keep_shared_stack();
    if (next_entries.empty() && std::ranges::all_of(stacks | std::views::values, &Ranges::empty)) {
      break;
    }
    const Entry entry = read_traced_entry(sequence, options.depth);
    Ranges traced = std::move(stacks[stack]);
    stacks.erase(stack);
    const bool is_in_bag = entry.item.id != stack;
    if (!is_in_bag && (removes_units(entry) || is_withdrawal(entry))) {
      const Removal removal = select_removed_units(entry, options.depth);
      add_units(stack, renumber_units(traced, get_complement(removal.units), 0), sequence);
      // Each counterpart assumes the identity of its substitute.
      const Ranges exchanged = renumber_units(traced, removal.substitutes, 0);
      std::int64_t offset = 0;
      for (const auto& [other_stack, counterparts] : removal.counterparts) {
        Ranges units = subtract_units(stacks[other_stack], counterparts);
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
      add_units(is_in_bag ? stack : get_receiving_stack(entry), traced, sequence);
    } else if (options.recovered_counts != nullptr) {
      (*options.recovered_counts)[sequence] += count_units(traced);
    }
  }
  if (other_transfer != nullptr) keep_shared_stack();
  std::erase_if(stacks, [](const auto& stack) { return stack.second.empty(); });
  return stacks;
}

UnitTracer::Movement UnitTracer::describe_movement(const Entry& entry, int depth) {
  Movement movement;
  const bool is_creation = entry.name == "transfer.create";
  if (entry.name != "transfer.mint" || entry.quantity > 0) {
    movement.added = {{entry.stack_offset, entry.stack_offset + get_unit_count(entry)}};
  }
  if (removes_units(entry) || is_withdrawal(entry)) {
    movement.removed = select_removed_units(entry, depth).units;
  } else if (!is_creation && !adds_units(entry)) {
    movement.removed = movement.added;
  }
  return movement;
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
  const std::optional<ReturnMark> mark = resolve_mark(find_return_mark(entry), entry);
  return entry.destination_root.id == owner ||
         (entry.name == "transfer.deliver" && mark &&
          (mark->sequence <= transfer.sequence || find_repaid_transfer(entry)));
}

std::optional<ReturnMark> UnitTracer::resolve_mark(std::optional<ReturnMark> mark,
                                                   const Entry& entry) {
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
  const std::optional<ReturnMark> repaid_transfer = find_repaid_transfer(entry);
  const std::optional<ReturnMark> mark =
      resolve_mark(repaid_transfer ? repaid_transfer : find_return_mark(entry), entry);
  const std::optional<Entry> transfer = mark ? find_entry(mark->sequence) : std::nullopt;
  Removal removal;
  Stacks other_stacks;
  if (transfer && get_entry_id(*transfer) == mark->id) {
    other_stacks = trace_units(*transfer, mark->recipient,
                               {.end_sequence = entry.sequence, .depth = depth + 1});
    removal.units = get_first_units(std::exchange(other_stacks[entry.item.id], {}), quantity);
    if (entry.item.id != get_receiving_stack(*transfer)) other_stacks.clear();
    // The return of a bag splits off the units that have joined a stack in it.
    if (removal.units.empty() && entry.name == "transfer.units" &&
        entry.item.id != get_receiving_stack(*transfer) && entry.item_name != transfer->item_name) {
      removal.units =
          get_first_units(select_added_units(*this, *transfer, entry, depth + 1), quantity);
    }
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
