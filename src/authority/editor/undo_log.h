// The former state of everything that a transaction has changed in a store.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "objects/object_store.h"

namespace nimbara {

struct TouchedObject {
  ObjectId id{};
  std::optional<Object> before;  // Absent if the object was created or came from a message.
  ObjectIndex index = absent_object_index;  // The index of `before`.
};
struct TouchedMessage {
  MessageId id{};
  std::shared_ptr<const proto::Message> before;  // Null if the message was sent.
};

class UndoLog {
 public:
  explicit UndoLog(ObjectStore& store) : store_(store) {}

  // Call these before the change. Only the first call for an id has an effect.
  void remember_object(ObjectId id);
  void remember_message(MessageId id);
  void include_tick(Tick tick) { highest_tick_ = std::max(highest_tick_, tick); }
  // The root stays in the store until remove_borrowed_roots, and never counts as touched.
  void insert_borrowed_root(Object root);
  void remove_borrowed_roots();
  void roll_back();

  [[nodiscard]] const std::vector<TouchedObject>& get_objects() const { return objects_; }
  [[nodiscard]] const std::vector<TouchedMessage>& get_messages() const { return messages_; }
  [[nodiscard]] Tick get_highest_tick() const { return highest_tick_; }

 private:
  ObjectStore& store_;
  std::vector<TouchedObject> objects_;
  HashSet<ObjectId> touched_ids_;
  std::vector<TouchedMessage> messages_;
  HashSet<MessageId> touched_message_ids_;
  Tick highest_tick_{};
  // By the id of each borrowed root: the lent root, if this store has that too.
  std::map<ObjectId, std::optional<Object>> replaced_roots_;
};

}  // namespace nimbara
