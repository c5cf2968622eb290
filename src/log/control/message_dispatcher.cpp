#include "log/control/message_dispatcher.h"

#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr int scanned_target_count_per_poll = 2'048;

}  // namespace

void MessageDispatcher::handle_applied(const proto::Record& record, const ApplyResult& result) {
  recovery_.handle_applied(record, result);
  const auto channel = channels_.find(SessionId{record.session_record().session()});
  if (channel != channels_.end()) handle_session_record(channel->second, result);
  for (const MessageId id : result.deliverable_messages) {
    const auto entry = store_.get_messages().find(id);
    if (entry == store_.get_messages().end()) continue;  // The same record has sealed its target.
    schedule_target(ObjectId{entry->second->sender()}, ObjectId{entry->second->target()});
  }
  for (const ObjectId id : result.granted_roots) schedule_target(id);
  for (const proto::Tombstone& departure : result.departures) {
    waker_.release_target(ObjectId{departure.object()});
  }
}

void MessageDispatcher::extend_window(SessionId session, ObjectId target) {
  const auto channel = channels_.find(session);
  if (channel == channels_.end() || !channel->second.cursors.contains(target)) return;
  channel->second.cursors.at(target).extension_count = target_window_message_count;
  schedule_target(target);
}

Instant MessageDispatcher::poll(Instant now) {
  for (const SessionId session : sessions_.take_new_attachments()) {
    channels_[session] = {};
    next_scanned_id_ = ObjectId{};
  }
  std::erase_if(channels_, [&](const auto& entry) { return !sessions_.is_attached(entry.first); });
  scan_targets();
  for (auto& [session, channel] : channels_) {
    // A node drops a message whose target it has not adopted.
    if (sessions_.has_unsent_grants(session)) continue;
    while (channel.has_credit() && !channel.ready_targets.is_empty()) {
      send_messages(session, channel, channel.ready_targets.pop_target());
    }
  }
  return std::min({recovery_.poll(), waker_.poll(now),
                   next_scanned_id_ ? now + chunk_interval : Instant::max()});
}

void MessageDispatcher::handle_session_record(Channel& channel, const ApplyResult& result) {
  channel.sent_message_count = channel.sent_byte_count = 0;
  if (channel.cursors.empty()) return;
  for (const ObjectId id : result.granted_roots) channel.cursors.erase(id);
  // Consuming a message, like a deletion or a seal, is a change of its target.
  for (const ApplyResult::Change& change : result.changes) {
    if (change.is_movement_only || !channel.cursors.contains(change.id)) continue;
    if (store_.contains(change.id) && messages_.has_target(change.id)) {
      schedule_target(change.id);
    } else {
      channel.cursors.erase(change.id);
      waker_.release_target(change.id);
    }
  }
}

void MessageDispatcher::scan_targets() {
  for (int count = 0; count < scanned_target_count_per_poll && next_scanned_id_; ++count) {
    const std::optional<ObjectId> target = messages_.find_next_target(*next_scanned_id_);
    next_scanned_id_.reset();
    if (!target) return;
    schedule_target(*target);
    if (*target != ObjectId{UINT64_MAX}) next_scanned_id_ = get_successor(*target);
  }
}

// Does nothing for an object without messages.
void MessageDispatcher::schedule_target(ObjectId target) {
  for (const auto& first : messages_.collect_queue(target, /*max_count=*/1)) {
    schedule_target(first.charge.sender, target);
  }
}

void MessageDispatcher::schedule_target(ObjectId sender, ObjectId target) {
  // The UserDirectory reads them.
  if (target == user_directory_id && shard_ == directory_shard) return;
  if (!store_.has_root(target)) return recovery_.queue_target(target);
  const SessionId owner = get_owner(target);
  if (owner == SessionId{}) return waker_.queue_target(sender, target);
  const auto channel = channels_.find(owner);
  if (channel != channels_.end()) channel->second.ready_targets.push_target(sender, target);
}

void MessageDispatcher::send_messages(SessionId session, Channel& channel, ObjectId target) {
  if (get_owner(target) != session) return;
  for (const auto& queued : messages_.collect_queue(target, target_window_message_count)) {
    if (!send_message(session, channel, queued)) return;
  }
  const auto entry = channel.cursors.find(target);
  if (entry == channel.cursors.end()) return;
  Cursor& cursor = entry->second;
  for (std::size_t index = 0; index < message_priority_count; ++index) {
    for (; cursor.extension_count > 0; --cursor.extension_count) {
      const auto* queued =
          messages_.find_next_message(target, index, cursor.arrival_numbers[index]);
      if (queued == nullptr) break;
      if (!send_message(session, channel, *queued)) return;
    }
  }
}

bool MessageDispatcher::send_message(SessionId session, Channel& channel,
                                     const MessageTable::QueuedMessage& queued) {
  const proto::Message& message = *store_.get_messages().at(queued.id);
  const ObjectId target{message.target()};
  std::uint64_t& sent_number =
      channel.cursors[target].arrival_numbers[get_priority_index(message, queued.is_urgent)];
  if (queued.arrival_number <= sent_number) return true;
  if (!channel.has_credit()) {
    channel.ready_targets.push_target(queued.charge.sender, target);
    return false;
  }
  sent_number = queued.arrival_number;
  ++channel.sent_message_count;
  channel.sent_byte_count += queued.charge.byte_count;
  proto::FromReplica envelope;
  *envelope.mutable_message() = message;
  sessions_.send(session, envelope);
  return true;
}

SessionId MessageDispatcher::get_owner(ObjectId id) const {
  // A lookup would unpack a dormant group.
  const Object* object = store_.get_dormant_table().contains(id) ? nullptr : store_.find(id);
  return object == nullptr ? SessionId{} : object->session;
}

}  // namespace nimbara::shard
