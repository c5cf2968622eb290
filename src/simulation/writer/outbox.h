// The records of a session that are not saved yet, and what waits for them.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <utility>

#include "log_client/log_link.h"
#include "protocol/codec/observations.h"

namespace nimbara::simulation {

// The id and is_returned: a refused message is delivered again under its id.
using MessageKey = std::pair<MessageId, bool>;

class Outbox {
 public:
  Outbox(LogLink& link, SessionId session) : link_(link), session_(session) {}

  // Holds back all output until the next resume.
  void suspend() { is_attached_ = false; }
  // Resends the records above `saved_sequence`.
  void resume(Sequence saved_sequence);
  void handle_saved(Sequence sequence);
  // Like handle_saved, but keeps the marks of mark_consumed. So it may overtake a repeated Message.
  void raise_saved_sequence(Sequence sequence);
  [[nodiscard]] bool is_attached() const { return is_attached_; }
  // Rises with each resume. The requests that were sent before it may be lost.
  [[nodiscard]] std::uint64_t get_attachment_count() const { return attachment_count_; }
  [[nodiscard]] Sequence get_saved_sequence() const { return saved_sequence_; }
  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }

  // Assigns the session and the next sequence. `consumed_messages` were marked as consumed.
  Sequence send_record(proto::SessionRecord record, std::vector<MessageKey> consumed_messages = {});
  // The next record saves what is added to it.
  [[nodiscard]] const std::shared_ptr<ObservationTracker>& get_observations() const {
    return observations_;
  }
  // Drops the message while suspended.
  void send_request(const proto::ToReplica& message);

  // Queues an input for the leader, which holds it until every earlier handoff is saved.
  void return_input(proto::Input input);
  void flush_returned_inputs();

  // The mark lasts until the record that consumes the message is saved.
  void mark_consumed(const MessageKey& key) { consumed_messages_.insert(key); }
  [[nodiscard]] bool is_consumed(const MessageKey& key) const {
    return consumed_messages_.contains(key);
  }

 private:
  struct UnsavedRecord {
    Sequence sequence{};
    std::string message;
    std::vector<MessageKey> consumed_messages;
  };

  LogLink& link_;
  SessionId session_;
  bool is_attached_ = false;
  std::uint64_t attachment_count_ = 0;
  Sequence last_sequence_{};
  Sequence saved_sequence_{};
  std::deque<UnsavedRecord> unsaved_records_;
  std::shared_ptr<ObservationTracker> observations_ = std::make_shared<ObservationTracker>();
  proto::ToReplica returned_inputs_;
  std::set<MessageKey> consumed_messages_;
};

}  // namespace nimbara::simulation
