#include "log/replica/request_queue.h"

#include <algorithm>
#include <utility>

namespace nimbara::shard {
namespace {

std::size_t get_memory_byte_count(const std::string& request) {
  return sizeof(std::string) + request.size();
}

}  // namespace

std::size_t RequestQueue::push_request(ConnectionId connection, std::string bytes) {
  Queue& queue = queues_[connection];
  return queue.byte_count += get_memory_byte_count(queue.requests.emplace_back(std::move(bytes)));
}

void RequestQueue::drain_connection(ConnectionId connection) {
  const auto entry = queues_.extract(connection);
  if (!entry) return;
  for (const std::string& bytes : entry.mapped().requests) handler_(connection, bytes);
}

void RequestQueue::serve_requests() {
  const std::optional<Instant> backlog_time = std::exchange(backlog_time_, std::nullopt);
  if (serve_slice()) return;
  Instant now = environment_.get_time();
  const Instant end_time =
      now + std::clamp((now - backlog_time.value_or(now)) / 2, min_budget, max_budget);
  for (; now < end_time; now = environment_.get_time()) {
    if (serve_slice()) return;
  }
  backlog_time_ = now;
}

bool RequestQueue::serve_slice() {
  for (std::size_t count = 0; count < slice_request_count && !is_empty();) {
    count += queues_.size();
    serve_round();
  }
  return is_empty();
}

void RequestQueue::serve_round() {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [connection, queue] = *entry;
    handler_(connection, queue.requests.front());
    queue.byte_count -= get_memory_byte_count(queue.requests.front());
    queue.requests.pop_front();
    entry = queue.requests.empty() ? queues_.erase(entry) : std::next(entry);
  }
}

}  // namespace nimbara::shard
