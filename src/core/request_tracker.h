// Decides when a process sends its requests of one class, so that a slow receiver gets no more work
// than a fast one. journal/send-once.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "core/check.h"
#include "core/ids.h"
#include "core/time.h"

namespace nimbara {

struct RequestPolicy {
  std::size_t credit_count = 256;  // The limit of requests in flight to each destination.
  // The fallback for a loss that no event reports. The timeout doubles with each repetition, and
  // a jitter of up to half is added.
  Duration initial_timeout = 1s;
  Duration max_timeout = 8s;
};

enum class RequestState : std::uint8_t {
  queued,     // Waits for a credit.
  in_flight,  // Holds a credit.
  accepted,   // The receiver has confirmed that it keeps the request. Holds no credit.
};

// Connections are reliable, and the receiver keeps a request until it can answer. So a request is
// sent once, and again only after an event that may have lost it, or after its timeout. The caller
// keeps the contents by Key, and sends those that take_due_requests returns. Each destination has
// its own credits, which its requests get in the order of their addition.
template <typename Key>
class RequestTracker {
 public:
  struct DueRequest {
    Key key;
    ShardId destination{};
    int timeout_count = 0;  // Since the addition or the latest event that caused a resend.
  };

  RequestTracker(const RequestPolicy& policy, std::uint64_t jitter_seed)
      : policy_(policy), random_(static_cast<std::uint_fast32_t>(jitter_seed)) {
    NIMBARA_CHECK(
        policy.credit_count > 0 && policy.initial_timeout > Duration{} &&
            policy.initial_timeout <= policy.max_timeout,
        "invalid RequestPolicy: credit_count {}, initial_timeout {} us, max_timeout {} us",
        policy.credit_count, to_microseconds(policy.initial_timeout),
        to_microseconds(policy.max_timeout));
  }

  // Does nothing if `key` is pending for `destination`. If it is pending for another one, it moves.
  void add_request(const Key& key, ShardId destination = {}) {
    const auto [entry, is_new] = requests_.try_emplace(key);
    Request& request = entry->second;
    if (is_new) {
      request.number = ++last_number_;
    } else if (request.destination == destination) {
      return;
    } else {
      leave_state(request);
    }
    request.destination = destination;
    request.timeout_count = 0;
    enqueue(key, request);
  }

  // For an answer and for a cancellation. Returns false if `key` is not pending.
  bool remove_request(const Key& key) {
    const auto entry = requests_.find(key);
    if (entry == requests_.end()) return false;
    leave_state(entry->second);
    requests_.erase(entry);
    return true;
  }

  // For a provisional answer, such as a position in a queue: frees the credit of a request that
  // was sent, and restarts its timeout at max_timeout. A repetition needs a credit again.
  void accept_request(const Key& key, Instant now) {
    const auto entry = requests_.find(key);
    if (entry == requests_.end() || entry->second.state == RequestState::queued) return;
    leave_state(entry->second);
    entry->second.state = RequestState::accepted;
    start_timer(key, entry->second, now + add_jitter(policy_.max_timeout));
  }

  // For a change of owner or of contents, a dropped input or a lost proposal. A request in flight
  // is due at once, unless an older one waits for its credit. Does nothing if `key` is not pending.
  void resend_request(const Key& key) {
    if (const auto entry = requests_.find(key); entry != requests_.end()) restart(*entry);
  }

  // For a new connection or a new leader: as resend_request, for all requests to `destination`.
  void restart_destination(ShardId destination = {}) {
    for (auto& entry : requests_) {
      if (entry.second.destination == destination) restart(entry);
    }
  }

  // Returns the requests to send now, which are then in flight.
  [[nodiscard]] std::vector<DueRequest> take_due_requests(Instant now) {
    std::vector<DueRequest> due_requests;
    while (!timers_.empty() && timers_.begin()->first.first <= now) {
      auto& [key, request] = *requests_.find(timers_.begin()->second);
      const bool has_credit = request.state == RequestState::in_flight;
      leave_state(request);
      ++request.timeout_count;
      has_credit ? due_requests.push_back(start_flight(key, request, now)) : enqueue(key, request);
    }
    for (auto& [destination, window] : windows_) {
      while (can_send(window)) {
        auto& [key, request] = *requests_.find(window.queue.begin()->second);
        leave_state(request);
        due_requests.push_back(start_flight(key, request, now));
      }
    }
    return due_requests;
  }

  // Returns when take_due_requests has work: Instant::min() for at once, Instant::max() for never.
  [[nodiscard]] Instant get_deadline() const {
    for (const auto& [destination, window] : windows_) {
      if (can_send(window)) return Instant::min();
    }
    return timers_.empty() ? Instant::max() : timers_.begin()->first.first;
  }

  [[nodiscard]] std::optional<RequestState> find_state(const Key& key) const {
    const auto entry = requests_.find(key);
    return entry == requests_.end() ? std::nullopt : std::optional(entry->second.state);
  }
  [[nodiscard]] bool has_request(const Key& key) const { return requests_.contains(key); }
  [[nodiscard]] std::size_t get_request_count() const { return requests_.size(); }

 private:
  struct Request {
    std::uint64_t number = 0;  // Rises with each addition.
    ShardId destination{};
    RequestState state = RequestState::queued;
    int timeout_count = 0;
    Instant timeout_time;  // Unused while it is queued.
  };
  struct Window {
    std::size_t in_flight_count = 0;
    std::map<std::uint64_t, Key> queue;  // By Request::number.
  };

  [[nodiscard]] bool can_send(const Window& window) const {
    return !window.queue.empty() && window.in_flight_count < policy_.credit_count;
  }

  // Removes `request` from the structures of its state. The caller erases it or enters a state.
  void leave_state(const Request& request) {
    Window& window = windows_.at(request.destination);
    const std::size_t erased_count = request.state == RequestState::queued
                                         ? window.queue.erase(request.number)
                                         : timers_.erase({request.timeout_time, request.number});
    NIMBARA_CHECK(erased_count == 1, "request {} in state {} is in no queue and has no timer",
                  request.number, static_cast<int>(request.state));
    if (request.state != RequestState::in_flight) return;
    NIMBARA_CHECK(window.in_flight_count > 0, "request {} is in flight without a credit",
                  request.number);
    --window.in_flight_count;
  }

  void enqueue(const Key& key, Request& request) {
    request.state = RequestState::queued;
    windows_[request.destination].queue.emplace(request.number, key);
  }

  void restart(std::pair<const Key, Request>& entry) {
    leave_state(entry.second);
    entry.second.timeout_count = 0;
    enqueue(entry.first, entry.second);
  }

  [[nodiscard]] DueRequest start_flight(const Key& key, Request& request, Instant now) {
    const std::size_t in_flight_count = ++windows_.at(request.destination).in_flight_count;
    NIMBARA_CHECK(in_flight_count <= policy_.credit_count,
                  "in_flight_count {} exceeds credit_count {}", in_flight_count,
                  policy_.credit_count);
    request.state = RequestState::in_flight;
    Duration timeout = policy_.initial_timeout;
    for (int count = 0; count < request.timeout_count && timeout < policy_.max_timeout; ++count)
      timeout *= 2;
    start_timer(key, request, now + add_jitter(std::min(timeout, policy_.max_timeout)));
    return {key, request.destination, request.timeout_count};
  }

  void start_timer(const Key& key, Request& request, Instant time) {
    request.timeout_time = time;
    timers_.emplace(std::pair{time, request.number}, key);
  }

  [[nodiscard]] Duration add_jitter(Duration timeout) {
    return timeout + timeout / 2'048 * static_cast<Duration::rep>(random_() % 1'024);
  }

  RequestPolicy policy_;
  std::minstd_rand random_;
  std::map<Key, Request> requests_;
  std::map<ShardId, Window> windows_;
  std::map<std::pair<Instant, std::uint64_t>, Key> timers_;  // By timeout_time and number.
  std::uint64_t last_number_ = 0;
};

}  // namespace nimbara
