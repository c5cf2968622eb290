// Decides when to dial again. sdk/typescript/src/redial_schedule.ts has the same schedule with the
// longer delays that browsers require.
#pragma once

#include <algorithm>
#include <optional>

#include "core/process.h"

namespace nimbara::sdk {

class RedialSchedule {
 public:
  // Returns the number of dials since restart_backoff.
  [[nodiscard]] std::size_t get_attempt_count() const { return attempt_count_; }
  // Returns the earliest time of the next dial.
  [[nodiscard]] Instant get_dial_time() const { return dial_time_; }
  // Returns how long a dial may go without an answer. Each attempt adds to an overload, so it
  // doubles after each pass over the gateways, and grows with the delay of a recent answer or the
  // fastest one.
  [[nodiscard]] Duration get_connect_timeout(std::size_t address_count, Instant now) const;
  // Returns whether the latest answer took so long that earlier timeouts indicate no failure.
  [[nodiscard]] bool has_slow_answer() const;

  void record_dial(Environment& environment);
  // An active connection has timed out.
  void record_timeout() { ++timeout_count_; }
  // Call it for the first message of an active connection.
  void record_answer(Instant dial_time, Instant now) {
    answer_delay_ = now - dial_time;
    answer_time_ = now;
    record_standby_answer(dial_time, now);
  }
  void record_standby_answer(Instant dial_time, Instant now) {
    min_answer_delay_ = std::min(min_answer_delay_.value_or(Duration::max()), now - dial_time);
  }
  void record_welcome();
  void skip_delay() { dial_time_ = {}; }
  void restart_backoff();

 private:
  Instant dial_time_;
  Duration delay_{};  // The latest one, without its jitter.
  Duration answer_delay_{};
  Instant answer_time_;
  std::optional<Duration> min_answer_delay_;  // What the client's own link needs.
  std::size_t attempt_count_ = 0;
  std::size_t timeout_count_ = 0;
};

}  // namespace nimbara::sdk
