#include "log/districts/dial_queue.h"

namespace nimbara::shard {
namespace {

// By then the requester has timed out.
constexpr Duration max_message_age = 1s;
constexpr std::size_t max_message_count = 4'096;  // For each shard.

}  // namespace

void DialQueue::send_message(ShardId shard, proto::ShardMessage message) {
  if (links_.request_link(shard)) return links_.send(shard, std::move(message));
  const Instant now = environment_.get_time();
  std::deque<QueuedMessage>& queue = queues_[shard];
  while (!queue.empty() && (queue.front().expiry_time <= now || queue.size() == max_message_count))
    queue.pop_front();
  queue.push_back({now + max_message_age, std::move(message)});
}

void DialQueue::flush_messages(ShardId shard) {
  const Instant now = environment_.get_time();
  for (QueuedMessage& queued : std::exchange(queues_[shard], {})) {
    if (now < queued.expiry_time) links_.send(shard, std::move(queued.message));
  }
}

}  // namespace nimbara::shard
