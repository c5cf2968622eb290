#include <gmock/gmock.h>

#include "core/planted_bugs.h"
#include "log_store/bootstrap.h"
#include "log_store/checkpointer.h"
#include "storage/files.h"
#include "tests/unit/log/replica_cluster.h"

namespace nimbara {
namespace {

using Replica = ReplicaCluster::Replica;
using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;

void restart_all_after_power_loss(ReplicaCluster& cluster, std::uint64_t seed) {
  for (Replica& replica : cluster.replicas) {
    replica.host->cut_power();
    replica.disk->lose_power(seed);
  }
  for (Replica& replica : cluster.replicas) replica.host->restart();
}

// Restarts `replica`, waits for agreement, and shows that it then counts by killing the leader.
void expect_rejoin_and_failover(ReplicaCluster& cluster, const Replica& replica) {
  replica.host->restart();
  ASSERT_TRUE(replica.host->is_running()) << replica.host->get_failure();
  ASSERT_TRUE(cluster.wait_for_agreement());
  cluster.wait_for_leader()->host->kill();
  EXPECT_TRUE(cluster.save_accounts(5));
  EXPECT_TRUE(cluster.wait_for_agreement());
}

TEST(ReplicaProcessTest, WholeShardRestartKeepsSavedRecords) {
  for (const std::size_t voter_count : {1, 3, 5}) {
    ReplicaCluster cluster(voter_count, voter_count);
    for (std::uint64_t round = 0; round < 10; ++round) {
      SCOPED_TRACE(fmt::format("{} voters, round {}", voter_count, round));
      ASSERT_TRUE(cluster.save_accounts(13));
      restart_all_after_power_loss(cluster, round);
      ASSERT_TRUE(cluster.wait_for_agreement());
    }
  }
}

// Returns whether the crash happened before the workload ended.
bool check_crash(std::uint64_t mutation_count,
                 const std::function<Replica&(ReplicaCluster&)>& prepare_victim) {
  SCOPED_TRACE(fmt::format("crash after {} mutations", mutation_count));
  ReplicaCluster cluster(mutation_count);
  Replica& victim = prepare_victim(cluster);
  victim.disk->crash_after(mutation_count);
  if (!victim.host->is_running()) victim.host->restart();
  cluster.simulation.run_for(300ms);
  EXPECT_TRUE(cluster.save_accounts(60));
  if (victim.host->is_running()) return false;

  EXPECT_EQ(victim.host->get_failure(), "injected crash");
  victim.disk->lose_power(mutation_count);
  const bool was_formatted =
      std::ranges::count(victim.disk->list_directory("/data"), "identity") != 0;
  victim.host->restart();
  EXPECT_TRUE(victim.host->is_running()) << victim.host->get_failure();
  if (was_formatted) {
    EXPECT_THAT(victim.disk->list_directory("/data"), testing::Not(Contains(EndsWith(".damaged"))));
  }
  EXPECT_TRUE(cluster.wait_for_agreement());
  EXPECT_THAT(victim.read_entries(), testing::Not(testing::IsEmpty()));
  return true;
}

void check_crash_at_every_mutation(const std::function<Replica&(ReplicaCluster&)>& prepare_victim) {
  std::uint64_t mutation_count = 0;
  while (!testing::Test::HasFailure() && check_crash(mutation_count, prepare_victim)) {
    ++mutation_count;
  }
  EXPECT_GT(mutation_count, 100U);
}

TEST(ReplicaProcessTest, LeaderCrashesAtEveryMutation) {
  check_crash_at_every_mutation([](ReplicaCluster& cluster) -> Replica& {
    EXPECT_TRUE(cluster.wait_for_agreement());
    return *cluster.wait_for_leader();
  });
}

TEST(ReplicaProcessTest, FollowerCrashesAtEveryMutationOfSnapshotCatchUp) {
  check_crash_at_every_mutation([](ReplicaCluster& cluster) -> Replica& {
    EXPECT_TRUE(cluster.wait_for_agreement());
    Replica& follower = cluster.get_follower();
    follower.host->kill();
    cluster.simulation.run_for(4s);
    EXPECT_TRUE(cluster.save_accounts(100));
    return follower;
  });
}

TEST(ReplicaProcessTest, EmptyReplicaCrashesAtEveryMutationOfJoin) {
  check_crash_at_every_mutation([](ReplicaCluster& cluster) -> Replica& {
    EXPECT_TRUE(cluster.wait_for_agreement());
    Replica& follower = cluster.get_follower();
    follower.host->kill();
    follower.disk = std::make_unique<storage::MemoryFileSystem>();
    return follower;
  });
}

TEST(ReplicaProcessTest, WipedReplicaRejoinsUnderNewIdentity) {
  ReplicaCluster cluster(1);
  ASSERT_TRUE(cluster.save_accounts(100) && cluster.wait_for_agreement());
  Replica& replica = *cluster.wait_for_leader();
  const storage::Identity old_identity = replica.get_process().get_identity();
  replica.host->kill();
  replica.disk = std::make_unique<storage::MemoryFileSystem>();

  expect_rejoin_and_failover(cluster, replica);

  const auto identity = storage::DataDirectory(*replica.disk, {"/data"}).read_identity();
  EXPECT_EQ(identity.cluster_id, old_identity.cluster_id);
  EXPECT_NE(identity.replica_id, old_identity.replica_id);
}

TEST(ReplicaProcessTest, DamagedDirectoryIsSetAsideAndRejoins) {
  ReplicaCluster cluster(2);
  ASSERT_TRUE(cluster.save_accounts(100) && cluster.wait_for_agreement());
  Replica& replica = cluster.get_follower();
  replica.host->kill();
  const std::uint64_t number =
      storage::list_numbered_files(*replica.disk, "/data", storage::segment_extension).back();
  const storage::Path path =
      storage::make_numbered_path("/data", number, storage::segment_extension);
  replica.disk->flip_bit(path, storage::segment_header_byte_count * 8);

  expect_rejoin_and_failover(cluster, replica);

  EXPECT_THAT(replica.disk->list_directory("/data/00000000000000000001.damaged"),
              Contains(path.filename()));
}

TEST(ReplicaProcessTest, OldDiskDoesNotElectLaggingReplica) {
  ReplicaCluster cluster(3);
  ASSERT_TRUE(cluster.save_accounts(10) && cluster.wait_for_agreement());
  Replica& leader = *cluster.wait_for_leader();
  Replica& restored = cluster.get_follower();
  const auto lagging = std::ranges::find_if(cluster.replicas, [&](const Replica& replica) {
    return &replica != &leader && &replica != &restored;
  });
  auto old_disk = restored.disk->clone();
  cluster.simulation.get_network().isolate(*lagging->host);
  ASSERT_TRUE(cluster.save_accounts(10));

  leader.host->pause();
  lagging->host->pause();
  restored.host->kill();
  restored.disk = std::move(old_disk);
  restored.host->restart();
  cluster.simulation.run_for(30s);  // The connections that hold the leader's entries time out.
  cluster.simulation.get_network().heal();
  lagging->host->resume();

  EXPECT_EQ(cluster.wait_for_leader(), nullptr);
  leader.host->resume();
  EXPECT_TRUE(cluster.save_accounts(1) && cluster.wait_for_agreement());
}

TEST(ReplicaProcessTest, ShutdownTransfersLeadershipWithoutElectionTimeout) {
  ReplicaCluster cluster(4);
  ASSERT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());
  Replica& leader = *cluster.wait_for_leader();

  leader.host->request_shutdown();

  ASSERT_TRUE(cluster.simulation.run_until([&] { return !leader.host->is_running(); }, 100ms));
  EXPECT_EQ(leader.host->get_failure(), "");
  EXPECT_TRUE(std::ranges::any_of(cluster.replicas, [](const Replica& replica) {
    return replica.host->is_running() && replica.get_process().get_raft_status().is_leader;
  }));
  EXPECT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());
}

TEST(ReplicaProcessTest, ShutdownOfAllReplicasIsPromptAndLeavesNothingToReplay) {
  ReplicaCluster cluster(4);
  for (Replica& replica : cluster.replicas) {
    replica.options.checkpoint_interval_byte_count =
        ReplicaOptions{}.checkpoint_interval_byte_count;
    replica.host->kill();
    cluster.start_replica(replica);
  }
  ASSERT_TRUE(cluster.save_accounts(1'500) && cluster.wait_for_agreement());
  const auto get_applied_index = [](const Replica& replica) {
    return replica.get_process().get_authority().get_metadata().index;
  };
  const LogIndex saved_index = get_applied_index(*cluster.wait_for_leader());

  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    for (Replica& replica : cluster.replicas) replica.host->request_shutdown();
    cluster.simulation.run_for(100ms);
    for (Replica& replica : cluster.replicas) {
      ASSERT_FALSE(replica.host->is_running());
      replica.host->restart();
      EXPECT_GE(get_applied_index(replica), saved_index);
    }
    ASSERT_TRUE(cluster.wait_for_agreement());
  }
}

TEST(ReplicaProcessTest, FullDiskStopsOnlyThatReplica) {
  ReplicaCluster cluster(5);
  ASSERT_TRUE(cluster.wait_for_agreement());
  Replica& leader = *cluster.wait_for_leader();
  leader.disk->fail_after(10, std::errc::no_space_on_device);

  ASSERT_TRUE(cluster.save_accounts(30));

  EXPECT_THAT(leader.host->get_failure(), HasSubstr("No space left on device"));
  leader.disk->clear_faults();
  expect_rejoin_and_failover(cluster, leader);
}

TEST(ReplicaProcessTest, ReplicasCheckpointAtDifferentIndexesAndBoundTheirDisks) {
  ReplicaCluster cluster(6);
  ASSERT_TRUE(cluster.save_accounts(500) && cluster.wait_for_agreement());

  std::set<std::uint64_t> checkpoint_indexes;
  for (const Replica& replica : cluster.replicas) {
    checkpoint_indexes.insert(
        storage::list_numbered_files(*replica.disk, "/data", storage::checkpoint_extension).back());
    EXPECT_LT(
        storage::list_numbered_files(*replica.disk, "/data", storage::segment_extension).size(),
        10U);
  }
  EXPECT_EQ(checkpoint_indexes.size(), 3U);
}

TEST(ReplicaProcessTest, ReplicaOfAnotherClusterIsRefused) {
  ReplicaCluster cluster(7);
  ReplicaCluster other_cluster(8);
  ASSERT_TRUE(other_cluster.save_accounts(50) && cluster.wait_for_agreement());
  Replica& replica = cluster.replicas[0];
  replica.host->kill();
  replica.disk = other_cluster.replicas[0].disk->clone();
  replica.host->restart();
  const LogIndex last_index = replica.get_process().get_raft_status().last_index;

  ASSERT_TRUE(cluster.save_accounts(100));
  cluster.simulation.run_for(10s);

  EXPECT_FALSE(replica.get_process().get_raft_status().is_verified);
  EXPECT_EQ(replica.get_process().get_raft_status().last_index, last_index);
}

TEST(ReplicaProcessTest, StartupErrorsNameTheCause) {
  ReplicaCluster cluster(9);
  Replica& replica = cluster.replicas[0];
  EXPECT_THROW(ReplicaProcess(*replica.host, *replica.disk, replica.options), storage::IoError);
  replica.host->kill();

  replica.options.address = "elsewhere:1";
  replica.host->restart();
  EXPECT_EQ(replica.host->get_failure(),
            "/data belongs to the replica at replica-1:1, not at elsewhere:1; a replica at a new "
            "address needs its own or an empty data directory");

  replica.options.join_addresses.clear();
  replica.disk->flip_bit("/data/identity", 200);
  replica.host->restart();
  EXPECT_THAT(replica.host->get_failure(), HasSubstr("/data/identity fails its checksum"));
  EXPECT_THAT(replica.disk->list_directory("/data"), Contains("identity"));
}

TEST(ReplicaProcessTest, BootstrapRefusesExistingReplicaAndRepeatedAddress) {
  ReplicaCluster cluster(10);
  Replica& replica = cluster.replicas[0];
  replica.host->kill();
  const proto::CreateWorld world = replica.read_entries().front().record().create_world();
  const std::uint64_t mutation_count = replica.disk->get_mutation_count();
  const auto bootstrap_with = [&](const char* directory, const char* address) {
    const std::vector<InitialReplica> replicas{{replica.disk.get(), "/new", "a:1"},
                                               {replica.disk.get(), directory, address}};
    bootstrap_shard(replicas, world, WallTime{},
                    [&] { return replica.host->draw_random_number(); });
  };

  EXPECT_THAT([&] { bootstrap_with("/data", "b:1"); },
              testing::ThrowsMessage<std::runtime_error>("/data already holds a replica"));
  EXPECT_THAT([&] { bootstrap_with("/other", "a:1"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("distinct addresses")));
  EXPECT_EQ(replica.disk->get_mutation_count(), mutation_count);
}

// Repeats the request on the current leader until the reply is final.
proto::RemoveReplicaReply::Status remove_replica(ReplicaCluster& cluster,
                                                 const std::string& address) {
  auto status = proto::RemoveReplicaReply::STATUS_PENDING;
  for (int attempt = 0; attempt < 20 && status == proto::RemoveReplicaReply::STATUS_PENDING;
       ++attempt) {
    const Replica* leader = cluster.wait_for_leader();
    if (leader == nullptr) break;
    status = leader->get_process().remove_replica(address).status();
    cluster.simulation.run_for(100ms);
  }
  return status;
}

TEST(ReplicaProcessTest, ForcedRecoveryReplacesLostVoterAfterWholeRestart) {
  ReplicaCluster cluster(11);
  ASSERT_TRUE(cluster.save_accounts(30));
  restart_all_after_power_loss(cluster, 1);
  cluster.replicas[2].host->kill();
  ASSERT_EQ(cluster.wait_for_leader(), nullptr);

  cluster.replicas[0].options.is_recovery_forced = true;
  cluster.replicas[1].options.is_recovery_forced = true;
  restart_all_after_power_loss(cluster, 2);
  cluster.replicas[2].host->kill();
  ASSERT_TRUE(cluster.save_accounts(5));
  cluster.start_replica(cluster.add_replica());
  ASSERT_TRUE(cluster.wait_for_agreement());

  EXPECT_EQ(remove_replica(cluster, "replica-3:1"), proto::RemoveReplicaReply::STATUS_DONE);
  EXPECT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());
  EXPECT_EQ(cluster.replicas[3].get_process().describe_members().size(), 3U);
}

TEST(ReplicaProcessTest, ReplicaJoinsThroughAFollower) {
  ReplicaCluster cluster(12);
  ASSERT_TRUE(cluster.save_accounts(5));
  const std::string follower_address = cluster.get_follower().options.address;
  Replica& joiner = cluster.add_replica();
  joiner.options.join_addresses = {follower_address};
  cluster.start_replica(joiner);

  ASSERT_TRUE(cluster.wait_for_agreement());
  EXPECT_EQ(joiner.get_process().describe_members().size(), 4U);
}

TEST(ReplicaProcessTest, LeaderMovesToNewMachine) {
  ReplicaCluster cluster(13);
  ASSERT_TRUE(cluster.save_accounts(100));
  cluster.start_replica(cluster.add_replica());
  ASSERT_TRUE(cluster.wait_for_agreement());
  const Replica& old_leader = *cluster.wait_for_leader();

  ASSERT_EQ(remove_replica(cluster, old_leader.options.address),
            proto::RemoveReplicaReply::STATUS_DONE);

  old_leader.host->kill();
  ASSERT_TRUE(cluster.wait_for_agreement());
  cluster.wait_for_leader()->host->kill();
  EXPECT_TRUE(cluster.save_accounts(5) && cluster.wait_for_agreement());
}

TEST(ReplicaProcessTest, RemovalThatLeavesNoQuorumIsRefused) {
  ReplicaCluster cluster(14);
  ASSERT_TRUE(cluster.wait_for_agreement());
  cluster.get_follower().host->kill();
  ASSERT_TRUE(cluster.save_accounts(5));
  const Replica* leader = cluster.wait_for_leader();
  const auto follower = std::ranges::find_if(cluster.replicas, [&](const Replica& replica) {
    return &replica != leader && replica.host->is_running();
  });

  EXPECT_EQ(remove_replica(cluster, follower->options.address),
            proto::RemoveReplicaReply::STATUS_REFUSED);
}

TEST(ReplicaProcessTest, PowerLossExposesAcknowledgementBeforeSync) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  for (const bool is_planted : {false, true}) {
    plant_bug(is_planted ? "acknowledge_before_sync" : "");
    ReplicaCluster cluster(12);
    ASSERT_TRUE(cluster.wait_for_agreement());
    for (Replica& replica : cluster.replicas) replica.host->background_delay = {20ms, 20ms};
    ASSERT_TRUE(cluster.save_accounts(3));
    const auto has_last_account = [](const Replica& replica) {
      return replica.read_entries().back().record().claim_key().key() == "account:2";
    };
    for (Replica& replica : cluster.replicas) replica.disk->discard_unsynced_data();
    EXPECT_EQ(std::ranges::count_if(cluster.replicas, has_last_account) < 2, is_planted);
  }
  plant_bug("");
}

// The log is kept from the older of two checkpoints, and the manual states about 400 MiB for it.
TEST(CheckpointIntervalTest, LargeStateKeepsTheLogWithinItsStatedSize) {
  constexpr std::uint64_t default_interval_mib = 64;
  EXPECT_EQ(count_static_intervals(std::uint64_t{100} << 20U), 1U);
  EXPECT_LE(2 * (1 + count_static_intervals(std::uint64_t{2} << 30U)) * default_interval_mib, 400U);
}

}  // namespace
}  // namespace nimbara
