// A node saves a backlog of actions, messages or logins in parts, and steps between them.
#include <gmock/gmock.h>

#include "core/limits.h"
#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

constexpr std::uint64_t payment_count = max_action_window;

class BacklogTest : public NodeFixture {
 protected:
  // Sends `inputs` to the owner of `character` as one message.
  void send_inputs(ObjectId character, const std::vector<proto::Input>& inputs) {
    proto::FromReplica message;
    for (const proto::Input& input : inputs) *message.mutable_inputs()->add_inputs() = input;
    get_leader().send_to_session(get_object(character).session, message);
  }

  // The first payment arrives last, so all of them become runnable at once.
  void send_payments(ObjectId recipient) {
    const proto::Action action = make_action(recipient, "remote_pay { amount: 1 }");
    std::vector<proto::Input> inputs;
    for (std::uint64_t sequence = 2; sequence <= payment_count; ++sequence)
      inputs.push_back(make_action_input(payer_, sequence, action));
    send_inputs(payer_, inputs);
    cluster_.run_for(10ms);
    send_inputs(payer_, {make_action_input(payer_, 1, action)});
  }

  void wait_for_payments(ObjectId recipient) {
    const auto has_all_payments = [&] {
      return std::cmp_equal(get_store().get(recipient).data->balance(), 100 + payment_count);
    };
    EXPECT_TRUE(cluster_.run_until(has_all_payments, 60s));
  }

  const ObjectId payer_ = add_object(game::make_character({}, make_pose(100, 100), payment_count));
};

TEST_F(BacklogTest, ActionsOfOneActorDelayNeitherHeartbeatsNorOtherActors) {
  const ObjectId recipient = add_character(102, 100);
  const ObjectId bystander = add_character(104, 100);
  start_cluster();
  send_payments(recipient);
  west_host_.clock_read_duration = 1ms;
  cluster_.run_for(10ms);
  EXPECT_EQ(run_action(bystander, make_action(payer_, "remote_pay { amount: 1 }")),
            proto::RESULT_OK);
  EXPECT_LT(get_last_action_sequence(payer_), payment_count);
  wait_for_payments(recipient);
  EXPECT_LT(get_leader().get_max_heartbeat_gap(), 200ms);
}

// FakeLeader repeats every pending message after each batch that sends one, so the backlog has
// repetitions of messages whose consumption is saved meanwhile.
TEST_F(BacklogTest, MessagesAreConsumedOnceAndSavedInParts) {
  const ObjectId recipient = add_character(900, 100);
  start_cluster();
  send_payments(recipient);
  east_host_.clock_read_duration = 2ms;
  wait_for_payments(recipient);
  cluster_.run_for(2s);
  for (const FakeLeader::SavedRecord& saved : get_leader().get_saved_records()) {
    if (PartitionId{saved.record.batch().header().partition()} != east_partition) continue;
    EXPECT_LE(saved.record.batch().transactions_size(), 16);
  }
}

TEST_F(BacklogTest, NewLeaderRepeatsTheDiscardedMessages) {
  const ObjectId recipient = add_character(900, 100);
  start_cluster();
  send_payments(recipient);
  east_host_.clock_read_duration = 2ms;
  cluster_.run_for(400ms);
  EXPECT_THAT(get_store().get_messages(), testing::SizeIs(testing::Gt(16U)));
  run_on_leader([](FakeLeader& leader) { leader.change_term({}); });
  wait_for_payments(recipient);
}

TEST_F(BacklogTest, LoginsInOneMessageDoNotDelayHeartbeats) {
  std::vector<ObjectId> characters(100);
  for (ObjectId& character : characters) character = add_character(110, 100);
  start_cluster();
  west_host_.clock_read_duration = 1ms;
  std::vector<proto::Input> logins;
  logins.reserve(characters.size());
  for (const ObjectId character : characters)
    logins.emplace_back(make_input(character)).mutable_login()->set_nonce(77);
  send_inputs(payer_, logins);
  const auto is_logged_in = [&](ObjectId id) {
    return get_store().get(id).data->input().login_nonce() == 77;
  };
  EXPECT_TRUE(
      cluster_.run_until([&] { return std::ranges::all_of(characters, is_logged_in); }, 20s));
  cluster_.run_for(200ms);
  EXPECT_LT(get_leader().get_max_heartbeat_gap(), 250ms);
}

}  // namespace
}  // namespace nimbara::simulation
