// Both ends of the loans of one partition; docs/internals/districts.md has the protocol. Loans,
// locks and pending links are saved, so all that this class holds is an index.
#pragma once

#include <map>

#include "simulation/handoff/handoff_planner.h"

namespace nimbara::simulation {

class LoanSystem {
 public:
  LoanSystem(SessionContext& context, PartitionWriter& writer, InputProcessor& inputs,
             ScriptSystem& scripts)
      : context_(context), writer_(writer), inputs_(inputs), scripts_(scripts) {}

  void lend_group(const PlannedHandoff& planned);
  // Keeps a loan for the next poll, or restores a returned one.
  void receive_loan(const proto::Message& message);
  void handle_recall(const proto::HandoffOrder& order);
  // Returns false unless the target is locked.
  bool defer_message(const proto::Message& message);
  [[nodiscard]] std::vector<proto::Message> take_deferred_messages(ObjectId target);
  // Returns the roots that may have become unlocked since the last call.
  [[nodiscard]] std::vector<ObjectId> take_unlocked_roots() {
    return std::exchange(unlocked_ids_, {});
  }

  // Call it before the handoff of a root.
  void return_loans(ObjectId borrower);
  void release_root(ObjectId id);

  // Call it after the waiting actions and handlers have run. Returns the loans that none of them
  // keeps, completes pending links, and sends what another shard waits for.
  void poll();
  [[nodiscard]] Instant get_poll_time() const;

 private:
  [[nodiscard]] std::vector<PartyPin*> collect_pins();
  void restore_group(const proto::Message& message);
  void return_loan(MessageId id);
  void return_unpinned_loans();
  void complete_links(ObjectId id, bool is_request_due);

  SessionContext& context_;
  PartitionWriter& writer_;
  InputProcessor& inputs_;
  ScriptSystem& scripts_;
  LoanTable& loans_ = writer_.get_loans();
  HashMap<ObjectId, std::vector<proto::Message>> deferred_messages_;  // By target.
  std::vector<ObjectId> unlocked_ids_;
  // By the root with a pending link, and the other root.
  std::map<ObjectId, std::map<ObjectId, TargetRequester::Request>> link_requests_;
  Instant link_check_time_;
  bool needs_flush_ = false;
};

}  // namespace nimbara::simulation
