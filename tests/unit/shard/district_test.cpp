// Requests that may concern another shard, in a city that has only one.
#include "protocol/shard.pb.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ShardTest, RefusesAShardMessageOfAnotherRoleOrForAnotherShard) {
  proto::ToReplica message;
  message.set_shard_message(
      parse_text<proto::ShardMessage>("source_shard: 2 destination_shard: 1 import_entries {}")
          .SerializeAsString());
  const ConnectionId other_leader = connect_peer(Role::replica);

  send_message(gateway, message);
  send_message(other_leader, message);

  expect_refusal(gateway, "may not send 'shard_message'");
  expect_refusal(other_leader, "from shard 2 to shard 1 has reached shard 0");
  EXPECT_THAT(log.proposals, IsEmpty());
}

TEST_F(ShardTest, AnswersAClaimOnceItIsSavedAndALookupAtOnce) {
  const std::uint64_t claim = to_number(make_object_id({}, SessionId{2}, 1));
  const std::string request = fmt::format("key_request {{ key: 'phone:1' claim: {} }}", claim);
  send_text(west, request);
  send_text(gateway, "key_request { key: 'plate:2' }");
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_fields("key_reply { object: 2 }")));
  EXPECT_THAT(take_replies(west), IsEmpty());
  EXPECT_THAT(log.proposals, IsEmpty());

  commit_record(make_batch(
      2,
      {fmt::format("begin_key_claim {{ object: 11 claim {{ id: {} key: 'phone:1' }} }}", claim)}));
  const auto is_reply = has_fields(fmt::format("key_reply {{ object: 11 claim: {} }}", claim));
  EXPECT_THAT(take_replies(west), testing::Contains(is_reply));
  send_text(west, request);

  EXPECT_THAT(take_replies(west), ElementsAre(is_reply));
}

TEST_F(ShardTest, WakesAPulledTargetAndOrdersItToTheActor) {
  const std::string request =
      "target_request { actor: 2 target: 6 needs_colocation: true pulls_target: true hold_ms: 25 }";
  send_text(west, request);
  commit_proposals();
  take_replies(east);
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("target_reply { status: STATUS_RETRY }")));

  send_text(west, request);

  EXPECT_THAT(take_replies(east),
              ElementsAre(has_fields("handoff_order { object: 6 epoch: 2 destination: 1 }")));
  EXPECT_THAT(take_replies(west), IsEmpty());
}

}  // namespace
}  // namespace nimbara::shard
