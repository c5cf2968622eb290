#include "history/content_tracer.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/limits.h"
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
      if (!goods.contains(id) || goods[id].unit_count < item.unit_count) {
        check_no_replaced_units(id, remaining_counts[id]);
      }
    }
    std::map<ObjectId, std::int64_t> added_cash = count_added_cash(goods);
    for (auto& [id, item] : goods) {
      item.holder = present_.at(id).holder;
      item.balance = std::max<std::int64_t>(present_.at(id).balance - added_cash[id], 0);
    }
    return goods;
  }

 private:
  // `stack` has added units. If others have left it since, only the queue order says which remain.
  void check_no_replaced_units(ObjectId stack, std::int64_t remaining_count) {
    if (was_in_bag(stack) &&
        select_replacement_.bind(stack, transfer_.sequence, end_sequence_).step() &&
        select_replacement_.get_integer(0) != 0 &&
        remaining_count < tracer_.find_stack_state(stack, transfer_.sequence).unit_count) {
      throw std::invalid_argument(fmt::format(
          "equal units have both entered and left item id:{} in the bag since entry {}; return the "
          "goods by `item` without `transfer`",
          to_number(stack), transfer_.sequence));
    }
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
  // transferred cash that its owner has withdrawn.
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
    std::map<ObjectId, std::int64_t> added_cash;      // By item.
    std::map<ObjectId, std::int64_t> withdrawn_cash;  // By get_cash_owner.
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
        move_cash(amount, added_cash[entry.source.id],
                  withdrawn_cash[get_cash_owner(entry, entry.source_root)]);
      }
      if (goods.contains(entry.destination.id)) {
        move_cash(amount, withdrawn_cash[get_cash_owner(entry, entry.destination_root)],
                  added_cash[entry.destination.id]);
      }
    }
    return added_cash;
  }

  UnitTracer& tracer_;
  const Entry& transfer_;
  ObjectId bag_;
  const BagGoods& present_;
  std::uint64_t end_sequence_;
  std::map<ObjectId, ObjectId> former_holders_;
  // Whether units have left the stack after others joined it.
  Statement select_replacement_ = tracer_.get_database().prepare(
      "SELECT min(sequence) FILTER (WHERE destination = ?1 AND quantity > 0) < "
      "max(sequence) FILTER (WHERE source = ?1 OR quantity < 0) "
      "FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND sequence > ?2 AND "
      "sequence < ?3 AND quantity != 0 AND name IN ('transfer.units', 'transfer.mint')");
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
