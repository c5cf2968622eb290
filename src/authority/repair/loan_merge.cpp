#include "authority/repair/loan_merge.h"

#include <algorithm>

namespace nimbara {
namespace {

std::int64_t find_balance(const ObjectList& roots, std::uint64_t id) {
  const auto root = std::ranges::find(roots, id, &proto::Object::id);
  return root == roots.end() ? 0 : root->data().balance();
}

// Returns false if the stack has no units left.
bool apply_item_change(const proto::Object& lent, const proto::Object& returned,
                       proto::Object& item) {
  std::int64_t quantity_change = returned.data().quantity() - lent.data().quantity();
  std::int64_t balance_change = returned.data().balance() - lent.data().balance();
  const std::int64_t quantity = add_within_range(item.data().quantity(), quantity_change);
  const std::int64_t balance = add_within_range(item.data().balance(), balance_change);
  *item.mutable_data() = returned.data();
  item.mutable_data()->set_quantity(quantity);
  item.mutable_data()->set_balance(balance);
  return quantity > 0 || returned.data().quantity() == 0;
}

}  // namespace

std::int64_t get_balance_change(const proto::Loan& loan, std::uint64_t root) {
  return find_balance(loan.roots(), root) - find_balance(loan.lent_roots(), root);
}

std::int64_t add_within_range(std::int64_t count, std::int64_t& amount) {
  const std::int64_t added_amount = std::clamp(amount, -count, INT64_MAX - count);
  amount -= added_amount;
  return count + added_amount;
}

ObjectList merge_loan_items(const ObjectList& lent_items, const ObjectList& returned_items,
                            const HashSet<std::uint64_t>& deleted_ids, std::uint64_t lender,
                            const ObjectList& roots, ObjectList& objects) {
  HashMap<std::uint64_t, proto::Object*> copies;
  for (proto::Object& object : objects) copies[object.id()] = &object;
  HashMap<std::uint64_t, const proto::Object*> lent_copies;
  HashSet<std::uint64_t> removed_ids;
  for (const proto::Object& item : lent_items) {
    lent_copies[item.id()] = &item;
    if (deleted_ids.contains(item.id())) removed_ids.insert(item.id());
  }
  ObjectList unknown_items;
  for (const proto::Object& returned : returned_items) {
    const proto::Object* lent = lent_copies[returned.id()];
    const bool has_moved = lent == nullptr || lent->holder() != returned.holder();
    const bool has_changed =
        lent != nullptr && lent->data().SerializeAsString() != returned.data().SerializeAsString();
    if (!has_moved && !has_changed) {
      if (!copies.contains(returned.id())) (*unknown_items.Add() = returned).clear_holder();
      continue;
    }
    proto::Object*& copy = copies[returned.id()];
    if (copy == nullptr) {
      *(copy = objects.Add()) = returned;
      continue;
    }
    // Its holder in the loan may be among its contents here.
    if (has_moved) copy->set_holder(lender);
    if (lent == nullptr) *copy->mutable_data() = returned.data();
    if (has_changed && !apply_item_change(*lent, returned, *copy)) removed_ids.insert(lent->id());
  }
  // It moves only pointers, so the addresses of the other objects stay valid.
  const auto end = std::stable_partition(
      objects.pointer_begin(), objects.pointer_end(),
      [&](const proto::Object* object) { return !removed_ids.contains(object->id()); });
  objects.erase(objects.begin() + (end - objects.pointer_begin()), objects.end());
  HashSet<std::uint64_t> holders{0};
  for (const proto::Object& root : roots) holders.insert(root.id());
  for (const proto::Object& object : objects) holders.insert(object.id());
  for (proto::Object& object : objects) {
    if (!holders.contains(object.holder())) object.set_holder(lender);
  }
  return unknown_items;
}

}  // namespace nimbara
