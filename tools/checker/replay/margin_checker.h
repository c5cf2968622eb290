// Checks that a visible root stays near the district of its shard.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class MarginChecker {
 public:
  explicit MarginChecker(ReplayState& state) : state_(state) {}

  // Call it for each root that the current entry places or moves.
  void note_position(ObjectNumber number) {
    if (!state_.shard->area.contains(state_.objects[number].position))
      outside_objects_.push_back(number);
  }
  void check_margin(ObjectNumber number, const ReplayedShard& shard);
  void check_margins();

 private:
  ReplayState& state_;
  std::vector<ObjectNumber> outside_objects_;  // Outside the district.
};

}  // namespace nimbara::bench
