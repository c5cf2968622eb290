// Applies a batch's movement, and checks momentum and that groups move together.
#pragma once

#include "tools/checker/replay/level_checker.h"
#include "tools/checker/replay/margin_checker.h"
#include "tools/checker/replay/row_checker.h"
#include "tools/checker/replay/task_pool.h"

namespace nimbara::bench {

class MovementChecker {
 public:
  MovementChecker(ReplayState& state, MarginChecker& margins, VersionRecorder& versions,
                  FenceChecker& fences, ObstacleChecker& obstacles, TaskPool& tasks)
      : state_(state),
        margins_(margins),
        versions_(versions),
        fences_(fences),
        obstacles_(obstacles),
        tasks_(tasks) {}

  void apply_movement(const proto::Batch& batch, SessionId session);
  // Call it at the end of the log.
  void check_resting_bodies() const { levels_.check_resting_bodies(); }

 private:
  void apply_slices();
  void apply_postures(const proto::Batch& batch);
  void apply_motion_states(const proto::Batch& batch, SessionId session);
  void check_group_movement();

  ReplayState& state_;
  MarginChecker& margins_;
  VersionRecorder& versions_;
  FenceChecker& fences_;
  ObstacleChecker& obstacles_;
  TaskPool& tasks_;
  LevelChecker levels_{state_};
  std::vector<ObjectNumber> moved_group_members_;
  std::vector<MomentumUser> momentum_users_;
};

}  // namespace nimbara::bench
