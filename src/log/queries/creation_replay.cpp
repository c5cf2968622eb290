#include "log/queries/creation_replay.h"

#include "index/query_pages.h"
#include "index/saved_fields.h"

namespace nimbara::shard {
namespace {

void apply_update(const proto::Operation::Update& update, proto::Object& object) {
  proto::ObjectData& data = *object.mutable_data();
  if (update.has_pose()) *object.mutable_pose() = update.pose();
  if (update.has_state_version()) data.set_state_version(update.state_version());
  if (update.has_public_state()) data.set_public_state(update.public_state());
  if (update.has_controller_state()) data.set_controller_state(update.controller_state());
  if (update.has_server_state()) data.set_server_state(update.server_state());
}

}  // namespace

void CreationReplay::add_object(proto::Object object, CreationNames names) {
  const ObjectId id{object.id()};
  pending_objects_[id] = {std::move(object), std::move(names)};
}

void CreationReplay::add_related_object(proto::Object object) {
  const ObjectId id{object.id()};
  related_ids_[id] = false;
  finished_objects_[id] = std::move(object);
}

void CreationReplay::remove_object(ObjectId id) {
  pending_objects_.erase(id);
  finished_objects_.erase(id);
}

void CreationReplay::apply_record(const proto::Record& record, const ObjectStore& store) {
  if (pending_objects_.empty()) return;
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    const bool is_creation = pending_objects_.contains(ObjectId{transaction.actor()});
    for (const proto::Operation& operation : transaction.operations())
      apply_operation(operation, is_creation);
    const auto actor = pending_objects_.find(ObjectId{transaction.actor()});
    if (actor == pending_objects_.end() ||
        !read_is_initialized(actor->second.object.data(), actor->second.names))
      continue;
    // The later calls of a page may change it too.
    if (!related_ids_.empty()) related_ids_[actor->first] = false;
    finished_objects_[actor->first] = std::move(actor->second.object);
    pending_objects_.erase(actor);
  }
  std::erase_if(pending_objects_, [&](const auto& entry) { return !store.contains(entry.first); });
}

void CreationReplay::apply_operation(const proto::Operation& operation, bool is_creation) {
  const auto add_balance = [&](std::uint64_t id, std::int64_t amount) {
    if (proto::Object* copy = find_copy(id, is_creation))
      copy->mutable_data()->set_balance(copy->data().balance() + amount);
  };
  if (operation.has_delete_object()) {
    const ObjectId id{operation.delete_object().object()};
    if (find_copy(to_number(id), is_creation) == nullptr) return;
    pending_objects_.erase(id);
    finished_objects_[id].reset();
  } else if (operation.has_update()) {
    const auto related = related_ids_.find(ObjectId{operation.update().object()});
    if (related != related_ids_.end()) {
      // An update replaces whole sections, which would then have the other transaction too.
      if (is_creation && related->second) finished_objects_.erase(related->first);
      related->second |= !is_creation;
    }
    if (proto::Object* copy = find_copy(operation.update().object(), is_creation))
      apply_update(operation.update(), *copy);
  } else if (operation.has_transfer()) {
    add_balance(operation.transfer().source(), -operation.transfer().balance());
    add_balance(operation.transfer().destination(), operation.transfer().balance());
  } else if (operation.has_mint()) {
    add_balance(operation.mint().object(), operation.mint().balance());
  }
}

proto::Object* CreationReplay::find_copy(std::uint64_t id, bool is_creation) {
  if (const auto pending = pending_objects_.find(ObjectId{id}); pending != pending_objects_.end())
    return &pending->second.object;
  const auto finished = finished_objects_.find(ObjectId{id});
  if (!is_creation || finished == finished_objects_.end() || !related_ids_.contains(ObjectId{id}))
    return nullptr;
  std::optional<proto::Object>& copy = finished->second;
  return copy ? &*copy : nullptr;
}

CreationReplay::Status CreationReplay::get_status(ObjectId id) const {
  if (pending_objects_.contains(id)) return Status::pending;
  return finished_objects_.contains(id) ? Status::finished : Status::unknown;
}

std::optional<proto::IndexEntry> CreationReplay::make_entry(const proto::IndexQuery& query,
                                                            ObjectId id) const {
  const auto entry = finished_objects_.find(id);
  if (entry == finished_objects_.end()) return std::nullopt;
  const std::optional<proto::Object>& copy = entry->second;
  if (!copy) return std::nullopt;
  const Object object = from_proto(*copy);
  std::optional<std::string> key = make_query_key(query, object);
  if (!key || !is_in_range(query, *key)) return std::nullopt;
  return make_index_entry(query, std::move(*key), object);
}

}  // namespace nimbara::shard
