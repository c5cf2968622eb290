#include "simulation/scripts/handler_costs.h"

#include <utility>

namespace nimbara::simulation {

void HandlerCosts::remove_root(ObjectId root) {
  step_durations_.erase(root);
  root_costs_.erase(root);
}

void HandlerCosts::finish_step() {
  constexpr Duration min_cost = 1us;  // So that idle roots cost nothing.
  for (auto& [root, cost] : root_costs_) cost -= cost / cost_smoothing_divisor;
  for (const auto& [root, duration] : std::exchange(step_durations_, {}))
    root_costs_[root] += duration / cost_smoothing_divisor;
  std::erase_if(root_costs_, [&](const auto& entry) { return entry.second < min_cost; });
  total_cost_ = {};
  for (const auto& [root, cost] : root_costs_) total_cost_ += cost;
}

}  // namespace nimbara::simulation
