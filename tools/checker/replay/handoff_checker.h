// Replays partition maps, and derives the grants of handoffs, takeovers and wakes.
#pragma once

#include "tools/checker/replay/district_checker.h"
#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/grant_checker.h"
#include "tools/checker/replay/message_checker.h"
#include "tools/checker/replay/obstacle_checker.h"
#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class HandoffChecker {
 public:
  HandoffChecker(ReplayState& state, FenceChecker& fences, MessageChecker& messages,
                 ObstacleChecker& obstacles, GrantChecker& grants, DistrictChecker& districts)
      : state_(state),
        fences_(fences),
        messages_(messages),
        obstacles_(obstacles),
        grants_(grants),
        districts_(districts) {}

  void install_map(const proto::PartitionMap& map);
  void apply_handoff(const proto::DumpEntry& entry, const proto::Handoff& handoff);
  void apply_takeover(const proto::DumpEntry& entry);
  void apply_wake(const proto::DumpEntry& entry);

 private:
  ReplayState& state_;
  FenceChecker& fences_;
  MessageChecker& messages_;
  ObstacleChecker& obstacles_;
  GrantChecker& grants_;
  DistrictChecker& districts_;
};

}  // namespace nimbara::bench
