// Loans and takeovers neither add a step nor hide one from the scripts.
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

class DistrictStepTest : public testing::Test, protected DistrictCity {
 protected:
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  void kill_owner(ObjectId id) {
    const std::string name =
        find_authority(0)->get_metadata().sessions.at(find_object(id)->session).node_name();
    (*std::ranges::find(nodes, name, &SimulatedHost::get_address))->kill();
  }

  // The walker crosses the plaza while a paused node has borrowed it. Returns the number of its
  // zone handlers that run.
  std::int64_t count_zone_handlers_after_loan(bool is_owner_killed) {
    set_content(script::make_content(R"(
      local function count_run(player) nimbara.mint_money(player, 1) end
      nimbara.on_zone_enter('plaza', count_run)
      nimbara.on_zone_leave('plaza', count_run)
      nimbara.define_action('read', function(_, _, target) return target.balance end, {allows_remote_target = true}))"));
    const ObjectId reader = add_character(3, make_pose(1900, 1900));
    start_city();
    get_driver().queue_action(reader, script::make_script_action("read", walker_));
    wait_until([&] { return find_object(walker_)->is_lent(); });
    nodes[3]->pause();
    for (Replica& replica : replicas) {
      if (replica.shard == 3) replica.host->pause();
    }
    get_driver().set_velocity(walker_, {8'000, 0, 0});
    wait_until([&] { return find_object(walker_)->pose.position.x > to_quanta(522); });
    get_driver().set_velocity(walker_, {});
    EXPECT_TRUE(find_object(walker_)->is_lent());
    if (is_owner_killed) {
      kill_owner(walker_);
      add_node(0, ShardId{});
    }
    for (Replica& replica : replicas) {
      if (replica.shard == 3) replica.host->resume();
    }
    nodes[3]->resume();
    wait_until([&] { return !find_object(walker_)->is_lent(); });
    cluster.run_for(2s);
    return find_object(walker_)->data->balance() - 100;
  }

  const ObjectId walker_ = add_character(0, make_pose(488, 100));
};

TEST_F(DistrictStepTest, LentCharacterGetsItsZoneHandlers) {
  EXPECT_EQ(count_zone_handlers_after_loan(/*is_owner_killed=*/false), 2);
}

TEST_F(DistrictStepTest, LentCharacterGetsItsZoneHandlersAfterATakeover) {
  EXPECT_EQ(count_zone_handlers_after_loan(/*is_owner_killed=*/true), 2);
}

TEST_F(DistrictStepTest, NpcGainsNoStepFromATakeoverAfterItsEarlyStep) {
  proto::Route route;
  route.set_speed_mm_per_s(5'000);
  *route.add_waypoints() = to_proto(make_pose(488, 900).position);
  const auto add_npc = [&] {
    return add_object(0, [&](ObjectId id) {
      return game::make_npc(proto::KIND_NPC_VEHICLE, id, make_pose(488, 100), route);
    });
  };
  const ObjectId free_npc = add_npc();
  const ObjectId coupled_npc = add_npc();  // It never steps early.
  const ObjectId trailer =
      add_object(0, [](ObjectId id) { return game::make_container(id, make_pose(488, 100)); });
  start_city(/*node_count_per_shard=*/2);
  ASSERT_EQ(run_action(walker_, trailer,
                       fmt::format("attach_object {{ parent: {} }}", to_number(coupled_npc))),
            proto::RESULT_OK);
  const auto measure_lead = [&] {
    cluster.run_for(1s);
    wait_until([&] { return find_object(free_npc)->tick == find_object(coupled_npc)->tick; });
    return find_object(free_npc)->pose.position.y - find_object(coupled_npc)->pose.position.y;
  };
  const std::int32_t previous_lead = measure_lead();
  wait_until([&] { return find_object(free_npc)->tick > find_object(coupled_npc)->tick; });
  kill_owner(free_npc);
  EXPECT_EQ(measure_lead(), previous_lead);
}

}  // namespace
}  // namespace nimbara
