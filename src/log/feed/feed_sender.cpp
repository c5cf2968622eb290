#include "log/feed/feed_sender.h"

namespace nimbara::shard {

void FeedSender::send_message(std::string message) {
  if (backlog_.empty()) return write_message(std::move(message));
  backlog_byte_count_ += message.size();
  backlog_.emplace_back(std::move(message));
}

void FeedSender::send_snapshot(FeedSnapshot snapshot) {
  backlog_byte_count_ += snapshot.get_byte_count();
  backlog_.emplace_back(std::move(snapshot));
}

Instant FeedSender::send_backlog(Instant now, std::size_t& total_object_count) {
  if (backlog_.empty()) return Instant::max();
  std::size_t queued_byte_count = channel_->get_queued_byte_count();
  const std::size_t max_object_count = total_object_count + snapshot_chunk_object_count;
  for (; !backlog_.empty(); backlog_.pop_front()) {
    if (auto* message = std::get_if<std::string>(&backlog_.front())) {
      backlog_byte_count_ -= message->size();
      write_message(std::move(*message));
      continue;
    }
    auto& snapshot = std::get<FeedSnapshot>(backlog_.front());
    while (const std::size_t object_count = snapshot.get_object_count()) {
      if (queued_byte_count >= snapshot_window_byte_count) return now + chunk_interval;
      if (total_object_count >= max_object_count) return now;
      std::string chunk = snapshot.take_partial_update();
      queued_byte_count += chunk.size();
      total_object_count += object_count - snapshot.get_object_count();
      write_message(std::move(chunk));
    }
    backlog_byte_count_ -= snapshot.get_byte_count();
  }
  return Instant::max();
}

void FeedSender::flush_messages() {
  if (std::exchange(needs_flush_, false)) channel_->flush_messages();
}

void FeedSender::write_message(std::string message) {
  channel_->send(std::move(message));
  needs_flush_ = true;
}

}  // namespace nimbara::shard
