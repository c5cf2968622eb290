#include "authority/reshard/district_planner.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"
#include "protocol/game.pb.h"

namespace nimbara {
namespace {

class DistrictPlannerTest : public testing::TestWithParam<std::size_t> {
 protected:
  // Adds visible objects in a square, and returns their positions.
  std::vector<Vector3> add_objects(proto::Kind kind, int count, double x_m, double y_m,
                                   double width_m) {
    auto data = std::make_shared<proto::ObjectData>();
    data->set_kind(kind);
    std::uniform_real_distribution<double> offset(-width_m / 2, width_m / 2);
    std::vector<Vector3> positions(count);
    for (Vector3& position : positions) {
      position = {to_quanta(x_m + offset(generator_)), to_quanta(y_m + offset(generator_)), 0};
      store_.put({.id = ObjectId{store_.get_object_count() + 1},
                  .pose = {.position = position},
                  .has_pose = true,
                  .layers = proto::LAYER_FINE,
                  .data = data});
    }
    return positions;
  }

  // Returns the highest count of one district.
  [[nodiscard]] std::size_t count_largest_share(const std::vector<Vector3>& positions) const {
    const std::vector<Rectangle> areas =
        plan_districts(store_, {0, 0, to_quanta(2000), to_quanta(2000)}, GetParam());
    EXPECT_EQ(areas.size(), GetParam());
    std::size_t total_count = 0;
    std::size_t largest_count = 0;
    for (const Rectangle& area : areas) {
      const std::size_t count = std::ranges::count_if(
          positions, [&](const Vector3& position) { return is_in_tile(to_proto(area), position); });
      total_count += count;
      largest_count = std::max(largest_count, count);
    }
    EXPECT_EQ(total_count, positions.size());
    return largest_count;
  }

  std::mt19937_64 generator_{GetParam()};
  ObjectStore store_;
};

TEST_P(DistrictPlannerTest, BalancesAnUnevenCity) {
  std::vector<Vector3> positions = add_objects(proto::KIND_NPC_PEDESTRIAN, 4000, 1000, 1000, 2000);
  std::ranges::copy(add_objects(proto::KIND_NPC_PEDESTRIAN, 4000, 500, 500, 1000),
                    std::back_inserter(positions));
  EXPECT_LT(count_largest_share(positions), positions.size() / GetParam() * 5 / 4);
}

TEST_P(DistrictPlannerTest, CutsNoPlaza) {
  std::uniform_real_distribution<double> coordinate(100, 1900);
  for (int round = 0; round < 10; ++round) {
    store_ = {};
    add_objects(proto::KIND_NPC_PEDESTRIAN, 20'000, 1000, 1000, 2000);
    const auto central_plaza = add_objects(proto::KIND_PLAYER_CHARACTER, 30, 1000, 1000, 30);
    if (round > 0) {
      const double x_m = coordinate(generator_);
      const auto plaza =
          add_objects(proto::KIND_PLAYER_CHARACTER, 400 * round, x_m, coordinate(generator_), 100);
      EXPECT_EQ(count_largest_share(plaza), plaza.size()) << round;
    }
    EXPECT_EQ(count_largest_share(central_plaza), central_plaza.size()) << round;
  }
}

TEST_P(DistrictPlannerTest, CoversPositionsOutsideTheBoundsOfAnEmptyCity) {
  EXPECT_EQ(count_largest_share({{INT32_MIN, INT32_MIN, 0}, {INT32_MAX, INT32_MAX, 0}}), 1U);
}

INSTANTIATE_TEST_SUITE_P(DistrictCounts, DistrictPlannerTest, testing::Values(2, 3, 4, 8));

}  // namespace
}  // namespace nimbara
