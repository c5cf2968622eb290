// Actions that every player of a city sends at a fixed rate, whether or not results arrive.
#pragma once

#include "tests/simulator/scripted_city.h"

namespace nimbara {

class OpenLoopLoad {
 public:
  struct Report {
    double longest_wait_s = 0;  // Also of the actions that are still pending.
    double mean_wait_s = 0;
    std::map<proto::ResultCode, int> result_counts;
  };

  OpenLoopLoad(ScriptedCity& city, proto::Action action)
      : city_(city), action_(std::move(action)), pending_actions_(city.players.size()) {}

  // Each player sends one action per `interval`, at a phase of its own.
  Report run_load(Duration duration, Duration interval);

 private:
  struct PendingAction {
    std::uint64_t sequence = 0;
    Instant send_time;
  };

  ScriptedCity& city_;
  proto::Action action_;
  std::vector<std::deque<PendingAction>> pending_actions_;  // By player.
};

}  // namespace nimbara
