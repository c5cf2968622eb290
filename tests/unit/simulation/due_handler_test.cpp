// Handlers run once and on time, also in an overload, and a refused one changes nothing.
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

class DueHandlerTest : public ScriptFixture {
 protected:
  static constexpr int zone_count = 80;

  // Each zone is 0.5 m wide, so a step at walking speed ends in it. The first starts at x = 490 m.
  void start_with_zones(const std::string& source) {
    proto::Content content = script::make_content(source + fmt::format(R"(
      for index = 1, {} do
        nimbara.on_zone_enter('gate' .. index, function(player) nimbara.mint_money(player, 1) end)
      end)",
                                                                       zone_count));
    for (int index = 1; index <= zone_count; ++index) {
      proto::Zone& zone = *content.add_zones();
      zone.set_name(fmt::format("gate{}", index));
      *zone.mutable_area() = to_proto(Rectangle{to_quanta(489.5 + index / 2.0), 0,
                                                to_quanta(490 + index / 2.0), to_quanta(200)});
    }
    definition_.set_content(content.SerializeAsString());
    start_cluster();
  }
};

TEST_F(DueHandlerTest, CatchUpStepsSkipNoZone) {
  start_with_zones("");
  get_leader().commit_delay = 160ms;
  for (int second = 0; second < 7; ++second) {
    send_move(alice_, {8'000, 0, 0});
    cluster_.run_for(1s);
  }
  ASSERT_EQ(get_object(alice_).partition, east_partition);
  EXPECT_EQ(get_object(alice_).data->balance(), 100 + zone_count);
}

TEST_F(DueHandlerTest, HandlerBacklogSkipsNoZone) {
  start_with_zones(R"(
    nimbara.on_timer('spin', function() end)
    nimbara.define_action('start', function()
      for _ = 1, 100 do
        local sign = nimbara.create_object('sign', {position = {x = 100, y = 100}})
        nimbara.set_timer(sign, 'spin', 0, {interval = 0})
      end
    end))");
  for (int round = 0; round < 12; ++round)
    ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  report_pose(alice_, make_pose(499.9, 100));
  for (int slice = 0; slice < 80; ++slice) {
    west_host_.post([&] { west_host_.consume_cpu(250ms); });
    cluster_.run_for(250ms);
  }
  cluster_.run_for(1s);
  ASSERT_GT(get_x_m(alice_), 499.5);
  EXPECT_EQ(get_object(alice_).data->balance(), 120);
}

TEST_F(DueHandlerTest, GameTimerKeepsItsPostponementAfterATakeover) {
  start_with_script(R"(
    nimbara.on_timer('expire', function() nimbara.emit_event('expired') end)
    nimbara.define_action('start', function(actor) nimbara.set_timer(actor, 'expire', 6) end))");
  ASSERT_EQ(run_action(bob_, make_script_action("start")), proto::RESULT_OK);
  ASSERT_EQ(run_action(bob_, make_action({}, "set_script_cost { cost_us: 200000 }")),
            proto::RESULT_OK);
  cluster_.run_for(12s);  // At a quarter of the clock rate, the timer takes 24 s.
  take_over_east();
  cluster_.run_for(10s);
  EXPECT_THAT(collect_event_names(), testing::IsEmpty());
  cluster_.run_for(3s);
  EXPECT_THAT(collect_event_names(), ElementsAre("expired"));
}

TEST_F(DueHandlerTest, ActionWaitsForTheActorsOnCreate) {
  start_with_script("");
  get_leader().withholds_target_replies = true;
  reload_script(R"(
    nimbara.on_create('character', function(player)
      if player.id == 1 and not nimbara.get_object(999).is_accessible then nimbara.emit_event('create') end
    end)
    nimbara.define_action('act', function() nimbara.emit_event('action') end))");
  send_input(make_action_input(alice_, 1, make_script_action("act")));
  cluster_.run_for(1s);
  get_leader().withholds_target_replies = false;
  cluster_.run_for(1s);
  EXPECT_THAT(collect_event_names(), ElementsAre("create", "action"));
}

TEST_F(DueHandlerTest, NpcsMoveOnAfterTheirDeletionIsUndone) {
  std::vector<ObjectId> npcs;
  for (const double y_m : {100, 110}) {
    npcs.push_back(add_object(game::make_npc(proto::KIND_NPC_PEDESTRIAN, {}, make_pose(300, y_m),
                                             game::make_wander_route(2'000))));
  }
  start_with_script(R"(
    local function scrap_npcs(actor, count)
      for id = 3, 2 + count do nimbara.delete_object(nimbara.get_object(id)) end
      if count == 1 then nimbara.mint_item(actor, 'water') end
      nimbara.refuse()
    end
    nimbara.define_action('refused', scrap_npcs)
    nimbara.define_action('caught', function(...) pcall(scrap_npcs, ...) end))");
  for (const char* name : {"refused", "caught"}) {
    for (const char* count : {"integer: 1", "integer: 2"}) {
      run_action(alice_, make_script_action(name, {}, count));
      for (const ObjectId npc : npcs) {
        const Vector3 position = get_object(npc).pose.position;
        cluster_.run_for(200ms);
        EXPECT_NE(get_object(npc).pose.position, position) << name << ", " << count;
      }
    }
  }
}

}  // namespace
}  // namespace nimbara::simulation
