// The script time that each root of a partition declares for a step.
#pragma once

#include <map>

#include "objects/object_store.h"
#include "simulation/scripts/handler_costs.h"

namespace nimbara::simulation {

class ScriptCostTable {
 public:
  ScriptCostTable(const ObjectStore& store, const HandlerCosts& handler_costs)
      : store_(store), handler_costs_(handler_costs) {}

  // Call it for each root that has arrived, changed or left.
  void update_cost(ObjectId id);
  [[nodiscard]] Duration get_total_cost() const { return total_cost_; }
  // Returns a root and the script cost of the group with the highest cost; zeros if none has any.
  [[nodiscard]] std::pair<ObjectId, Duration> find_costliest_group(Duration step_cost) const;

 private:
  const ObjectStore& store_;
  const HandlerCosts& handler_costs_;
  std::map<ObjectId, Duration> costs_;  // Only those above zero.
  Duration total_cost_{};
};

}  // namespace nimbara::simulation
