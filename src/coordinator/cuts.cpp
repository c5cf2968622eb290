#include "coordinator/cuts.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace nimbara::coordinator {
namespace {

constexpr std::size_t min_share_divisor = 10;

// Returns a coordinate with about `lower_weight` below it, by quickselect. `samples` is not empty.
std::int64_t find_weighted_quantile(std::span<Sample> samples, Axis axis, double lower_weight) {
  const auto project = [&](const Sample& sample) { return get_coordinate(sample, axis); };
  std::int64_t lower_neighbor = project(std::ranges::min(samples, {}, project));
  while (samples.size() > 1) {
    const std::span<Sample> lower = samples.first(samples.size() / 2);
    std::ranges::nth_element(samples, samples.begin() + std::ssize(lower), {}, project);
    double weight = 0;
    for (const Sample& sample : lower) weight += sample.weight;
    if (weight > lower_weight) {
      samples = lower;
    } else {
      lower_weight -= weight;
      lower_neighbor = project(std::ranges::max(lower, {}, project));
      samples = samples.subspan(lower.size());
    }
  }
  return std::midpoint(project(samples.front()), lower_neighbor);
}

std::vector<std::int64_t> collect_player_coordinates(const Leaf& leaf, Axis axis) {
  std::vector<std::int64_t> coordinates;
  for (const Sample& sample : leaf.samples) {
    if (sample.is_player) coordinates.push_back(get_coordinate(sample, axis));
  }
  std::ranges::sort(coordinates);
  return coordinates;
}

// Returns the cut between two instances with the closest to `lower_fraction` of the weight below
// it, if each side gets at least a fifth of its intended share: a tenth of the total for a
// bisection.
std::optional<Cut> find_instance_cut(const Leaf& leaf, double lower_fraction,
                                     bool counts_only_players) {
  if (leaf.region.instances.first == leaf.region.instances.last) return std::nullopt;
  std::map<InstanceId, double> weights;
  double total_weight = 0;
  for (const Sample& sample : leaf.samples) {
    if ((counts_only_players && !sample.is_player) ||
        !leaf.region.instances.contains(sample.instance))
      continue;
    weights[sample.instance] += sample.weight;
    total_weight += sample.weight;
  }
  std::optional<Cut> best_cut;
  double best_error = 1;
  double lower_weight = 0;
  for (const auto& [instance, weight] : weights) {
    lower_weight += weight;
    const double fraction = lower_weight / total_weight;
    const double share = std::min(fraction / lower_fraction, (1 - fraction) / (1 - lower_fraction));
    const double error = std::abs(fraction - lower_fraction);
    if (share * min_share_divisor >= 2 && error < best_error) {
      best_error = error;
      best_cut = Cut{Axis::instance, std::int64_t{to_number(instance)} + 1};
    }
  }
  return best_cut;
}

// Returns the deviation from `lower_fraction`, plus a penalty for the weight next to the cut, whose
// interactions cross it. Nothing interacts across instances.
double estimate_cut_cost(const Leaf& leaf, Cut cut, double lower_fraction) {
  constexpr double border_penalty = 0.5;
  double lower_weight = 0;
  double border_weight = 0;
  for (const Sample& sample : leaf.samples) {
    const std::int64_t offset = get_coordinate(sample, cut.axis) - cut.coordinate;
    if (offset < 0) lower_weight += sample.weight;
    if (cut.axis != Axis::instance && std::abs(offset) <= handoff_margin)
      border_weight += sample.weight;
  }
  const auto total_weight = static_cast<double>(leaf.weight);
  return std::abs(lower_weight / total_weight - lower_fraction) +
         border_penalty * border_weight / total_weight;
}

std::optional<Cut> find_spatial_weight_cut(const Layout& layout, const Leaf& leaf,
                                           double lower_fraction, std::int64_t min_width) {
  const Axis axis = std::ranges::max(spatial_axes, {}, [&](Axis candidate) {
    return layout.get_extent(leaf, candidate).get_length();
  });
  const Interval extent = layout.get_extent(leaf, axis);
  const std::int64_t margin = std::min(min_width, extent.get_length() / 4);
  if (margin == 0) return std::nullopt;
  const std::int64_t coordinate =
      leaf.samples.empty()
          ? extent.min + std::llround(lower_fraction * static_cast<double>(extent.get_length()))
          : find_weighted_quantile(leaf.samples, axis,
                                   lower_fraction * static_cast<double>(leaf.weight));
  return Cut{axis, std::clamp(coordinate, extent.min + margin, extent.max - margin)};
}

}  // namespace

std::optional<Cut> find_weight_cut(const Layout& layout, const Leaf& leaf, double lower_fraction,
                                   std::int64_t min_width) {
  const auto spatial_cut = find_spatial_weight_cut(layout, leaf, lower_fraction, min_width);
  const auto instance_cut = find_instance_cut(leaf, lower_fraction, /*counts_only_players=*/false);
  if (!instance_cut || !spatial_cut) return instance_cut ? instance_cut : spatial_cut;
  return estimate_cut_cost(leaf, *instance_cut, lower_fraction) <=
                 estimate_cut_cost(leaf, *spatial_cut, lower_fraction)
             ? instance_cut
             : spatial_cut;
}

std::optional<Cut> find_player_cut(const Layout& layout, const Leaf& leaf, std::int64_t min_width) {
  if (const auto cut = find_instance_cut(leaf, 0.5, /*counts_only_players=*/true)) return cut;
  std::optional<Cut> best_cut;
  std::int64_t best_spread = -1;
  for (const Axis axis : spatial_axes) {
    const Interval extent = layout.get_extent(leaf, axis);
    if (extent.get_length() < 2 * min_width) continue;
    const std::vector<std::int64_t> coordinates = collect_player_coordinates(leaf, axis);
    const std::size_t count = coordinates.size();
    if (count < 2) return std::nullopt;
    const std::int64_t median = std::midpoint(coordinates[count / 2], coordinates[count / 2 - 1]);
    const std::int64_t coordinate =
        std::clamp(median, extent.min + min_width, extent.max - min_width);
    const auto lower_count = static_cast<std::size_t>(
        std::ranges::lower_bound(coordinates, coordinate) - coordinates.begin());
    if (std::min(lower_count, count - lower_count) * min_share_divisor < count) continue;
    // A cut across the axis with the larger interquartile range has fewer players next to it.
    const std::int64_t spread = coordinates[count * 3 / 4] - coordinates[count / 4];
    if (spread > best_spread) {
      best_spread = spread;
      best_cut = Cut{axis, coordinate};
    }
  }
  return best_cut;
}

Side find_heavier_side(const Leaf& leaf, Cut cut) {
  std::int64_t lower_weight = 0;
  for (const Sample& sample : leaf.samples) {
    if (get_coordinate(sample, cut.axis) < cut.coordinate) lower_weight += sample.weight;
  }
  return 2 * lower_weight >= leaf.weight ? Side::lower : Side::upper;
}

}  // namespace nimbara::coordinator
