#include "coordinator/area_planner.h"

#include <algorithm>

#include "protocol/codec/area_keys.h"

namespace nimbara::coordinator {
namespace {

// Of two gateways, each must be ready to mirror the whole district.
constexpr std::size_t min_gateway_count = 3;
constexpr double min_mean_session_count = 16;
// The views of a single crowd share their cells, so areas would move its clients for nothing.
constexpr std::size_t min_tile_count = 16;
// The areas change when one exceeds this multiple of the mean, plus the margin.
constexpr double max_session_ratio = 1.2;
constexpr double session_count_margin = 16;

double count_largest_area(const TileSessionCounts& session_counts,
                          const std::vector<std::uint64_t>& starts) {
  std::vector<double> counts(starts.size());
  std::size_t area = 0;
  for (const auto& [tile, count] : session_counts) {
    const std::uint64_t tile_end = get_first_area_key(tile) + keys_per_tile;
    for (std::uint64_t key = get_first_area_key(tile); key < tile_end;) {
      while (area + 1 < starts.size() && starts[area + 1] <= key) ++area;
      const std::uint64_t end =
          area + 1 < starts.size() ? std::min(starts[area + 1], tile_end) : tile_end;
      counts[area] += count * static_cast<double>(end - key) / keys_per_tile;
      key = end;
    }
  }
  return std::ranges::max(counts);
}

void divide_keys(const TileSessionCounts& session_counts, double mean,
                 std::vector<std::uint64_t>& starts) {
  starts[0] = get_first_area_key(0);
  std::size_t area = 1;
  double preceding_count = 0;
  for (const auto& [tile, count] : session_counts) {
    for (; area < starts.size(); ++area) {
      const double remainder = static_cast<double>(area) * mean - preceding_count;
      if (remainder >= count) break;
      const auto offset = static_cast<std::uint64_t>(remainder / count * keys_per_tile);
      starts[area] = std::max(get_first_area_key(tile) + offset, starts[area - 1] + 1);
    }
    preceding_count += count;
  }
}

}  // namespace

void plan_areas(const TileSessionCounts& session_counts, std::vector<std::uint64_t>& starts) {
  const bool is_divisible = starts.size() >= min_gateway_count;
  double mean = 0;
  for (const auto& [tile, count] : session_counts) {
    if (is_divisible) mean += count / static_cast<double>(starts.size());
  }
  const bool is_divided = is_divisible && starts[0] != 0 &&
                          std::ranges::adjacent_find(starts, std::greater_equal{}) == starts.end();
  if (is_divided && count_largest_area(session_counts, starts) <=
                        max_session_ratio * mean + session_count_margin) {
    return;
  }
  if (is_divided || (mean >= min_mean_session_count && session_counts.size() >= min_tile_count)) {
    divide_keys(session_counts, mean, starts);
  } else {
    std::ranges::fill(starts, 0);
  }
}

}  // namespace nimbara::coordinator
