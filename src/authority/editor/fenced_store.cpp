#include "authority/editor/fenced_store.h"

#include "authority/editor/object_checks.h"
#include "core/limits.h"
#include "core/planted_bugs.h"
#include "protocol/codec/conversions.h"

namespace nimbara {
namespace {

std::size_t count_holders(const ObjectStore& store, ObjectId id) {
  std::size_t count = 0;
  for (const Object* object = &store.get(id); !object->is_root(); ++count) {
    object = &store.get(object->holder);
  }
  return count;
}

}  // namespace

Object& FencedStore::touch_object(ObjectId id) {
  Object& object = touch_possibly_lent_object(id);
  check_not_lent(store_.get_root(object));
  return object;
}

Object& FencedStore::touch_possibly_lent_object(ObjectId id) {
  Object* object = store_.find(id);
  if (object == nullptr) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not exist", to_number(id));
  }
  const Object& root = store_.get_root(*object);
  if ((root.session != writer_.session || root.partition != writer_.partition) &&
      !is_bug_planted("no_fencing")) {
    throw_rejection(proto::VERDICT_STALE_EPOCH, "object {} is granted to session {}, partition {}",
                    to_number(root.id), to_number(root.session), to_number(root.partition));
  }
  undo_log_.remember_object(root.id);
  undo_log_.remember_object(id);
  return *object;
}

proto::ObjectData& FencedStore::edit_data(ObjectId id) {
  Object& object = touch_object(id);
  auto data = std::make_shared<proto::ObjectData>(*object.data);
  object.data = data;
  return *data;
}

void FencedStore::claim_id(std::uint64_t id) {
  const std::uint32_t counter = get_object_counter(ObjectId{id});
  if (ObjectId{id} != make_object_id(writer_.shard, writer_.session, counter) ||
      counter <= writer_.last_counter) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "id {} is not from session {} with a counter above {}", id,
                    to_number(writer_.session), writer_.last_counter);
  }
  writer_.last_counter = counter;
}

void FencedStore::check_containment(ObjectId id, bool is_exchange) const {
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

void FencedStore::pack_contents(ObjectId holder, proto::Message& message) {
  for (const ObjectId id : store_.collect_contents(holder)) {
    undo_log_.remember_object(id);
    *message.add_items() = to_proto(store_.get(id));
    store_.erase(id);
  }
}

void FencedStore::unpack_contents(const proto::Message& message) {
  for (const proto::Object& item : message.items()) {
    undo_log_.include_tick(Tick{item.tick()});
    undo_log_.remember_object(ObjectId{item.id()});
    store_.put(from_proto(item));
  }
}

}  // namespace nimbara
