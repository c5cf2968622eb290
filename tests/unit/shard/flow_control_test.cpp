// Grants, snapshots and messages leave the leader in bounded amounts, whatever their total.
#include "log/control/message_dispatcher.h"
#include "log/feed/reset_pacer.h"
#include "log_client/log_link.h"
#include "protocol/game.pb.h"
#include "simulation/node/grant_receiver.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t max_chunk_byte_count = chunk_byte_count + 20'000;

class FlowControlTest : public ShardTest {
 protected:
  explicit FlowControlTest(const GrowthLimits& limits = {}) : ShardTest({.growth = limits}) {}

  // Creates objects of session 2. `fields` is a proto::Object in text format, without the id.
  std::vector<std::uint64_t> create_objects(std::size_t count, const std::string& fields) {
    std::vector<std::uint64_t> ids;
    std::vector<std::string> operations;
    while (ids.size() < count) {
      ids.push_back(make_id(2, ++last_counter));
      operations.push_back(fmt::format("create {{ object {{ id: {} {} }} }}", ids.back(), fields));
    }
    commit_batch(2, operations);
    return ids;
  }
  // Each has 16 kB.
  std::vector<std::uint64_t> create_large_objects(std::size_t count, std::uint64_t holder) {
    return create_objects(count, fmt::format("holder: {} data {{ public_state: '{}' }}", holder,
                                             std::string(16'000, 'x')));
  }

  void send_payloads(std::uint64_t sender, const std::vector<std::uint64_t>& targets,
                     std::size_t byte_count = 0) {
    std::vector<std::string> operations;
    operations.reserve(targets.size());
    for (const std::uint64_t target : targets) {
      operations.push_back(
          fmt::format("send_message {{ id: {} sender: {} target: {} payload: '{}' }}",
                      make_id(2, ++last_counter), sender, target, std::string(byte_count, 'x')));
    }
    commit_batch(2, operations);
  }

  // Returns a consume_message operation for each message that the node has received.
  std::vector<std::string> take_consumptions(ConnectionId node) {
    std::vector<std::string> operations;
    for (const proto::FromReplica& reply : take_replies(node)) {
      if (!reply.has_message()) continue;
      operations.push_back(fmt::format("consume_message {{ id: {} }}", reply.message().id()));
    }
    return operations;
  }

  const ObjectStore& store = authority.get_store();
  std::uint32_t last_counter = 0;
};

TEST_F(FlowControlTest, EachObjectOfATakeoverArrivesOnceAlthoughLeadersChangeBetweenChunks) {
  const std::vector<std::uint64_t> roots = create_large_objects(150, /*holder=*/0);
  create_large_objects(40, roots[70]);  // This group exceeds a chunk.
  const std::string link = fmt::format("link {{ first: 1 second: {} }}", roots.back());
  commit_batch(2, {link});
  commit_record(parse_text<proto::Record>(
      fmt::format("takeover {{ session: 2 {} }}", make_single_map(2, 2, 3))));
  commit_batch(3, {"un" + link});  // The node has this group from the first chunk.

  simulation::GrantReceiver receiver;
  std::multiset<ObjectId> adopted_ids;
  int partial_count = 0;
  for (int round = 0; round < 60; ++round) {
    for (const proto::FromReplica& reply : take_replies(east)) {
      EXPECT_LE(reply.ByteSizeLong(), max_chunk_byte_count);
      if (!reply.has_grant()) continue;
      send_text(east, fmt::format("grant_receipt: {}", reply.grant().receipt_number()));
      partial_count += reply.grant().is_partial() ? 1 : 0;
      for (const Object& object : receiver.receive_grant(reply.grant())) {
        adopted_ids.insert(object.id);
      }
    }
    if (round % 4 != 0) {
      advance_time(chunk_interval);
      continue;
    }
    change_term();
    auto message = parse_text<proto::ToReplica>("attach { session: 3 }");
    receiver.write_position(*message.mutable_attach());
    receiver.discard_partial_group();
    send_message(east, message);
  }
  std::multiset<ObjectId> expected_ids;
  for (const Object& object : store.get_elements()) expected_ids.insert(object.id);
  expected_ids.erase(ObjectId{5});  // Session 3 had it before.
  EXPECT_EQ(adopted_ids, expected_ids);
  EXPECT_GT(partial_count, 0);
}

TEST_F(FlowControlTest, GrantWaitsForTheNodeToReadAndPrecedesItsMessages) {
  environment.queued_byte_counts[east] = chunk_byte_count;
  send_payloads(1, {2});
  commit_handoff(2, /*destination=*/2);
  send_text(east, "heartbeat {}");
  EXPECT_THAT(take_replies(east), ElementsAre(has_fields("heartbeat_reply {}")));
  environment.queued_byte_counts[east] = 0;
  advance_time(chunk_interval);
  EXPECT_THAT(take_replies(east), ElementsAre(has_fields("grant { covered_slot: 77 }"),
                                              has_fields("message { target: 2 }")));
}

TEST_F(FlowControlTest, LargeSnapshotArrivesInChunksWithTheStateAtItsIndex) {
  const std::vector<std::uint64_t> items = create_large_objects(200, /*holder=*/2);
  send_text(gateway, "subscribe { request: 1 is_reset: true added { holder: 2 } }");
  environment.queued_byte_counts[gateway] = options.max_feed_queue_byte_count / 2;
  const std::size_t first_chunk_count = environment.sent_messages[gateway].size();
  commit_batch(2, {fmt::format("delete_object {{ object: {} }}", items.back())});
  EXPECT_EQ(environment.sent_messages[gateway].size(), first_chunk_count);
  environment.queued_byte_counts[gateway] = 0;
  for (int round = 0; round < 4; ++round) advance_time(chunk_interval);

  LogLink link(environment, {"leader:1"});
  std::ignore = link.poll();
  const ConnectionId leader = environment.last_connection;
  std::ignore = link.handle_message(
      leader,
      parse_text<proto::FromReplica>("leader_status { is_leader: true }").SerializeAsString());
  std::vector<proto::FeedUpdate> updates;
  for (const std::string& bytes : environment.take_messages(gateway)) {
    EXPECT_LE(bytes.size(), max_chunk_byte_count);
    const std::optional<proto::FromReplica> message = link.handle_message(leader, bytes);
    if (message && message->has_feed_update()) updates.push_back(message->feed_update());
  }
  ASSERT_EQ(updates.size(), 2U);
  EXPECT_TRUE(updates[0].is_reset());
  EXPECT_EQ(updates[0].upserts_size(), 201);
  EXPECT_THAT(updates[1].removals(), ElementsAre(items.back()));
}

TEST_F(FlowControlTest, LargeSnapshotsStartOneAtATimeInTheOrderOfTheirRequests) {
  create_objects(reset_object_count_per_slot, "layers: 1 pose { position { x: -1 } }");
  const ConnectionId second = connect_peer(Role::gateway);
  const ConnectionId third = connect_peer(Role::gateway);
  const auto take_reset = [&](ConnectionId connection) {
    return std::ranges::any_of(take_replies(connection), [](const proto::FromReplica& reply) {
      return reply.feed_update().is_reset();
    });
  };
  for (const ConnectionId connection : {gateway, third, second}) {
    send_text(connection,
              "subscribe { is_reset: true added { cell { layer: LAYER_FINE x: -1 } } }");
  }
  send_text(east, "subscribe { is_reset: true added { cell { layer: LAYER_FINE } } }");
  EXPECT_TRUE(take_reset(gateway));
  EXPECT_TRUE(take_reset(east)) << "a small snapshot does not wait";
  for (const ConnectionId connection : {third, second}) {
    EXPECT_FALSE(take_reset(connection));
    for (int slot = 0; slot < 2; ++slot) advance_time(50ms);
    EXPECT_TRUE(take_reset(connection));
  }
}

TEST_F(FlowControlTest, SilenceOfGatewaysCountsFromTheEndOfTheirSnapshots) {
  create_objects(reset_object_count_per_slot, "layers: 1 pose { position { x: -1 } }");
  for (int count = 0; count < 3; ++count) {
    send_text(connect_peer(Role::gateway),
              "subscribe { is_reset: true added { cell { layer: LAYER_FINE x: -1 } } }");
  }
  Duration silence{};
  for (; !answer_probe() && silence < 2s; silence += 50ms) advance_time(50ms);
  EXPECT_GE(silence, 1'200ms);
  EXPECT_LE(silence, 1'300ms);
}

TEST_F(FlowControlTest, NewLeaderDeliversABacklogOneWindowAtATime) {
  constexpr std::size_t window = MessageDispatcher::target_window_message_count;
  send_payloads(1, std::vector<std::uint64_t>(3 * window, 5));
  change_term();
  send_text(east, "attach { session: 3 }");
  for (int round = 0; round < 3; ++round) {
    commit_batch(3, {});  // New credit alone sends nothing more.
    const std::vector<std::string> consumptions = take_consumptions(east);
    EXPECT_EQ(consumptions.size(), window);
    commit_batch(3, consumptions);
  }
  EXPECT_THAT(store.get_messages(), IsEmpty());
}

TEST_F(FlowControlTest, FullWindowOfWaitingMessagesDelaysNoMessageOfAHigherPriority) {
  constexpr std::size_t window = MessageDispatcher::target_window_message_count;
  std::uint32_t counter = 0;
  const auto count_deliveries = [&](const std::string& payload_text, std::size_t message_count) {
    proto::Operation operation;
    proto::Operation::SendMessage& message = *operation.mutable_send_message();
    message.set_sender(1);
    message.set_target(5);
    message.set_payload(parse_text<proto::MessagePayload>(payload_text).SerializeAsString());
    std::vector<std::string> operations;
    while (operations.size() < message_count) {
      message.set_id(make_id(2, ++counter));
      operations.push_back(operation.ShortDebugString());
    }
    commit_batch(2, operations);
    return take_consumptions(east).size();
  };

  EXPECT_EQ(count_deliveries("script { name: 'mail' }", window + 50), window);
  EXPECT_EQ(count_deliveries("health_change { amount: -1 }", window + 50), window);
  EXPECT_EQ(count_deliveries("", window + 50), window);
  EXPECT_EQ(count_deliveries("staff { command { ban {} } }", 1), 1U);
  // A revive must not overtake the earlier damage.
  EXPECT_EQ(count_deliveries("staff { command { revive {} } }", 1), 0U);
}

TEST_F(FlowControlTest, EachBatchRenewsTheCreditAlthoughNoMessageIsConsumed) {
  send_payloads(1, create_objects(200, ""), /*byte_count=*/16'000);
  std::size_t total_count = 0;
  for (int round = 0; round < 5; ++round) {
    const std::size_t count = take_consumptions(west).size();
    EXPECT_LE(count, MessageDispatcher::batch_credit_byte_count / 16'000);
    total_count += count;
    commit_batch(2, {});
  }
  EXPECT_EQ(total_count, 200U);
}

TEST_F(FlowControlTest, DormantTargetsWakeAsFastAsTheyConsumeAndSendersTakeTurns) {
  const std::vector<std::uint64_t> accounts = create_objects(1'200, "");
  for (const std::uint64_t id : accounts) commit_handoff(id, /*destination=*/0);
  send_payloads(1, accounts);
  send_payloads(2, {6});
  EXPECT_EQ(log.proposals.size(), DormantWaker::max_unapplied_wake_count);
  for (int round = 0; round < 3; ++round) {
    commit_proposals();
    EXPECT_NE(get_object(6).session, SessionId{});
    const std::vector<std::string> consumptions = take_consumptions(east);
    EXPECT_LE(consumptions.size(), DormantWaker::max_woken_target_count);
    commit_batch(3, consumptions);
  }
  EXPECT_THAT(store.get_messages(), IsEmpty());
}

class RestrictionsTest : public FlowControlTest {
 protected:
  RestrictionsTest()
      : FlowControlTest(GrowthLimits{.max_state_byte_count = 2'000'000,
                                     .max_backlog_byte_count = 1'000'000,
                                     .max_sender_byte_count = 300'000}) {}

  std::string get_restrictions() {
    advance_time(50ms);
    std::string text = "unchanged";
    for (const proto::FromReplica& reply : take_replies(west)) {
      if (reply.has_restrictions()) text = reply.restrictions().ShortDebugString();
    }
    return text;
  }
};

TEST_F(RestrictionsTest, BlocksALargeSenderThenEverySenderAboveItsReserveThenAll) {
  const auto send_bytes = [&](std::uint64_t sender, std::size_t byte_count) {
    send_payloads(sender, std::vector<std::uint64_t>(byte_count / 10'000, 5), 10'000);
    return get_restrictions();
  };
  EXPECT_EQ(send_bytes(2, 100'000), "unchanged");
  EXPECT_EQ(send_bytes(3, 10'000), "unchanged");
  EXPECT_EQ(send_bytes(1, 300'000), "blocked_senders: 1");
  EXPECT_EQ(send_bytes(1, 100'000), "blocked_senders: 1 blocked_senders: 2");
  EXPECT_EQ(send_bytes(1, 500'000), "is_message_backlog_full: true");
  commit_batch(3, take_consumptions(east));
  EXPECT_EQ(get_restrictions(), "");
}

TEST_F(RestrictionsTest, ReportsAFullStateUntilItShrinks) {
  const std::vector<std::uint64_t> items = create_large_objects(124, /*holder=*/2);
  EXPECT_EQ(get_restrictions(), "is_state_full: true");
  const ConnectionId redialled = connect_peer(Role::simulation);
  send_text(redialled, "attach { session: 3 }");
  EXPECT_TRUE(take_replies(redialled).at(0).attached().restrictions().is_state_full());
  commit_batch(2, {fmt::format("delete_object {{ object: {} }}", items.back())});
  EXPECT_EQ(get_restrictions(), "");
}

}  // namespace
}  // namespace nimbara::shard
