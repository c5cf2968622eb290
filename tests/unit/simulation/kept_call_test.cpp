// The limits of pending calls, the calls that earlier releases saved, and wall clock steps.
#include <gtest/gtest-spi.h>

#include "script/bindings/failures.h"
#include "tests/unit/simulation/script_fixture.h"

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
  void install_content(const proto::Content& content) {
    definition_.set_version(definition_.version() + 1);
    definition_.set_content(content.SerializeAsString());
    install_definition(definition_);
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

TEST_F(KeptCallTest, WaitingReturnsSurviveTheRemovalOfEveryScript) {
  start_with_script(R"(
    nimbara.define_action('send', function(actor)
      for _ = 1, 20 do
        nimbara.send_message(actor, actor, 'order', {money = 1, arguments = string.rep('x', 900)})
      end
    end)
    nimbara.on_message('order', function() nimbara.refuse('full') end)
    nimbara.on_message_return('order', function() error('broken') end))");
  ASSERT_EQ(run_action(alice_, make_script_action("send")), proto::RESULT_OK);
  cluster_.run_for(1s);
  ASSERT_EQ(get_object(alice_).data->balance(), 88);

  proto::Content content = script::make_content("");
  content.clear_scripts();
  install_content(content);
  cluster_.run_for(4s);
  reload_script(recording_source);
  cluster_.run_for(1s);
  EXPECT_EQ(count_events("returned"), 20);
  EXPECT_EQ(get_object(alice_).data->balance(), 100);
}

// Earlier releases saved such worlds. The changes of one boundary exceed the server section.
class OverlappingZoneTest : public KeptCallTest {
 protected:
  // The zones have the area of "plaza". `body` is the Lua source of all their handlers.
  [[nodiscard]] proto::Content make_zone_content(
      const std::string& body = "nimbara.emit_event(name)") const {
    std::string source = "local function record(name) return function() " + body + " end end";
    source += " for index = 1001, " + std::to_string(1'000 + zone_count_) + R"( do
      nimbara.on_zone_enter(string.rep('z', 60) .. index, record('enter' .. index))
      nimbara.on_zone_leave(string.rep('z', 60) .. index, record('leave' .. index))
    end)";
    proto::Content content = script::make_content(source);
    proto::Zone zone = content.zones(0);
    for (int index = 1'001; index <= 1'000 + zone_count_; ++index) {
      zone.set_name(std::string(60, 'z') + std::to_string(index));
      *content.add_zones() = zone;
    }
    return content;
  }

  void expect_crossings(std::initializer_list<std::string> directions) const {
    std::vector<std::string> expected_names;
    for (const std::string& direction : directions) {
      for (int index = 1'001; index <= 1'000 + zone_count_; ++index)
        expected_names.push_back(direction + std::to_string(index));
    }
    std::vector<std::string> names = collect_event_names();
    std::erase(names, "script_error");
    ASSERT_EQ(names.size(), expected_names.size());
    EXPECT_EQ(names, expected_names);
  }

  auto teleport_alice(double x_m) {
    return run_action(alice_, game::make_teleport_action({}, make_pose(x_m, 100)));
  }

  int zone_count_ = 600;
};

TEST_F(OverlappingZoneTest, EveryHandlerRunsAtAnEntryAndAtALogout) {
  start_with_script("");
  install_content(make_zone_content());
  ASSERT_EQ(teleport_alice(495), proto::RESULT_OK);
  cluster_.run_for(2s);
  log_out(alice_);
  cluster_.run_for(2s);
  expect_crossings({"enter", "leave"});
}

TEST_F(OverlappingZoneTest, CharacterStandsStillUntilEveryChangeIsQueued) {
  start_with_script("");
  install_content(make_zone_content("error('broken')"));
  ASSERT_EQ(teleport_alice(491), proto::RESULT_OK);
  send_move(alice_, {-5'000, 0, 0});
  cluster_.run_for(500ms);
  EXPECT_EQ(teleport_alice(400), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(get_x_m(alice_), 491);

  send_move(alice_, {-5'000, 0, 0});
  install_content(make_zone_content());
  cluster_.run_for(2s);
  ASSERT_EQ(teleport_alice(400), proto::RESULT_OK);
  cluster_.run_for(2s);
  expect_crossings({"enter", "leave"});
}

TEST_F(OverlappingZoneTest, EveryHandlerRunsForLegacyPoses) {
  proto::ServerState state;
  *state.add_zone_change_poses() = to_proto(make_pose(495, 100));
  add_character_with_state(state);
  definition_.set_content(make_zone_content("error('broken')").SerializeAsString());
  start_cluster();
  cluster_.run_for(500ms);
  install_content(make_zone_content());
  cluster_.run_for(3s);
  const std::vector<std::string> names = collect_event_names();
  for (int index = 1'001; index <= 1'000 + zone_count_; ++index) {
    for (const std::string direction : {"enter", "leave"})
      ASSERT_EQ(std::ranges::count(names, direction + std::to_string(index)), 1) << index;
  }
}

TEST_F(OverlappingZoneTest, LogoutKeepsTheZonesWhoseEntryIsNotYetQueued) {
  start_with_script("");
  install_content(make_zone_content("error('broken')"));
  ASSERT_EQ(teleport_alice(495), proto::RESULT_OK);
  log_out(alice_);
  install_content(make_zone_content("nimbara.emit_event(name:sub(1, 5))"));
  cluster_.run_for(2s);
  EXPECT_EQ(count_events("enter"), zone_count_);
  EXPECT_EQ(count_events("leave"), zone_count_);
}

TEST_F(OverlappingZoneTest, ZonesWhoseNamesExceedTheServerSectionGetBothCalls) {
  zone_count_ = 1'100;
  start_with_script("");
  install_content(make_zone_content());
  for (const double x_m : {495, 400, 495}) {
    ASSERT_EQ(teleport_alice(x_m), proto::RESULT_OK);
    cluster_.run_for(2s);
  }
  log_out(alice_);
  cluster_.run_for(2s);

  std::map<std::string, std::string> calls_by_zone;
  for (const std::string& name : collect_event_names()) calls_by_zone[name.substr(5)] += name[0];
  ASSERT_EQ(calls_by_zone.size(), zone_count_);
  for (const auto& [zone, calls] : calls_by_zone) ASSERT_EQ(calls, "elel") << zone;
}

TEST_F(OverlappingZoneTest, KnownDefectEntriesBeyondTheServerSectionWaitForTheExit) {
  zone_count_ = 1'100;
  start_with_script("");
  install_content(make_zone_content("nimbara.emit_event(name:sub(1, 5))"));
  ASSERT_EQ(teleport_alice(495), proto::RESULT_OK);
  cluster_.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_events("enter"), zone_count_), "zone_count_");
}

TEST_F(OverlappingZoneTest, LoginWaitsWhileTheSavedPosesAreAtTheirLimit) {
  start_with_script("");
  install_content(make_zone_content("error('broken')"));
  ASSERT_EQ(teleport_alice(495), proto::RESULT_OK);
  const auto send_login = [&](ObjectId character) {
    proto::Input input = make_input(character);
    input.mutable_login()->set_nonce(input.login_epoch() + 1);
    send_input(input);
  };
  int login_count = 0;
  for (; get_object(alice_).layers != 0; ++login_count) {
    ASSERT_LT(login_count, 100);
    log_out(alice_);
    send_login(alice_);
    cluster_.run_for(100ms);
  }
  EXPECT_GT(login_count, 10);

  reload_script(recording_source);
  cluster_.run_for(2s);
  log_in(alice_);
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
