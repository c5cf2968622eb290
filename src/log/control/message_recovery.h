// Proposes the records that forward messages to other shards, that reroute the long queues of
// deleted roots, and that move undeliverable messages to a recovery account.
#pragma once

#include "log/districts/target_locator.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

class MessageRecovery {
 public:
  MessageRecovery(const Authority& authority, RecordProposer& proposer, TargetLocator& locator)
      : authority_(authority), proposer_(proposer), locator_(locator) {}

  // `target` is not a root of this shard, and has pending messages.
  void queue_target(ObjectId target) { locator_.start_lookup(target); }
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // Keeps one record in flight while a target has a route.
  [[nodiscard]] Instant poll();

 private:
  void propose_recovery();
  [[nodiscard]] std::vector<MessageTable::QueuedMessage> select_messages(ObjectId target,
                                                                         std::size_t max_count);
  [[nodiscard]] bool needs_new_account(const proto::Message& message) const;

  const Authority& authority_;
  const ObjectStore& store_ = authority_.get_store();
  RecordProposer& proposer_;
  TargetLocator& locator_;
  ObjectId last_target_{};  // Targets take turns.
  bool can_open_account_ = true;
  bool is_record_pending_ = false;
  bool has_deferred_commands_ = false;
};

// Sets status.recovery_accounts.
void describe_recovery_accounts(const Authority& authority, proto::Status& status);

}  // namespace nimbara::shard
