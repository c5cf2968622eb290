// The procedures of docs/operations/operations.md, under load.
#include <gmock/gmock.h>

#include <csignal>

#include "tests/system/process/history_support.h"

namespace nimbara {
namespace {

using testing::HasSubstr;

void remove_replica(TestCity& city, ProcessId id) {
  const CommandResult result =
      city.commands.run_nimbara({"remove-replica", city.get_cluster().get_address(id),
                                 city.directory.get_root(), "--timeout", "90"});
  ASSERT_EQ(result.exit_code, 0) << result.output;
}

void terminate_process(TestCity& city, ProcessId id) {
  city.get_cluster().send_signal(id, SIGTERM);
  ASSERT_TRUE(city.get_cluster().wait_for_exit(id, wait_timeout)) << get_process_name(id);
}

// Checks that the other members form a quorum.
void crash_and_restart_leader(TestCity& city) {
  const ProcessId leader = city.find_leader();
  city.get_cluster().kill_process(leader);
  city.players.wait_for_progress();
  city.get_cluster().start_process(leader);
}

class OperatorTest : public testing::Test {
 protected:
  void SetUp() override { city_.start_under_load(); }

  TestWorld world_;
  TestCity city_{world_};
  LocalCluster& cluster_ = city_.get_cluster();
};

TEST(FiveReplicaTest, ServesWithoutTheLeaderAndAFollower) {
  TestCity city({}, {.replica_count = 5});
  city.start_under_load();

  city.get_cluster().kill_process(city.find_followers().front());
  city.get_cluster().kill_process(city.find_leader());
  city.players.wait_for_progress();

  city.start_servers();
  city.finish_and_check();
}

TEST_F(OperatorTest, GrowsToFiveReplicasAndShrinksToThree) {
  const std::array added{cluster_.add_process(Role::replica), cluster_.add_process(Role::replica)};
  city_.wait_for_replicas(5);
  // The quorum of three now needs both new replicas.
  for (const std::size_t index : {0, 1}) cluster_.kill_process({Role::replica, index});
  city_.players.wait_for_progress();
  city_.start_servers();

  for (const ProcessId id : added) {
    remove_replica(city_, id);
    terminate_process(city_, id);
  }
  city_.wait_for_replicas(3);
  crash_and_restart_leader(city_);
  city_.finish_and_check();
}

TEST_F(OperatorTest, MovesTheLeaderToANewAddress) {
  const ProcessId old_replica = city_.find_leader();

  cluster_.add_process(Role::replica);
  city_.wait_for_replicas(4);
  remove_replica(city_, old_replica);
  terminate_process(city_, old_replica);

  city_.wait_for_replicas(3);
  crash_and_restart_leader(city_);
  city_.finish_and_check();
}

TEST_F(OperatorTest, ReplacesADeadReplicaAtANewAddress) {
  const ProcessId dead_replica = city_.find_followers().front();
  cluster_.kill_process(dead_replica);

  cluster_.add_process(Role::replica);
  wait_until("the new replica is the fourth voter", [&] {
    return std::ranges::count_if(city_.fetch_status().replicas(),
                                 &proto::ReplicaStatus::is_voter) == 4;
  });
  remove_replica(city_, dead_replica);

  city_.wait_for_replicas(3);
  crash_and_restart_leader(city_);
  city_.finish_and_check();
}

TEST_F(OperatorTest, ForceRecoveryRestoresAShardWithALostVoter) {
  const ProcessId lost = city_.find_leader();
  std::vector<ProcessId> survivors = cluster_.get_process_ids(Role::replica);
  for (const ProcessId id : survivors) cluster_.kill_process(id);
  std::erase(survivors, lost);
  std::filesystem::remove_all(city_.directory.get_data_directory(lost.index));
  for (const ProcessId id : survivors) cluster_.start_process(id);
  EXPECT_THAT(
      city_.commands.run_nimbara({"status", city_.directory.get_root(), "--timeout", "3"}).output,
      HasSubstr("no log leader answered"));

  city_.replica_arguments.emplace_back("--force-recovery");
  for (const ProcessId id : survivors) cluster_.restart_process(id);
  city_.replica_arguments.pop_back();
  city_.players.wait_for_progress();

  cluster_.start_process(lost);
  city_.wait_for_replicas(3);
  crash_and_restart_leader(city_);
  city_.finish_and_check();
}

TEST_F(OperatorTest, RestartedReplicaCatchesUpUnderLoad) {
  const ProcessId follower = city_.find_followers().front();
  cluster_.kill_process(follower);
  const std::uint64_t stop_index = city_.fetch_status().applied_index();
  wait_until("the follower has missed 200 entries",
             [&] { return city_.fetch_status().applied_index() > stop_index + 200; });

  cluster_.start_process(follower);

  city_.wait_for_replicas(3);
  crash_and_restart_leader(city_);
  city_.finish_and_check();
}

// A file size limit stands in for a full disk, which would need a mount.
TEST_F(OperatorTest, ReplicaStopsOnAFailedWriteAndRejoinsAfterARestart) {
  const ProcessId follower = city_.find_followers().front();
  cluster_.kill_process(follower);
  const std::string data_directory = city_.directory.get_data_directory(follower.index);

  const CommandResult result = city_.commands.wait_for_exit(city_.commands.start_command(
      {"/bin/sh", "-c", "trap '' XFSZ; ulimit -f 16; exec \"$@\"", "sh", NIMBARA_EXECUTABLE, "log",
       "--address", cluster_.get_address(follower), "--data-directory", data_directory,
       "--archive-directory", city_.directory.get_archive_directory(follower.index),
       "--credentials", city_.directory.get_credentials_directory(Role::replica)}));

  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output,
              testing::AllOf(HasSubstr("File too large"), HasSubstr(data_directory)));
  city_.players.wait_for_progress();
  cluster_.start_process(follower);
  city_.finish_and_check();
}

TEST_F(OperatorTest, RollingRestartKeepsEverySessionAndTheWholeHistory) {
  ConsoleProcess console(city_.directory);
  console.start_process();
  for (const Role role : {Role::replica, Role::simulation, Role::gateway}) {
    for (const ProcessId id : cluster_.get_process_ids(role)) {
      terminate_process(city_, id);
      city_.players.wait_for_progress();
      city_.start_servers();
    }
  }
  EXPECT_EQ(console.terminate_process(), 0);
  city_.players.wait_for_progress();
  console.start_process();
  const std::uint64_t last_index = city_.fetch_status().applied_index();
  console.wait_until_current();

  const RunEvidence evidence = city_.finish_and_check();
  EXPECT_EQ(describe_entries(read_all_entries(console.get_reader()), last_index),
            describe_expected_entries(evidence.dump, last_index));
}

TEST_F(OperatorTest, P25ReclaimedNodeHandsOffItsObjectsAndExits) {
  terminate_process(city_, city_.find_owner(world_.door));

  city_.players.wait_for_progress();
  const proto::Status status = city_.fetch_status();
  EXPECT_THAT(status.events(), testing::Contains(testing::Property(
                                   &proto::Status::Event::description, HasSubstr("was drained"))));
  EXPECT_EQ(city_.find_owner(world_.door), city_.find_owner(world_.far_container));
  city_.finish_and_check();
}

}  // namespace
}  // namespace nimbara
