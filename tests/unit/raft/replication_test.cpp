// Batching, flow control and catch-up.
#include <gtest/gtest.h>

#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

TEST(RaftReplicationTest, EntriesOfOnePollShareOneWriteAndOneAppend) {
  Scenario scenario;
  Node& leader = *scenario.get_replica(0).node;
  const auto payload = std::make_shared<const std::string>("command");
  for (int count = 0; count < 10; ++count) leader.propose(payload);
  const Effects effects = leader.take_effects(scenario.get_time());

  const Write write = effects.write.value_or(Write{});
  ASSERT_EQ(write.entries.size(), 10U);
  EXPECT_EQ(write.entries.front().payload, payload) << "the payload was copied";
  ASSERT_EQ(effects.messages.size(), 2U);
  EXPECT_EQ(decode_message(effects.messages.front().bytes).message.entries.size(), 10U);
}

TEST(RaftReplicationTest, CommitIndexTravelsWithAppendsUnderLoad) {
  Scenario scenario;
  const std::size_t initial_count = scenario.get_replica(1).received_message_count;
  scenario.start_load(1ms, 100);
  scenario.run_for(1s);
  EXPECT_LE(scenario.get_replica(1).received_message_count - initial_count, 1'025U);
}

TEST(RaftReplicationTest, IdleFollowerLearnsCommitBeforeNextHeartbeat) {
  Scenario scenario;
  scenario.commit_command("only");
  EXPECT_LT(scenario.wait_until("convergence", [&] { return scenario.is_converged(); }), 4ms);
}

TEST(RaftReplicationTest, WindowBoundsBytesSentToPausedFollower) {
  ClusterOptions options;
  options.node.max_in_flight_byte_count = 100'000;
  Scenario scenario(options);
  std::size_t sent_byte_count = 0;
  scenario.set_filter([&](int, int destination, const Message& message) {
    for (const Entry& entry : message.entries) {
      sent_byte_count += destination == 2 ? entry.payload->size() : 0;
    }
    return true;
  });
  scenario.pause_replica(2);
  scenario.start_load(2ms, 1'000);
  scenario.run_for(2s);
  EXPECT_GT(sent_byte_count, 90'000U);
  EXPECT_LE(sent_byte_count, 101'000U);
  EXPECT_LT(scenario.commit_command("fast"), 6ms);
}

TEST(RaftReplicationTest, ReplicatesEntryLargerThanTheWindow) {
  Scenario scenario;
  scenario.network.bytes_per_second = 60e6;
  const Term term = scenario.get_status(0).term;
  scenario.commit_command(std::string(16 * mebibyte, 'x'));
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.get_status(0).term, term);
}

// During the transfer the log grows by many times retained_byte_count.
TEST(RaftReplicationTest, EmptyReplicaCatchesUpFromOneSnapshotUnderLoad) {
  ClusterOptions options{.snapshot_byte_count = 4 * mebibyte, .snapshot_latency = 200ms};
  options.node.max_batch_byte_count = 100'000;
  options.node.max_in_flight_byte_count = 400'000;
  options.node.retained_byte_count = 100'000;
  Scenario scenario(options);
  scenario.network.bytes_per_second = 6e6;
  scenario.start_load(2500us, 10'000);
  scenario.run_for(200ms);

  scenario.restart_replica(2, scenario.make_empty_disk());
  scenario.wait_until("verification", [&] { return scenario.get_status(2).is_verified; });
  scenario.wait_until("the end of the backlog", [&] {
    return to_number(scenario.get_status(0).last_index) <
           to_number(scenario.get_replica(2).applied_index) + 10;
  });
  EXPECT_EQ(scenario.get_replica(2).restored_snapshot_count, 1);
}

TEST(RaftReplicationTest, SnapshotRestoreOfTenSecondsNeedsNoSecondSnapshot) {
  ClusterOptions options;
  options.node.retained_byte_count = 10'000;
  Scenario scenario(options);
  scenario.start_load(10ms, 1'000);
  scenario.run_for(1s);
  scenario.restart_replica(2, scenario.make_empty_disk());
  const Replica& follower = scenario.get_replica(2);
  scenario.wait_until("the snapshot", [&] { return follower.restored_snapshot_count == 1; });

  scenario.pause_replica(2);
  scenario.run_for(5s);
  scenario.call_node(0, [&](Node& node) { node.handle_connection_lost("2", scenario.get_time()); });
  scenario.run_for(5s);
  scenario.resume_replica(2);
  scenario.wait_for_convergence();

  EXPECT_EQ(follower.restored_snapshot_count, 1);
}

TEST(RaftReplicationTest, SnapshotTransferResumesAfterLostChunks) {
  ClusterOptions options{.snapshot_byte_count = 100'000};
  options.node.max_batch_byte_count = 1'000;
  options.node.max_in_flight_byte_count = 4'000;
  options.node.retained_byte_count = 0;
  Scenario scenario(options);
  scenario.commit_command("saved");
  int chunk_count = 0;
  scenario.set_filter([&](int, int, const Message& message) {
    return message.chunk.empty() || ++chunk_count % 20 != 0;
  });
  scenario.restart_replica(2, scenario.make_empty_disk());
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.get_replica(2).restored_snapshot_count, 1);
  EXPECT_LT(chunk_count, 140);
}

TEST(RaftReplicationTest, DeadFollowerDoesNotKeepEntriesInMemory) {
  ClusterOptions options;
  options.node.retained_byte_count = 10'000;
  Scenario scenario(options);
  scenario.crash_replica(2);
  scenario.run_for(10ms);
  scenario.start_load(2ms, 1'000);
  scenario.run_for(200ms);
  scenario.start_replica(2);
  scenario.wait_until("verification", [&] { return scenario.get_status(2).is_verified; });
  EXPECT_EQ(scenario.get_replica(2).restored_snapshot_count, 1);
}

}  // namespace
}  // namespace nimbara::raft
