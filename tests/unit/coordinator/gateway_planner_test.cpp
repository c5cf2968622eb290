#include "coordinator/gateway_planner.h"

#include <gmock/gmock.h>

#include <random>

namespace nimbara::coordinator {
namespace {

using testing::Each;
using testing::SizeIs;

GatewayPlan make_plan(std::size_t gateway_count, std::size_t host_count,
                      std::vector<double> player_counts) {
  GatewayPlan plan{.player_counts = std::move(player_counts)};
  plan.gateways.resize(plan.player_counts.size());
  for (std::size_t index = 0; index < gateway_count; ++index) {
    plan.hosts.push_back(std::to_string(index % host_count));
  }
  return plan;
}

// Returns whether the plan stops changing.
bool converge_plan(GatewayPlan& plan) {
  for (int count = 0; count < 30; ++count) {
    const auto previous = plan.gateways;
    improve_gateway_plan(plan);
    if (plan.gateways == previous) return true;
  }
  return false;
}

std::vector<double> count_players(const GatewayPlan& plan) {
  std::vector<double> counts(plan.hosts.size());
  for (std::size_t shard = 0; shard < plan.gateways.size(); ++shard) {
    for (const std::size_t gateway : plan.gateways[shard]) {
      counts[gateway] +=
          plan.player_counts[shard] / static_cast<double>(plan.gateways[shard].size());
    }
  }
  return counts;
}

TEST(GatewayPlannerTest, EveryGatewayServesTheOnlyDistrict) {
  GatewayPlan plan = make_plan(5, 1, {0});
  ASSERT_TRUE(converge_plan(plan));
  EXPECT_THAT(plan.gateways[0], SizeIs(5));
}

TEST(GatewayPlannerTest, GatewaysThatStartInTurnEndWithOneDistrictEach) {
  GatewayPlan plan = make_plan(0, 1, std::vector<double>(10, 0));
  for (int count = 0; count < 20; ++count) {
    plan.hosts.push_back(std::to_string(count));
    improve_gateway_plan(plan);
  }
  ASSERT_TRUE(converge_plan(plan));
  EXPECT_THAT(plan.gateways, Each(SizeIs(2)));
}

TEST(GatewayPlannerTest, CrowdedDistrictGetsMoreGateways) {
  GatewayPlan plan = make_plan(20, 20, std::vector<double>(10, 1'000));
  ASSERT_TRUE(converge_plan(plan));
  plan.player_counts.assign(10, 750);
  plan.player_counts[3] = 3'250;
  ASSERT_TRUE(converge_plan(plan));
  // A fifth gateway would lower the sum of the squared loads by 67,000, and a change needs 93,000.
  EXPECT_THAT(plan.gateways[3], SizeIs(4));
  EXPECT_THAT(count_players(plan), Each(testing::Le(3'250.0 / 4)));
}

TEST(GatewayPlannerTest, DistrictWithLargeViewsGetsMoreGateways) {
  GatewayPlan plan =
      make_plan(9, 9, {weigh_sessions(2'000, 2'000 * 100), weigh_sessions(2'000, 2'000 * 2'700)});
  ASSERT_TRUE(converge_plan(plan));
  EXPECT_GE(plan.gateways[1].size(), 2 * plan.gateways[0].size());
}

TEST(GatewayPlannerTest, SmallChangeOfLoadMovesNothing) {
  GatewayPlan plan = make_plan(9, 9, {1'000, 1'000, 1'000, 1'000});
  ASSERT_TRUE(converge_plan(plan));
  const auto previous = plan.gateways;
  plan.player_counts = {1'050, 950, 1'050, 950};
  improve_gateway_plan(plan);
  EXPECT_EQ(plan.gateways, previous);
}

TEST(GatewayPlannerTest, RandomPlansConvergeWithRedundancy) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<double> player_counts(1 + random() % 16);
    for (double& count : player_counts)
      count = static_cast<double>(1 + (random() % 3'000 >> random() % 8));
    const std::size_t gateway_count = 1 + random() % 30;
    const std::size_t host_count = 1 + random() % gateway_count;
    GatewayPlan plan = make_plan(gateway_count, host_count, player_counts);
    ASSERT_TRUE(converge_plan(plan));
    EXPECT_THAT(count_players(plan), Each(testing::Gt(0)));
    for (const std::set<std::size_t>& gateways : plan.gateways) {
      std::set<std::string> hosts;
      for (const std::size_t gateway : gateways) hosts.insert(plan.hosts[gateway]);
      EXPECT_GE(gateways.size(), std::min<std::size_t>(2, gateway_count));
      EXPECT_GE(hosts.size(), std::min<std::size_t>(2, host_count));
    }
  }
}

}  // namespace
}  // namespace nimbara::coordinator
