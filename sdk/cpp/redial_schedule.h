// Decides when to dial again. sdk/typescript/src/redial_schedule.ts has the same schedule with the
// longer delays that browsers require.
#pragma once

#include "core/process.h"

namespace nimbara::sdk {

class RedialSchedule {
 public:
  // Returns the number of dials since restart_backoff.
  [[nodiscard]] std::size_t get_attempt_count() const { return attempt_count_; }
  // Returns the earliest time of the next dial.
  [[nodiscard]] Instant get_dial_time() const { return dial_time_; }
  // Each attempt adds to an overload, so the timeout doubles after each pass over the gateways.
  [[nodiscard]] int get_timeout_factor(std::size_t address_count) const;

  void record_dial(Environment& environment);
  // An active connection has timed out.
  void record_timeout() { ++timeout_count_; }
  void record_welcome() { *this = {}; }
  void skip_delay() { dial_time_ = {}; }
  void restart_backoff();

 private:
  Instant dial_time_;
  Duration delay_{};  // The latest one, without its jitter.
  std::size_t attempt_count_ = 0;
  std::size_t timeout_count_ = 0;
};

}  // namespace nimbara::sdk
