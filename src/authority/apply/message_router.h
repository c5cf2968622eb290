// Routes pending messages to their targets, to other shards, back to their senders, or to a
// recovery account.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

// Returns whether `root` is locked for the loan of `message`, whose Loan.lent_roots has `lent`.
[[nodiscard]] bool is_locked_for_loan(const proto::ObjectData& root, const proto::ObjectData& lent,
                                      const proto::Message& message);

class MessageRouter : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void commit_messages(const StoreEditor& editor);
  void forward_messages_of_departures();
  // Announces, forwards or returns a message of the store. `target_shard` replaces the next hop.
  void route_message(MessageId id, std::optional<ShardId> target_shard = std::nullopt);
  // For a message that this record has sent, returned or redirected.
  void route_new_message(MessageId id);
  void recover_messages(const proto::RecoverMessages& recovery);

 private:
  void remove_message(const proto::Message& message);
  void open_recovery_account(const proto::ObjectData& data);
};

// For a message whose target is not a root of this shard. Returns whether it can be neither
// forwarded nor returned.
[[nodiscard]] bool is_undeliverable(const AuthorityState& state, const proto::Message& message);

}  // namespace nimbara
