// The feed stage's end of one subscriber's connection. Other stages' messages may pass its backlog.
#pragma once

#include <variant>

#include "core/stage.h"
#include "log/feed/feed_snapshot.h"

namespace nimbara::shard {

// A snapshot is encoded only while the connection has fewer unsent bytes.
inline constexpr std::size_t snapshot_window_byte_count = 4 * chunk_byte_count;

class FeedSender {
 public:
  explicit FeedSender(std::shared_ptr<SharedConnection> channel) : channel_(std::move(channel)) {}

  void send_message(std::string message);
  // send_backlog sends it as partial updates while the peer reads. Later messages wait for its end.
  void send_snapshot(FeedSnapshot snapshot);
  // Does a bounded amount of work, and returns when it can continue. Adds the objects that it
  // encodes to `total_object_count`.
  [[nodiscard]] Instant send_backlog(Instant now, std::size_t& total_object_count);
  void flush_messages();
  // A snapshot counts with its whole estimated size until its end.
  [[nodiscard]] std::size_t get_queued_byte_count() const {
    return channel_->get_queued_byte_count() + backlog_byte_count_;
  }

 private:
  void write_message(std::string message);

  std::shared_ptr<SharedConnection> channel_;
  std::deque<std::variant<std::string, FeedSnapshot>> backlog_;
  std::size_t backlog_byte_count_ = 0;
  bool needs_flush_ = false;
};

}  // namespace nimbara::shard
