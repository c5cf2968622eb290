// Sends a session's TargetRequests, with one attempt at a time for each wait.
#pragma once

#include <array>

#include "core/containers.h"
#include "core/request_tracker.h"
#include "simulation/writer/outbox.h"

namespace nimbara::simulation {

// A leader keeps an attempt until it can answer, its target changes or its hold ends. So the next
// attempt waits for the leaders, and a slow one gets fewer.
class TargetRequester {
 public:
  enum class Priority : std::uint8_t { player, background };  // Each has its own credits.

  // One wait for one target. Its destruction cancels the request.
  class Request {
   public:
    Request(TargetRequester& requester, Priority priority);
    ~Request();
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;

    [[nodiscard]] std::uint64_t get_number() const { return number_; }
    // Call it whenever the target is still needed. It starts an attempt, unless one with equal
    // contents is unanswered, and sets the fields that describe the attempt.
    void ensure_attempt(const proto::TargetRequest& contents);

   private:
    friend class TargetRequester;

    TargetRequester& requester_;
    RequestTracker<std::uint64_t>& tracker_;
    std::uint64_t number_;
    Instant start_time_;
    proto::TargetRequest contents_;
    std::uint32_t attempt_ = 0;
    ShardId window_{};  // The tracker's destination for the next attempt.
    bool should_probe_city_ = false;
    bool has_probed_city_ = false;
    Duration min_probe_age_;  // A blocked attempt of a younger request causes no probe of the city.
  };

  TargetRequester(Environment& environment, Outbox& outbox);

  // Returns whether `reply` is an answer for the owner of its Request.
  [[nodiscard]] bool handle_reply(const proto::TargetReply& reply);
  // Call it after each attachment.
  void resend_requests();
  // Sends the attempts that have got a credit or have timed out. Returns the next deadline.
  Instant poll();

 private:
  void send_attempt(Request& request, Instant now);

  Environment& environment_;
  Outbox& outbox_;
  std::array<RequestTracker<std::uint64_t>, 2> trackers_;  // By Priority.
  HashMap<std::uint64_t, Request*> requests_;              // By number.
  std::uint64_t last_number_ = 0;
};

}  // namespace nimbara::simulation
