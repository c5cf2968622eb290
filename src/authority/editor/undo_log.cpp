#include "authority/editor/undo_log.h"

#include <algorithm>
#include <utility>

namespace nimbara {

void UndoLog::remember_object(ObjectId id) {
  if (replaced_roots_.contains(id) || !touched_ids_.insert(id).second) return;
  objects_.push_back({.id = id});
  if (const Object* object = store_.find(id)) {
    objects_.back().before = *object;
    objects_.back().index = store_.find_index(id);
    highest_tick_ = std::max(highest_tick_, object->tick);
  }
}

void UndoLog::remember_message(MessageId id) {
  if (!touched_message_ids_.insert(id).second) return;
  const auto entry = store_.get_messages().find(id);
  messages_.push_back({id, entry == store_.get_messages().end() ? nullptr : entry->second});
}

void UndoLog::remove_borrowed_roots() {
  for (auto& [id, lent_root] : replaced_roots_) {
    if (lent_root) {
      store_.put(std::move(*lent_root));
    } else {
      store_.erase(id);
    }
  }
  replaced_roots_.clear();
}

void UndoLog::roll_back() {
  remove_borrowed_roots();
  for (const TouchedObject& touched : objects_) {
    if (!touched.before) store_.erase(touched.id);
  }
  // A node keeps state by the index of a root, so roots are restored before items take any index.
  for (TouchedObject& touched : objects_) {
    if (touched.before && touched.before->is_root())
      store_.restore_object(*std::exchange(touched.before, {}), touched.index);
  }
  for (TouchedObject& touched : objects_) {
    if (touched.before) store_.put(std::move(*touched.before));
  }
  for (TouchedMessage& touched : messages_) {
    if (touched.before) {
      store_.put_message(std::move(touched.before));
    } else {
      store_.erase_message(touched.id);
    }
  }
  objects_.clear();
  touched_ids_.clear();
  messages_.clear();
  touched_message_ids_.clear();
}

void UndoLog::insert_borrowed_root(Object root) {
  const Object* lent_root = store_.find(root.id);
  replaced_roots_.try_emplace(root.id,
                              lent_root != nullptr ? std::optional(*lent_root) : std::nullopt);
  store_.put(std::move(root));
}

}  // namespace nimbara
