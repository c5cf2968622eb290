// Handlers that fail or are slow, and the reloads that correct them.
#include "script/bindings/saved_state.h"
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

class ScriptFailureTest : public ScriptFixture {
 protected:
  // `source` may call `check()`, which fails until repair_script.
  void start_with_broken_script(const std::string& source) {
    source_ = source;
    start_with_script("local function check() error('broken') end " + source_);
  }
  void repair_script() { reload_script("local function check() end " + source_); }

  [[nodiscard]] std::int64_t count_events(const std::string& name) const {
    return std::ranges::count(collect_event_names(), name);
  }
  [[nodiscard]] std::int64_t get_balance(ObjectId id) const {
    return get_object(id).data->balance();
  }

 private:
  std::string source_;
};

TEST_F(ScriptFailureTest, RefusedOperationInPcallCausesNoRejection) {
  start_with_script(R"(
    nimbara.on_timer('expire', function(bag, owner)
      local pocket = owner
      while pocket.items[1] do pocket = pocket.items[1] end
      assert(not pcall(nimbara.transfer_item, bag.items[1], bag, pocket))
      nimbara.delete_object(bag)
      nimbara.emit_event('expired')
    end)
    nimbara.define_action('drop', function(actor)
      local pocket, bag = actor, nimbara.create_object('container', {position = actor})
      for _ = 1, 8 do pocket = nimbara.mint_item(pocket, 'water') end
      nimbara.mint_item(bag, 'water')
      nimbara.set_timer(bag, 'expire', 0.1, {arguments = actor})
    end))");
  ASSERT_EQ(run_action(alice_, make_script_action("drop")), proto::RESULT_OK);
  cluster_.run_for(500ms);
  EXPECT_THAT(collect_event_names(), ElementsAre("expired"));
}

constexpr const char* crafting_source = R"(
  nimbara.on_timer('craft', function(actor, amount) check() nimbara.mint_money(actor, amount) end)
  nimbara.define_action('craft', function(actor, interval)
    nimbara.set_timer(actor, 'craft', 0.5, {arguments = 7, interval = interval})
  end))";

TEST_F(ScriptFailureTest, FailedTimerRunsOnceAfterAReloadAlsoOnAnotherNode) {
  start_with_broken_script(crafting_source);
  ASSERT_EQ(run_action(bob_, make_script_action("craft")), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_script_action("craft", {}, "integer: 30")), proto::RESULT_OK);
  cluster_.run_for(9s);
  take_over_east();
  repair_script();
  EXPECT_EQ(get_balance(bob_), 107);
  EXPECT_EQ(get_balance(alice_), 107);
  EXPECT_TRUE(script::get_script_state(get_object(bob_)).timers().empty());

  // The repetition at 30.5 s keeps its time.
  for (int second = 0; second < 22; ++second) {
    EXPECT_EQ(get_balance(alice_), 107);
    send_move(alice_, {});
    cluster_.run_for(1s);
  }
  EXPECT_EQ(get_balance(alice_), 114);
}

TEST_F(ScriptFailureTest, TimerThatMeetsALimitRunsAgainWithoutAReload) {
  start_with_script(R"(
    local function find_pocket(actor)
      while actor.items[1] do actor = actor.items[1] end
      return actor
    end
    nimbara.on_timer('craft', function(actor) nimbara.mint_item(find_pocket(actor), 'water') nimbara.emit_event('crafted') end)
    nimbara.define_action('craft', function(actor)
      for _ = 1, 8 do nimbara.mint_item(find_pocket(actor), 'water') end
      nimbara.set_timer(actor, 'craft', 0)
    end)
    nimbara.define_action('drop', function(actor) nimbara.delete_object(actor.items[1]) end))");
  ASSERT_EQ(run_action(alice_, make_script_action("craft")), proto::RESULT_OK);
  cluster_.run_for(2s);
  ASSERT_EQ(run_action(alice_, make_script_action("drop")), proto::RESULT_OK);
  cluster_.run_for(2s);
  EXPECT_THAT(collect_event_names(), ElementsAre("crafted"));
}

TEST_F(ScriptFailureTest, FailingTimersBackOffAndSaveFewErrors) {
  start_with_broken_script(R"(
    nimbara.on_timer('update', check)
    nimbara.define_action('start', function(actor)
      nimbara.set_timer(actor, 'update', 0, {interval = 0.05})
      for _ = 1, 100 do
        nimbara.set_timer(nimbara.create_object('sign', {position = actor}), 'update', 0, {interval = 0.05})
      end
    end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(10s);
  EXPECT_EQ(script::get_script_state(get_object(alice_)).timers(0).error_count(), 4U);
  EXPECT_EQ(count_events("script_error"), 11);
}

TEST_F(ScriptFailureTest, OtherFailedHandlersRunOnceAfterAReload) {
  start_with_broken_script(R"(
    local function record(name)
      return function(character) if character.id == 1 then check() nimbara.emit_event(name) end end
    end
    nimbara.on_create('character', record('create'))
    nimbara.on_login(record('login'))
    nimbara.on_zone_enter('plaza', record('enter'))
    nimbara.on_zone_leave('plaza', record('leave'))
    nimbara.on_message('gift', function() nimbara.refuse() end)
    nimbara.on_message_return('gift', function(_, message) check() nimbara.emit_event(message.arguments .. message.money) end)
    nimbara.define_action('send', function(actor)
      nimbara.send_message(actor, nimbara.get_object(2), 'gift', {money = 5, arguments = 'returned '})
    end))");
  for (const double x_m : {495, 480}) {
    ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(x_m, 100))),
              proto::RESULT_OK);
    cluster_.run_for(200ms);
  }
  ASSERT_EQ(run_action(alice_, make_script_action("send")), proto::RESULT_OK);
  cluster_.run_for(500ms);
  // on_create has run once, and again for each zone change.
  ASSERT_EQ(collect_event_names(), std::vector<std::string>(4, "script_error"));

  repair_script();
  repair_script();
  std::vector<std::string> names = collect_event_names();
  names.erase(names.begin(), names.begin() + 4);
  EXPECT_THAT(names, ElementsAre("create", "login", "enter", "leave", "returned 5"));
  EXPECT_EQ(get_balance(alice_), 100);
}

TEST_F(ScriptFailureTest, LoginsAndLogoutsAlternateAfterAFailedLogin) {
  start_with_broken_script(R"(
    nimbara.on_login(function(character) if character.id == 1 then check() nimbara.emit_event('in') end end)
    nimbara.on_logout(function() nimbara.emit_event('out') end))");
  for (int count = 0; count < 2; ++count) {
    log_out(alice_);
    log_in(alice_);
  }
  repair_script();
  repair_script();
  std::vector<std::string> names = collect_event_names();
  std::erase(names, "script_error");
  EXPECT_THAT(names, ElementsAre("in", "out", "in", "out", "in"));
}

TEST_F(ScriptFailureTest, NextLoginRetriesAFailedOneWithoutAReload) {
  start_with_script(R"(
    nimbara.on_login(function(character) assert(character.fields.count > 0) nimbara.emit_event('in') end)
    nimbara.define_action('allow', function(actor) actor.fields.count = 1 end))");
  ASSERT_EQ(run_action(alice_, make_script_action("allow")), proto::RESULT_OK);
  log_out(alice_);
  log_in(alice_);
  cluster_.run_for(200ms);
  EXPECT_EQ(count_events("in"), 2);
}

TEST_F(ScriptFailureTest, ReturnedMessagesStayPendingIfTheirCallsDoNotFit) {
  const std::string source = R"(
    nimbara.on_message('order', function() nimbara.refuse() end)
    nimbara.on_message_return('order', function(_, message)
      check()
      assert(message.items[1].is_accessible and #message.arguments == 4000)
      nimbara.emit_event('returned')
    end)
    nimbara.define_action('send', function(actor)
      for _ = 1, 40 do
        nimbara.send_message(actor, nimbara.get_object(1), 'order',
                             {arguments = ('x'):rep(4000), items = {nimbara.mint_item(actor, 'water')}})
      end
    end))";
  start_with_broken_script(source);
  const std::size_t object_count = get_store().get_object_count();
  ASSERT_EQ(run_action(bob_, make_script_action("send")), proto::RESULT_OK);
  cluster_.run_for(1s);
  EXPECT_EQ(get_store().get_held_ids(bob_).size(), 2U);
  EXPECT_EQ(get_store().get_messages().size(), 38U);
  reload_script("local function check() error('still broken') end " + source);
  cluster_.run_for(4s);
  take_over_east();
  repair_script();
  cluster_.run_for(2s);
  EXPECT_EQ(count_events("returned"), 40);
  EXPECT_EQ(get_store().get_held_ids(bob_).size(), 40U);
  EXPECT_EQ(get_store().get_object_count(), object_count + 40);
}

TEST_F(ScriptFailureTest, LaterHandlerDoesNotReuseTheIdOfAFailedPcall) {
  start_with_script(R"(
    nimbara.define_action('undo', function(actor)
      local undone
      pcall(function() undone = nimbara.mint_item(actor, 'water') error() end)
      actor.fields.partner = undone
    end)
    nimbara.define_action('mint', function(actor) assert(nimbara.mint_item(actor, 'water') ~= actor.fields.partner) end))");
  ASSERT_EQ(run_action(alice_, make_script_action("undo")), proto::RESULT_OK);
  EXPECT_EQ(run_action(alice_, make_script_action("mint")), proto::RESULT_OK);
}

TEST_F(ScriptFailureTest, AccountTimerContinuesAfterADefinitionWithoutScripts) {
  const std::string source = R"(
    nimbara.on_timer('pay', function() nimbara.emit_event('paid') end)
    nimbara.define_action('start', function() nimbara.set_timer(nimbara.create_object('bank'), 'pay', 1) end))";
  start_with_script(source);
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  definition_.set_version(definition_.version() + 1);
  definition_.clear_content();
  install_definition(definition_);
  cluster_.run_for(4s);
  reload_script(source);
  cluster_.run_for(500ms);
  EXPECT_EQ(count_events("paid"), 1);
}

TEST_F(ScriptFailureTest, EveryZoneChangeRunsAfterAHandlerHasWaited) {
  // FakeLeader answers no key request.
  start_with_script(R"(
    nimbara.on_zone_enter('plaza', function() nimbara.find_by_key('treasury') nimbara.emit_event('enter') end)
    nimbara.on_zone_leave('plaza', function() nimbara.emit_event('leave') end))");
  std::vector<std::string> expected_names;
  for (int index = 0; index < 40; ++index) {
    const bool is_entering = index % 2 == 0;
    ASSERT_EQ(
        run_action(alice_, game::make_teleport_action({}, make_pose(is_entering ? 495 : 480, 100))),
        proto::RESULT_OK);
    cluster_.run_for(100ms);
    expected_names.emplace_back(is_entering ? "enter" : "leave");
  }
  ASSERT_THAT(collect_event_names(), ElementsAre());
  for (int index = 0; index < 20; ++index) {
    run_on_leader([session = get_session("west")](FakeLeader& leader) {
      leader.answer_index_request(session, leader.index_requests.back().request_number());
    });
    cluster_.run_for(25ms);
  }
  EXPECT_EQ(collect_event_names(), expected_names);
}

TEST_F(ScriptFailureTest, QuarantinedHandlerWaitsForAReload) {
  const std::string source = std::string("local function check() end") + crafting_source;
  start_with_script(source);
  run_on_leader([session = get_session("west")](FakeLeader& leader) {
    leader.send_to_session(session,
                           script::parse_text<proto::FromReplica>(
                               R"pb(quarantine { entries { handler: "on_timer('craft')" } })pb"));
  });
  ASSERT_EQ(run_action(alice_, make_script_action("craft")), proto::RESULT_OK);
  cluster_.run_for(1s);
  EXPECT_EQ(get_balance(alice_), 100);
  EXPECT_EQ(count_events("script_error"), 1);
  reload_script(source);
  EXPECT_EQ(get_balance(alice_), 107);
}

TEST_F(ScriptFailureTest, PreviousVersionServesDuringASlowLoad) {
  start_with_script("nimbara.define_action('old', function() end)");
  west_host_.background_delay = {2s, 2s};
  reload_script("nimbara.define_action('skipped', function() end)");
  reload_script("nimbara.define_action('new', function() end)");
  EXPECT_EQ(run_action(alice_, make_script_action("old")), proto::RESULT_OK);
  cluster_.run_for(4s);
  EXPECT_EQ(run_action(alice_, make_script_action("new")), proto::RESULT_OK);
}

TEST_F(ScriptFailureTest, HeartbeatNamesTheRootWithTheCostliestHandlers) {
  const ObjectId carol = add_character(100, 100);
  start_with_script(R"(
    nimbara.on_timer('spin', function(_, count) for _ = 1, count do end end)
    nimbara.define_action('start', function(actor, count) nimbara.set_timer(actor, 'spin', 0, {interval = 0, arguments = count}) end)
    nimbara.define_action('stop', function(actor) nimbara.cancel_timer(actor, 'spin') end))");
  west_host_.script_instruction_duration = 10us;
  ASSERT_EQ(run_action(alice_, make_script_action("start", {}, "integer: 500")), proto::RESULT_OK);
  ASSERT_EQ(run_action(carol, make_script_action("start", {}, "integer: 3000")), proto::RESULT_OK);
  cluster_.run_for(3s);
  const auto get_load = [&] {
    return get_leader().get_heartbeats().at(get_session("west")).loads(0);
  };
  EXPECT_EQ(ObjectId{get_load().costliest_object()}, carol);
  EXPECT_NEAR(get_load().costliest_group_cost_us(), 31'000, 1'000);

  ASSERT_EQ(run_action(carol, make_script_action("stop")), proto::RESULT_OK);
  cluster_.run_for(2s);
  EXPECT_EQ(ObjectId{get_load().costliest_object()}, alice_);
}

}  // namespace
}  // namespace nimbara::simulation
