// The requests of many handlers that wait at once.
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

constexpr std::size_t timer_count = 2'000;

class WaitingHandlerTest : public ScriptFixture {
 protected:
  // Each of timer_count signs evaluates `expression` in a timer.
  void start_timers(const std::string& expression) {
    start_with_script(R"(
      nimbara.define_action('create_signs', function()
        for _ = 1, 500 do
          local sign = nimbara.create_object('sign', {position = {x = 100, y = 100}})
          nimbara.set_timer(sign, 'refresh', 1)
        end
      end)
      nimbara.define_action('list', function() nimbara.list_online_players{channel = 'player'} end)
      nimbara.define_action('look_up', function(actor) nimbara.set_timer(actor, 'look_up', 0) end)
      nimbara.on_timer('look_up', function() nimbara.find_by_key('bank') end)
      nimbara.define_action('fetch', function(actor) nimbara.set_timer(actor, 'fetch', 0) end)
      nimbara.on_timer('fetch', function() return nimbara.get_object(1 << 41).is_accessible end)
      nimbara.on_timer('refresh', function(sign)
        local _ = )" + expression +
                      R"(
        nimbara.emit_event('refreshed')
      end))");
    for (std::size_t count = 0; count < timer_count; count += 500)
      ASSERT_EQ(run_action(alice_, make_script_action("create_signs")), proto::RESULT_OK);
  }

  [[nodiscard]] std::vector<proto::IndexRequest>& get_requests() const {
    return get_leader().index_requests;
  }

  void answer_requests() {
    run_on_leader([session = get_session("west")](FakeLeader& leader) {
      for (const proto::IndexRequest& request : std::exchange(leader.index_requests, {}))
        leader.answer_index_request(session, request.request_number());
    });
    cluster_.run_for(60ms);
  }
};

TEST_F(WaitingHandlerTest, QueriesInFlightAreLimitedAndAllFinish) {
  start_timers("nimbara.list_online_players()");
  cluster_.run_for(5s);
  EXPECT_LE(get_requests().size(), 8U) << "the size of a page is still unknown";
  std::size_t request_count = 0;
  while (!get_requests().empty()) {
    ASSERT_LE(get_requests().size(), 128U);
    request_count += get_requests().size();
    answer_requests();
  }
  EXPECT_EQ(request_count, timer_count);
  EXPECT_EQ(collect_event_names().size(), timer_count);
}

TEST_F(WaitingHandlerTest, QueryIsRepeatedOnlyForANewLeader) {
  start_timers("nimbara.find_by_key('sign:' .. sign.id)");
  cluster_.run_for(5s);
  ASSERT_EQ(get_requests().size(), 128U);
  run_on_leader([](FakeLeader& leader) { leader.change_term({}); });
  cluster_.run_for(5s);
  ASSERT_EQ(get_requests().size(), 256U);
  EXPECT_EQ(get_requests()[128].request_number(), get_requests()[0].request_number());
}

TEST_F(WaitingHandlerTest, ActionsAndOtherSourcesPassQueuedQueries) {
  start_timers("nimbara.list_online_players()");
  cluster_.run_for(2s);
  get_requests().clear();
  ASSERT_EQ(run_action(alice_, make_script_action("look_up")), proto::RESULT_OK);
  cluster_.run_for(100ms);
  send_input(
      make_action_input(alice_, get_last_action_sequence(alice_) + 1, make_script_action("list")));
  cluster_.run_for(100ms);
  ASSERT_EQ(get_requests().size(), 2U);
  EXPECT_EQ(get_requests()[1].query().online_channel(), "player");
}

TEST_F(WaitingHandlerTest, RequestsForObjectsHaveABoundedRate) {
  start_timers("nimbara.get_object(1 << 40).is_accessible");
  get_leader().withholds_target_replies = true;
  cluster_.run_for(10s);
  get_leader().target_request_count = 0;
  cluster_.run_for(1s);
  EXPECT_LE(get_leader().target_request_count, 1'024U);
  run_on_leader([&](FakeLeader& leader) {
    leader.withholds_target_replies = false;
    for (const proto::FromReplica& reply : leader.withheld_target_replies)
      leader.send_to_session(get_session("west"), reply);
  });
  cluster_.run_for(1s);
  EXPECT_EQ(collect_event_names().size(), timer_count);
}

TEST_F(WaitingHandlerTest, NewFetchPassesABacklogOfUnansweredOnes) {
  start_timers("nimbara.get_object(1 << 40).is_accessible");
  get_leader().withholds_target_replies = true;
  cluster_.run_for(2s);
  ASSERT_EQ(run_action(alice_, make_script_action("fetch")), proto::RESULT_OK);
  cluster_.run_for(1200ms);
  EXPECT_TRUE(std::ranges::any_of(get_leader().withheld_target_replies, [&](const auto& message) {
    return ObjectId{message.target_reply().actor()} == alice_;
  }));
}

TEST_F(WaitingHandlerTest, WallTimerFiresOnceIfTheClockIsSetBackWithinAStep) {
  start_with_script(R"(
    nimbara.define_action('start', function(actor)
      nimbara.set_timer(actor, 'pay', 0, {interval = 1, clock = 'wall'})
    end)
    nimbara.on_timer('pay', function(actor)
      if actor.fields.count == 0 then nimbara.find_by_key('bank') end
      actor.fields.count = actor.fields.count + 1
      if actor.fields.count == 3 then nimbara.cancel_timer(actor, 'pay') end
      nimbara.emit_event('paid')
    end))");
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(110ms);
  ASSERT_EQ(get_requests().size(), 1U);
  west_host_.step_wall_clock(-2min);
  answer_requests();
  cluster_.run_for(100ms);
  EXPECT_THAT(collect_event_names(), ElementsAre("paid"));
}

TEST_F(WaitingHandlerTest, AddedOnCreateDeletesAnObjectWhoseTimerWaits) {
  const std::string source = R"(
    nimbara.define_action('start', function(actor)
      nimbara.set_timer(nimbara.create_object('sign', {position = actor}), 'look_up', 0)
    end)
    nimbara.on_timer('look_up', function() nimbara.find_by_key('bank') end))";
  start_with_script(source);
  ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  cluster_.run_for(200ms);
  ASSERT_EQ(get_requests().size(), 1U);
  reload_script(source + R"(
    nimbara.on_create('sign', function(sign)
      nimbara.delete_object(sign)
      nimbara.emit_event('deleted')
    end))");
  answer_requests();
  cluster_.run_for(1s);
  EXPECT_THAT(collect_event_names(), ElementsAre("deleted"));
}

}  // namespace
}  // namespace nimbara::simulation
