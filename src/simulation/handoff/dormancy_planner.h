// Decides which idle roots of a partition become dormant.
#pragma once

#include <map>

#include "simulation/handoff/handoff_planner.h"

namespace nimbara::simulation {

class DormancyPlanner {
 public:
  DormancyPlanner(Environment& environment, const ObjectStore& store, const ScriptSystem& scripts)
      : environment_(environment), store_(store), scripts_(scripts) {}

  // Call it after ScriptSystem::refresh_root.
  void refresh_root(const Object& root);
  void release_root(ObjectId id) { account_change_times_.erase(id); }
  // `idle_ids` are characters. It adds the idle accounts and records. A new record is idle at once.
  [[nodiscard]] std::vector<PlannedHandoff> plan_handoffs(std::vector<ObjectId> idle_ids) const;

 private:
  Environment& environment_;
  const ObjectStore& store_;
  const ScriptSystem& scripts_;
  // The latest change of each hidden root that is not a character and has no timer.
  std::map<ObjectId, Instant> account_change_times_;
};

}  // namespace nimbara::simulation
