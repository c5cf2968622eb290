// An empty replica with a forced recovery has no log to compare a candidate's with, so it compares
// its peers' logs with each other. That covers a survivor that a lagging one's membership lacks.
#pragma once

#include <spdlog/spdlog.h>

#include <utility>

#include "raft/codec.h"

namespace nimbara::raft {

class RecoveryVoteFilter {
 public:
  // Returns whether `request` has the newest log position so far.
  bool record_log_position(const std::string& address, const wire::VoteRequest& request) {
    const std::pair position{request.last_term(), request.last_index()};
    if (position < newest_position_) return false;
    newest_position_ = position;
    newest_address_ = address;
    return true;
  }

  // Like record_log_position, but false for collection_duration from the first call.
  [[nodiscard]] bool accept_request(const wire::Envelope& envelope, Duration now) {
    if (!first_request_time_) first_request_time_ = now;
    if (record_log_position(envelope.sender_address(), envelope.vote_request())) {
      warning_time_ = now + warning_interval;
      return now - *first_request_time_ >= collection_duration;
    }
    if (now >= warning_time_) {
      warning_time_ = now + warning_interval;
      spdlog::warn(
          "the forced recovery waits for {}, which has the newest log; if its disk is lost too, "
          "restart this replica",
          newest_address_);
    }
    return false;
  }

 private:
  static constexpr Duration collection_duration = 1s;
  static constexpr Duration warning_interval = 5s;

  std::optional<Duration> first_request_time_;
  std::pair<std::uint64_t, std::uint64_t> newest_position_;
  std::string newest_address_;
  Duration warning_time_{};
};

}  // namespace nimbara::raft
