// Replaces the level of a simulated city with generated ones.
#pragma once

#include <random>

#include "level/geometry.h"
#include "tests/simulator/simulated_city.h"

namespace nimbara {

// Returns `count` boxes and as many triangles of any slope. Each has a corner in `area`, and
// extends up to 4 m from it.
[[nodiscard]] std::vector<level::Triangle> generate_obstacles(const level::Bounds& area, int count,
                                                              std::mt19937_64& random);

class LevelEditor {
 public:
  explicit LevelEditor(SimulatedCity& city);

  // Repeats its proposals until shard 0 has the level, or a later call replaces it. Without
  // triangles, it removes the level.
  void start_edit(const std::vector<level::Triangle>& triangles);
  // Returns whether every shard has the latest level.
  [[nodiscard]] bool is_complete();

 private:
  void propose_edit();
  [[nodiscard]] bool has_level(const proto::WorldDefinition& definition) const;

  SimulatedCity& city_;
  SimulatedHost& host_ = city_.cluster.add_host("level-editor", Role::administrator);
  std::optional<proto::CreateWorld> edit_;  // Only its levels and chunks are set.
};

}  // namespace nimbara
