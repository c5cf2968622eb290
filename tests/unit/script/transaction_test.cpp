#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using TransactionTest = RuntimeFixture;

TEST_F(TransactionTest, ErrorChangesNothingAndIsSavedWithItsTrace) {
  load_script(
      "local function fail() error('broken \\xff') end\n"
      "nimbara.define_action('pay', function(actor, _, target)\n"
      "  nimbara.transfer_money(actor, target, 10) nimbara.emit_event('paid') fail() return 1\n"
      "end)");
  const Outcome outcome = perform_action(make_script_action("pay", bob));
  EXPECT_EQ(outcome.result.code(), proto::RESULT_SCRIPT_ERROR);
  EXPECT_EQ(outcome.result.detail(), "");
  EXPECT_EQ(get_balance(alice), 100);
  ASSERT_EQ(record_.events_size(), 1);
  EXPECT_EQ(record_.events(0).name(), "script_error");
  EXPECT_EQ(record_.events(0).audience_case(), proto::Event::AUDIENCE_NOT_SET);
  EXPECT_THAT(record_.events(0).payload(), testing::AllOf(HasSubstr("scripts/main.lua:1: broken ?"),
                                                          HasSubstr("scripts/main.lua:3")));
  EXPECT_THAT(format_detail(perform_action(make_script_action("pay", bob), true).result),
              HasSubstr("stack traceback"));
}

TEST_F(TransactionTest, RefusalCarriesItsReason) {
  const Outcome outcome = run_lua("nimbara.mint_money(alice, 5) nimbara.refuse('closed')");
  EXPECT_EQ(outcome.result.code(), proto::RESULT_REFUSED);
  EXPECT_EQ(format_detail(outcome.result), R"(text: "closed")");
  EXPECT_EQ(describe_run("nimbara.transfer_money(alice, bob, 101)"), "RESULT_INSUFFICIENT_FUNDS");
  EXPECT_EQ(describe_run("nimbara.transfer_money(alice, bob, -1)"), "RESULT_MALFORMED");
  EXPECT_EQ(describe_run("error(select(2, pcall(nimbara.refuse)))"), "RESULT_REFUSED");
  EXPECT_EQ(get_balance(alice), 100);
}

TEST_F(TransactionTest, PcallUndoesExactlyTheFailedCall) {
  EXPECT_EQ(describe_run(R"(
    nimbara.transfer_money(alice, bob, 1)
    local history = alice.fields.history
    history[1] = 'kept'
    local is_ok, refusal = pcall(function()
      nimbara.transfer_money(alice, bob, 10)
      nimbara.mint_item(alice, 'water')
      nimbara.emit_event('undone')
      history[2] = 'undone'
      nimbara.transfer_money(alice, bob, 1000)
    end)
    assert(not is_ok and refusal.code == 'insufficient_funds' and #alice.items == 1 and #history == 1)
    history[2] = 'later'
    assert(pcall(nimbara.transfer_money, alice, bob, 2)))"),
            "RESULT_OK");
  EXPECT_EQ(get_balance(bob), 103);
  EXPECT_EQ(record_.events_size(), 0);
  EXPECT_EQ(format_detail(run_lua("return table.concat(alice.fields.history, ' ')").result),
            R"(text: "kept later")");
}

TEST_F(TransactionTest, RemoteObjectCausesARerunThatPcallCannotCatch) {
  remote_ids_ = {ObjectId{500}};
  for (const std::string lookup :
       {"nimbara.get_object(500).balance", "nimbara.find_by_key('pending')"}) {
    const Outcome outcome = run_lua(
        "nimbara.transfer_money(alice, bob, 5) pcall(function() return " + lookup + " end)");
    EXPECT_TRUE(outcome.must_rerun);
    EXPECT_EQ(outcome.error, "");
    EXPECT_THAT(outcome.parties, testing::IsSupersetOf({alice, bob}));
    EXPECT_EQ(get_balance(alice), 100);
  }
  EXPECT_FALSE(run_lua("alice.fields.partner = nimbara.get_object(500) nimbara.send_message(alice, "
                       "alice.fields.partner, 'hello')")
                   .must_rerun);
}

TEST_F(TransactionTest, ItemIsFoundOnlyThroughItsRoot) {
  EXPECT_EQ(describe_run(R"(
    local item = nimbara.get_object(11)
    assert(not item.is_accessible)
    assert(bob.items[1] == item and item.holder == bob))"),
            "RESULT_OK");
  EXPECT_EQ(describe_run("return nimbara.get_object(999).name"), "RESULT_UNKNOWN_TARGET");
}

TEST_F(TransactionTest, ActionOptionsGuardTheHandler) {
  load_script(R"(
    nimbara.define_action('near', function() end)
    nimbara.define_action('far', function() end, {allows_remote_target = true})
    nimbara.define_action('admin', function(actor) actor.is_frozen = true end, {is_privileged = true})
    nimbara.define_action('help', function() end, {allows_restrained_actor = true}))");
  store_.get(bob).pose = game::make_pose(200, 200);
  const auto get_code = [&](const char* name, bool is_privileged = false) {
    return perform_action(
               make_script_action(name, name == std::string("admin") || name == std::string("help")
                                            ? ObjectId{}
                                            : bob),
               is_privileged)
        .result.code();
  };
  EXPECT_EQ(get_code("absent"), proto::RESULT_UNKNOWN_ACTION);
  EXPECT_EQ(get_code("near"), proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(get_code("far"), proto::RESULT_OK);
  EXPECT_EQ(get_code("admin"), proto::RESULT_NOT_PERMITTED);
  EXPECT_EQ(get_code("admin", true), proto::RESULT_OK);
  EXPECT_EQ(get_code("far"), proto::RESULT_FROZEN);
  EXPECT_EQ(get_code("help"), proto::RESULT_OK);
}

TEST_F(TransactionTest, LockedTargetRefusesAnActionUnlessItAllowsThat) {
  load_script(R"(
    nimbara.define_action('lock', function(_, _, door) door.is_locked = true end)
    nimbara.define_action('pick', function(_, _, door) door.is_locked = false end, {allows_locked_target = true}))");
  const auto get_code = [&](const char* name) {
    return perform_action(make_script_action(name, game::door)).result.code();
  };
  ASSERT_EQ(get_code("lock"), proto::RESULT_OK);
  EXPECT_EQ(get_code("lock"), proto::RESULT_LOCKED);
  EXPECT_EQ(get_code("pick"), proto::RESULT_OK);
  EXPECT_EQ(get_code("lock"), proto::RESULT_OK);
}

TEST_F(TransactionTest, HooksShareTheTransactionOfTheirAction) {
  load_script(R"(
    nimbara.before_action('buy', function(actor, action)
      assert(action.action == 'buy' and action.quantity == 1 and action.item.holder == action.target)
      actor.fields.count = actor.balance
    end)
    nimbara.after_action('buy', function(actor, action)
      assert(action.item.holder == actor)
      if actor.fields.job == 'none' then nimbara.refuse(actor.fields.count - actor.balance) end
    end)
    nimbara.define_action('hire', function(actor) actor.fields.job = 'cook' end))");
  EXPECT_EQ(perform_action(game::make_item_action(game::shop, "buy", game::bob_item)).result.code(),
            proto::RESULT_ITEM_NOT_HELD);
  const proto::Action buy = game::make_item_action(game::shop, "buy", game::shop_item);
  EXPECT_EQ(format_detail(perform_action(buy).result), "integer: 60");
  EXPECT_EQ(get_holder(game::shop_item), game::shop);
  static_cast<void>(perform_action(make_script_action("hire")));
  EXPECT_EQ(perform_action(buy).result.code(), proto::RESULT_OK);
  EXPECT_EQ(get_balance(alice), 40);
}

}  // namespace
}  // namespace nimbara::script
