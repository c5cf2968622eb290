// The net change of a bag's contents.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "history/entry.h"

namespace nimbara::history {

// Sums what has entered and left a bag, from its entries in descending order.
class BagChanges {
 public:
  BagChanges(ObjectId bag, std::set<ObjectId> contents) : bag_(bag), holders_(std::move(contents)) {
    holders_.insert(bag);
  }

  // Returns whether the entry's item has left the bag, so that its earlier entries count too.
  bool apply_entry(const Entry& entry) {
    const ObjectId item = entry.item.id;
    const bool is_move = entry.name == "transfer.move";
    if (!is_move && entry.name != "transfer.create" && entry.name != "transfer.delete") {
      add_amounts(entry, entry.destination.id, 1);
      add_amounts(entry, entry.source.id, -1);
      return false;
    }
    const bool enters = holders_.contains(entry.destination.id);
    if (item == bag_ || enters == holders_.contains(entry.source.id)) return false;
    const int sign = enters ? 1 : -1;
    cash_ += sign * entry.balance;
    if (entry.quantity > 1 || stacks_.contains(item)) {
      units_by_name_[entry.item_name] += sign * entry.quantity;
    } else {
      single_items_[item] += sign;
    }
    if (enters) {
      outside_items_.insert(item);
      return false;
    }
    outside_items_.erase(item);
    return holders_.insert(item).second;
  }

  [[nodiscard]] bool has_additions(const std::set<ObjectId>& contents) const {
    return cash_ > 0 ||
           std::ranges::any_of(units_by_name_,
                               [](const auto& units) { return units.second > 0; }) ||
           std::ranges::any_of(single_items_, [&](const auto& item) {
             return item.second > 0 && contents.contains(item.first);
           });
  }

 private:
  void add_amounts(const Entry& entry, ObjectId holder, int sign) {
    if (!holders_.contains(holder) || outside_items_.contains(holder)) return;
    cash_ += sign * entry.balance;
    if (entry.quantity == 0 || holder == bag_) return;
    stacks_.insert(holder);
    // The item is a stack, so its moves with one unit count by name too.
    units_by_name_[entry.item_name] +=
        sign * entry.quantity + std::exchange(single_items_[holder], 0);
  }

  ObjectId bag_;
  std::set<ObjectId> holders_;        // The bag, and its present and former contents.
  std::set<ObjectId> outside_items_;  // Those that were elsewhere before the last applied entry.
  std::set<ObjectId> stacks_;
  std::int64_t cash_ = 0;
  std::map<std::string, std::int64_t> units_by_name_;
  std::map<ObjectId, std::int64_t> single_items_;
};

}  // namespace nimbara::history
