#include "history/content_tracer.h"

#include <algorithm>

#include "core/limits.h"
#include "history/origin_tracer.h"

namespace nimbara::history {
namespace {

class ContentTracer {
 public:
  ContentTracer(UnitTracer& tracer, const Entry& transfer, ObjectId bag, const BagGoods& present)
      : tracer_(tracer), transfer_(transfer), bag_(bag), present_(present) {}

  [[nodiscard]] BagGoods select_goods() {
    OriginTracer origin_tracer(tracer_, /*visits_bags=*/false);
    for (const auto& [id, item] : present_) {
      if (id != bag_) origin_tracer.add_units(id, {{0, item.unit_count}}, max_index, to_number(id));
    }
    BagGoods goods{{bag_, present_.at(bag_)}};
    const auto keep_label = [](const Entry&, OriginTracer::Label label, std::int64_t) {
      return label;
    };
    for (const auto& [stack, units] : origin_tracer.trace_origins(transfer_.sequence, keep_label)) {
      if (!was_in_bag(stack)) continue;
      for (const auto& [id, ranges] : units) goods[ObjectId{id}].unit_count += count_units(ranges);
    }
    std::map<ObjectId, std::int64_t> added_cash = count_added_cash(goods);
    for (auto& [id, item] : goods) {
      item.holder = present_.at(id).holder;
      item.balance = std::max<std::int64_t>(present_.at(id).balance - added_cash[id], 0);
    }
    return goods;
  }

 private:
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
  // transferred cash that its root has withdrawn.
  [[nodiscard]] std::map<ObjectId, std::int64_t> count_added_cash(const BagGoods& goods) {
    Statement rows = tracer_.get_database().prepare(
        "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ? AND "
        "sequence > ? AND balance != 0 AND "
        "name IN ('transfer.cash', 'transfer.units', 'transfer.mint')");
    std::set<std::uint64_t> sequences;
    for (const auto& [id, item] : goods) {
      for (rows.bind(id, transfer_.sequence); rows.step();) {
        sequences.insert(rows.get_integer<std::uint64_t>(0));
      }
    }
    std::map<ObjectId, std::int64_t> added_cash;      // By item.
    std::map<ObjectId, std::int64_t> withdrawn_cash;  // By root.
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
        move_cash(amount, added_cash[entry.source.id], withdrawn_cash[entry.source_root.id]);
      }
      if (goods.contains(entry.destination.id)) {
        move_cash(amount, withdrawn_cash[entry.destination_root.id],
                  added_cash[entry.destination.id]);
      }
    }
    return added_cash;
  }

  UnitTracer& tracer_;
  const Entry& transfer_;
  ObjectId bag_;
  const BagGoods& present_;
  std::map<ObjectId, ObjectId> former_holders_;
  // A root is never held, so its first entry as a root ends the scan.
  Statement select_next_source_ = tracer_.get_database().prepare(
      "SELECT iif(item = ?1 AND source != source_root, source, 0) "
      "FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND sequence > ?2 AND "
      "(?1 IN (source_root, destination_root) OR item = ?1 AND "
      "name NOT IN ('transfer.units', 'transfer.mint')) ORDER BY sequence LIMIT 1");
};

}  // namespace

BagGoods select_transferred_goods(UnitTracer& tracer, const Entry& transfer, ObjectId bag,
                                  const BagGoods& present) {
  return ContentTracer(tracer, transfer, bag, present).select_goods();
}

}  // namespace nimbara::history
