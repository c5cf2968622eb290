// Routes pending messages to their targets, to other shards, or back to their senders.
#include <algorithm>
#include <set>

#include "authority/authority.h"

namespace nimbara {

void Authority::insert_message(const proto::Message& message) {
  store_.put_message(std::make_shared<const proto::Message>(message));
  for (const proto::Object& item : message.items()) {
    index_key(item.data().unique_key(), ObjectId{item.id()});
  }
}

// Routes the sent and refused messages, and those whose target is gone.
void Authority::commit_messages(const StoreEditor& editor, ApplyResult& result) {
  const auto is_reachable = [&](const proto::Message& message) {
    const Object* target = store_.find(ObjectId{message.target()});
    return target != nullptr && target->is_root();
  };
  std::set<MessageId> candidate_ids;
  for (const StoreEditor::TouchedMessage& touched : editor.get_touched_messages()) {
    if (store_.get_messages().contains(touched.id)) candidate_ids.insert(touched.id);
  }
  if (std::ranges::any_of(editor.get_touched_objects(), [&](const auto& touched) {
        return touched.before && touched.before->is_root() && store_.find(touched.id) == nullptr;
      })) {
    for (const auto& [id, message] : store_.get_messages()) {
      if (!is_reachable(*message)) candidate_ids.insert(id);
    }
  }
  for (const MessageId id : candidate_ids) route_message(id, result);
}

void Authority::forward_messages_of_departures(ApplyResult& result) {
  if (result.departures.empty() || store_.get_messages().empty()) return;
  HashSet<std::uint64_t> departed_ids;
  for (const proto::Tombstone& departure : result.departures) {
    departed_ids.insert(departure.object());
  }
  std::vector<MessageId> message_ids;
  for (const auto& [id, message] : store_.get_messages()) {
    if (departed_ids.contains(message->target())) message_ids.push_back(id);
  }
  for (const MessageId id : message_ids) route_message(id, result);
}

// A returned message whose sender is gone as well stays in the log, so that its contents are never
// destroyed.
void Authority::route_message(MessageId id, ApplyResult& result) {
  const std::shared_ptr<const proto::Message> message = store_.get_messages().at(id);
  const ObjectId target_id{message->target()};
  const Object* target = store_.find(target_id);
  if (target != nullptr && target->is_root()) {
    result.deliverable_messages.push_back(id);
  } else if (const auto shard = locate_object(target_id).shard; target == nullptr && shard) {
    proto::ForwardedMessage forwarded;
    *forwarded.mutable_message() = *message;
    for (const proto::Object& item : message->items()) export_key(ObjectId{item.id()});
    store_.erase_message(id);
    append_to_outbox(*shard, std::move(forwarded), result);
  } else if (!message->is_returned()) {
    store_.put_message(make_returned_message(*message));
    route_message(id, result);
  }
}

}  // namespace nimbara
