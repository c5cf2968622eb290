// The rules that keep a character behind walls: line of sight, and the flight ceiling.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class ObstacleChecker {
 public:
  explicit ObstacleChecker(ReplayState& state) : state_(state) {}

  // With `pulls_body`, an obstacle beside the line, a gap or a climb makes it uncertain on a level.
  [[nodiscard]] Obstruction find_obstruction(ObjectId actor, ObjectId target,
                                             bool pulls_body) const;
  // Returns false outside levels, and if a body certainly has a free straight way to `end`.
  [[nodiscard]] bool may_obstruct_body(InstanceId instance, Vector3 start, Vector3 end) const;
  // Returns whether a step of the current batch passes the level that its node has.
  [[nodiscard]] bool crosses_level(InstanceId instance, Vector3 start, Vector3 end) const;
  // Returns the step of `partition` that `step_count` others follow, or else its inherited step.
  [[nodiscard]] BatchNumber find_confirmed_step(PartitionId partition,
                                                std::size_t step_count) const;
  // Call it before the first map with `partition` replaces the current one.
  void inherit_confirmed_step(const MapPartition& partition);
  void check_climb(ObjectNumber number);

 private:
  // Returns a step of `partition`, which is in another shard, that a node has seen if it reads that
  // shard's doors and has confirmed `known_batch`.
  [[nodiscard]] BatchNumber find_reported_step(PartitionId partition,
                                               BatchNumber known_batch) const;
  // Considers the buildings and the doors.
  [[nodiscard]] Obstruction find_box_obstruction(const SightLine& line) const;
  [[nodiscard]] Obstruction verify_door(const SightLine& line, ObjectNumber number) const;

  ReplayState& state_;
  // The oldest confirmed step of the partitions that had its area at its creation.
  std::map<PartitionId, BatchNumber> inherited_steps_;
};

}  // namespace nimbara::bench
