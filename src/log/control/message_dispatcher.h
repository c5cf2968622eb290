// Sends pending messages to the owners of their targets, as fast as those consume them.
#pragma once

#include <array>
#include <map>

#include "log/control/message_recovery.h"
#include "log/pipeline/dormant_waker.h"
#include "log/pipeline/session_table.h"
#include "objects/message_priority.h"

namespace nimbara::shard {

// The work for one record or one poll does not depend on the number of pending messages.
class MessageDispatcher {
 public:
  // Only this prefix of a target's queue is sent, and as many further messages per extend_window.
  static constexpr std::size_t target_window_message_count = 256;
  // Sent to a node between two of its batches. Renewal does not depend on consumption, so handlers
  // that wait for something delay only their own targets.
  static constexpr std::size_t batch_credit_message_count = 1'024;
  static constexpr std::size_t batch_credit_byte_count = std::size_t{1} << 20U;

  MessageDispatcher(const Authority& authority, SessionTable& sessions, DormantWaker& waker,
                    RecordProposer& proposer, TargetLocator& locator)
      : shard_(ShardId{authority.get_metadata().definition->shard()}),
        store_(authority.get_store()),
        sessions_(sessions),
        waker_(waker),
        recovery_(authority, proposer, locator) {}

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // The node can run none of the messages that it has for `target`.
  void extend_window(SessionId session, ObjectId target);
  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Cursor {
    // By priority index, the arrival number of the last message sent.
    std::array<std::uint64_t, message_priority_count> arrival_numbers{};
    std::size_t extension_count = 0;  // The messages beyond the window that may yet be sent.
  };
  // The state of one attachment.
  struct Channel {
    FairQueue ready_targets;
    HashMap<ObjectId, Cursor> cursors;   // By target.
    std::size_t sent_message_count = 0;  // Both since the session's latest batch.
    std::size_t sent_byte_count = 0;

    [[nodiscard]] bool has_credit() const {
      return sent_message_count < batch_credit_message_count &&
             sent_byte_count < batch_credit_byte_count;
    }
  };

  void handle_session_record(Channel& channel, const ApplyResult& result);
  void scan_targets();
  void schedule_target(ObjectId target);
  void schedule_target(ObjectId sender, ObjectId target);
  void send_messages(SessionId session, Channel& channel, ObjectId target);
  // Returns false, and schedules the target again, if the channel has no credit.
  bool send_message(SessionId session, Channel& channel, const MessageTable::QueuedMessage& queued);
  // Returns 0 unless `id` is a live root.
  [[nodiscard]] SessionId get_owner(ObjectId id) const;

  ShardId shard_;
  const ObjectStore& store_;
  const MessageTable& messages_ = store_.get_message_table();
  SessionTable& sessions_;
  DormantWaker& waker_;
  MessageRecovery recovery_;
  std::map<SessionId, Channel> channels_;
  // A new leader, and each attachment, starts a scan of all targets.
  std::optional<ObjectId> next_scanned_id_ = ObjectId{};
};

}  // namespace nimbara::shard
