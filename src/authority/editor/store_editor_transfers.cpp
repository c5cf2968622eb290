// The operations between two objects: amounts, items and links.
#include <algorithm>

#include "authority/editor/store_editor.h"
#include "core/limits.h"
#include "protocol/codec/districts.h"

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

std::size_t count_holders(const ObjectStore& store, ObjectId id) {
  std::size_t count = 0;
  for (const Object* object = &store.get(id); !object->is_root(); ++count) {
    object = &store.get(object->holder);
  }
  return count;
}

}  // namespace

void check_not_negative(std::int64_t amount) {
  if (amount < 0) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "amount {} is negative", amount);
  }
}

void check_holder(const Object& item, std::uint64_t expected_holder) {
  if (item.is_root() || item.holder != ObjectId{expected_holder}) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not hold item {}",
                    expected_holder, to_number(item.id));
  }
}

void check_group_width(const ObjectStore& store, std::span<const ObjectId> members) {
  std::vector<Vector3> positions;
  for (const ObjectId id : members) {
    if (const Object& member = store.get(id); member.has_pose) {
      positions.push_back(member.pose.position);
    }
  }
  if (positions.empty()) return;
  for (const auto axis : {&Vector3::x, &Vector3::y}) {
    const auto [lowest, highest] = std::ranges::minmax(positions, {}, axis);
    if (std::int64_t{highest.*axis} - lowest.*axis > max_group_width) {
      throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                      "the group of object {} is wider than {} m, the limit with districts",
                      to_number(members.front()), to_meters(max_group_width));
    }
  }
}

void StoreEditor::transfer_amounts(const Operation::Transfer& transfer) {
  check_not_negative(transfer.balance());
  check_not_negative(transfer.quantity());
  add_amounts(ObjectId{transfer.source()}, -transfer.balance(), -transfer.quantity());
  add_amounts(ObjectId{transfer.destination()}, transfer.balance(), transfer.quantity());
}

void StoreEditor::add_amounts(ObjectId id, std::int64_t balance, std::int64_t quantity) {
  proto::ObjectData& data = edit_data(id);
  data.set_balance(add_checked(id, "balance", data.balance(), balance));
  data.set_quantity(add_checked(id, "quantity", data.quantity(), quantity));
}

void StoreEditor::move_item(const Operation::MoveItem& move) {
  Object item = touch_object(ObjectId{move.item()});
  check_holder(item, move.source());
  touch_object(item.holder);
  item.holder = touch_object(ObjectId{move.destination()}).id;
  for (ObjectId id = item.holder; id != ObjectId{}; id = store_.get(id).holder) {
    if (id == item.id) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "item {} would hold itself", move.item());
    }
  }
  check_containment(store_.put(std::move(item)).id, move.is_exchange());
}

void StoreEditor::check_containment(ObjectId id, bool is_exchange) const {
  const ObjectId holder = store_.get(id).holder;
  if (store_.get_held_ids(holder).size() > max_held_object_count + (is_exchange ? 1 : 0)) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "object {} would hold more than {} objects",
                    to_number(holder), max_held_object_count);
  }
  const std::vector<ObjectId> contents = store_.collect_contents(id);
  if (count_holders(store_, contents.empty() ? id : contents.back()) > max_holder_depth) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "object {} would nest more than {} holders",
                    to_number(id), max_holder_depth);
  }
}

void StoreEditor::link_objects(ObjectId first, ObjectId second) {
  for (const auto& [id, other] : {std::pair{first, second}, std::pair{second, first}}) {
    auto& links = *edit_data(id).mutable_links();
    if (id == other || !store_.get(id).is_root() ||
        std::binary_search(links.begin(), links.end(), to_number(other))) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "objects {} and {} are not distinct, unlinked roots", to_number(first),
                      to_number(second));
    }
    links.Add(to_number(other));
    std::inplace_merge(links.begin(), links.end() - 1, links.end());
  }
  const std::vector<ObjectId> members = store_.collect_group(store_.get(first));
  if (writer_.is_group_width_limited) check_group_width(store_, members);
  if (members.size() > max_group_member_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "the group of object {} would exceed {} members",
                    to_number(first), max_group_member_count);
  }
}

void StoreEditor::unlink_objects(ObjectId first, ObjectId second) {
  for (const auto& [id, other] : {std::pair{first, second}, std::pair{second, first}}) {
    auto& links = *edit_data(id).mutable_links();
    const auto link = std::find(links.begin(), links.end(), to_number(other));
    if (link == links.end()) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "objects {} and {} are not linked",
                      to_number(first), to_number(second));
    }
    links.erase(link);
  }
}

}  // namespace nimbara
