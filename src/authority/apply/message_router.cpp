#include "authority/apply/message_router.h"

#include <algorithm>
#include <set>

#include "authority/apply/key_registrar.h"
#include "authority/apply/outbox_writer.h"
#include "authority/apply/user_applier.h"
#include "authority/editor/message_operations.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

constexpr std::size_t max_rerouted_message_count = 1'024;

// Adds to `ids` the messages for the roots that the record has deleted or sealed. If they are too
// many, it removes them from `ids` instead, and leaves them to RecoverMessages records. It can't
// choose a part, because the order of a queue differs between replicas.
void select_messages_of_removed_roots(const AuthorityState& state, std::set<ObjectId> deleted_roots,
                                      std::set<MessageId>& ids, ApplyResult& result) {
  std::set<ObjectId> roots = std::move(deleted_roots);
  for (const proto::Tombstone& departure : result.departures)
    roots.insert(ObjectId{departure.object()});
  const MessageTable& table = state.store.get_message_table();
  const std::size_t excessive_count = Rules{state.metadata.rules_version}.limits_rerouted_messages
                                          ? max_rerouted_message_count + 1
                                          : SIZE_MAX;
  std::vector<MessageId> queued_ids;
  for (const ObjectId root : roots) {
    for (const auto& queued : table.collect_queue(root, excessive_count - queued_ids.size())) {
      queued_ids.push_back(queued.id);
    }
  }
  if (queued_ids.size() < excessive_count) return ids.insert(queued_ids.begin(), queued_ids.end());
  std::erase_if(ids, [&](MessageId id) {
    return roots.contains(ObjectId{table.get_messages().at(id)->target()});
  });
  for (const ObjectId root : roots) {
    // The leader finds the others in the same queue.
    for (const auto& first : table.collect_queue(root, /*max_count=*/1)) {
      result.undeliverable_messages.push_back(first.id);
    }
  }
}

bool is_other_shard(const proto::WorldDefinition& definition, std::uint32_t shard) {
  return shard != definition.shard() && shard < get_shard_count(definition);
}

// A loan locks its lender, so it takes the direct route, and does not follow a borrower that has
// left or is deleted.
std::optional<ShardId> find_next_shard(const AuthorityState& state, const proto::Message& message) {
  if (state.store.contains(ObjectId{message.target()})) return std::nullopt;
  const proto::Loan& loan = message.loan();
  if (loan.has_next_shard() && is_other_shard(*state.metadata.definition, loan.next_shard()))
    return ShardId{loan.next_shard()};
  if (message.has_loan() && !message.is_returned() &&
      Rules{state.metadata.rules_version}.routes_without_tombstones)
    return std::nullopt;
  return state.locate_object(ObjectId{message.target()}).shard;
}

// Returns whether the roots of a returned loan are still locked for it. After a forced recovery
// of rules version 4, the lender's shard may lack the lend, or the borrower's may return the loan
// again.
bool is_loan_awaited(const ObjectStore& store, const proto::Message& message) {
  const auto is_locked = [&](const proto::Object& lent) {
    const Object* root = store.find(ObjectId{lent.id()});
    return root != nullptr && is_locked_for_loan(*root->data, lent.data(), message);
  };
  const auto is_other_return = [&](const MessageTable::QueuedMessage& queued) {
    const proto::Message& other = *store.get_messages().at(queued.id);
    return other.id() != message.id() && other.has_loan() && other.is_returned();
  };
  constexpr std::size_t max_checked_message_count = 16;  // Loans are the first of a queue.
  return std::ranges::all_of(message.loan().lent_roots(), is_locked) &&
         std::ranges::none_of(store.get_message_table().collect_queue(ObjectId{message.target()},
                                                                      max_checked_message_count),
                              is_other_return);
}

}  // namespace

bool is_locked_for_loan(const proto::ObjectData& root, const proto::ObjectData& lent,
                        const proto::Message& message) {
  return root.borrower() == (message.is_returned() ? message.sender() : message.target()) &&
         root.balance() == lent.balance() && root.public_state() == lent.public_state() &&
         root.controller_state() == lent.controller_state() &&
         std::ranges::equal(root.links(), lent.links());
}

bool is_undeliverable(const AuthorityState& state, const proto::Message& message) {
  return message.is_returned() && !find_next_shard(state, message);
}

// Routes the sent and refused messages, and those whose target is deleted or sealed.
void MessageRouter::commit_messages(const StoreEditor& editor) {
  std::set<MessageId> ids;
  std::set<ObjectId> deleted_roots;
  for (const TouchedMessage& touched : editor.get_touched_messages()) {
    if (store_.get_messages().contains(touched.id)) ids.insert(touched.id);
  }
  for (const TouchedObject& touched : editor.get_touched_objects()) {
    if (touched.before && touched.before->is_root() && !store_.contains(touched.id)) {
      deleted_roots.insert(touched.id);
    }
  }
  select_messages_of_removed_roots(state_, std::move(deleted_roots), ids, result_);
  HashSet<std::uint64_t> sealed_roots;
  for (const proto::Tombstone& departure : result_.departures)
    sealed_roots.insert(departure.object());
  for (const MessageId id : ids) {
    const bool follows_target = sealed_roots.contains(store_.get_messages().at(id)->target());
    follows_target ? route_message(id) : route_new_message(id);
  }
}

void MessageRouter::forward_messages_of_departures() {
  std::set<MessageId> ids;
  select_messages_of_removed_roots(state_, {}, ids, result_);
  for (const MessageId id : ids) route_message(id);
}

// An outbox entry can't be taken back, and the tombstones may lead through a shard that is down. So
// the message stays pending until the leader has located its target.
void MessageRouter::route_new_message(MessageId id) {
  const proto::Message& message = *store_.get_messages().at(id);
  if (!Rules{metadata_.rules_version}.routes_without_tombstones ||
      (message.has_loan() && !message.is_returned()) || !find_next_shard(state_, message))
    return route_message(id);
  result_.undeliverable_messages.push_back(id);
}

void MessageRouter::route_message(MessageId id, std::optional<ShardId> target_shard) {
  const std::shared_ptr<const proto::Message> message = store_.get_messages().at(id);
  const ObjectId target{message->target()};
  if (store_.has_root(target)) {
    if (Rules{metadata_.rules_version}.drops_unawaited_loans && message->has_loan() &&
        message->is_returned() && !is_loan_awaited(store_, *message)) {
      return remove_message(*message);
    }
    result_.deliverable_messages.push_back(id);
  } else if (awaits_user_directory(metadata_, *message)) {
    result_.deliverable_messages.push_back(id);
  } else if (const auto shard = find_next_shard(state_, *message)) {
    proto::ForwardedMessage forwarded;
    *forwarded.mutable_message() = *message;
    if (message->has_loan()) forwarded.mutable_message()->mutable_loan()->clear_next_shard();
    remove_message(*message);
    OutboxWriter(state_, result_)
        .append_to_outbox(target_shard.value_or(*shard), std::move(forwarded));
  } else if (message->is_returned()) {
    result_.undeliverable_messages.push_back(id);
  } else {
    store_.put_message(make_returned_message(*message));
    route_new_message(id);
  }
}

void MessageRouter::remove_message(const proto::Message& message) {
  for (const proto::Object& item : message.items()) {
    const ObjectId id{item.id()};
    if (!store_.contains(id)) KeyRegistrar(state_, result_).export_key(id);
  }
  store_.erase_message(MessageId{message.id()});
}

void MessageRouter::recover_messages(const proto::RecoverMessages& recovery) {
  if (recovery.has_new_account()) open_recovery_account(recovery.new_account());
  const std::vector<ObjectId>& accounts = metadata_.recovery_accounts;
  HashMap<std::uint64_t, std::optional<ShardId>> target_shards;
  for (const proto::RecoverMessages::Route& route : recovery.routes()) {
    if (is_other_shard(*metadata_.definition, route.shard()))
      target_shards[route.target()] = ShardId{route.shard()};
  }
  for (const std::uint64_t number : recovery.messages()) {
    const MessageId id{number};
    const auto entry = store_.get_messages().find(id);
    if (entry == store_.get_messages().end() ||
        store_.has_root(ObjectId{entry->second->target()})) {
      continue;
    }
    if (!is_undeliverable(state_, *entry->second)) {
      route_message(id, target_shards[entry->second->target()]);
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
    route_message(id);
  }
}

void MessageRouter::open_recovery_account(const proto::ObjectData& data) {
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
  result_.changes.push_back({.id = id});
}

}  // namespace nimbara
