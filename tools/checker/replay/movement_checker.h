// Applies a batch's movement, and checks cells, speeds, momentum and that groups move together.
#pragma once

#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/margin_checker.h"
#include "tools/checker/replay/obstacle_checker.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class MovementChecker {
 public:
  MovementChecker(ReplayState& state, MarginChecker& margins, VersionRecorder& versions,
                  FenceChecker& fences, ObstacleChecker& obstacles)
      : state_(state),
        margins_(margins),
        versions_(versions),
        fences_(fences),
        obstacles_(obstacles) {}

  void apply_movement(const proto::Batch& batch, SessionId session);

 private:
  void apply_slices();
  void prefetch_row_objects(std::size_t row_index) const;
  void check_and_apply_row(const DecodedRow& row, ObjectNumber number, const Cell& cell);
  void apply_row(const DecodedRow& row, ObjectNumber number);
  void start_runs();
  void check_speed(ObjectNumber number);
  void apply_postures(const proto::Batch& batch);
  void apply_motion_states(const proto::Batch& batch, SessionId session);
  void check_group_movement();
  [[nodiscard]] bool extend_run(ObjectNumber number, const DecodedRow& row);

  ReplayState& state_;
  MarginChecker& margins_;
  VersionRecorder& versions_;
  FenceChecker& fences_;
  ObstacleChecker& obstacles_;
  std::vector<ObjectNumber> moved_group_members_;
  // The objects that use momentum in this batch, with their remaining steps of it before the batch.
  std::vector<std::pair<ObjectNumber, std::uint64_t>> momentum_users_;
  // The objects whose row starts a run, with its is_public_change.
  std::vector<std::pair<ObjectNumber, bool>> new_runs_;
};

}  // namespace nimbara::bench
