// Routes pending messages to their targets, to other shards, back to their senders, or to a
// recovery account.
#include <algorithm>
#include <set>

#include "authority/authority.h"
#include "protocol/districts.h"

namespace nimbara {
namespace {

void insert_queue(const ObjectStore& store, ObjectId target, std::set<MessageId>& ids) {
  for (const auto& queued : store.get_message_table().collect_queue(target)) ids.insert(queued.id);
}

std::set<MessageId> collect_messages_of_departures(const ObjectStore& store,
                                                   const ApplyResult& result) {
  std::set<MessageId> ids;
  for (const proto::Tombstone& departure : result.departures) {
    insert_queue(store, ObjectId{departure.object()}, ids);
  }
  return ids;
}

// A loan locks its lender, so it avoids the detour through the shards that the target was once in.
std::optional<ShardId> find_next_shard(const Authority& authority, const proto::Message& message) {
  const proto::WorldDefinition& definition = *authority.get_metadata().definition;
  const proto::Loan& loan = message.loan();
  if (loan.has_next_shard() && loan.next_shard() != definition.shard() &&
      loan.next_shard() < get_shard_count(definition)) {
    return ShardId{loan.next_shard()};
  }
  return authority.locate_object(ObjectId{message.target()}).shard;
}

}  // namespace

void Authority::insert_message(const proto::Message& message) {
  store_.put_message(std::make_shared<const proto::Message>(message));
  for (const proto::Object& item : message.items()) {
    index_key(item.data().unique_key(), ObjectId{item.id()});
  }
}

// Routes the sent and refused messages, and those whose target is deleted or sealed.
void Authority::commit_messages(const StoreEditor& editor, ApplyResult& result) {
  std::set<MessageId> ids = collect_messages_of_departures(store_, result);
  for (const StoreEditor::TouchedMessage& touched : editor.get_touched_messages()) {
    if (store_.get_messages().contains(touched.id)) ids.insert(touched.id);
  }
  for (const StoreEditor::TouchedObject& touched : editor.get_touched_objects()) {
    if (touched.before && touched.before->is_root() && !store_.contains(touched.id)) {
      insert_queue(store_, touched.id, ids);
    }
  }
  for (const MessageId id : ids) route_message(id, result);
}

void Authority::forward_messages_of_departures(ApplyResult& result) {
  for (const MessageId id : collect_messages_of_departures(store_, result))
    route_message(id, result);
}

void Authority::route_message(MessageId id, ApplyResult& result) {
  const std::shared_ptr<const proto::Message> message = store_.get_messages().at(id);
  const ObjectId target{message->target()};
  if (store_.has_root(target)) {
    result.deliverable_messages.push_back(id);
  } else if (const auto shard = find_next_shard(*this, *message);
             shard && !store_.contains(target)) {
    proto::ForwardedMessage forwarded;
    *forwarded.mutable_message() = *message;
    if (message->has_loan()) forwarded.mutable_message()->mutable_loan()->clear_next_shard();
    for (const proto::Object& item : message->items()) export_key(ObjectId{item.id()});
    store_.erase_message(id);
    append_to_outbox(*shard, std::move(forwarded), result);
  } else if (message->is_returned()) {
    result.undeliverable_messages.push_back(id);
  } else {
    store_.put_message(make_returned_message(*message));
    route_message(id, result);
  }
}

void Authority::recover_messages(const proto::RecoverMessages& recovery, ApplyResult& result) {
  if (recovery.has_new_account()) open_recovery_account(recovery.new_account(), result);
  const std::vector<ObjectId>& accounts = metadata_.recovery_accounts;
  for (const std::uint64_t number : recovery.messages()) {
    const MessageId id{number};
    const auto entry = store_.get_messages().find(id);
    if (entry == store_.get_messages().end() ||
        store_.has_root(ObjectId{entry->second->target()})) {
      continue;
    }
    if (!has_goods(*entry->second)) {
      store_.erase_message(id);
      continue;
    }
    auto recovered = std::make_shared<proto::Message>(*entry->second);
    recovered->set_target(accounts.empty() ? 0 : to_number(accounts.back()));
    recovered->set_is_recovered(true);
    store_.put_message(std::move(recovered));
    route_message(id, result);
  }
}

void Authority::open_recovery_account(const proto::ObjectData& data, ApplyResult& result) {
  if (metadata_.last_counter == max_object_counter) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "all {} ids of the log are used",
                    max_object_counter);
  }
  auto account_data = std::make_shared<proto::ObjectData>();
  account_data->set_kind(data.kind());
  account_data->set_public_state(data.public_state());
  const ObjectId id =
      make_object_id(ShardId{metadata_.definition->shard()}, {}, ++metadata_.last_counter);
  store_.put({.id = id, .epoch = Epoch{1}, .data = std::move(account_data)});
  metadata_.recovery_accounts.push_back(id);
  result.changes.push_back({.id = id});
}

}  // namespace nimbara
