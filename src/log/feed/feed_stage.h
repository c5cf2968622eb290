// The stage that routes, encodes and writes the feed. It reads no connection and no Authority.
#pragma once

#include "log/feed/feed.h"

namespace nimbara::shard {

class FeedStage final : public Process {
 public:
  FeedStage(Environment& environment, FeedLink::Mailboxes& mailboxes,
            std::size_t max_queue_byte_count)
      : environment_(environment),
        mailboxes_(mailboxes),
        max_queue_byte_count_(max_queue_byte_count) {}

  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {}
  void handle_message(ConnectionId /*connection*/, std::string_view /*bytes*/) override {}
  void handle_disconnect(ConnectionId /*connection*/) override {}
  [[nodiscard]] Instant poll() override;
  // The stage ends with its replica.
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  void handle_event(StagePing& ping);
  void handle_event(StageStop& stop);
  void handle_event(std::unique_ptr<FeedStart>& start);
  template <typename Event>
  void handle_event(Event& event);
  [[nodiscard]] Feed& get_feed();

  Environment& environment_;
  FeedLink::Mailboxes& mailboxes_;
  std::size_t max_queue_byte_count_;
  std::optional<Feed> feed_;  // During a leadership.
};

}  // namespace nimbara::shard
