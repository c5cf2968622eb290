// What is saved, and that it stays saved: P1, P2, P3 and restarts of the whole cluster.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "core/planted_bugs.h"
#include "tests/system/process/planted_bug_variable.h"
#include "tests/system/process/test_city.h"

namespace nimbara {
namespace {

// Pauses both followers, sends an action, and resumes them. Returns whether the result came first.
bool is_action_saved_without_majority(TestCity& city, const TestWorld& world) {
  proto::Action toggle;
  toggle.set_target(to_number(world.door));
  toggle.mutable_toggle_door();
  const ObjectId actor = world.characters[0];
  city.wait_for_replicas(3);
  const std::vector<ProcessId> followers = city.find_followers();
  for (const ProcessId id : followers) city.pause_process(id);

  const std::uint64_t sequence = city.players.send_action(actor, toggle);
  const bool is_saved =
      poll_condition(3s, [&] { return city.players.find_result(actor, sequence).has_value(); });

  for (const ProcessId id : followers) city.get_cluster().send_signal(id, SIGCONT);
  EXPECT_EQ(city.players.wait_for_result(actor, sequence), proto::RESULT_OK);
  return is_saved;
}

TEST(PromiseTest, P1NoInputIsSavedWhileAMajorityIsPaused) {
  const TestWorld world;
  TestCity city(world);
  city.start_servers();
  city.players.log_in(world.characters);

  EXPECT_FALSE(is_action_saved_without_majority(city, world));

  city.finish_and_check();
}

TEST(PlantedBugTest, P1TestDetectsCommitBeforeReplication) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugVariable bug("commit_before_replication");
  const TestWorld world;
  TestCity city(world);
  city.start_servers();
  city.players.log_in(world.characters);

  // The bug shows only if the action arrives before the leader resigns for lack of a quorum.
  EXPECT_TRUE(
      poll_condition(wait_timeout, [&] { return is_action_saved_without_majority(city, world); }));
}

class DurabilityTest : public testing::Test {
 protected:
  void kill_with_writes_in_flight(ProcessId id) {
    city_.players.send_payments();
    city_.get_cluster().kill_process(id);
  }

  void crash_and_restart(ProcessId id) {
    kill_with_writes_in_flight(id);
    city_.players.wait_for_progress();
    city_.get_cluster().start_process(id);
    city_.wait_for_replicas(3);
  }

  void run_successful_action(ObjectId actor, const proto::Action& action) {
    ASSERT_EQ(city_.players.run_action(actor, action), proto::RESULT_OK) << action.DebugString();
  }

  void give_item(ObjectId giver, ObjectId recipient) {
    proto::Action action;
    action.set_target(to_number(recipient));
    action.mutable_remote_give()->set_item(to_number(world_.item));
    run_successful_action(giver, action);
    wait_until("the recipient holds the item", [&] { return count_items(recipient) == 1; });
  }

  std::size_t count_items(ObjectId character) {
    return city_.players.read_client(character, [](const Client& client) {
      return client.get_private_state().inventory.size();
    });
  }

  void expect_item_only_at(ObjectId holder) {
    for (const ObjectId character : world_.characters) {
      EXPECT_EQ(count_items(character), character == holder ? 1U : 0U) << to_number(character);
    }
  }

  // Counts the processes whose command line names the cluster directory.
  [[nodiscard]] int count_cluster_processes() const {
    int process_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      std::string command_line;
      std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
      if (command_line.find(city_.directory.get_root()) != std::string::npos) ++process_count;
    }
    return process_count;
  }

  TestWorld world_;
  TestCity city_{world_};
};

using CrashTest = DurabilityTest;

TEST_F(CrashTest, P2SavedEventsSurviveTheCrashOfEachRole) {
  city_.start_under_load();

  crash_and_restart(city_.find_owner(world_.characters[0]));
  crash_and_restart(city_.find_followers().front());
  crash_and_restart(city_.find_leader());
  for (const ProcessId id : city_.get_cluster().get_process_ids(Role::gateway))
    crash_and_restart(id);

  city_.finish_and_check();
}

// The results since `lagging` stopped are only on the leader and on the replica that is then wiped.
// An election between the empty and the lagging replica would lose them.
TEST_F(CrashTest, P2P26WipedReplicaDoesNotElectALaggingReplica) {
  city_.start_under_load();
  LocalCluster& cluster = city_.get_cluster();
  const ProcessId lagging = city_.find_followers().front();
  cluster.kill_process(lagging);
  give_item(world_.characters[0], world_.characters[5]);
  const ProcessId leader = city_.find_leader();
  const ProcessId wiped{Role::replica, 3 - leader.index - lagging.index};

  kill_with_writes_in_flight(wiped);
  std::filesystem::remove_all(city_.directory.get_data_directory(wiped.index));
  cluster.kill_process(leader);
  cluster.start_process(wiped);
  cluster.start_process(lagging);
  const CommandResult status =
      city_.commands.run_nimbara({"status", city_.directory.get_root(), "--timeout", "3"});
  EXPECT_THAT(status.output, testing::HasSubstr("no log leader answered"));

  // The wiped replica's former identity is a voter that never returns.
  city_.replica_arguments.emplace_back("--force-recovery");
  cluster.start_process(leader);
  cluster.restart_process(lagging);
  city_.players.wait_for_progress();
  expect_item_only_at(world_.characters[5]);
  city_.finish_and_check();
}

TEST_F(CrashTest, P2P26WipedReplicaRejoinsAndTheLeaderIsThenLost) {
  city_.start_under_load();
  give_item(world_.characters[0], world_.characters[5]);
  const ProcessId wiped = city_.find_followers().front();

  kill_with_writes_in_flight(wiped);
  std::filesystem::remove_all(city_.directory.get_data_directory(wiped.index));
  city_.get_cluster().start_process(wiped);
  city_.wait_for_replicas(3);
  crash_and_restart(city_.find_leader());

  expect_item_only_at(world_.characters[5]);
  city_.finish_and_check();
}

TEST_F(CrashTest, P3RehydratedStateEqualsTheReplayOfSavedEvents) {
  city_.start_servers();
  city_.players.log_in(world_.characters);
  proto::Action action;
  action.set_target(to_number(world_.vehicle));
  action.mutable_mount();
  run_successful_action(world_.characters[0], action);
  run_successful_action(world_.characters[1], action);
  city_.players.start_load();
  give_item(world_.characters[0], world_.characters[5]);

  crash_and_restart(city_.find_owner(world_.vehicle));
  action.Clear();
  action.mutable_consume()->set_item(to_number(world_.item));
  run_successful_action(world_.characters[5], action);
  crash_and_restart(city_.find_leader());
  crash_and_restart(city_.find_owner(world_.characters[5]));

  EXPECT_EQ(city_.players.run_action(world_.characters[5], action), proto::RESULT_ITEM_NOT_HELD);
  action.mutable_dismount();
  run_successful_action(world_.characters[1], action);
  const bench::PromiseResult result = city_.finish_and_check().report.promises[2];
  EXPECT_EQ(result.status, bench::PromiseStatus::held) << result.unmet_coverage;
}

using RestartTest = DurabilityTest;

TEST_F(RestartTest, P2WholeClusterLosesNothingAfterSigterm) {
  city_.start_under_load();
  give_item(world_.characters[0], world_.characters[5]);

  city_.players.send_payments();
  city_.get_cluster().stop_all();
  city_.start_servers();

  city_.players.wait_for_progress();
  expect_item_only_at(world_.characters[5]);
  city_.finish_and_check();
}

TEST_F(RestartTest, P2WholeClusterLosesNothingAfterSigkill) {
  city_.start_under_load();
  give_item(world_.characters[0], world_.characters[5]);

  city_.players.send_payments();
  for (const Role role : {Role::replica, Role::simulation, Role::gateway}) {
    for (const ProcessId id : city_.get_cluster().get_process_ids(role)) {
      city_.get_cluster().kill_process(id);
    }
  }
  city_.start_servers();

  city_.players.wait_for_progress();
  expect_item_only_at(world_.characters[5]);
  city_.finish_and_check();
}

TEST_F(RestartTest, UpLeavesNoProcessAfterSigintAndContinuesTheSameWorld) {
  ObjectId holder = world_.characters[0];
  for (const ObjectId recipient : {world_.characters[5], world_.characters[2]}) {
    const pid_t pid = city_.commands.start_command(
        {NIMBARA_EXECUTABLE, "up", city_.directory.get_root(), "--archive"});
    if (holder == world_.characters[0]) {
      city_.players.log_in(world_.characters);
      city_.players.start_load();
    }
    give_item(std::exchange(holder, recipient), recipient);
    wait_until("up, its 7 servers, the console and the backup run",
               [&] { return count_cluster_processes() == 10; });

    ::kill(pid, SIGINT);
    const CommandResult result = city_.commands.wait_for_exit(pid);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    EXPECT_EQ(count_cluster_processes(), 0);
  }
  city_.start_servers();
  city_.players.wait_for_progress();
  expect_item_only_at(holder);
  city_.finish_and_check();
}

}  // namespace
}  // namespace nimbara
