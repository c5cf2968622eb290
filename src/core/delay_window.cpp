#include "core/delay_window.h"

#include <algorithm>
#include <numeric>

namespace nimbara {
namespace {

constexpr Duration interval_duration = 100ms;
constexpr std::ptrdiff_t outlier_count = 2;

}  // namespace

void DelayWindow::add_sample(Instant now, Duration delay) {
  const std::int64_t number = now.time_since_epoch() / interval_duration;
  Interval& interval = intervals_[static_cast<std::size_t>(number) % interval_count];
  if (interval.number != number) interval = {number};
  interval.maximum = std::max(interval.maximum.value_or(Duration{}), delay);
}

std::optional<Duration> DelayWindow::get_tail(Instant now) const {
  const std::int64_t number = now.time_since_epoch() / interval_duration;
  std::array<Duration, interval_count> maxima{};
  std::ptrdiff_t count = 0;
  for (const Interval& interval : intervals_) {
    if (interval.maximum && number - interval.number < std::ssize(intervals_)) {
      maxima[count++] = *interval.maximum;
    }
  }
  if (count <= outlier_count) return std::nullopt;
  std::ranges::sort(maxima, std::greater{});
  return std::reduce(maxima.begin() + outlier_count, maxima.end()) / (count - outlier_count);
}

}  // namespace nimbara
