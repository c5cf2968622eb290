#include "authority/repair/loan_merge.h"

#include <algorithm>

#include "core/containers.h"

namespace nimbara {
namespace {

std::int64_t find_balance(const ObjectList& roots, std::uint64_t id) {
  const auto root = std::ranges::find(roots, id, &proto::Object::id);
  return root == roots.end() ? 0 : root->data().balance();
}

}  // namespace

std::int64_t merge_loan_balance(const proto::Loan& loan, proto::Object& root) {
  const std::int64_t balance = root.data().balance();
  const std::int64_t amount =
      std::clamp(find_balance(loan.roots(), root.id()) - find_balance(loan.lent_roots(), root.id()),
                 -balance, INT64_MAX - balance);
  root.mutable_data()->set_balance(balance + amount);
  return amount;
}

void merge_loan_items(const ObjectList& lent_items, ObjectList returned_items, std::uint64_t lender,
                      ObjectList& objects) {
  HashSet<std::uint64_t> returned_ids;
  for (const proto::Object& item : returned_items) returned_ids.insert(item.id());
  HashSet<std::uint64_t> replaced_ids = returned_ids;
  for (const proto::Object& item : lent_items) replaced_ids.insert(item.id());
  // It moves only pointers, so the addresses of the other objects stay valid.
  const auto end = std::stable_partition(
      objects.pointer_begin(), objects.pointer_end(),
      [&](const proto::Object* object) { return !replaced_ids.contains(object->id()); });
  objects.erase(objects.begin() + (end - objects.pointer_begin()), objects.end());
  for (proto::Object& object : objects) {
    if (replaced_ids.contains(object.holder()) && !returned_ids.contains(object.holder()))
      object.set_holder(lender);
  }
  for (proto::Object& item : returned_items) objects.Add(std::move(item));
}

}  // namespace nimbara
