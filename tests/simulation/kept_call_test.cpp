// The limits of pending calls, the calls that earlier releases saved, and wall clock steps.
#include "script/failures.h"
#include "tests/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

constexpr const char* recording_source = R"(
  local function record(name) return function() nimbara.emit_event(name) end end
  nimbara.on_zone_enter('plaza', record('enter'))
  nimbara.on_zone_leave('plaza', record('leave'))
  nimbara.on_message_return('order', record('returned'))
  nimbara.on_key_claim(function(item) nimbara.mint_money(item.holder, 1) end))";

class KeptCallTest : public ScriptFixture {
 protected:
  ObjectId add_with_state(proto::Object object, const proto::ServerState& state) {
    object.mutable_data()->set_server_state(state.SerializeAsString());
    return add_object(std::move(object));
  }
  ObjectId add_character_with_state(const proto::ServerState& state) {
    return add_with_state(game::make_character({}, make_pose(100, 100), 100), state);
  }
  [[nodiscard]] std::int64_t count_events(const std::string& name) const {
    return std::ranges::count(collect_event_names(), name);
  }
  void step_wall_clocks(Duration offset) {
    for (SimulatedHost* host : {&west_host_, &east_host_}) host->step_wall_clock(offset);
  }
};

TEST_F(KeptCallTest, LegacyCallsTriggersAndPosesRunInTheirOrder) {
  auto state = script::parse_text<proto::ServerState>(R"(script {
    failed_calls { handler_type: 5 name: "plaza" arguments { object: 3 } successor_count: 1 }
    triggers { type: TYPE_ZONE_ENTER name: "plaza" } zones: "plaza" })");
  for (const double x_m : {480, 495})
    *state.add_zone_change_poses() = to_proto(make_pose(x_m, 100));
  add_character_with_state(state);
  start_with_script(recording_source);
  cluster_.run_for(1s);
  EXPECT_THAT(collect_event_names(),
              ElementsAre("enter", "leave", "enter", "leave", "enter", "leave"));
}

TEST_F(KeptCallTest, LegacyOverflowAccountIsEmptiedAndACallWaitsForItsItem) {
  const ObjectId item = add_object(game::make_item({}, bob_, 0));
  const ObjectId root = add_object(game::make_container({}, make_pose(800, 100)));
  proto::ServerState state;
  auto& calls = *state.mutable_script()->mutable_failed_calls();
  calls.Add(script::make_call(script::HandlerType::message_return, "order", root));
  for (int index = 0; index < 150; ++index)
    calls.Add(script::make_claim_call(item, std::to_string(index), false));
  for (script::Call& call : calls) call.set_root(to_number(root));
  // A container represents the account, because a placed account would start dormant.
  const ObjectId account = add_with_state(game::make_container({}, make_pose(100, 100)), state);
  start_with_script(recording_source);
  cluster_.run_for(1s);
  EXPECT_FALSE(get_store().contains(account));
  EXPECT_THAT(collect_event_names(), ElementsAre("returned"));

  ASSERT_EQ(run_action(bob_, game::make_teleport_action({}, make_pose(400, 100))),
            proto::RESULT_OK);
  cluster_.run_for(4s);
  EXPECT_EQ(get_object(bob_).data->balance(), 250);
}

TEST_F(KeptCallTest, FullPresenceQueueStopsItsCharacterUntilTheHandlersComplete) {
  proto::ServerState state;
  for (int index = 0; index < 1'600; ++index) {
    proto::PresenceState::Change& change = *state.mutable_presence()->add_changes();
    change.set_zone("plaza");
    change.set_is_entry(index % 2 == 0);
  }
  const ObjectId carol = add_character_with_state(state);
  start_with_script("nimbara.on_zone_enter('plaza', function() error('broken') end)");
  const proto::Action teleport = game::make_teleport_action({}, make_pose(200, 100));
  send_move(carol, {5'000, 0, 0});
  cluster_.run_for(500ms);
  EXPECT_EQ(run_action(carol, teleport), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(get_x_m(carol), 100);

  reload_script(recording_source);
  cluster_.run_for(1s);
  EXPECT_EQ(count_events("leave"), 800);
  EXPECT_EQ(run_action(carol, teleport), proto::RESULT_OK);
}

using WallTimerTest = KeptCallTest;

constexpr const char* wall_timer_source = R"(
  nimbara.on_timer('tick', function() nimbara.emit_event('tick') end)
  nimbara.define_action('start', function(actor, interval)
    nimbara.set_timer(actor, 'tick', interval or 3, {interval = interval, clock = 'wall'})
  end))";

TEST_F(WallTimerTest, RepeatingTimerContinuesAfterTheClockIsSetBack) {
  start_with_script(wall_timer_source);
  ASSERT_EQ(run_action(alice_, make_script_action("start", {}, "integer: 1")), proto::RESULT_OK);
  step_wall_clocks(2min);
  cluster_.run_for(3s);
  step_wall_clocks(-2min);
  const std::int64_t previous_count = count_events("tick");
  cluster_.run_for(6s);
  EXPECT_THAT(count_events("tick") - previous_count, testing::AnyOf(5, 6, 7));
}

TEST_F(WallTimerTest, TimerSetUnderAFastClockKeepsItsDelayAcrossHandoffs) {
  start_with_script(wall_timer_source);
  step_wall_clocks(2min);
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  step_wall_clocks(-2min);
  for (const double x_m : {900, 100, 900, 100}) {
    EXPECT_EQ(count_events("tick"), 0);
    ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(x_m, 100))),
              proto::RESULT_OK);
    cluster_.run_for(900ms);
  }
  EXPECT_EQ(count_events("tick"), 1);
}

}  // namespace
}  // namespace nimbara::simulation
