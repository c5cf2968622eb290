// The requests that a replica has received and not served yet. Its poll serves them after Raft and
// apply, so that no number of requests stops the commits (journal/commit-first.md).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "core/process.h"

namespace nimbara::shard {

// The connections take turns, and each one's requests keep their order.
class RequestQueue {
 public:
  using Handler = std::function<void(ConnectionId, std::string_view)>;

  // Between two reads of the clock. A request takes about 10 us.
  static constexpr std::size_t slice_request_count = 32;
  // The time for a cycle's slices after the first. During a backlog, they get half as much as the
  // rest of the cycle took, so that a long apply does not starve them either.
  static constexpr Duration min_budget = 1ms;
  static constexpr Duration max_budget = 100ms;

  // `handler` must not call this object.
  RequestQueue(Environment& environment, Handler handler)
      : environment_(environment), handler_(std::move(handler)) {}

  // Returns the size of the connection's requests in memory, including this one.
  std::size_t push_request(ConnectionId connection, std::string bytes);
  // Serves all requests of `connection`, for an event that must not overtake them.
  void drain_connection(ConnectionId connection);
  // Serves one request of each connection, and repeats that until the budget is spent.
  void serve_requests();
  [[nodiscard]] bool is_empty() const { return queues_.empty(); }

 private:
  struct Queue {
    std::deque<std::string> requests;  // Not empty.
    std::size_t byte_count = 0;
  };

  // Returns whether no request remains.
  [[nodiscard]] bool serve_slice();
  void serve_round();

  Environment& environment_;
  Handler handler_;
  std::map<ConnectionId, Queue> queues_;
  std::optional<Instant> backlog_time_;  // The end of the latest serve_requests, if that left any.
};

}  // namespace nimbara::shard
