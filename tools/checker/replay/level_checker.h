// Checks that bodies and wandering NPCs obey gravity, on a level that no edit has replaced.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class LevelChecker {
 public:
  explicit LevelChecker(const ReplayState& state) : state_(state) {}

  // Call it after a step that has moved a body, or has changed the velocity of an NPC.
  void check_step(ObjectNumber number);
  // Call it at the end of the log.
  void check_resting_bodies() const;

 private:
  // A body's motion since its last step beside a surface, or since its last teleport.
  struct Flight {
    Vector3 position;
    double start_height_m = 0;
    double launch_speed_mps = 0;
    std::uint32_t step_count = 0;
  };

  void check_body(ObjectNumber number, const FixedLevel& level);
  void check_npc(ObjectNumber number, const FixedLevel& level) const;
  [[nodiscard]] bool is_near_surface(const ReplayedObject& object, const FixedLevel& level) const;

  const ReplayState& state_;
  HashMap<ObjectNumber, Flight> flights_;
};

}  // namespace nimbara::bench
