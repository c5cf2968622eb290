#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

using TargetReplyTest = NodeFixture;

TEST_F(TargetReplyTest, LateReplyDoesNotDecideTheActionOfALaterLogin) {
  const ObjectId player = add_character(100, 100);
  const ObjectId distant_player = add_character(600, 100);
  start_cluster();
  run_on_leader([](FakeLeader& leader) { leader.withholds_target_replies = true; });
  send_input(make_action_input(player, 1, make_action(distant_player, "grapple {}")));
  cluster_.run_for(100ms);
  log_in(player);
  send_input(make_action_input(player, 1, make_action(distant_player, "remote_pay { amount: 1 }")));
  cluster_.run_for(100ms);

  run_on_leader([&](FakeLeader& leader) {
    leader.withholds_target_replies = false;
    const std::vector<proto::FromReplica>& replies = leader.withheld_target_replies;
    ASSERT_EQ(replies.at(0).target_reply().status(), proto::TargetReply::STATUS_OUT_OF_RANGE);
    for (const proto::FromReplica& reply : replies)
      leader.send_to_session(get_session("west"), reply);
  });
  cluster_.run_for(200ms);

  const Object character = get_object(player);
  ASSERT_EQ(character.data->input().results_size(), 1);
  EXPECT_EQ(character.data->input().results(0).code(), proto::RESULT_OK);
}

}  // namespace
}  // namespace nimbara::simulation
