#include "gateway/connection/account_request_sender.h"

#include "protocol/codec/districts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::gateway {
namespace {

// A login costs the leader about 100 us in all, so the windows of 12 gateways take 150 ms.
constexpr std::size_t gateway_credit_count = 128;
constexpr std::size_t min_worker_credit_count = 16;
// For an answer that leaves the requester waiting, such as a conflict with another session.
constexpr Duration min_account_repeat_delay = 100ms;
constexpr Duration max_account_repeat_delay = replacement_lifetime / 3;

proto::ToReplica make_account_message(std::uint64_t requester, proto::AccountRequest request) {
  request.set_request(requester);
  proto::ToReplica message;
  *message.mutable_account_request() = std::move(request);
  return message;
}

}  // namespace

AccountRequestSender::AccountRequestSender(Environment& environment, LinkProxy& links,
                                           std::size_t worker_count)
    : links_(links),
      tracker_(
          {.credit_count = std::max(gateway_credit_count / worker_count, min_worker_credit_count),
           .initial_timeout = 2s,
           .max_timeout = account_request_retention / 2},
          environment.draw_random_number()) {}

void AccountRequestSender::put_request(std::uint64_t requester, proto::AccountRequest request,
                                       Instant expiry_time, Instant now) {
  proto::ToReplica message = make_account_message(requester, std::move(request));
  Request& entry = requests_[requester];
  if (entry.message.SerializeAsString() != message.SerializeAsString()) {
    entry = {.message = std::move(message), .start_time = now};
    tracker_.resend_request(requester);
  }
  entry.expiry_time = expiry_time;
  if (now >= entry.repeat_time) tracker_.add_request(requester, directory_shard);
  send_due_requests(now);
}

void AccountRequestSender::remove_request(std::uint64_t requester) {
  if (requests_.erase(requester) > 0) tracker_.remove_request(requester);
}

void AccountRequestSender::send_cancellation(std::uint64_t requester,
                                             proto::AccountRequest cancellation) {
  remove_request(requester);
  links_.send_request(directory_shard, make_account_message(requester, std::move(cancellation)));
}

bool AccountRequestSender::handle_reply(const proto::AccountReply& reply, Instant now) {
  const auto entry = requests_.find(reply.request());
  if (reply.is_pending()) {
    tracker_.accept_request(reply.request(), now);
  } else if (entry != requests_.end() &&
             tracker_.find_state(reply.request()) != RequestState::queued) {
    tracker_.remove_request(reply.request());
    entry->second.repeat_time =
        now + std::clamp((now - entry->second.start_time) / 4, min_account_repeat_delay,
                         max_account_repeat_delay);
  }
  send_due_requests(now);
  return !reply.is_pending() || reply.character() != 0;
}

void AccountRequestSender::restart_requests(Instant now) {
  tracker_.restart_destination(directory_shard);
  for (auto& [requester, request] : requests_) request.repeat_time = Instant::min();
  send_due_requests(now);
}

void AccountRequestSender::send_due_requests(Instant now) {
  while (tracker_.get_deadline() <= now) {
    for (const auto& due : tracker_.take_due_requests(now)) {
      const Request& request = requests_.at(due.key);
      if (now <= request.expiry_time) {
        links_.send_request(directory_shard, request.message);
      } else {
        remove_request(due.key);
      }
    }
  }
}

}  // namespace nimbara::gateway
