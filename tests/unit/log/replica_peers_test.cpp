// The choice of a peer's connection, and its silence timeout.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/unit/log/replica_cluster.h"

namespace nimbara {
namespace {

using Replica = ReplicaCluster::Replica;

// A follower is paused, its address passes to a new host, and it then resumes.
void expect_former_process_is_ignored(bool is_disk_copied) {
  ReplicaCluster cluster(1);
  ASSERT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());
  Replica& former = cluster.get_follower();
  former.host->pause();
  Replica& successor = cluster.add_replica();
  successor.options.address = former.options.address;
  successor.host = &cluster.simulation.add_host(former.options.address, Role::replica);
  if (is_disk_copied) successor.disk = former.disk->clone();
  cluster.start_replica(successor);
  cluster.simulation.run_for(7s);
  former.host->resume();
  cluster.simulation.run_for(1s);
  const LogIndex former_last_index = former.get_process().get_raft_status().last_index;

  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(cluster.save_accounts(1));
    cluster.simulation.run_for(1s);
    ASSERT_EQ(successor.get_process().get_raft_status().commit_index,
              cluster.wait_for_leader()->get_process().get_raft_status().commit_index);
  }
  EXPECT_EQ(former.get_process().get_raft_status().last_index, former_last_index);
}

TEST(ReplicaPeersTest, ReplacedProcessDoesNotDisplaceItsSuccessor) {
  expect_former_process_is_ignored(/*is_disk_copied=*/false);
}

TEST(ReplicaPeersTest, FormerProcessDoesNotDisplaceTheCopyOfItsDisk) {
  expect_former_process_is_ignored(/*is_disk_copied=*/true);
}

TEST(ReplicaPeersTest, FollowerCatchesUpWhenOneMessageTakesLongerThanTheSilenceTimeout) {
  ReplicaCluster cluster(2);
  for (Replica& replica : cluster.replicas) {
    replica.host->kill();
    replica.options.raft.retained_byte_count = 1'000'000;  // No snapshot replaces the record.
    replica.host->restart();
  }
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& follower = cluster.get_follower();
  Replica& leader = *cluster.wait_for_leader();
  follower.host->downlink_bytes_per_second = 10'000;
  proto::Record record;
  record.mutable_claim_key()->set_key(std::string(120'000, 'x'));
  leader.host->post([&] { leader.get_process().propose(record.SerializeAsString()); });

  cluster.simulation.run_for(11s);
  for (const raft::MemberStatus& status : leader.get_process().describe_members()) {
    EXPECT_TRUE(status.is_verified) << status.member.address << " does not respond";
  }
  EXPECT_TRUE(cluster.wait_for_agreement());
}

// Proposes a record that takes 6 s to reach each follower.
void propose_over_slow_links(ReplicaCluster& cluster, Replica& leader) {
  for (Replica& replica : cluster.replicas)
    replica.host->downlink_bytes_per_second = &replica == &leader ? 0 : 10'000;
  proto::Record record;
  record.mutable_claim_key()->set_key(std::string(60'000, 'x'));
  leader.host->post(
      [&leader, record] { leader.get_process().propose(record.SerializeAsString()); });
}

TEST(ReplicaPeersTest, LeaderWithSlowLinksIsReplacedOnce) {
  ReplicaCluster cluster(3);
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& first_leader = *cluster.wait_for_leader();
  propose_over_slow_links(cluster, first_leader);
  cluster.simulation.run_for(2s);
  ASSERT_NE(cluster.wait_for_leader(), &first_leader);

  cluster.simulation.run_for(10s);
  Replica& second_leader = *cluster.wait_for_leader();
  const raft::Status previous = second_leader.get_process().get_raft_status();
  propose_over_slow_links(cluster, second_leader);
  cluster.simulation.run_for(10s);
  EXPECT_EQ(second_leader.get_process().get_raft_status().term, previous.term);
  EXPECT_GT(second_leader.get_process().get_raft_status().commit_index, previous.last_index);
}

// In between the two slow records, the second leader sends fast_byte_count bytes over fast links.
bool is_second_throttled_leader_replaced(std::size_t fast_byte_count) {
  ReplicaCluster cluster(3);
  EXPECT_TRUE(cluster.wait_for_agreement());
  propose_over_slow_links(cluster, *cluster.wait_for_leader());
  cluster.simulation.run_for(12s);
  for (Replica& replica : cluster.replicas) replica.host->downlink_bytes_per_second = 0;
  Replica& leader = *cluster.wait_for_leader();
  proto::Record record;
  record.mutable_claim_key()->set_key(std::string(fast_byte_count, 'x'));
  leader.host->post([&] { leader.get_process().propose(record.SerializeAsString()); });
  cluster.simulation.run_for(10s);

  propose_over_slow_links(cluster, leader);
  cluster.simulation.run_for(2s);
  return cluster.wait_for_leader() != &leader;
}

TEST(ReplicaPeersTest, SecondThrottledLeaderIsReplacedIfItWasFastBefore) {
  EXPECT_TRUE(is_second_throttled_leader_replaced(70'000));
}

TEST(ReplicaPeersTest, SecondThrottledLeaderIsReplacedIfItWasIdleBefore) {
  EXPECT_TRUE(is_second_throttled_leader_replaced(1));
}

// Its followers have the same input as in LeaderWithSlowLinksIsReplacedOnce.
TEST(ReplicaPeersTest, KnownDefectSecondThrottledLeaderStaysUntilTheBackoffEnds) {
  ReplicaCluster cluster(3);
  ASSERT_TRUE(cluster.wait_for_agreement());
  propose_over_slow_links(cluster, *cluster.wait_for_leader());
  cluster.simulation.run_for(12s);
  Replica& leader = *cluster.wait_for_leader();
  for (int record_count = 0; record_count < 5; ++record_count) {
    propose_over_slow_links(cluster, leader);
    cluster.simulation.run_for(1s);
  }
  const bool is_replaced = cluster.wait_for_leader() != &leader;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_replaced), "is_replaced");
  cluster.simulation.run_for(3s);
  EXPECT_NE(cluster.wait_for_leader(), &leader);
}

TEST(ReplicaPeersTest, ElectionsBecomeRareIfAllLinksStaySlow) {
  ReplicaCluster cluster(3);
  for (Replica& replica : cluster.replicas) {
    replica.host->kill();
    replica.options.raft.retained_byte_count = 1'000'000;  // No snapshot replaces a record.
    replica.host->restart();
  }
  ASSERT_TRUE(cluster.wait_for_agreement());
  int replacement_count = 0;
  for (int record_count = 0; record_count < 20; ++record_count) {
    Replica& leader = *cluster.wait_for_leader();
    const Term term = leader.get_process().get_raft_status().term;
    propose_over_slow_links(cluster, leader);
    cluster.simulation.run_for(8s);
    if (leader.get_process().get_raft_status().term != term) ++replacement_count;
  }
  EXPECT_LE(replacement_count, 5);
}

TEST(ReplicaPeersTest, LeaderWithSlowLinksIsReplacedAfterACrashDuringAMessage) {
  for (const bool is_power_loss : {false, true}) {
    SCOPED_TRACE(is_power_loss ? "cut_power" : "kill");
    ReplicaCluster cluster(3);
    ASSERT_TRUE(cluster.wait_for_agreement());
    Replica& first_leader = *cluster.wait_for_leader();
    propose_over_slow_links(cluster, first_leader);
    cluster.simulation.run_for(120ms);
    is_power_loss ? first_leader.host->cut_power() : first_leader.host->kill();
    for (Replica& replica : cluster.replicas) replica.host->downlink_bytes_per_second = 0;
    cluster.simulation.run_for(2s);
    cluster.start_replica(first_leader);
    cluster.simulation.run_for(10s);
    ASSERT_TRUE(cluster.wait_for_agreement());

    Replica& second_leader = *cluster.wait_for_leader();
    propose_over_slow_links(cluster, second_leader);
    cluster.simulation.run_for(2s);
    EXPECT_NE(cluster.wait_for_leader(), &second_leader);
  }
}

TEST(ReplicaPeersTest, EmptyReplicaJoinsOnlyTheClusterOfItsSeeds) {
  ReplicaCluster cluster(4);
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& replica = cluster.get_follower();
  replica.host->kill();
  replica.disk = std::make_unique<storage::MemoryFileSystem>();
  replica.options.join_addresses = {"other-shard:1"};
  cluster.start_replica(replica);
  cluster.simulation.run_for(3s);
  EXPECT_EQ(replica.get_process().get_raft_status().last_index, LogIndex{});
}

TEST(ReplicaPeersTest, NewReplicaJoinsOnlyAClusterThatKnowsMostOfItsSeeds) {
  ReplicaCluster cluster(5);
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& replica = cluster.add_replica();
  replica.options.join_addresses = {"replica-1:1", "other-shard:1"};
  cluster.start_replica(replica);
  cluster.simulation.run_for(20s);
  ASSERT_EQ(replica.get_process().get_identity().cluster_id, 0);

  replica.host->kill();
  replica.options.join_addresses.emplace_back("replica-2:1");
  cluster.start_replica(replica);
  cluster.simulation.run_for(3s);
  EXPECT_TRUE(replica.get_process().get_raft_status().is_verified);
}

TEST(ReplicaPeersTest, NewReplicaJoinsOnlyOnceItsAddressCanBeDialled) {
  ReplicaCluster cluster(9);
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& replica = cluster.add_replica();
  replica.options.join_addresses = {"replica-1:1", "replica-2:1"};
  for (const Replica& member : cluster.replicas)
    cluster.simulation.get_network().block_dials(*member.host, *replica.host);
  cluster.start_replica(replica);
  cluster.simulation.run_for(12s);
  EXPECT_EQ(cluster.wait_for_leader()->get_process().describe_members().size(), 3U);

  cluster.simulation.get_network().heal();
  cluster.simulation.run_for(8s);
  EXPECT_TRUE(replica.get_process().get_raft_status().is_verified);
}

TEST(ReplicaPeersTest, SoleVoterAwaitsASeedThatIsNotRunningUntilItIsNoSeed) {
  ReplicaCluster cluster(7, /*voter_count=*/1);
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& replica = cluster.replicas.front();
  replica.host->kill();
  replica.options.join_addresses = {"absent:1"};
  cluster.start_replica(replica);
  cluster.simulation.run_for(20s);
  EXPECT_FALSE(replica.get_process().get_raft_status().is_leader);

  replica.host->kill();
  replica.options.join_addresses = {replica.options.address};
  cluster.start_replica(replica);
  EXPECT_EQ(cluster.wait_for_leader(), &replica);
}

// Both replicas dial, so the voter falls back to the second connection when the first one closes.
TEST(ReplicaPeersTest, SoleVoterDoesNotAwaitASeedThatStoppedAfterItsPreVote) {
  for (std::uint64_t random_seed = 1; random_seed <= 8; ++random_seed) {
    ReplicaCluster cluster(random_seed, /*voter_count=*/1);
    ASSERT_TRUE(cluster.wait_for_agreement());
    Replica& seed = cluster.add_replica();
    Replica& late_seed = cluster.add_replica();
    Replica& voter = cluster.replicas.front();
    voter.host->kill();
    for (Replica* replica : {&seed, &voter, &late_seed}) {
      replica->options.join_addresses = {voter.options.address, seed.options.address,
                                         late_seed.options.address};
      if (replica != &late_seed) cluster.start_replica(*replica);
    }
    cluster.simulation.run_for(3s);
    seed.host->kill();
    cluster.simulation.run_for(3s);
    cluster.start_replica(late_seed);
    EXPECT_EQ(cluster.wait_for_leader(), &voter) << "random_seed " << random_seed;
  }
}

TEST(ReplicaPeersTest, ShardGrowsOneReplicaAtATimeWithTheFinalSeeds) {
  ReplicaCluster cluster(8, /*voter_count=*/1);
  ASSERT_TRUE(cluster.wait_for_agreement());
  const std::array replicas{&cluster.add_replica(), &cluster.add_replica()};
  for (Replica* replica : replicas) {
    replica->options.join_addresses = {cluster.replicas.front().options.address,
                                       replicas[0]->options.address, replicas[1]->options.address};
    cluster.start_replica(*replica);
    cluster.simulation.run_for(3s);
    EXPECT_TRUE(replica->get_process().get_raft_status().is_verified);
  }
}

TEST(ReplicaPeersTest, NewReplicasMayBeSeedsOfEachOther) {
  ReplicaCluster cluster(6);
  ASSERT_TRUE(cluster.wait_for_agreement());
  const std::array replicas{&cluster.add_replica(), &cluster.add_replica()};
  for (Replica* replica : replicas) {
    replica->options.join_addresses = {"replica-1:1", replicas[0]->options.address,
                                       replicas[1]->options.address};
    cluster.start_replica(*replica);
  }
  cluster.simulation.run_for(6s);
  for (Replica* replica : replicas)
    EXPECT_TRUE(replica->get_process().get_raft_status().is_verified);
}

}  // namespace
}  // namespace nimbara
