#include "coordinator/area_planner.h"

#include <algorithm>

#include "protocol/codec/area_keys.h"

namespace nimbara::coordinator {
namespace {

constexpr double min_mean_session_count = 16;
constexpr double min_mean_character_count = 32;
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
  const bool is_divisible = starts.size() >= min_area_count;
  const double mean =
      is_divisible ? count_sessions(session_counts) / static_cast<double>(starts.size()) : 0;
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

void predict_areas(const TileSessionCounts& session_counts,
                   const TileSessionCounts& character_counts, std::vector<std::uint64_t>& starts) {
  const auto area_count = static_cast<double>(starts.size());
  if (std::ranges::count(starts, 0) > 0 &&
      count_sessions(session_counts) < min_mean_session_count * area_count &&
      count_sessions(character_counts) >= min_mean_character_count * area_count) {
    plan_areas(character_counts, starts);
  }
}

double count_sessions(const TileSessionCounts& session_counts) {
  double total_count = 0;
  for (const auto& [tile, count] : session_counts) total_count += count;
  return total_count;
}

}  // namespace nimbara::coordinator
