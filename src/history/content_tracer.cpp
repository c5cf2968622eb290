#include "history/content_tracer.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/limits.h"
#include "history/fields_digest.h"
#include "history/origin_tracer.h"
#include "protocol/accounts.h"

namespace nimbara::history {
namespace {

// Returns who withdraws or deposits the cash of `entry` in a bag that `bag_root` holds.
ObjectId get_cash_owner(const Entry& entry, const Party& bag_root) {
  for (const Party* root : {&bag_root, &entry.source_root, &entry.destination_root}) {
    if (root->key.starts_with(account_key_prefix)) return root->id;
  }
  return entry.actor.id;
}

std::int64_t sum_cash(const std::map<ObjectId, std::int64_t>& amounts) {
  std::int64_t sum = 0;
  for (const auto& [id, amount] : amounts) sum += std::min(amount, max_index - sum);
  return sum;
}

class ContentTracer {
 public:
  ContentTracer(UnitTracer& tracer, const Entry& transfer, ObjectId bag, const BagGoods& present,
                std::uint64_t end_sequence)
      : tracer_(tracer),
        transfer_(transfer),
        bag_(bag),
        present_(present),
        end_sequence_(end_sequence) {}

  // Returns the present units that were in the bag at the transfer. A label is their present stack.
  [[nodiscard]] OriginTracer::Origins trace_origins(int depth) {
    OriginTracer origin_tracer(tracer_, /*visits_bags=*/false, depth);
    for (const auto& [id, item] : present_) {
      if (id == bag_ || item.unit_count == 0) continue;
      origin_tracer.add_units(id, {{0, item.unit_count}}, end_sequence_, to_number(id));
    }
    const auto keep_label = [](const Entry&, OriginTracer::Label label, std::int64_t) {
      return label;
    };
    OriginTracer::Origins origins = origin_tracer.trace_origins(transfer_.sequence, keep_label);
    std::erase_if(origins, [&](const auto& origin) { return !was_in_bag(origin.first); });
    return origins;
  }

  [[nodiscard]] BagGoods select_goods() {
    BagGoods goods{{bag_, present_.at(bag_)}};
    std::map<ObjectId, std::int64_t> remaining_counts;  // By the stack at the transfer.
    for (const auto& [stack, units] : trace_origins(/*depth=*/0)) {
      for (const auto& [id, ranges] : units) {
        goods[ObjectId{id}].unit_count += count_units(ranges);
        remaining_counts[stack] += count_units(ranges);
      }
    }
    for (const auto& [id, item] : present_) {
      const std::int64_t added_count =
          item.unit_count - (goods.contains(id) ? goods.at(id).unit_count : 0);
      if (added_count <= 0 || !was_in_bag(id)) continue;
      const std::int64_t former_count = tracer_.find_stack_state(id, transfer_.sequence).unit_count;
      const std::int64_t missing_count = former_count - remaining_counts[id];
      if (missing_count > 0 && missing_count <= added_count &&
          can_exchange_units(id, former_count)) {
        goods[id].unit_count += missing_count;
        remaining_counts[id] = former_count;
      }
    }
    check_no_replaced_units(goods, remaining_counts);
    std::map<ObjectId, std::int64_t> added_cash = count_added_cash(goods);
    for (auto& [id, item] : goods) {
      item.holder = present_.at(id).holder;
      item.balance = std::max<std::int64_t>(present_.at(id).balance - added_cash[id], 0);
    }
    return goods;
  }

 private:
  [[noreturn]] void refuse_ambiguous_return(std::string_view goods) const {
    throw std::invalid_argument(fmt::format(
        "{} both entered and left item id:{} since entry {}, so the owner of its contents is "
        "ambiguous; return the goods by `item` or `amount` without `transfer`",
        goods, to_number(bag_), transfer_.sequence));
  }

  // Returns whether the units that have joined `stack` may replace those of its `former_count` that
  // have left. No entry records that exchange, so it must not affect another player's trace.
  [[nodiscard]] bool can_exchange_units(ObjectId stack, std::int64_t former_count) {
    if (!transfer_.source_root.key.starts_with(account_key_prefix) ||
        !transfer_.destination_root.key.starts_with(account_key_prefix)) {
      return false;
    }
    Statement other_root_entry = tracer_.get_database().prepare(
        "SELECT 1 FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
        "sequence > ?2 AND sequence < ?3 AND (source_root != ?4 OR destination_root != ?4)");
    other_root_entry.bind(stack, transfer_.sequence, end_sequence_, transfer_.destination_root.id);
    if (other_root_entry.step()) return false;
    // The trace omits the units that were repaid or destroyed.
    const Stacks contents{{stack, {{0, former_count}}}};
    std::int64_t traced_count = 0;
    for (const auto& [id, units] :
         tracer_.trace_units(transfer_, transfer_.source_root.id,
                             {.end_sequence = end_sequence_, .contents = &contents})) {
      traced_count += count_units(units);
    }
    return traced_count == former_count && !has_units_of_other_transfer(stack, former_count);
  }

  [[nodiscard]] bool has_units_of_other_transfer(ObjectId stack, std::int64_t former_count) {
    bool has_other_transfer = false;
    OriginTracer origin_tracer(tracer_);
    origin_tracer.add_units(stack, {{0, former_count}}, transfer_.sequence, 0);
    origin_tracer.add_units(stack, {{0, present_.at(stack).unit_count}}, end_sequence_, 0);
    origin_tracer.trace_origins(0, [&](const Entry& entry, OriginTracer::Label, std::int64_t) {
      has_other_transfer = has_other_transfer || entry.sequence != transfer_.sequence;
      return std::nullopt;
    });
    return has_other_transfer;
  }

  // If equal units have both entered and left the bag, only the queue order says which remain.
  void check_no_replaced_units(const BagGoods& goods,
                               const std::map<ObjectId, std::int64_t>& remaining_counts) {
    std::map<std::string, std::set<std::uint64_t>> added_digests;  // By item name.
    for (const auto& [id, item] : present_) {
      if (id == bag_) continue;
      const bool has_replacement =
          select_replacement_.bind(id, transfer_.sequence, end_sequence_).step() &&
          select_replacement_.get_integer(0) != 0;
      // A withdrawal from a stash takes the deposits first, so no transferred unit may be missing.
      if (has_replacement && select_replacement_.get_integer(1) != 0) {
        refuse_ambiguous_return("equal units have");
      }
      if (has_replacement || !goods.contains(id) || goods.at(id).unit_count < item.unit_count) {
        const Entry entry = tracer_.find_stack_state(id, end_sequence_).last_entry;
        added_digests[entry.item_name].insert(entry.fields_digest);
      }
    }
    if (added_digests.empty()) return;
    for (const ObjectId stack : list_changed_contents()) {
      const std::int64_t former_count =
          tracer_.find_stack_state(stack, transfer_.sequence).unit_count;
      const auto remaining = remaining_counts.find(stack);
      if (former_count > 0 && remaining != remaining_counts.end() &&
          remaining->second >= former_count) {
        continue;
      }
      const Entry entry = tracer_.find_stack_state(stack, end_sequence_).last_entry;
      for (const std::uint64_t digest : added_digests[entry.item_name]) {
        if (!have_different_fields(digest, entry.fields_digest)) {
          refuse_ambiguous_return("equal units have");
        }
      }
    }
  }

  // Returns the contents at the transfer that have left the bag or have a later entry.
  [[nodiscard]] std::vector<ObjectId> list_changed_contents() {
    Statement rows = tracer_.get_database().prepare(
        "SELECT DISTINCT item FROM participants JOIN entries USING (sequence) WHERE object = ?1 "
        "AND sequence > ?2 AND item IS NOT NULL AND ?1 IN (source, destination) AND "
        "name NOT IN ('transfer.units', 'transfer.mint')");
    std::set<ObjectId> visited_items;
    for (const auto& [id, item] : present_) visited_items.insert(id);
    std::vector<ObjectId> pending_items(visited_items.begin(), visited_items.end());
    std::vector<ObjectId> contents;
    while (!pending_items.empty()) {
      const ObjectId id = pending_items.back();
      pending_items.pop_back();
      if (id != bag_) {
        if (!was_in_bag(id)) continue;
        if (!present_.contains(id) ||
            tracer_.find_previous_sequence(id, end_sequence_, /*includes_bags=*/false) >
                transfer_.sequence) {
          contents.push_back(id);
        }
      }
      // The contents of a removed bag may have only entries that precede the transfer.
      for (rows.bind(id, present_.contains(id) ? transfer_.sequence : 0); rows.step();) {
        const auto item = rows.get_integer<ObjectId>(0);
        if (visited_items.insert(item).second) pending_items.push_back(item);
      }
    }
    return contents;
  }

  [[nodiscard]] bool was_in_bag(ObjectId item) {
    for (std::size_t depth = 0;
         depth < max_holder_depth && item != ObjectId{} && item != transfer_.destination_root.id;
         ++depth) {
      item = find_former_holder(item);
      if (item == bag_) return true;
    }
    return false;
  }

  // Returns the direct holder at the transfer, or 0. An item of the first world has no earlier
  // entry.
  [[nodiscard]] ObjectId find_former_holder(ObjectId item) {
    const auto [holder, is_new] = former_holders_.try_emplace(item);
    if (!is_new) return holder->second;
    if (select_next_source_.bind(item, transfer_.sequence).step()) {
      return holder->second = select_next_source_.get_integer<ObjectId>(0);
    }
    return holder->second = present_.contains(item) ? present_.at(item).holder
                                                    : tracer_.find_holder(item, transfer_.sequence);
  }

  // Cash has no order. A withdrawal takes added cash first, and a deposit first replaces the
  // transferred cash that its owner has withdrawn. Throws unless the added cash equals the sum of
  // the owners' net deposits.
  [[nodiscard]] std::map<ObjectId, std::int64_t> count_added_cash(const BagGoods& goods) {
    Statement rows = tracer_.get_database().prepare(
        "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ? AND "
        "sequence > ? AND sequence < ? AND balance != 0 AND "
        "name IN ('transfer.cash', 'transfer.units', 'transfer.mint')");
    std::set<std::uint64_t> sequences;
    for (const auto& [id, item] : goods) {
      for (rows.bind(id, transfer_.sequence, end_sequence_); rows.step();) {
        sequences.insert(rows.get_integer<std::uint64_t>(0));
      }
    }
    std::map<ObjectId, std::int64_t> added_cash;       // By item.
    std::map<ObjectId, std::int64_t> withdrawn_cash;   // By get_cash_owner.
    std::map<ObjectId, std::int64_t> net_deposits;     // By get_cash_owner.
    std::map<ObjectId, std::int64_t> net_withdrawals;  // By get_cash_owner.
    const auto move_cash = [](std::int64_t amount, std::int64_t& reduced, std::int64_t& raised) {
      const std::int64_t reduction = std::min(amount, reduced);
      reduced -= reduction;
      raised += std::min(amount - reduction, max_index - raised);
    };
    for (const std::uint64_t sequence : sequences) {
      Entry entry = tracer_.read_traced_entry(sequence);
      if (entry.balance < 0) {  // A burn.
        std::swap(entry.source, entry.destination);
        std::swap(entry.source_root, entry.destination_root);
      }
      const std::int64_t amount = std::abs(entry.balance);
      if (goods.contains(entry.source.id)) {
        const ObjectId owner = get_cash_owner(entry, entry.source_root);
        move_cash(amount, added_cash[entry.source.id], withdrawn_cash[owner]);
        move_cash(amount, net_deposits[owner], net_withdrawals[owner]);
      }
      if (goods.contains(entry.destination.id)) {
        const ObjectId owner = get_cash_owner(entry, entry.destination_root);
        move_cash(amount, withdrawn_cash[owner], added_cash[entry.destination.id]);
        move_cash(amount, net_withdrawals[owner], net_deposits[owner]);
      }
    }
    if (sum_cash(added_cash) != sum_cash(net_deposits)) refuse_ambiguous_return("cash has");
    return added_cash;
  }

  UnitTracer& tracer_;
  const Entry& transfer_;
  ObjectId bag_;
  const BagGoods& present_;
  std::uint64_t end_sequence_;
  std::map<ObjectId, ObjectId> former_holders_;
  // Whether units have left the stack after others joined it, and whether deposits have.
  Statement select_replacement_ = tracer_.get_database().prepare(
      "SELECT first_merge < last_removal, first_merge < last_withdrawal FROM (SELECT "
      "min(sequence) FILTER (WHERE destination = ?1 AND quantity > 0 AND stack_offset > 0) "
      "AS first_merge, max(sequence) FILTER (WHERE source = ?1 OR quantity < 0) AS last_removal, "
      "max(sequence) FILTER (WHERE source = ?1 AND depositors IS NOT NULL) AS last_withdrawal "
      "FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND sequence > ?2 AND "
      "sequence < ?3 AND quantity != 0 AND name IN ('transfer.units', 'transfer.mint'))");
  // A root is never held, so its first entry as a root ends the scan.
  Statement select_next_source_ = tracer_.get_database().prepare(
      "SELECT iif(item = ?1 AND source != source_root, source, 0) "
      "FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND sequence > ?2 AND "
      "(?1 IN (source_root, destination_root) OR item = ?1 AND "
      "name NOT IN ('transfer.units', 'transfer.mint')) ORDER BY sequence LIMIT 1");
};

}  // namespace

BagGoods select_transferred_goods(UnitTracer& tracer, const Entry& transfer, ObjectId bag,
                                  const BagGoods& present, std::uint64_t end_sequence) {
  return ContentTracer(tracer, transfer, bag, present, end_sequence).select_goods();
}

Ranges select_added_units(UnitTracer& tracer, const Entry& transfer, const Entry& split,
                          int depth) {
  const ObjectId bag = get_receiving_stack(transfer);
  const ObjectId stack = split.item.id;
  const std::int64_t unit_count = tracer.find_stack_state(stack, split.sequence).unit_count;
  BagGoods present;
  // An item without a known holder has not moved since the first world.
  for (ObjectId item = stack; item != bag && !present.contains(item); item = present[item].holder) {
    const ObjectId holder = tracer.find_holder(item, split.sequence);
    present[item].holder = holder == ObjectId{} ? bag : holder;
  }
  present[stack].unit_count = unit_count;
  Stacks contents;
  for (const auto& [origin, units] :
       ContentTracer(tracer, transfer, bag, present, split.sequence).trace_origins(depth)) {
    contents[origin] = units.at(to_number(stack));
  }
  // The owner is 0, so that the trace continues if the bag has been back with the victim.
  Stacks transferred =
      tracer.trace_units(transfer, ObjectId{},
                         {.end_sequence = split.sequence, .depth = depth, .contents = &contents});
  return subtract_units({{0, unit_count}}, transferred[stack]);
}

}  // namespace nimbara::history
