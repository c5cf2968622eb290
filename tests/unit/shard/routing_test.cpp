#include "log/pipeline/input_router.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RoutingTest : public ShardTest {
 protected:
  static std::string pack_moves(std::initializer_list<std::uint64_t> characters) {
    std::string moves;
    for (const std::uint64_t id : characters) append_packed_move(ObjectId{id}, 1, {}, moves);
    return moves;
  }
  void send_moves(const std::string& moves) {
    proto::ToReplica message;
    message.mutable_inputs()->set_moves(moves);
    send_message(gateway, message);
  }
  std::vector<std::string> take_moves(ConnectionId connection) {
    std::vector<std::string> moves;
    for (const auto& reply : take_replies(connection)) {
      if (reply.has_inputs()) moves.push_back(reply.inputs().moves());
    }
    return moves;
  }
  void request_colocation(ConnectionId connection, std::uint64_t actor, std::uint64_t target) {
    send_text(connection,
              fmt::format("target_request {{ actor: {} target: {} priority: 8 "
                          "needs_colocation: true max_distance: 4096 attempt: 1 hold_ms: 25 }}",
                          actor, target));
  }
};

TEST_F(RoutingTest, InputsGoToEachOwnerInOneMessage) {
  send_text(gateway,
            "inputs { inputs { character: 1 } inputs { character: 5 } "
            "inputs { character: 999 } inputs { character: 2 } }");
  EXPECT_THAT(
      take_replies(west),
      ElementsAre(has_fields("inputs { inputs { character: 1 } inputs { character: 2 } }")));
  EXPECT_THAT(take_replies(east), ElementsAre(has_fields("inputs { inputs { character: 5 } }")));
}

TEST_F(RoutingTest, MovesGoToEachOwnerUnchanged) {
  // 999 does not exist, 6 is dormant and 11 is held. The last move is truncated.
  send_moves(pack_moves({1, 5, 999, 6, 11, 2}) + pack_moves({5}).substr(0, 4));
  advance_time(49ms);
  EXPECT_THAT(take_moves(west), ElementsAre(pack_moves({1, 2})));
  EXPECT_THAT(take_moves(east), ElementsAre(pack_moves({5})));
}

// World time is 0 when a test starts, and a step is due every 50 ms.
TEST_F(RoutingTest, MovesWaitForMoreInputsUntilShortlyBeforeTheStep) {
  send_moves(pack_moves({1}));
  advance_time(35ms);
  send_moves(pack_moves({2}));
  EXPECT_THAT(take_replies(west), IsEmpty());
  EXPECT_EQ(poll_service(), environment.now + 1ms);
  advance_time(1ms);
  EXPECT_THAT(take_moves(west), ElementsAre(pack_moves({1, 2})));

  advance_time(8ms);
  send_moves(pack_moves({1}));
  EXPECT_THAT(take_replies(west), IsEmpty());
  advance_time(3ms);
  EXPECT_EQ(take_replies(west).size(), 1U);
  advance_time(1ms);
  send_moves(pack_moves({1}));
  EXPECT_EQ(take_replies(west).size(), 1U);
}

TEST_F(RoutingTest, ActionIsRelayedAtOnceWithTheWaitingMoves) {
  send_moves(pack_moves({1}));
  send_text(gateway, "inputs { inputs { character: 1 action {} } }");
  const std::vector<proto::FromReplica> replies = take_replies(west);
  ASSERT_THAT(replies, ElementsAre(has_fields("inputs { inputs { action {} } }")));
  EXPECT_EQ(replies[0].inputs().moves(), pack_moves({1}));
}

TEST_F(RoutingTest, MoveToADistantOwnerDoesNotWait) {
  send_text(east, "heartbeat { round_trip_us: 48000 }");
  take_replies(east);
  send_moves(pack_moves({5}));
  EXPECT_EQ(take_replies(east).size(), 1U);
}

TEST_F(RoutingTest, BoundedMovesWaitForTheOwnerToAttach) {
  change_term();
  std::string moves = pack_moves({5});
  while (moves.size() <= max_queued_move_byte_count) moves += moves;
  send_moves(moves);
  advance_time(49ms);
  send_text(east, "attach { session: 3 }");
  EXPECT_THAT(take_moves(east), ElementsAre(testing::SizeIs(max_queued_move_byte_count)));
}

TEST_F(RoutingTest, ReturnedInputIsDroppedAtTheLimit) {
  send_text(west, "inputs { inputs { character: 5 return_count: 3 } }");
  send_text(west, "inputs { inputs { character: 5 return_count: 4 } }");
  EXPECT_THAT(take_replies(east), ElementsAre(has_fields("inputs { inputs { return_count: 4 } }")));
}

TEST_F(RoutingTest, GatewaysLearnOfAnActionThatIsDroppedAtTheLimit) {
  send_text(west, "inputs { inputs { character: 5 return_count: 4 action {} } }");
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_fields("dropped_inputs { characters: 5 }")));
}

TEST_F(RoutingTest, GatewaysLearnOfTheInputsOfANodeThatAttachesAgainToTheSameLeader) {
  change_term();
  send_text(gateway, "inputs { inputs { character: 5 } inputs { character: 1 } }");
  take_replies(gateway);
  send_text(east, "attach { session: 3 }");
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  send_text(connect_peer(Role::simulation), "attach { session: 3 }");
  const std::vector<proto::FromReplica> replies = take_replies(gateway);
  ASSERT_EQ(replies.size(), 1U);
  EXPECT_THAT(replies[0].dropped_inputs().characters(), ElementsAre(5));
}

TEST_F(RoutingTest, BoundedQueueWaitsForTheOwnerToAttach) {
  change_term();
  for (int index = 0; index <= max_queued_input_count; ++index) {
    send_text(gateway, "inputs { inputs { character: 5 } }");
  }
  send_text(east, "attach { session: 3 }");
  const std::vector<proto::FromReplica> replies = take_replies(east);
  ASSERT_EQ(replies.size(), 3U);
  EXPECT_EQ(replies.back().inputs().inputs_size(), max_queued_input_count);
}

TEST_F(RoutingTest, GatewaysLearnOfAnOverflowOnceTheOwnerHasAttached) {
  change_term();
  take_replies(gateway);
  for (int index = 0; index <= max_queued_input_count; ++index)
    send_text(gateway, "inputs { inputs { character: 5 action {} } }");
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  send_text(east, "attach { session: 3 }");
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_fields("dropped_inputs { characters: 5 }")));
}

TEST_F(RoutingTest, GatewaysLearnOfInputsForAFullConnectionOnceItHasDrained) {
  environment.queued_byte_counts[east] = options.max_peer_queue_byte_count + 1;
  send_text(gateway, "inputs { inputs { character: 5 action {} } }");
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  environment.queued_byte_counts[east] = 0;
  send_moves(pack_moves({1}));
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_fields("dropped_inputs { characters: 5 }")));
}

TEST_F(RoutingTest, GatewaysLearnOfReturnedInputsThatExceedTheLimitOfAHandoff) {
  send_text(west, "session_record { session: 2 sequence: 1 handoff {} }");
  for (int index = 0; index < max_queued_input_count; ++index)
    send_text(west, "inputs { inputs { character: 1 action {} } }");
  EXPECT_THAT(take_replies(gateway), IsEmpty());
  send_text(west, "inputs { inputs { character: 2 action {} } }");
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_fields("dropped_inputs { characters: 2 }")));
}

TEST_F(RoutingTest, OnlyALoginWakesADormantCharacter) {
  send_text(gateway, "inputs { inputs { character: 6 keep_alive {} } }");
  EXPECT_THAT(log.proposals, IsEmpty());
  send_text(gateway, "inputs { inputs { character: 6 login { nonce: 1 } } }");
  send_text(gateway, "inputs { inputs { character: 6 login { nonce: 2 } } }");
  EXPECT_EQ(log.proposals.size(), 1U);

  commit_proposals();
  EXPECT_THAT(take_replies(east),
              ElementsAre(has_fields("grant { objects { id: 6 } }"),
                          has_fields("inputs { inputs { login { nonce: 2 } } }")));
}

TEST_F(RoutingTest, AccountIsRegisteredOnce) {
  const ConnectionId second_gateway = connect_peer(Role::gateway);
  const std::string request = R"(account_request { account: "ada" })";
  const auto is_reply = has_fields(R"(account_reply { account: "ada" character: 13 })");
  send_text(gateway, request);
  send_text(second_gateway, request);
  EXPECT_EQ(log.proposals.size(), 1U);
  commit_proposals();
  send_text(gateway, request);

  EXPECT_THAT(take_replies(gateway), ElementsAre(is_reply, is_reply));
  EXPECT_THAT(take_replies(second_gateway), ElementsAre(is_reply));
  EXPECT_THAT(log.proposals, IsEmpty());
}

TEST_F(RoutingTest, OverlongAccountGetsNoCharacter) {
  send_text(gateway, fmt::format(R"(account_request {{ account: "{:a<121}" }})", ""));
  const std::vector<proto::FromReplica> replies = take_replies(gateway);
  ASSERT_THAT(replies, ElementsAre(has_fields("account_reply {}")));
  EXPECT_EQ(replies[0].account_reply().character(), 0U);
  EXPECT_THAT(log.proposals, IsEmpty());
}

TEST_F(RoutingTest, LessPreferredGroupMovesWhoeverAsks) {
  // Object 3 is linked to 4, whose anchor_rank is higher than that of 5.
  request_colocation(west, 3, 5);
  request_colocation(east, 5, 3);
  const auto is_order =
      has_fields("handoff_order { object: 5 epoch: 2 destination: 1 priority: 8 }");
  EXPECT_THAT(take_replies(east), ElementsAre(is_order, is_order));
  EXPECT_THAT(take_replies(west), IsEmpty());
}

TEST_F(RoutingTest, GroupOfAnUnmappedPartitionMoves) {
  commit_record(parse_text<proto::Record>("change_" + make_single_map(2, 2, 3)));
  take_replies(west);
  request_colocation(west, 3, 5);
  EXPECT_THAT(take_replies(west),
              ElementsAre(has_fields("handoff_order { object: 4 destination: 2 }")));
}

TEST_F(RoutingTest, RequestThatNeedsNoMoveIsIgnored) {
  request_colocation(west, 1, 2);
  request_colocation(west, 5, 1);
  EXPECT_THAT(take_replies(west), IsEmpty());
  EXPECT_THAT(take_replies(east), IsEmpty());
}

constexpr const char* retry_text = "target_reply { status: STATUS_RETRY attempt: 1 }";

TEST_F(RoutingTest, HoldEndsOnlyOnceTheEarlierRecordsAreApplied) {
  request_colocation(west, 3, 5);
  send_text(gateway, "inputs { inputs { character: 6 login { nonce: 1 } } }");
  ASSERT_EQ(log.proposals.size(), 1U);
  advance_time(100ms);
  EXPECT_THAT(take_replies(west), IsEmpty());
  commit_proposals();
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields(retry_text)));
}

TEST_F(RoutingTest, ChangeOfTheTargetEndsAHoldAtOnce) {
  request_colocation(west, 3, 5);
  commit_batch(2, {"update { object: 2 pose { position { x: -12000 } } }"});
  EXPECT_THAT(take_replies(west), testing::Not(testing::Contains(has_fields(retry_text))));
  commit_batch(3, {"update { object: 5 pose { instance: 1 } }"});
  EXPECT_THAT(take_replies(west), testing::Contains(has_fields(retry_text)));
}

TEST_F(RoutingTest, ArrivalOfTheTargetCausesNoFurtherAttempt) {
  request_colocation(west, 3, 5);
  commit_handoff(5, 1);
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("grant { objects { id: 5 } }")));
}

TEST_F(RoutingTest, ReportsMissingAndDistantTargets) {
  for (const std::uint64_t target : {999, 11, 6}) {
    request_colocation(east, 5, target);
    EXPECT_THAT(take_replies(east),
                ElementsAre(has_fields("target_reply { status: STATUS_MISSING }")));
  }
  for (const char* pose : {"position { x: -12300 }", "instance: 1"}) {
    commit_batch(2, {fmt::format("update {{ object: 2 pose {{ {} }} }}", pose)});
    request_colocation(east, 5, 2);
    EXPECT_THAT(take_replies(east),
                ElementsAre(has_fields("target_reply { status: STATUS_OUT_OF_RANGE }")));
  }
  commit_batch(2, {"update { object: 2 pose { position { x: -12000 } } }"});
  request_colocation(east, 5, 2);
  EXPECT_THAT(take_replies(east), ElementsAre(has_fields("handoff_order {}")));
}

TEST_F(RoutingTest, TargetReplyNamesTheWaitingRoot) {
  send_text(west, "target_request { actor: 1 borrower: 2 request_number: 4 target: 999 }");
  EXPECT_THAT(take_replies(west),
              ElementsAre(has_fields(
                  "target_reply { actor: 2 request_number: 4 status: STATUS_MISSING }")));
}

TEST_F(RoutingTest, OneSidedActionFindsAnOfflineTarget) {
  send_text(west, "target_request { actor: 1 request_number: 4 target: 6 }");
  const std::vector<proto::FromReplica> replies = take_replies(west);
  ASSERT_THAT(replies, ElementsAre(has_fields("target_reply { actor: 1 request_number: 4 }")));
  EXPECT_EQ(replies[0].target_reply().status(), proto::TargetReply::STATUS_FOUND);
}

}  // namespace
}  // namespace nimbara::shard
