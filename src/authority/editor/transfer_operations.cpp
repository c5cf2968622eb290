#include "authority/editor/transfer_operations.h"

#include <algorithm>

#include "authority/editor/object_checks.h"
#include "core/limits.h"

namespace nimbara {
namespace {

std::int64_t add_checked(ObjectId id, const char* field, std::int64_t value, std::int64_t change) {
  std::int64_t sum = 0;
  if (__builtin_add_overflow(value, change, &sum)) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "{} of object {} overflows", field,
                    to_number(id));
  }
  if (sum < 0) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "{} of object {} would be {}", field,
                    to_number(id), sum);
  }
  return sum;
}

}  // namespace

void transfer_amounts(FencedStore& store, const proto::Operation::Transfer& transfer) {
  check_not_negative(transfer.balance());
  check_not_negative(transfer.quantity());
  add_amounts(store, ObjectId{transfer.source()}, -transfer.balance(), -transfer.quantity());
  add_amounts(store, ObjectId{transfer.destination()}, transfer.balance(), transfer.quantity());
}

void add_amounts(FencedStore& store, ObjectId id, std::int64_t balance, std::int64_t quantity) {
  proto::ObjectData& data = store.edit_data(id);
  data.set_balance(add_checked(id, "balance", data.balance(), balance));
  data.set_quantity(add_checked(id, "quantity", data.quantity(), quantity));
}

void move_item(FencedStore& store, const proto::Operation::MoveItem& move) {
  ObjectStore& objects = store.get_objects();
  Object item = store.touch_object(ObjectId{move.item()});
  check_holder(item, move.source());
  store.touch_object(item.holder);
  item.holder = store.touch_object(ObjectId{move.destination()}).id;
  for (ObjectId id = item.holder; id != ObjectId{}; id = objects.get(id).holder) {
    if (id == item.id) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "item {} would hold itself", move.item());
    }
  }
  store.check_containment(objects.put(std::move(item)).id, move.is_exchange());
}

void link_objects(FencedStore& store, ObjectId first, ObjectId second) {
  ObjectStore& objects = store.get_objects();
  for (const auto& [id, other] : {std::pair{first, second}, std::pair{second, first}}) {
    auto& links = *store.edit_data(id).mutable_links();
    if (id == other || !objects.get(id).is_root() ||
        std::binary_search(links.begin(), links.end(), to_number(other))) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "objects {} and {} are not distinct, unlinked roots", to_number(first),
                      to_number(second));
    }
    links.Add(to_number(other));
    std::inplace_merge(links.begin(), links.end() - 1, links.end());
  }
  const std::vector<ObjectId> members = objects.collect_group(objects.get(first));
  if (store.get_writer().is_group_width_limited) check_group_width(objects, members);
  if (members.size() > max_group_member_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "the group of object {} would exceed {} members",
                    to_number(first), max_group_member_count);
  }
}

void unlink_objects(FencedStore& store, ObjectId first, ObjectId second) {
  for (const auto& [id, other] : {std::pair{first, second}, std::pair{second, first}}) {
    auto& links = *store.edit_data(id).mutable_links();
    const auto link = std::find(links.begin(), links.end(), to_number(other));
    if (link == links.end()) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "objects {} and {} are not linked",
                      to_number(first), to_number(second));
    }
    links.erase(link);
  }
}

}  // namespace nimbara
