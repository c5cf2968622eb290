#include "game/items/returned_goods.h"

#include <algorithm>
#include <utility>

#include "core/limits.h"
#include "core/planted_bugs.h"
#include "game/items/goods.h"
#include "game/items/stacks.h"

namespace nimbara::game {
namespace {

using Restore = proto::StaffCommand::Restore;

bool has_free_slot(const ObjectStore& store, ObjectId holder) {
  return store.get_held_ids(holder).size() < max_held_object_count;
}

// Returns the innermost holder of `item` that has a free slot, or else the root.
ObjectId find_outer_holder(const ObjectStore& store, ObjectId item) {
  ObjectId holder = store.get(item).holder;
  while (!has_free_slot(store, holder) && !store.get(holder).is_root()) {
    holder = store.get(holder).holder;
  }
  return holder;
}

// Returns a holder for a stack that is split from `item` and sent in the same transaction.
ObjectId find_temporary_holder(const ObjectStore& store, ObjectId item) {
  const ObjectId holder = find_outer_holder(store, item);
  if (has_free_slot(store, holder)) return holder;
  for (const ObjectId id : store.get_held_ids(holder)) {
    if (has_free_slot(store, id)) return id;
  }
  return holder;
}

// If no holder of `bag` has a free slot, `item` gets the slot that sending `bag` frees.
void move_out_of_bag(Transaction& transaction, ObjectId item, ObjectId bag) {
  const ObjectStore& store = transaction.get_store();
  const ObjectId holder = find_outer_holder(store, bag);
  const bool is_exchange = !has_free_slot(store, holder);
  transaction.move_item(item, store.get(item).holder, is_exchange ? store.get(bag).holder : holder,
                        is_exchange);
}

HashMap<ObjectId, int> index_contents(const Restore::Contents& list) {
  HashMap<ObjectId, int> list_indexes;
  std::uint64_t listed_id = 0;
  for (int index = 0; index < list.id_deltas_size(); ++index) {
    listed_id += list.id_deltas(index);
    list_indexes[ObjectId{listed_id}] = index;
  }
  return list_indexes;
}

bool is_inside(const ObjectStore& store, ObjectId item, ObjectId bag) {
  const Object* object = store.find(item);
  while (object != nullptr && object->id != bag) {
    object = object->is_root() ? nullptr : &store.get(object->holder);
  }
  return object != nullptr;
}

// A split moves neither the contents nor the cash of `bag`.
void require_listed_goods(const ObjectStore& store, ObjectId bag, const Restore::Contents& list,
                          bool is_split) {
  if (is_bug_planted("return_moves_incomplete_bag")) return;
  for (const auto& [id, index] : index_contents(list)) {
    require(is_split ? id == bag && list.balances(index) == 0
                     : is_inside(store, id, bag) &&
                           (id == bag || get_unit_count(store.get(id)) >= list.quantities(index)) &&
                           store.get(id).data->balance() >= list.balances(index),
            proto::RESULT_ITEM_NOT_HELD);
  }
}

Restore::Contents list_present_goods(const ObjectStore& store, ObjectId bag) {
  std::vector<ObjectId> ids = store.collect_contents(bag);
  ids.push_back(bag);
  std::ranges::sort(ids);
  Restore::Contents list;
  for (std::uint64_t previous_id = 0; const ObjectId id : ids) {
    list.add_id_deltas(to_number(id) - std::exchange(previous_id, to_number(id)));
    list.add_quantities(get_unit_count(store.get(id)));
    list.add_balances(store.get(id).data->balance());
  }
  return list;
}

void remove_unlisted_goods(Transaction& transaction, ObjectId bag, const Restore::Contents& list) {
  const ObjectStore& store = transaction.get_store();
  const HashMap<ObjectId, int> list_indexes = index_contents(list);
  const auto is_returned = [&](ObjectId id) { return id == bag || list_indexes.contains(id); };
  std::vector<ObjectId> items = store.collect_contents(bag);
  for (const ObjectId id : items) {
    if (!is_returned(id) && is_returned(store.get(id).holder)) {
      move_out_of_bag(transaction, id, bag);
    }
  }
  items.push_back(bag);
  for (const ObjectId id : items) {
    const auto index = list_indexes.find(id);
    if (index == list_indexes.end()) continue;
    const Object item = transaction.get_object(id);
    const bool leaves_holder = id != bag && !is_returned(item.holder);
    if (leaves_holder) transaction.move_item(id, item.holder, bag);
    if (const std::int64_t cash = item.data->balance() - list.balances(index->second); cash > 0) {
      transaction.transfer_cash(id, transaction.get_actor_id(), cash);
    }
    const std::int64_t unit_count = get_unit_count(item) - list.quantities(index->second);
    if (id == bag || unit_count <= 0) continue;
    const ObjectId holder = leaves_holder ? item.holder : find_outer_holder(store, bag);
    if (has_free_slot(store, holder)) {
      split_stack(transaction, id, unit_count, holder);
    } else {
      move_out_of_bag(transaction, split_stack(transaction, id, unit_count, bag), bag);
    }
  }
}

}  // namespace

std::uint64_t digest_returned_goods(const Restore::Contents& list) {
  return digest_bytes(list.SerializeAsString());
}

void validate_contents(const Restore::Contents& contents) {
  require(contents.quantities_size() == contents.id_deltas_size() &&
              contents.balances_size() == contents.id_deltas_size() &&
              std::ranges::all_of(contents.quantities(), [](auto count) { return count > 0; }) &&
              std::ranges::all_of(contents.balances(), [](auto cash) { return cash >= 0; }),
          proto::RESULT_MALFORMED);
}

void collect_returned_cash(Transaction& transaction, const Restore::Contents& holders) {
  const ObjectId root = transaction.get_actor_id();
  std::uint64_t id = 0;
  for (int index = 0; index < holders.id_deltas_size(); ++index) {
    id += holders.id_deltas(index);
    require(ObjectId{id} != root && is_inside(transaction.get_store(), ObjectId{id}, root),
            proto::RESULT_ITEM_NOT_HELD);
    require(transaction.get_object(ObjectId{id}).data->balance() >= holders.balances(index),
            proto::RESULT_INSUFFICIENT_FUNDS);
    transaction.transfer_cash(ObjectId{id}, root, holders.balances(index));
  }
}

ObjectId isolate_returned_goods(Transaction& transaction, const Restore& restore) {
  const ObjectStore& store = transaction.get_store();
  const ObjectId id{restore.item()};
  const Object* item = store.find(id);
  require(
      item != nullptr && !item->is_root() && store.get_root(*item).id == transaction.get_actor_id(),
      proto::RESULT_ITEM_NOT_HELD);
  require(restore.quantity() != 0 || get_unit_count(*item) == 1, proto::RESULT_MALFORMED);
  const std::int64_t quantity = std::max<std::int64_t>(restore.quantity(), 1);
  require_units(transaction, id, quantity, item->holder);
  const bool is_split = quantity < get_unit_count(*item);
  require_listed_goods(store, id, restore.contents(), is_split);
  require(!restore.has_contents_digest() ||
              restore.contents_digest() == digest_returned_goods(list_present_goods(store, id)),
          proto::RESULT_ITEM_NOT_HELD);
  if (is_split) {
    return split_stack(transaction, id, quantity, find_temporary_holder(store, id));
  }
  if (restore.has_contents()) remove_unlisted_goods(transaction, id, restore.contents());
  return id;
}

}  // namespace nimbara::game
