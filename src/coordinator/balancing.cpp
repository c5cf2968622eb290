#include "coordinator/balancing.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "coordinator/cuts.h"

namespace nimbara::coordinator {
namespace {

// Deviations from the mean weight, as fractions of it. Their difference is the hysteresis.
constexpr double imbalance_deviation = 0.6;
constexpr double tolerated_deviation = 0.45;
// A lower mean counts as this one, because so few objects are not worth a handoff.
constexpr double min_significant_weight = 500.0 * moving_weight;
constexpr std::size_t max_leaves_per_node_for_split = 3;

struct Share {
  SessionId session{};
  double weight = 0;
};

struct WeightSummary {
  double mean = 0;
  SessionId lightest{};
  SessionId heaviest{};

  [[nodiscard]] double get_deviation(std::int64_t weight) const {
    return std::abs(static_cast<double>(weight) - mean) / std::max(mean, min_significant_weight);
  }
};

std::int64_t get_weight(const Layout& layout, SessionId session) {
  return layout.get_nodes().at(session).weight;
}

// A node steps all its players after the start of the slot, and each takes as long as 100 NPCs. The
// parts of a plaza weigh little, so by weight alone one node would get them all.
std::int64_t get_crowd_weight(const Node& node) {
  constexpr std::size_t insignificant_player_count = 300;
  constexpr std::int64_t player_cost = std::int64_t{100} * moving_weight;
  const std::size_t excess_count =
      node.player_count - std::min(node.player_count, insignificant_player_count);
  return node.weight + static_cast<std::int64_t>(excess_count) * player_cost;
}

std::optional<WeightSummary> summarize_weights(const Layout& layout) {
  std::vector<std::pair<std::int64_t, SessionId>> weights;
  double total_weight = 0;
  for (const auto& [session, node] : layout.get_nodes()) {
    if (!can_take_work(node)) continue;
    weights.emplace_back(node.weight, session);
    total_weight += static_cast<double>(node.weight);
  }
  if (weights.empty()) return std::nullopt;
  const auto [lightest, heaviest] = std::ranges::minmax(weights);
  return WeightSummary{total_weight / static_cast<double>(weights.size()), lightest.second,
                       heaviest.second};
}

double sum_weights(std::span<const Share> shares) {
  double weight = 0;
  for (const Share& share : shares) weight += share.weight;
  return weight;
}

// Bisects a leaf recursively into one leaf per share. The first share gets the leaf at `index`.
void subdivide_leaf(Layout& layout, std::size_t index, std::span<const Share> shares,
                    std::int64_t min_width) {
  const std::span<const Share> lower_shares = shares.first((shares.size() + 1) / 2);
  const std::optional<Cut> cut =
      shares.size() == 1
          ? std::nullopt
          : find_weight_cut(layout, layout.get_leaves()[index],
                            sum_weights(lower_shares) / sum_weights(shares), min_width);
  if (!cut) {
    layout.move_leaf(index, shares.front().session);
    return;
  }
  const std::size_t upper_index = layout.split_leaf(index, *cut, Side::lower);
  subdivide_leaf(layout, index, lower_shares, min_width);
  subdivide_leaf(layout, upper_index, shares.subspan(lower_shares.size()), min_width);
}

std::vector<std::size_t> collect_leaves_heaviest_first(const Layout& layout, SessionId session) {
  std::vector<std::size_t> indexes = layout.collect_leaf_indexes(session);
  std::ranges::stable_sort(indexes, std::greater{},
                           [&](std::size_t index) { return layout.get_leaves()[index].weight; });
  return indexes;
}

// Returns a leaf that `donor` can give whole in place of `weight`, which avoids a split.
std::optional<std::size_t> find_fitting_leaf(const Layout& layout, SessionId donor, double weight) {
  const std::vector<std::size_t> indexes = collect_leaves_heaviest_first(layout, donor);
  if (indexes.size() < 2) return std::nullopt;
  for (const std::size_t index : indexes) {
    const auto leaf_weight = static_cast<double>(layout.get_leaves()[index].weight);
    if (leaf_weight > 1.5 * weight) continue;
    if (leaf_weight >= 0.5 * weight || index == indexes.front()) return index;
  }
  return std::nullopt;
}

// Gives about `weight` of the donor's load to each receiver.
void give_shares(Layout& layout, SessionId donor, std::span<const SessionId> receivers,
                 double weight, std::int64_t min_width) {
  std::vector<Share> shares{{donor, 0}};
  for (const SessionId receiver : receivers) {
    if (const auto index = find_fitting_leaf(layout, donor, weight)) {
      layout.move_leaf(*index, receiver);
    } else {
      shares.push_back({receiver, 1});
    }
  }
  const std::size_t index = collect_leaves_heaviest_first(layout, donor).front();
  const double share_count =
      static_cast<double>(layout.get_leaves()[index].weight) / std::max(weight, 1.0);
  shares.front().weight = std::max(1.0, share_count - sum_weights(shares));
  subdivide_leaf(layout, index, shares, min_width);
}

}  // namespace

std::optional<SessionId> find_receiver(const Layout& layout, SessionId excluded_session,
                                       bool is_for_crowd) {
  std::optional<std::tuple<double, NodeSpeed, bool, std::int64_t, std::size_t, SessionId>> best;
  for (const auto& [session, node] : layout.get_nodes()) {
    if (session == excluded_session) continue;
    const std::tuple rank{has_spare_capacity(node) ? 0.0 : node.utilization,
                          node.speed,
                          is_for_crowd && node.is_distant,
                          is_for_crowd ? get_crowd_weight(node) : node.weight,
                          node.leaf_count,
                          session};
    if (!best || rank < *best) best = rank;
  }
  if (!best) return std::nullopt;
  return std::get<SessionId>(*best);
}

void fill_empty_nodes(Layout& layout, std::int64_t min_width) {
  struct Donor {
    SessionId session{};
    double weight = 0;
    std::vector<SessionId> receivers;
  };
  std::vector<Donor> donors;
  std::vector<SessionId> empty_sessions;
  for (const auto& [session, node] : layout.get_nodes()) {
    if (node.leaf_count == 0) {
      if (node.speed == NodeSpeed::normal) empty_sessions.push_back(session);
    } else {
      // The added unit spreads the receivers over the donors of an empty world.
      donors.push_back({session, static_cast<double>(node.weight + 1)});
    }
  }
  if (donors.empty()) return;
  const auto get_share_weight = [](const Donor& donor) {
    return donor.weight / static_cast<double>(donor.receivers.size() + 1);
  };
  for (const SessionId session : empty_sessions) {
    std::ranges::max_element(donors, {}, get_share_weight)->receivers.push_back(session);
  }
  for (const Donor& donor : donors) {
    if (donor.receivers.empty()) continue;
    give_shares(layout, donor.session, donor.receivers, get_share_weight(donor), min_width);
  }
}

bool is_imbalanced(const Layout& layout) {
  const std::optional<WeightSummary> summary = summarize_weights(layout);
  return summary && std::max(summary->get_deviation(get_weight(layout, summary->lightest)),
                             summary->get_deviation(get_weight(layout, summary->heaviest))) >
                        imbalance_deviation;
}

void reduce_imbalance(Layout& layout, std::int64_t min_width) {
  const std::optional<WeightSummary> summary = summarize_weights(layout);
  if (!summary) return;
  const auto get_difference = [&](const Layout& candidate) {
    return static_cast<double>(std::abs(get_weight(candidate, summary->heaviest) -
                                        get_weight(candidate, summary->lightest)));
  };
  const double difference = get_difference(layout);
  const bool is_settled =
      std::ranges::all_of(layout.collect_leaf_indexes(summary->heaviest),
                          [&](std::size_t index) { return layout.get_leaves()[index].is_settled; });
  if (difference == 0 || !is_settled) return;

  Layout trial = layout;
  give_shares(trial, summary->heaviest, std::array{summary->lightest}, difference / 2, min_width);
  const std::size_t max_leaf_count = std::max(
      layout.get_leaves().size(), max_leaves_per_node_for_split * layout.get_nodes().size());
  // An indivisible group can make the transfer useless.
  if (get_difference(trial) <= 0.9 * difference && trial.get_leaves().size() <= max_leaf_count) {
    layout = std::move(trial);
  }
}

bool is_transfer_balanced(const Layout& layout, SessionId source, SessionId destination,
                          std::int64_t weight) {
  const std::optional<WeightSummary> summary = summarize_weights(layout);
  if (!summary) return false;
  const auto is_tolerated = [&](SessionId session, std::int64_t change) {
    const std::int64_t current_weight = get_weight(layout, session);
    return summary->get_deviation(current_weight + change) <=
           std::max(tolerated_deviation, summary->get_deviation(current_weight));
  };
  return is_tolerated(source, -weight) && is_tolerated(destination, weight);
}

}  // namespace nimbara::coordinator
