// A source of a bot's actions.
#pragma once

#include "tools/bots/player.h"
#include "tools/bots/workload.h"

namespace nimbara::bench {

// What the behaviors of one bot share.
struct BotContext {
  Workload& workload;
  std::size_t player_index;
  Player& player;
  // Background actions and movement pause until this scenario time.
  double burst_end_time_s = -never_s;

  [[nodiscard]] const Scenario& get_scenario() const { return workload.get_scenario(); }
  [[nodiscard]] const GeneratedPlayer& get_identity() const {
    return workload.get_world().players[player_index];
  }
  [[nodiscard]] RandomStream make_random_stream(const std::string& purpose) const {
    return {get_scenario().seed, purpose + ":" + get_identity().cohort,
            static_cast<std::uint64_t>(get_identity().index_in_cohort)};
  }
};

// The methods run only while the player is active and the load has not ended.
class Behavior {
 public:
  virtual ~Behavior() = default;

  // Sends the inputs that are due at the scenario time `time_s`, and returns the time of the next.
  // It runs again at that time at the latest, and after each login.
  [[nodiscard]] virtual double send_due_inputs(double /*time_s*/, Instant /*now*/) {
    return never_s;
  }
  // Runs about 20 times per second at the bot's own phase, so that inputs which depend on the view
  // are not synchronized with the tick. It requires Bot::add_reacting_behavior.
  virtual void react_to_view(double /*time_s*/, Instant /*scheduled_time*/) {}
  // Drops the inputs that were due before `time_s`, while the player was offline.
  virtual void skip_inputs_before(double /*time_s*/) {}
};

}  // namespace nimbara::bench
