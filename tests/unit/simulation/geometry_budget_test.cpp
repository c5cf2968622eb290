#include "simulation/movement/geometry_budget.h"

#include <gmock/gmock.h>

namespace nimbara::simulation {
namespace {

// Runs 12 steps of bodies with these costs, and returns how many steps each has completed.
std::vector<int> count_completed_steps(const std::vector<std::size_t>& costs) {
  GeometryBudget budget(50ms);
  std::vector<int> counts(costs.size());
  for (int step = 0; step < 12; ++step) {
    budget.start_step();
    std::size_t total_cost = 0;
    for (std::size_t index = 0; index < costs.size(); ++index) {
      const ObjectId id{index + 1};
      const std::size_t cost = std::min(costs[index], budget.get_max_test_count(id) + 1);
      total_cost += cost;
      counts[index] += budget.record_step(id, cost);
    }
    EXPECT_LE(total_cost, GeometryBudget::step_test_count + 1'001 * costs.size());
  }
  return counts;
}

TEST(GeometryBudgetTest, BodiesWithinTheBudgetMoveInEveryStep) {
  EXPECT_THAT(count_completed_steps({200'000, 200'000, 500}), testing::Each(12));
}

TEST(GeometryBudgetTest, CostlyBodiesTakeTurnsAndDelayNoOther) {
  EXPECT_THAT(count_completed_steps({400'000, 400'000, 400'000, 500}),
              testing::ElementsAre(4, 4, 4, 12));
}

TEST(GeometryBudgetTest, BodyAboveTheWholeBudgetStarvesNoOther) {
  EXPECT_THAT(count_completed_steps({9'000'000, 400'000, 500}), testing::ElementsAre(0, 6, 12));
}

}  // namespace
}  // namespace nimbara::simulation
