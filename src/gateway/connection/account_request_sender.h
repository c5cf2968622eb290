// Sends each AccountRequest once, within a window of credits. The leader of shard 0 keeps a request
// until it can answer, so waiting logins stay here and enter at the rate of its commits.
#pragma once

#include <map>

#include "core/request_tracker.h"
#include "gateway/proxy/link_proxy.h"

namespace nimbara::gateway {

// A requester is identified by AccountRequest.request, and has one request at a time.
class AccountRequestSender {
 public:
  // The gateway's `worker_count` workers share its credits.
  AccountRequestSender(Environment& environment, LinkProxy& links, std::size_t worker_count);

  // Call it periodically while the requester needs an answer. It sends nothing while the same
  // request is pending, and repeats an answered one with a backoff. After `expiry_time` the client
  // may have left, so the request is not sent until a further call.
  void put_request(std::uint64_t requester, proto::AccountRequest request, Instant expiry_time,
                   Instant now);
  void remove_request(std::uint64_t requester);
  // Replaces the request with one that gets no reply.
  void send_cancellation(std::uint64_t requester, proto::AccountRequest cancellation);
  // Returns false if the reply has nothing for its requester.
  [[nodiscard]] bool handle_reply(const proto::AccountReply& reply, Instant now);
  // Shard 0 has a new leader or connection.
  void restart_requests(Instant now);
  // Call it periodically.
  void send_due_requests(Instant now);

 private:
  struct Request {
    proto::ToReplica message;
    Instant start_time;  // Since then the requester has put these contents.
    Instant expiry_time;
    Instant repeat_time = Instant::min();  // Applies once it is answered.
  };

  LinkProxy& links_;
  RequestTracker<std::uint64_t> tracker_;
  std::map<std::uint64_t, Request> requests_;  // Those of tracker_, and the answered ones.
};

}  // namespace nimbara::gateway
