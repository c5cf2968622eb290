// Proposes the records that reroute the long queues of deleted or sealed roots, and that move
// undeliverable messages to a recovery account.
#pragma once

#include <set>

#include "authority/authority.h"
#include "log/leader/record_proposer.h"

namespace nimbara::shard {

class MessageRecovery {
 public:
  MessageRecovery(const Authority& authority, RecordProposer& proposer)
      : authority_(authority), proposer_(proposer) {}

  // `target` is not a root of this shard, and has pending messages.
  void queue_target(ObjectId target) { missing_targets_.insert(target); }
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // Keeps one record in flight while a message is undeliverable.
  void propose_recovery();

 private:
  [[nodiscard]] bool needs_new_account(const proto::Message& message) const;

  const Authority& authority_;
  const ObjectStore& store_ = authority_.get_store();
  RecordProposer& proposer_;
  std::set<ObjectId> missing_targets_;
  bool is_record_pending_ = false;
};

// Sets status.recovery_accounts.
void describe_recovery_accounts(const Authority& authority, proto::Status& status);

}  // namespace nimbara::shard
