#include "coordinator/slow_node_detector.h"

#include <algorithm>

#include "coordinator/median.h"

namespace nimbara::coordinator {
namespace {

// Loss at the leader stalls a busy connection over twice as long as a quiet one.
constexpr double delay_ratio = 3;
constexpr Duration onset_duration = 400ms;
// When loss starts everywhere, the tails rise one after the other, since each ignores two stalls.
// So this fraction of the peers' longest recent stall counts as their delay at once.
constexpr int peer_stall_divisor = 8;
// Limits the stall of the upper quartile, so that a few slow nodes don't hide each other.
constexpr Duration max_minority_stall = 32ms;
constexpr Duration starved_node_delay = 500ms;  // Shorter calls leave enough samples for a tail.
// A session's first tail is the lowest of three samples, which a starved node often passes.
constexpr Duration full_tail_duration = 2s;
// A node without players sends so little that its loss can stay invisible for seconds.
constexpr Duration min_recovery_duration = 8s;
constexpr Duration max_recovery_duration = 256s;
constexpr Duration relapse_interval = 600s;
// For up to reference_node_count nodes; the limits grow in proportion above it.
constexpr double max_episodes_per_second = 0.2;
constexpr double max_episode_burst = 3;
constexpr double reference_node_count = 8;

void restart_detector(Duration recovery_duration, SlowNodeDetector::NodeState& node) {
  node.recovery_duration = std::min(recovery_duration, max_recovery_duration);
  node.detector = SlownessDetector({.ratio = delay_ratio,
                                    .onset_duration = onset_duration,
                                    .recovery_duration = node.recovery_duration});
}

}  // namespace

SlowNodeDetector::SlowNodeDetector(Instant now)
    : episode_limiter_(max_episodes_per_second, max_episode_burst, now) {}

void SlowNodeDetector::compare_nodes(Instant now,
                                     const std::map<SessionId, SessionHealth>& sessions) {
  std::erase_if(nodes_, [&](const auto& entry) { return !sessions.contains(entry.first); });
  std::vector<Duration> delays;
  std::vector<Duration> round_trips;
  std::vector<Duration> stalls;
  for (const auto& [id, health] : sessions) {
    // A node that polls rarely has too few samples for a tail, as has a new session.
    const bool is_measured = health.heartbeat && health.heartbeat->round_trip_tail_us() != 0;
    const bool is_starved = health.starvation.is_starved(health.last_heartbeat_time) ||
                            (health.follows_starvation && !nodes_.contains(id));
    if (!is_measured && !is_starved) continue;
    const auto [entry, is_new] = nodes_.try_emplace(id);
    NodeState& node = entry->second;
    if (is_new) {
      node.recovery_time = now;
      restart_detector(min_recovery_duration, node);
    }
    node.delay = is_measured ? 1us * health.heartbeat->round_trip_tail_us() +
                                   1us * health.heartbeat->lateness_us()
                             : starved_node_delay;
    delays.push_back(node.delay);
    round_trips.push_back(health.get_round_trip());
    stalls.push_back(health.recent_stall.get_maximum().value_or(Duration{}));
  }
  // After an outage of the log, the first nodes with new samples have no peers to compare with.
  if (2 * delays.size() <= nodes_.size()) return;
  const Duration peer_stall = std::max(find_lower_median(stalls),
                                       std::min(find_percentile(stalls, 75), max_minority_stall));
  peer_delay_ = std::max(find_lower_median(delays), peer_stall / peer_stall_divisor);
  // The distance that most nodes have from the leader does not raise the threshold.
  const Duration base_delay = std::min(peer_delay_, find_lower_median(round_trips));
  for (auto& [id, node] : nodes_) {
    compare_node(now, base_delay, node);
    if (sessions.at(id).follows_starvation && now - node.recovery_time < full_tail_duration) {
      node.speed = std::max(node.speed, NodeSpeed::suspect);
    }
  }
}

NodeSpeed SlowNodeDetector::get_speed(SessionId session) const {
  const auto entry = nodes_.find(session);
  return entry == nodes_.end() ? NodeSpeed::normal : entry->second.speed;
}

void SlowNodeDetector::compare_node(Instant now, Duration base_delay, NodeState& node) {
  const bool was_slow = node.detector.is_slow();
  node.detector.compare_delays(now, node.delay - base_delay, peer_delay_ - base_delay);
  if (!node.detector.is_slow()) {
    node.speed = node.detector.has_excess() ? NodeSpeed::suspect : NodeSpeed::normal;
    node.is_admitted = false;
    node.has_lost_players = false;
    if (was_slow) {
      node.recovery_time = now;
      restart_detector(2 * node.recovery_duration, node);
    } else if (node.recovery_duration > min_recovery_duration &&
               now - node.recovery_time > relapse_interval) {
      restart_detector(min_recovery_duration, node);
    }
    return;
  }
  const bool should_move_work = node.detector.should_move_work();
  if (should_move_work && !node.is_admitted && episode_limiter_.has_capacity(now)) {
    episode_limiter_.consume_units(
        std::min(1.0, reference_node_count / static_cast<double>(nodes_.size())));
    node.is_admitted = true;
  }
  node.speed = should_move_work && node.is_admitted ? NodeSpeed::slow : NodeSpeed::suspect;
}

}  // namespace nimbara::coordinator
