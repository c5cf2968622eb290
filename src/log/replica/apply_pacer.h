// Limits the entries that one poll applies. A replica neither replicates nor acknowledges new
// entries while it applies, so a long poll would delay the next commit.
#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"

namespace nimbara {

// Each poll also has a fixed cost. The limit keeps that below a fifth of the time, or a replica
// that has fallen behind could not catch up (journal/leader-cost.md).
class ApplyPacer {
 public:
  static constexpr Duration min_apply_duration = 3ms;

  [[nodiscard]] std::size_t get_entry_limit() const {
    if (entry_cost_ <= Duration{}) return SIZE_MAX;
    return std::max(min_apply_duration, overhead_factor * overhead_) / entry_cost_;
  }
  // `entry_count` is positive. With `has_backlog`, the poll has left committed entries.
  void record_poll(Instant start_time, Instant end_time, std::size_t entry_count,
                   bool has_backlog) {
    const auto count = static_cast<Duration::rep>(entry_count);
    entry_cost_ += (end_time - start_time - entry_cost_ * count) / (count + smoothing_count);
    overhead_ = backlog_time_ ? start_time - *backlog_time_
                              : overhead_ - overhead_ / overhead_decay_divisor;
    backlog_time_ = has_backlog ? std::optional(end_time) : std::nullopt;
  }

 private:
  static constexpr Duration::rep smoothing_count = 64;
  static constexpr Duration::rep overhead_factor = 4;
  static constexpr Duration::rep overhead_decay_divisor = 16;

  Duration entry_cost_{};  // A moving average.
  Duration overhead_{};    // Only a backlog reveals it, because the thread then does not sleep.
  std::optional<Instant> backlog_time_;  // The end of the latest poll, if that left entries.
};

}  // namespace nimbara
