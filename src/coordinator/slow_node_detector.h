// Finds the simulation nodes that are slower than their peers. See
// docs/operations/slow-machines.md.
#pragma once

#include <map>

#include "coordinator/failure_detector.h"
#include "core/rate_limiter.h"
#include "core/slowness_detector.h"

namespace nimbara::coordinator {

enum class NodeSpeed : std::uint8_t {
  normal,
  suspect,  // Keeps its partitions, but gets another only if no normal node has the capacity.
  slow,     // Also loses its partitions with players.
};

class SlowNodeDetector {
 public:
  struct NodeState {
    SlownessDetector detector;
    NodeSpeed speed = NodeSpeed::normal;
    Duration delay{};
    // The recovery duration of `detector`. It doubles with each episode.
    Duration recovery_duration{};
    Instant recovery_time;
    bool is_admitted = false;       // The rate limit has allowed this episode to move partitions.
    bool has_lost_players = false;  // In this episode.
  };

  explicit SlowNodeDetector(Instant now);

  // Call it every detection_interval.
  void compare_nodes(Instant now, const std::map<SessionId, SessionHealth>& sessions);
  void record_evacuation(SessionId session) { nodes_.at(session).has_lost_players = true; }

  [[nodiscard]] NodeSpeed get_speed(SessionId session) const;
  [[nodiscard]] const std::map<SessionId, NodeState>& get_nodes() const { return nodes_; }
  [[nodiscard]] Duration get_peer_delay() const { return peer_delay_; }

 private:
  void compare_node(Instant now, Duration base_delay, NodeState& node);

  std::map<SessionId, NodeState> nodes_;
  RateLimiter episode_limiter_;
  Duration peer_delay_{};
};

}  // namespace nimbara::coordinator
