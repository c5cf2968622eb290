#include "log/control/message_recovery.h"

#include "authority/apply/message_router.h"
#include "log/districts/stored_commands.h"
#include "protocol/codec/accounts.h"
#include "protocol/game.pb.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_record_message_count = 256;
constexpr int max_listed_account_count = 8;

}  // namespace

void MessageRecovery::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (record.has_recover_messages()) {
    is_record_pending_ = false;
    // Only the exhaustion of the log's ids rejects the record, so a repetition would not help.
    if (result.verdict != proto::VERDICT_ACCEPTED) can_open_account_ = false;
  }
  if ((record.has_recover_messages() || record.has_release_entries()) &&
      std::exchange(has_deferred_commands_, false)) {
    queue_target(user_directory_id);
  }
  for (const MessageId id : result.undeliverable_messages) {
    queue_target(ObjectId{store_.get_messages().at(id)->target()});
  }
}

Instant MessageRecovery::poll() {
  const Instant query_time = locator_.poll();
  if (!is_record_pending_ && !locator_.get_routes().empty()) propose_recovery();
  return query_time;
}

void MessageRecovery::propose_recovery() {
  TargetLocator::Routes& routes = locator_.get_routes();
  proto::Record record;
  proto::RecoverMessages& recovery = *record.mutable_recover_messages();
  for (std::size_t free_count = max_record_message_count; free_count > 0 && !routes.empty();) {
    const auto next = routes.upper_bound(last_target_);
    const auto [target, shard] = next == routes.end() ? *routes.begin() : *next;
    routes.erase(target);
    last_target_ = target;
    if (store_.has_root(target) || !store_.get_message_table().has_target(target)) continue;
    for (const auto& queued : select_messages(target, free_count)) {
      if (needs_new_account(*store_.get_messages().at(queued.id))) {
        if (!can_open_account_) continue;
        recovery.mutable_new_account()->set_kind(proto::KIND_ACCOUNT);
      }
      --free_count;
      recovery.add_messages(to_number(queued.id));
    }
    if (to_number(shard) != authority_.get_metadata().definition->shard()) {
      proto::RecoverMessages::Route& route = *recovery.add_routes();
      route.set_target(to_number(target));
      route.set_shard(to_number(shard));
    }
    if (free_count == 0) queue_target(target);
  }
  is_record_pending_ = !recovery.messages().empty();
  if (is_record_pending_) proposer_.propose(std::move(record));
}

// A command for shard 0 waits until the shard of its character has imported the stored ones.
std::vector<MessageTable::QueuedMessage> MessageRecovery::select_messages(ObjectId target,
                                                                          std::size_t max_count) {
  if (target != user_directory_id)
    return store_.get_message_table().collect_queue(target, max_count);
  auto commands = store_.get_message_table().collect_queue(target);
  const auto get_character = [&](const MessageTable::QueuedMessage& queued) {
    return get_command_target(*store_.get_messages().at(queued.id));
  };
  std::set<ObjectId> characters;
  for (const auto& queued : commands) {
    if (const ObjectId id = get_character(queued); !store_.has_root(id)) characters.insert(id);
  }
  const std::set<ObjectId> deferred = select_stored_command_targets(authority_, characters);
  has_deferred_commands_ = !deferred.empty();
  std::erase_if(commands,
                [&](const auto& queued) { return deferred.contains(get_character(queued)); });
  if (commands.size() > max_count) commands.resize(max_count);
  return commands;
}

// A full account refuses a message, and so becomes its sender. An empty one accepts any message.
bool MessageRecovery::needs_new_account(const proto::Message& message) const {
  const std::vector<ObjectId>& accounts = authority_.get_metadata().recovery_accounts;
  return has_goods(message) && is_undeliverable(authority_.get_state(), message) &&
         (accounts.empty() || !store_.has_root(accounts.back()) ||
          ObjectId{message.sender()} == accounts.back());
}

void describe_recovery_accounts(const Authority& authority, proto::Status& status) {
  const ObjectStore& store = authority.get_store();
  for (const ObjectId id : authority.get_metadata().recovery_accounts) {
    const Object* account = store.find(id);
    const std::size_t item_count = store.get_held_ids(id).size();
    if (account == nullptr || (account->data->balance() == 0 && item_count == 0)) continue;
    proto::Status::RecoveryAccount& description = *status.add_recovery_accounts();
    description.set_id(to_number(id));
    description.set_balance(account->data->balance());
    description.set_item_count(item_count);
    if (status.recovery_accounts_size() == max_listed_account_count) return;
  }
}

}  // namespace nimbara::shard
