#include "simulation/writer/target_requester.h"

#include "protocol/codec/districts.h"

namespace nimbara::simulation {
namespace {

constexpr RequestPolicy policy{.credit_count = 1'024, .initial_timeout = 1s, .max_timeout = 4s};
// A hold lasts a quarter of the request's age. That bounds the delay by an obstacle whose end
// doesn't change the target, such as an expired pin.
constexpr int age_per_hold = 4;
constexpr Duration min_hold = 25ms;
constexpr Duration max_hold = 500ms;
static_assert(2 * max_hold <= policy.initial_timeout);
// Longer than the dial of another shard.
constexpr Duration first_probe_age = 200ms;

// A node learns only from a STATUS_RETRY which shard a request waits for. Until then it uses one of
// these windows, so that the requests for a stopped shard block no new one.
constexpr ShardId first_attempt_window{max_shard_count};
constexpr ShardId overdue_window{max_shard_count + 1};

}  // namespace

TargetRequester::Request::Request(TargetRequester& requester, Priority priority)
    : requester_(requester),
      tracker_(requester.trackers_.at(static_cast<std::size_t>(priority))),
      number_(++requester.last_number_),
      start_time_(requester.environment_.get_time()),
      window_(first_attempt_window),
      min_probe_age_(first_probe_age) {
  requester_.requests_.emplace(number_, this);
}

TargetRequester::Request::~Request() {
  tracker_.remove_request(number_);
  requester_.requests_.erase(number_);
}

void TargetRequester::Request::ensure_attempt(const proto::TargetRequest& contents) {
  if (!tracker_.has_request(number_)) {
    tracker_.add_request(number_, window_);
  } else if (contents.SerializeAsString() != contents_.SerializeAsString()) {
    tracker_.resend_request(number_);
  } else {
    return;
  }
  contents_ = contents;
  requester_.poll();
}

TargetRequester::TargetRequester(Environment& environment, Outbox& outbox)
    : environment_(environment),
      outbox_(outbox),
      trackers_{
          RequestTracker<std::uint64_t>(policy, environment.get_time().time_since_epoch().count()),
          RequestTracker<std::uint64_t>(policy,
                                        environment.get_time().time_since_epoch().count())} {}

bool TargetRequester::handle_reply(const proto::TargetReply& reply) {
  const bool is_retry = reply.status() == proto::TargetReply::STATUS_RETRY;
  if (is_retry && reply.request_number() == 0) resend_requests();
  const auto entry = requests_.find(reply.request_number());
  if (entry == requests_.end()) return false;
  Request& request = *entry->second;
  const Duration age = environment_.get_time() - request.start_time_;
  if (!reply.is_blocked()) {
    request.should_probe_city_ = request.has_probed_city_;  // Perhaps only a probe finds it.
  } else if (age >= request.min_probe_age_) {
    request.should_probe_city_ = true;
    request.min_probe_age_ = 2 * age;
  }
  // An attempt with probes may get several replies.
  if (reply.attempt() == request.attempt_) request.tracker_.remove_request(request.number_);
  if (is_retry && reply.shard() < max_shard_count) request.window_ = ShardId{reply.shard()};
  return !is_retry;
}

void TargetRequester::resend_requests() {
  for (const auto& [number, request] : requests_) request->tracker_.resend_request(number);
}

Instant TargetRequester::poll() {
  const Instant now = environment_.get_time();
  Instant deadline = Instant::max();
  for (RequestTracker<std::uint64_t>& tracker : trackers_) {
    while (tracker.get_deadline() <= now) {
      for (const auto& [number, window, timeout_count] : tracker.take_due_requests(now)) {
        Request& request = *requests_.at(number);
        request.should_probe_city_ |= timeout_count > 0;
        timeout_count > 0 && window == first_attempt_window
            ? tracker.add_request(number, overdue_window)
            : send_attempt(request, now);
      }
    }
    deadline = std::min(deadline, tracker.get_deadline());
  }
  return deadline;
}

void TargetRequester::send_attempt(Request& request, Instant now) {
  proto::ToReplica message;
  proto::TargetRequest& attempt = *message.mutable_target_request() = request.contents_;
  attempt.set_request_number(request.number_);
  attempt.set_attempt(++request.attempt_);
  const Duration hold = std::clamp((now - request.start_time_) / age_per_hold, min_hold, max_hold);
  attempt.set_hold_ms(static_cast<std::uint32_t>(hold / 1ms));
  attempt.set_probes_city(std::exchange(request.should_probe_city_, false));
  request.has_probed_city_ |= attempt.probes_city();
  outbox_.send_request(message);
}

}  // namespace nimbara::simulation
