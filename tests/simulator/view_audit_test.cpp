#include <gmock/gmock.h>

#include "tests/simulator/simulated_city.h"
#include "tests/simulator/world_builder.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A player walks 32 m away from a container. The gateways show it within 100 m, and the audit
// requires it within `required_radius_m`. Returns the violations.
std::vector<std::string> audit_walk(double initial_distance_m, std::uint32_t required_radius_m) {
  WorldBuilder builder(1'000);
  const ObjectId character = builder.add_character(make_pose(500, 500), 0);
  builder.add_root(proto::KIND_CONTAINER, make_pose(500 - initial_distance_m, 500));
  SimulatedCity city(1, builder.get_world(), {.are_views_audited = true});
  city.view_audit.contract.set_mid_radius_m(required_radius_m);
  const SimulatedCity::Player& player = city.add_player(character);
  EXPECT_TRUE(city.cluster.run_until([&] { return player.get_process().is_active(); }, 10s));
  player.host->post([&] { player.get_process().send_move({8'000, 0, 0}); });
  city.cluster.run_for(4s);
  return city.drain_and_check();
}

TEST(SimulatedViewTest, AcceptsTheRemovalOfAnObjectOutOfRange) {
  EXPECT_THAT(audit_walk(95, 100), testing::IsEmpty());
}

TEST(SimulatedViewTest, DetectsTheRemovalOfAnObjectInRange) {
  EXPECT_THAT(audit_walk(95, 200), ElementsAre(HasSubstr("removes object 2 while it is in range")));
}

TEST(SimulatedViewTest, DetectsAMissingObject) {
  EXPECT_THAT(audit_walk(150, 200), ElementsAre(HasSubstr("lacks tick 0 of object 2")));
}

}  // namespace
}  // namespace nimbara
