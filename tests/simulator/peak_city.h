// A city at its peak, scaled down: many gateways, each with threads that are nearly busy.
#pragma once

#include "tests/simulator/scripted_city.h"

namespace nimbara {

struct PeakOptions {
  std::uint64_t seed = 1;
  std::size_t gateway_count = 20;
  std::size_t thread_count = 2;          // Of each gateway.
  std::size_t sessions_per_thread = 16;  // With fewer, the first areas would follow the logins.
  std::size_t node_count = 2;
  bool are_gateways_advertised = true;
};

// A fifth of the players are in one plaza, and the others spread evenly.
class PeakCity : public ScriptedCity {
 public:
  struct Report {
    std::map<std::string, std::size_t> switch_counts;  // By cause.
    std::size_t switch_count = 0;
    // From a move until its player sees it saved. Unanswered moves count with their wait so far.
    Duration mean_latency{};
    Duration p99_latency{};
    Duration max_latency{};
  };

  static constexpr Duration move_interval = 200ms;

  // Waits until every player has a standby, and every gateway all of its threads.
  explicit PeakCity(const PeakOptions& options);

  // Gives each sent message the cost at which the gateways' threads use `cpu_share` on average.
  void calibrate_gateways(double cpu_share);
  // Each player sends a move per move_interval, and a payment every 5 s. `start_interval` runs
  // before each interval.
  Report run_load(Duration duration, const std::function<void()>& start_interval = {});
  [[nodiscard]] std::size_t count_sessions(const SimulatedHost& gateway) const;
  // Returns the hosts of the gateway's threads, the main one first.
  [[nodiscard]] std::vector<SimulatedHost*> list_threads(SimulatedHost& gateway) const;

  static inline const Pose plaza = make_pose(1'200, 1'200);

 private:
  struct PendingMove {
    std::uint64_t sequence = 0;
    Instant send_time;
  };

  void record_frame(std::size_t player_index, const Client& client);

  PeakOptions options_;
  std::vector<std::deque<PendingMove>> pending_moves_;  // By player.
  std::vector<Duration> latencies_;
};

}  // namespace nimbara
