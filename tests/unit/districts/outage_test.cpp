// A shard that is down stalls only what needs it, and every action gets its result.
#include "tests/unit/authority/authority_fixture.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* source = R"(
  nimbara.define_action('send_letters', function(actor, recipient)
    nimbara.send_message(actor, recipient, 'letter', {arguments = 'a', items = actor.items})
    nimbara.send_message(actor, recipient, 'letter', {arguments = 'b'})
    nimbara.send_message(actor, recipient, 'bribe', {money = 10})
  end)
  nimbara.on_message('letter', function(recipient, message)
    recipient.name = recipient.name .. message.arguments
  end)
  nimbara.on_message('bribe', function() nimbara.refuse() end)
  nimbara.define_action('read_balance', function(_, other) return other.balance end)
  nimbara.define_action('order_payout', function(actor, crate)
    nimbara.set_timer(crate, 'pay_out', 3, {arguments = actor})
  end)
  nimbara.on_timer('pay_out', function(crate, payee)
    nimbara.mint_money(payee, 50)
    nimbara.delete_object(crate)
  end))";

class OutageTest : public testing::Test, protected DistrictCity {
 protected:
  OutageTest() {
    set_content(script::make_content(source));
    add_item(sender_);
    start_city();
  }
  void TearDown() override { EXPECT_THAT(rejections, IsEmpty()); }

  void teleport_character(ObjectId id, double x_m, double y_m) {
    const Vector3 position = make_pose(x_m, y_m).position;
    ASSERT_EQ(run_action(
                  id, {},
                  fmt::format("teleport {{ position {{ x: {} y: {} }} }}", position.x, position.y)),
              proto::RESULT_OK);
    cluster.run_for(1s);
  }
  void queue_script(ObjectId actor, const std::string& name, ObjectId argument) {
    get_driver().queue_action(actor, script::make_script_action(
                                         name, {}, fmt::format("object: {}", to_number(argument))));
  }
  // Both characters pass through shard 1, and end in shards 2 and 3.
  void stop_former_shards() {
    for (const ObjectId id : {sender_, recipient_}) teleport_character(id, 1500, 500);
    teleport_character(sender_, 500, 1500);
    teleport_character(recipient_, 1500, 1500);
    stop_shard(0);
    stop_shard(1);
  }
  // Moves the walker between shards 0 and 2 for `duration`, a multiple of 6 s.
  void cross_border_repeatedly(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 6s) {
      const std::uint32_t shard = find_shard(walker_).value();
      get_driver().set_velocity(walker_, {0, shard == 0 ? 7'000 : -7'000, 0});
      cluster.run_for(6s);
      ASSERT_NE(find_shard(walker_), shard);
    }
  }
  // Returns whether the walker is unlocked after it has left shard 0, which then stops.
  bool check_restore_without_former_shard(const std::function<void()>& resume_borrower) {
    get_driver().set_velocity(walker_, {0, 7'000, 0});
    wait_until([&] { return find_shard(walker_) == 2; }, 20s);
    get_driver().set_velocity(walker_, {});
    cluster.run_for(1s);
    EXPECT_TRUE(find_object(walker_)->is_lent());
    stop_shard(0);
    resume_borrower();
    cluster.run_for(8s);
    return !find_object(walker_)->is_lent();
  }
  void expect_timeout_despite_crossings() {
    cross_border_repeatedly(18s);
    EXPECT_THAT(get_driver().get_results(walker_), IsEmpty());
    cross_border_repeatedly(6s);
    EXPECT_THAT(get_driver().get_results(walker_), ElementsAre(proto::RESULT_UNAVAILABLE));
  }

  const ObjectId sender_ = add_character(0, make_pose(500, 500));
  const ObjectId recipient_ = add_character(0, make_pose(500, 500));
  const ObjectId walker_ = add_character(0, make_pose(500, 979));
  const ObjectId resident_ = add_character(3, make_pose(1500, 1500));
  const ObjectId crate_ =
      add_object(0, [](ObjectId id) { return game::make_container(id, make_pose(1100, 1100)); });
};

TEST_F(OutageTest, PaymentAvoidsTheFormerShardsOfItsTarget) {
  stop_former_shards();

  ASSERT_EQ(run_action(sender_, recipient_, "remote_pay { amount: 10 }"), proto::RESULT_OK);

  wait_until([&] { return find_object(recipient_)->data->balance() == 110; }, 2s);
}

TEST_F(OutageTest, ScriptMessagesArriveInOrderAndReturnWithoutTheFormerShards) {
  stop_former_shards();

  queue_script(sender_, "send_letters", recipient_);
  cluster.run_for(2s);

  EXPECT_EQ(game::get_public_state(*find_object(recipient_)->data).name(), "ab");
  EXPECT_EQ(find_object(sender_)->data->balance(), 100);
}

TEST_F(OutageTest, LoanReturnsWithoutTheLendersFormerShard) {
  queue_script(resident_, "read_balance", walker_);
  wait_until([&] { return find_object(walker_)->is_lent(); });
  nodes[3]->kill();

  EXPECT_TRUE(check_restore_without_former_shard([&] { nodes[3]->restart(); }));
}

// Shard 0 may have imported the outbox entry, so shard 3 can't send it elsewhere.
TEST_F(OutageTest, LoanInAnOutboxWaitsForTheLendersFormerShard) {
  queue_script(resident_, "read_balance", walker_);
  wait_until(
      [&] { return !find_authority(3)->get_metadata().transfers.forwarded_messages.empty(); });
  stop_shard(3);
  stop_shard(0);
  restart_shard(0);

  EXPECT_FALSE(check_restore_without_former_shard([&] { restart_shard(3); }));
  restart_shard(0);
  cluster.run_for(8s);
  EXPECT_FALSE(find_object(walker_)->is_lent());
  EXPECT_TRUE(are_outboxes_empty());
}

TEST_F(OutageTest, NewLeaderRoutesTheMessagesThatWaitedForAShard) {
  stop_shard(3);
  queue_script(sender_, "send_letters", resident_);
  cluster.run_for(2s);
  stop_shard(0);

  restart_shard(0);
  restart_shard(3);
  cluster.run_for(8s);

  EXPECT_EQ(game::get_public_state(*find_object(resident_)->data).name(), "ab");
  EXPECT_TRUE(are_outboxes_empty());
}

TEST_F(OutageTest, LoanOfADeletedBorrowerReturnsWithoutTheShardInItsId) {
  teleport_character(recipient_, 500, 1500);
  ASSERT_EQ(find_shard(crate_), 3U);
  queue_script(recipient_, "order_payout", crate_);
  cluster.run_for(2s);
  ASSERT_EQ(find_shard(crate_), 3U);

  stop_shard(0);

  wait_until([&] { return find_object(recipient_)->data->balance() == 150; }, 5s);
}

TEST_F(OutageTest, HandoffsDoNotRestartTheTimeoutOfABuiltInAction) {
  stop_shard(3);
  get_driver().queue_action(
      walker_, parse_text<proto::Action>(
                   fmt::format("target: {} remote_pay {{ amount: 1 }}", to_number(resident_))));

  expect_timeout_despite_crossings();
}

TEST_F(OutageTest, HandoffsDoNotRestartTheTimeoutOfAScriptedAction) {
  stop_shard(3);
  queue_script(walker_, "read_balance", resident_);

  expect_timeout_despite_crossings();
}

TEST_F(OutageTest, TakeoverDoesNotRestartTheTimeout) {
  stop_shard(3);
  queue_script(sender_, "read_balance", resident_);
  cluster.run_for(15s);

  nodes[0]->kill();
  nodes[0]->restart();
  cluster.run_for(10s);

  EXPECT_THAT(get_driver().get_results(sender_), ElementsAre(proto::RESULT_UNAVAILABLE));
}

TEST_F(OutageTest, ActionsOfALentCharacterTimeOutTogetherAndTheLoanStays) {
  queue_script(resident_, "read_balance", sender_);
  wait_until([&] { return find_object(sender_)->is_lent(); });
  stop_shard(3);
  get_driver().action_window = 2;

  for (int count = 0; count < 2; ++count) queue_script(sender_, "send_letters", recipient_);
  cluster.run_for(19s);
  EXPECT_THAT(get_driver().get_results(sender_), IsEmpty());
  cluster.run_for(2s);

  EXPECT_THAT(get_driver().get_results(sender_),
              ElementsAre(proto::RESULT_UNAVAILABLE, proto::RESULT_UNAVAILABLE));
  EXPECT_TRUE(find_object(sender_)->is_lent());
  restart_shard(3);
  EXPECT_EQ(run_action(sender_, recipient_, "remote_pay { amount: 100 }"), proto::RESULT_OK);
}

// Each test's actor is in the shard of its parameter. The tombstones of all payees lead from shard
// 0 through shard 1 to shard 3.
class StoppedFormerShardTest : public testing::TestWithParam<std::uint32_t>,
                               protected DistrictCity {};

TEST_P(StoppedFormerShardTest, HandlerFetchesEachObjectWithoutAProbeDelay) {
  constexpr int payee_count = 20;
  set_content(script::make_content(R"(
    nimbara.define_action('pay_all', function(_, payees)
      for _, payee in ipairs(payees) do nimbara.mint_money(payee, 50) end
    end))"));
  const ObjectId actor =
      add_character(GetParam(), GetParam() == 0 ? make_pose(500, 500) : make_pose(500, 1500));
  std::vector<ObjectId> payees;
  std::string arguments;
  for (int index = 0; index < payee_count; ++index) {
    payees.push_back(add_character(0, make_pose(500, 500)));
    arguments += fmt::format("elements {{ object: {} }} ", to_number(payees.back()));
  }
  start_city();
  for (const double y_m : {500, 1500}) {
    const Vector3 position = make_pose(1500, y_m).position;
    const std::string teleport =
        fmt::format("teleport {{ position {{ x: {} y: {} }} }}", position.x, position.y);
    for (const ObjectId payee : payees)
      ASSERT_EQ(run_action(payee, {}, teleport), proto::RESULT_OK);
    cluster.run_for(1s);
  }
  stop_shard(1);
  cluster.run_for(7s);

  get_driver().queue_action(
      actor, script::make_script_action("pay_all", {}, fmt::format("list {{ {} }}", arguments)));
  cluster.run_for(payee_count * 100ms);

  EXPECT_THAT(get_driver().get_results(actor), ElementsAre(proto::RESULT_OK));
  wait_until([&] { return find_object(payees.back())->data->balance() == 150; }, 5s);
  EXPECT_THAT(rejections, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(ActorShards, StoppedFormerShardTest, testing::Values(0U, 2U));

}  // namespace
}  // namespace nimbara
