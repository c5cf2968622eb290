#pragma once

#include <algorithm>

#include "core/time.h"

namespace nimbara::shard {

inline constexpr Duration min_query_interval = 25ms;

// Returns the time until a query to other shards, unanswered for `age`, is repeated. During an
// outage, `query_count` queries cause at most 20,000 repetitions per second.
[[nodiscard]] inline Duration get_query_interval(Duration age, std::size_t query_count) {
  const Duration max_interval =
      std::max<Duration>(1s, 50us * static_cast<std::int64_t>(query_count));
  return std::clamp(age / 4, min_query_interval, max_interval);
}

}  // namespace nimbara::shard
