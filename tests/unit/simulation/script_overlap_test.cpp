// A node that still runs the previous scripts receives the work of the next ones.
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

// The parameter is whether the previous definition has a script.
class ScriptOverlapTest : public ScriptFixture, public testing::WithParamInterface<bool> {
 protected:
  // The east node loads `source` 2 s after the west node, on which alice calls the action "start".
  void run_during_overlap(const std::string& source) {
    start_overlap(source);
    finish_overlap();
  }

  void start_overlap(const std::string& source) {
    GetParam()
        ? start_with_script("nimbara.on_timer('timer', type) nimbara.on_create('sign', type)")
        : start_cluster();
    east_host_.background_delay = {2s, 2s};
    reload_script(
        "local function record(name) return function() nimbara.emit_event(name) end end " + source);
    ASSERT_EQ(run_action(alice_, make_script_action("start")), proto::RESULT_OK);
  }

  void finish_overlap() {
    cluster_.run_for(1s);
    refuse_key_claims();
    cluster_.run_for(2s);
  }

 private:
  // FakeLeader answers no key request.
  void refuse_key_claims() {
    for (const Object& object : get_store().get_elements()) {
      if (object.id == ObjectId{} || object.data->key_claims().empty()) continue;
      proto::FromReplica message;
      message.mutable_key_reply()->set_claim(object.data->key_claims(0).id());
      run_on_leader([message, session = get_store().get_root(object).session](FakeLeader& leader) {
        leader.send_to_session(session, message);
      });
    }
  }
};

TEST_P(ScriptOverlapTest, MessageWaitsForTheScriptsOfItsSender) {
  run_during_overlap(R"(
    nimbara.on_message('deposit', record('credited'))
    nimbara.define_action('start', function(actor)
      nimbara.send_message(actor, nimbara.get_object(2), 'deposit', {money = 5})
    end))");
  EXPECT_THAT(collect_event_names(), ElementsAre("credited"));
  EXPECT_EQ(get_object(bob_).data->balance(), 105);
}

TEST_P(ScriptOverlapTest, TimerWaitsForTheScriptsThatSetIt) {
  run_during_overlap(R"(
    nimbara.on_timer('timer', record('timer'))
    nimbara.define_action('start', function(actor)
      nimbara.set_timer(actor, 'timer', 0.5)
      nimbara.teleport(actor, {x = 800, y = 100})
    end))");
  EXPECT_THAT(collect_event_names(), ElementsAre("timer"));
}

TEST_P(ScriptOverlapTest, ClaimWaitsForTheScriptsThatMadeIt) {
  run_during_overlap(R"(
    nimbara.on_key_claim(record('claim'))
    nimbara.define_action('start', function()
      nimbara.claim_key(nimbara.create_object('sign', {position = {x = 800, y = 100}}), 'key')
    end))");
  EXPECT_THAT(collect_event_names(), ElementsAre("claim"));
}

TEST_P(ScriptOverlapTest, ClaimOfAGivenItemWaitsForTheScriptsThatMadeIt) {
  start_overlap(R"(
    nimbara.on_key_claim(record('claim'))
    nimbara.define_action('start', function(actor)
      nimbara.claim_key(nimbara.mint_item(actor, 'water'), 'key')
    end))");
  const ObjectId item = get_store().get_held_ids(alice_).back();
  ASSERT_EQ(run_action(alice_, make_item_action(bob_, "remote_give", item)), proto::RESULT_OK);
  finish_overlap();
  EXPECT_THAT(collect_event_names(), testing::Contains("claim"));
  EXPECT_FALSE(game::get_server_state(*get_object(item).data).has_script());
}

TEST_P(ScriptOverlapTest, NewObjectWaitsForTheScriptsThatCreatedIt) {
  run_during_overlap(R"(
    nimbara.on_create('sign', record('create'))
    nimbara.define_action('start', function() nimbara.create_object('sign', {position = {x = 800, y = 100}}) end))");
  EXPECT_THAT(collect_event_names(), ElementsAre("create"));
}

TEST_P(ScriptOverlapTest, ZoneOfLaterScriptsIsEnteredOnce) {
  run_during_overlap(R"(
    nimbara.on_zone_enter('plaza', function(actor)
      nimbara.emit_event('enter')
      nimbara.teleport(actor, {x = 519, y = 100})
    end)
    nimbara.define_action('start', function(actor) nimbara.teleport(actor, {x = 491, y = 100}) end))");
  ASSERT_EQ(get_object(alice_).partition, east_partition);
  EXPECT_THAT(collect_event_names(), ElementsAre("enter"));
}

INSTANTIATE_TEST_SUITE_P(PreviousScripts, ScriptOverlapTest, testing::Bool());

}  // namespace
}  // namespace nimbara::simulation
