// Handlers across handoffs, takeovers and reloads. tests/unit/districts has those that need the
// real log.
#include "script/bindings/saved_state.h"
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

using ScriptTest = ScriptFixture;

TEST_F(ScriptTest, LoginAndZoneHandlersRunOnceAcrossHandoffAndTakeover) {
  start_with_script(R"(
    local function record(name)
      return function(character) if character.id == 1 then nimbara.emit_event(name) end end
    end
    nimbara.on_create('character', record('create'))
    nimbara.on_login(record('login'))
    nimbara.on_logout(record('logout'))
    nimbara.on_zone_enter('plaza', record('enter'))
    nimbara.on_zone_leave('plaza', record('leave')))");
  send_move(alice_, {8'000, 0, 0});
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(alice_).partition == east_partition; }, 5s));
  send_move(alice_, {});
  cluster_.run_for(200ms);
  ASSERT_LT(get_x_m(alice_), 520);
  take_over_east();
  EXPECT_THAT(collect_event_names(), ElementsAre("create", "login", "enter"));

  log_out(alice_);
  ASSERT_TRUE(cluster_.run_until([&] { return get_object(alice_).session == SessionId{}; }, 5s));
  log_in(alice_);
  send_move(alice_, {8'000, 0, 0});
  cluster_.run_for(1s);
  EXPECT_THAT(collect_event_names(), ElementsAre("create", "login", "enter", "leave", "logout",
                                                 "login", "enter", "leave"));
}

TEST_F(ScriptTest, KickRunsTheLogoutHandlerAndAServiceLoginRunsNone) {
  start_with_script(R"(
    local function record(name)
      return function(character) if character.id == 1 then nimbara.emit_event(name) end end
    end
    nimbara.on_login(record('login'))
    nimbara.on_logout(record('logout')))");
  ASSERT_EQ(
      run_action(bob_, make_action(alice_, "staff { staff_name: 'sam' reason: 'why' kick {} }")),
      proto::RESULT_OK);
  cluster_.run_for(500ms);
  const auto list_handler_events = [&] {
    std::vector<std::string> names = collect_event_names();
    std::erase_if(names, [](const std::string& name) { return name.starts_with("staff_"); });
    return names;
  };
  EXPECT_THAT(list_handler_events(), ElementsAre("login", "logout"));

  proto::Input input = make_input(alice_);
  input.mutable_login()->set_nonce(5);
  input.mutable_login()->set_is_service(true);
  const std::uint64_t login_epoch = get_object(alice_).data->input().login_epoch();
  send_input(input);
  cluster_.run_for(500ms);
  ASSERT_GT(get_object(alice_).data->input().login_epoch(), login_epoch);
  log_out(alice_);
  EXPECT_THAT(list_handler_events(), ElementsAre("login", "logout"));
}

TEST_F(ScriptTest, FailingLoginHandlerBacksOffAndDoesNotBlockTheLogin) {
  start_with_script("nimbara.on_login(function(c) nimbara.mint_money(c, 1) error('broken') end)");
  cluster_.run_for(2s);
  // Each of the two characters has had its first run and the retry after 1 s.
  EXPECT_EQ(collect_event_names(), std::vector<std::string>(4, "script_error"));
  EXPECT_EQ(get_object(alice_).data->balance(), 100);
}

constexpr const char* timer_source = R"(
  nimbara.on_timer('pay', function(character, amount) nimbara.mint_money(character, amount) end)
  nimbara.define_action('start', function(actor, clock)
    nimbara.set_timer(actor, 'pay', 1, {interval = 1, arguments = 1, clock = clock})
  end)
  nimbara.define_action('stop', function(actor) assert(nimbara.cancel_timer(actor, 'pay')) end))";

TEST_F(ScriptTest, TimerSurvivesATakeoverAndFiresOnceAfterDormancy) {
  start_with_script(timer_source);
  ASSERT_EQ(run_action(bob_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(2'500ms);
  take_over_east();
  cluster_.run_for(1'800ms);
  EXPECT_EQ(get_object(bob_).data->balance(), 104);

  log_out(bob_);
  ASSERT_TRUE(cluster_.run_until([&] { return get_object(bob_).session == SessionId{}; }, 5s));
  const std::int64_t dormant_balance = get_object(bob_).data->balance();
  cluster_.run_for(9'700ms);
  log_in(bob_);
  cluster_.run_for(100ms);
  EXPECT_EQ(run_action(bob_, make_script_action("stop")), proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_EQ(get_object(bob_).data->balance(), dormant_balance + 1);
}

TEST_F(ScriptTest, GameTimerKeepsItsDelayWhenANewLeaderSetsTheClockBack) {
  start_with_script(R"(
    nimbara.on_timer('expire', function() nimbara.emit_event('expired') end)
    nimbara.define_action('start', function(actor) nimbara.set_timer(actor, 'expire', 1) end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  get_leader().commit_delay = 1h;  // The partition takes 8 more steps, which are 0.4 s.
  cluster_.run_for(3s);
  run_on_leader([](FakeLeader& leader) {
    leader.commit_delay = 2ms;
    leader.change_term(/*clock_regression=*/6s);
  });

  cluster_.run_for(450ms);
  EXPECT_THAT(collect_event_names(), testing::IsEmpty());
  cluster_.run_for(300ms);
  EXPECT_THAT(collect_event_names(), ElementsAre("expired"));
}

TEST_F(ScriptTest, OnlyGameTimersSlowWithTheClockAlsoAcrossAHandoff) {
  const ObjectId carol = add_character(100, 100);
  start_with_script(std::string(timer_source) + R"(
    nimbara.define_action('later', function(actor) nimbara.set_timer(actor, 'pay', 5, {key = 'k', arguments = 1000}) end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start", {}, "text: 'game'")), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_script_action("later")), proto::RESULT_OK);
  ASSERT_EQ(run_action(carol, make_script_action("start", {}, "text: 'wall'")), proto::RESULT_OK);
  ASSERT_EQ(run_action(carol, make_action({}, "set_script_cost { cost_us: 200000 }")),
            proto::RESULT_OK);
  cluster_.run_for(10'500ms);
  EXPECT_EQ(get_object(alice_).data->balance(), 102);
  EXPECT_EQ(get_object(carol).data->balance(), 110);

  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(800, 100))),
            proto::RESULT_OK);
  cluster_.run_for(1'500ms);
  EXPECT_EQ(get_object(alice_).partition, east_partition);
  EXPECT_LT(get_object(alice_).data->balance(), 1000);
  cluster_.run_for(2s);
  EXPECT_GT(get_object(alice_).data->balance(), 1000);
}

TEST_F(ScriptTest, MessageReachesAnOfflineCharacterOnceOrReturns) {
  start_with_script(R"(
    nimbara.define_action('send', function(actor, amount, target)
      nimbara.send_message(actor, target, 'gift', {money = amount, items = {nimbara.mint_item(actor, 'water')}})
    end, {allows_remote_target = true})
    nimbara.on_message('gift', function(receiver, message)
      assert(message.items[1].holder == receiver and message.money ~= 13)
      if message.money > 20 then nimbara.refuse() end
      nimbara.emit_event('received')
    end)
    nimbara.on_message_return('gift', function(_, message) nimbara.emit_event('returned ' .. message.money) end))");
  log_out(bob_);
  cluster_.run_for(3s);
  for (const char* amount : {"integer: 10", "integer: 30", "integer: 13"}) {
    ASSERT_EQ(run_action(alice_, make_script_action("send", bob_, amount)), proto::RESULT_OK);
    cluster_.run_for(200ms);
  }
  EXPECT_THAT(collect_event_names(),
              ElementsAre("received", "returned 30", "script_error", "returned 13"));
  EXPECT_EQ(get_object(alice_).data->balance(), 90);
  EXPECT_EQ(get_object(bob_).data->balance(), 110);
  EXPECT_EQ(get_store().get_held_ids(alice_).size(), 2U);
}

TEST_F(ScriptTest, ReloadReachesEveryNodeUnlessItFailsToLoad) {
  start_with_script("nimbara.define_action('old', function() end)");
  reload_script("nimbara.define_action('new', function() end) error('broken')");
  EXPECT_EQ(run_action(alice_, make_script_action("old")), proto::RESULT_OK);
  EXPECT_EQ(run_action(alice_, make_script_action("new")), proto::RESULT_UNKNOWN_ACTION);

  reload_script(R"(
    nimbara.define_action('new', function() end)
    nimbara.on_create('character', function() nimbara.emit_event('create') end))");
  for (const ObjectId id : {alice_, bob_}) {
    EXPECT_EQ(run_action(id, make_script_action("old")), proto::RESULT_UNKNOWN_ACTION);
    EXPECT_EQ(run_action(id, make_script_action("new")), proto::RESULT_OK);
  }
  EXPECT_THAT(collect_event_names(), ElementsAre("create", "create"));
}

TEST_F(ScriptTest, NodeWithoutALoadedVersionRefusesEveryAction) {
  start_with_script("error('broken')");
  EXPECT_EQ(run_action(alice_, make_action(bob_, "remote_pay { amount: 1 }")),
            proto::RESULT_SCRIPT_ERROR);
}

TEST_F(ScriptTest, HandlerBacklogDilatesThePartitionDownToTheFloor) {
  start_with_script(R"(
    nimbara.on_timer('spin', function() end)
    nimbara.define_action('start', function(actor)
      for _ = 1, 100 do
        local sign = nimbara.create_object('sign', {position = actor})
        nimbara.set_timer(sign, 'spin', 0, {interval = 0})
      end
    end))");
  const auto get_load = [&] {
    return get_leader().get_heartbeats().at(get_session("west")).loads(0);
  };
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  }
  EXPECT_FALSE(get_load().is_shedding());
  // Handlers take no simulated time, so the test adds 50 ms to each slice of 256 of them.
  for (int slice = 0; slice < 120; ++slice) {
    west_host_.post([&] { west_host_.consume_cpu(50ms); });
    cluster_.run_for(50ms);
  }
  EXPECT_TRUE(get_load().is_shedding());
  EXPECT_THAT(get_load().clock_rate_permille(),
              testing::AllOf(testing::Ge(80U), testing::Le(125U)));
}

}  // namespace
}  // namespace nimbara::simulation
