// Applies the movement rows of one lane of the current batch, and checks the grant, the tick, the
// cell and the speed of each.
#pragma once

#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/obstacle_checker.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

// An object that uses momentum in a batch, with its remaining steps of it before the batch.
using MomentumUser = std::pair<ObjectNumber, std::uint64_t>;

// What the checks of the whole batch need from one lane.
struct LaneResult {
  std::uint32_t state_change_count = 0;
  std::vector<ObjectNumber> outside_objects;  // Those outside the shard's district.
  std::vector<ObjectNumber> moved_group_members;
  std::vector<ObjectNumber> level_movers;  // For LevelChecker::check_step.
  std::vector<MomentumUser> momentum_users;
};

// The lanes of a batch run concurrently. A lane writes only the objects of its own rows, and reads
// only those fields of other objects that no row changes.
class RowChecker {
 public:
  RowChecker(ReplayState& state, VersionRecorder& versions, FenceChecker& fences,
             ObstacleChecker& obstacles, std::size_t lane)
      : state_(state), versions_(versions), fences_(fences), obstacles_(obstacles), lane_(lane) {}

  [[nodiscard]] LaneResult apply_rows() &&;

 private:
  // `numbers` are the initial objects of the lane's remaining rows.
  void prefetch_objects(std::span<const ObjectNumber> numbers) const;
  void check_and_apply_row(const DecodedRow& row, ObjectNumber number, const Cell& cell);
  void apply_row(const DecodedRow& row, ObjectNumber number);
  [[nodiscard]] bool extend_run(ObjectNumber number, const DecodedRow& row);
  void start_runs();
  void check_speed(ObjectNumber number);
  void check_level_step(ObjectNumber number);

  ReplayState& state_;
  VersionRecorder& versions_;
  FenceChecker& fences_;
  ObstacleChecker& obstacles_;
  std::size_t lane_;
  LaneResult result_;
  // The objects whose row starts a run, with its is_public_change.
  std::vector<std::pair<ObjectNumber, bool>> new_runs_;
};

[[nodiscard]] std::uint64_t get_momentum_step_count(MotionState state);

}  // namespace nimbara::bench
