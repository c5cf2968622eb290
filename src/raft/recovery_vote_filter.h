// An empty replica with a forced recovery has no log to compare a candidate's with, so it compares
// the candidates with each other. That covers a survivor that a lagging one's membership lacks.
#pragma once

#include <utility>

#include "raft/codec.h"

namespace nimbara::raft {

class RecoveryVoteFilter {
 public:
  // Returns whether `request` has the newest log among the recent candidates.
  [[nodiscard]] bool accept_request(const wire::VoteRequest& request, Duration now) {
    if (!first_request_time_) first_request_time_ = now;
    const std::pair position{request.last_term(), request.last_index()};
    if (position < newest_position_ && now - newest_request_time_ < candidate_timeout) return false;
    newest_position_ = position;
    newest_request_time_ = now;
    return now - *first_request_time_ >= collection_duration;
  }

 private:
  static constexpr Duration collection_duration = 1s;
  static constexpr Duration candidate_timeout = 5s;

  std::optional<Duration> first_request_time_;
  std::pair<std::uint64_t, std::uint64_t> newest_position_;
  Duration newest_request_time_{};
};

}  // namespace nimbara::raft
