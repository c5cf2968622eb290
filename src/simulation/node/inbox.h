// The leader's messages that a session has received and not handled yet.
#pragma once

#include <deque>
#include <functional>

#include "core/process.h"
#include "protocol/peer.pb.h"

namespace nimbara::simulation {

// Handles messages in the order of their arrival, for a bounded time per poll. The partitions
// therefore step, and save their work, during a backlog of any length.
class Inbox {
 public:
  using MessageHandler = std::function<void(proto::FromReplica&)>;
  using InputHandler = std::function<void(proto::Input&)>;

  // The elements of an Inputs go to `handle_input`, and other messages to `handle_message`.
  Inbox(Environment& environment, MessageHandler handle_message, InputHandler handle_input)
      : environment_(environment),
        handle_message_(std::move(handle_message)),
        handle_input_(std::move(handle_input)) {}

  // Takes the contents of `message`. Without a backlog, it is handled before the call returns.
  void receive_message(proto::FromReplica& message);
  // Renews the time budget, and spends it on the backlog.
  void poll();
  [[nodiscard]] bool has_backlog() const { return !inputs_.empty() || !messages_.empty(); }
  void discard_backlog();

 private:
  struct QueuedMessage {
    proto::FromReplica message;
    std::size_t byte_count = 0;
  };

  void dispatch_message(proto::FromReplica& message);
  void dispatch_input(proto::Input& input);
  void dispatch_oldest_entry();

  Environment& environment_;
  MessageHandler handle_message_;
  InputHandler handle_input_;
  Duration spent_time_{};            // Since the start of the latest poll.
  std::deque<proto::Input> inputs_;  // The rest of an Inputs; they precede messages_.
  std::deque<QueuedMessage> messages_;
  std::size_t byte_count_ = 0;  // The size of messages_.
};

}  // namespace nimbara::simulation
