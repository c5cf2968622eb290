// Limits the entries that one poll applies. A replica neither replicates nor acknowledges new
// entries while it applies, so a long poll would delay the next commit.
#pragma once

#include <algorithm>

#include "core/time.h"

namespace nimbara {

class ApplyPacer {
 public:
  static constexpr Duration max_poll_duration = 3ms;

  // `backlog_count` committed entries were left by the previous poll. Each poll has a fixed cost,
  // so a replica that has fallen behind needs longer ones (journal/leader-cost.md).
  [[nodiscard]] std::size_t get_entry_limit(std::size_t backlog_count) const {
    if (entry_cost_ <= Duration{}) return SIZE_MAX;
    return std::max<std::size_t>(max_poll_duration / entry_cost_, backlog_count / backlog_divisor);
  }
  void record_poll(std::size_t entry_count, Duration duration) {
    const auto count = static_cast<Duration::rep>(entry_count);
    if (count > 0) entry_cost_ += (duration - entry_cost_ * count) / (count + smoothing_count);
  }

 private:
  static constexpr std::size_t backlog_divisor = 8;
  static constexpr Duration::rep smoothing_count = 64;

  Duration entry_cost_{};  // A moving average.
};

}  // namespace nimbara
