#include "core/limits.h"

#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

using GameLimitsTest = RulesFixture;

TEST_F(GameLimitsTest, DeletionAboveTheTransactionSizeIsRefused) {
  constexpr std::uint64_t bag_count = 40;
  std::uint64_t last_id = std::uint64_t{1} << 60U;
  for (std::uint64_t bag_index = 0; bag_index < bag_count; ++bag_index) {
    const ObjectId bag{++last_id};
    add_object(make_item(bag, chest, 1));
    for (std::size_t count = 0; count < max_held_object_count; ++count) {
      add_object(make_item(ObjectId{++last_id}, bag, 1));
    }
  }
  const std::size_t object_count = store_.get_object_count();
  EXPECT_EQ(run_as(alice, chest, "delete_object {}"), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(store_.get_object_count(), object_count);
}

TEST_F(GameLimitsTest, CreatedStateAboveItsLimitIsRefused) {
  std::string waypoints;
  for (std::size_t count = 0; count <= max_waypoint_count; ++count) waypoints += "waypoints {} ";
  for (const std::string& fields :
       {fmt::format("public_state {{ seat_count: {} }}", max_seat_count + 1),
        fmt::format("public_state {{ name: '{}' }}", std::string(max_name_byte_count + 1, 'n')),
        fmt::format("balance: {}", max_cash_amount + 1), "route { " + waypoints + "}"}) {
    EXPECT_EQ(run_as(alice, {}, "create_object { kind: KIND_NPC_VEHICLE pose {} " + fields + " }"),
              proto::RESULT_LIMIT_EXCEEDED);
  }
}

}  // namespace
}  // namespace nimbara::game
