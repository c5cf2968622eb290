#include "operations/launcher/local_cluster.h"

#include <sched.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "net/files.h"
#include "operations/launcher/process_spawner.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr ProcessId node_id{Role::simulation, 0};
constexpr Duration exit_timeout = 1min;

// A shell script replaces the nimbara binary.
class LocalClusterTest : public testing::Test {
 protected:
  LocalClusterTest() {
    std::ofstream(root_.get_path() / "cluster.toml")
        << "replica_addresses = [':1']\ngateway_addresses = ['ws://:2']\nsimulation_node_count = 1";
  }

  LocalClusterOptions make_options(const std::string& script) {
    net::write_new_file(root_.get_path() / "script", "#!/bin/sh\n" + script, 0700);
    return {.executable = root_.get_path() / "script"};
  }

  TemporaryDirectory root_;
};

TEST_F(LocalClusterTest, PassesOptionsAndReportsTheExit) {
  LocalClusterOptions options = make_options("echo \"$VARIABLE $(nproc) $*\"; exit 3");
  options.get_process_options = [](ProcessId) {
    return ProcessOptions{.extra_arguments = {"--extra"},
                          .environment = {{"VARIABLE", "value"}},
                          .cpus = {::sched_getcpu()},
                          .dial_overrides = {{":1", ":3"}}};
  };
  LocalCluster cluster(root_.get_path(), options);
  cluster.start_process(node_id);
  ASSERT_TRUE(cluster.wait_for_exit(node_id, exit_timeout));

  const std::string output = net::read_file(cluster.get_directory().get_log_file("simulation-0"));
  EXPECT_THAT(output, HasSubstr("value 1 simulate --name simulation-0 --replicas :1"));
  EXPECT_THAT(output, HasSubstr("--dial-override :1 :3 --extra"));
  EXPECT_THAT(cluster.take_exits(), testing::ElementsAre(testing::FieldsAre(node_id, 3, 0)));
}

TEST_F(LocalClusterTest, GatewayListensOnOneAddressAndAdvertisesAnother) {
  std::ofstream(root_.get_path() / "cluster.toml")
      << "replica_addresses = [':1', ':2']\nshard_count = 2\n"
         "gateway_addresses = ['wss://city.invalid']\ngateway_listen_addresses = ['ws://:3']";
  LocalClusterOptions options = make_options("echo \"$*\"");
  options.runs_console = true;
  LocalCluster cluster(root_.get_path(), options);
  const auto read_arguments = [&](ProcessId id) {
    cluster.start_process(id);
    EXPECT_TRUE(cluster.wait_for_exit(id, exit_timeout));
    return net::read_file(cluster.get_directory().get_log_file(get_process_name(id)));
  };

  EXPECT_THAT(read_arguments({Role::gateway, 0}),
              HasSubstr("--listen ws://:3 --advertise wss://city.invalid "));
  EXPECT_THAT(read_arguments(console_process), HasSubstr("--gateways ws://:3 "));
}

TEST_F(LocalClusterTest, ReportsOnlyUnrequestedExits) {
  LocalCluster cluster(root_.get_path(), make_options("exec sleep 600"));
  cluster.start_all();
  const auto first_pid = cluster.get_pid(node_id);
  cluster.restart_process(node_id);
  EXPECT_NE(cluster.get_pid(node_id), first_pid);
  EXPECT_THAT(cluster.take_exits(), IsEmpty());

  cluster.send_signal(node_id, SIGKILL);
  ASSERT_TRUE(cluster.wait_for_exit(node_id, exit_timeout));
  EXPECT_THAT(cluster.take_exits(), testing::ElementsAre(testing::FieldsAre(node_id, 0, SIGKILL)));
}

TEST_F(LocalClusterTest, StopsPausedProcessesAndThoseThatIgnoreSigterm) {
  LocalCluster cluster(root_.get_path(), make_options("trap '' TERM; exec sleep 600"));
  cluster.start_all();
  const ProcessId added_id = cluster.add_process(Role::gateway);
  EXPECT_EQ(cluster.get_deployment().gateway_addresses.at(1), cluster.get_address(added_id));
  cluster.send_signal(node_id, SIGSTOP);

  cluster.stop_all(20ms);

  EXPECT_FALSE(cluster.get_pid(node_id));
  EXPECT_FALSE(cluster.get_pid(added_id));
  EXPECT_THAT(cluster.take_exits(), IsEmpty());
}

TEST_F(LocalClusterTest, RefusesASecondLauncher) {
  const LocalCluster cluster(root_.get_path());
  EXPECT_THAT([&] { LocalCluster{root_.get_path()}; }, throws_error_containing("already running"));
}

TEST_F(LocalClusterTest, NamesAnExecutableThatCannotStart) {
  LocalCluster cluster(root_.get_path(), {.executable = root_.get_path() / "cluster.toml"});
  EXPECT_THAT([&] { cluster.start_all(); },
              throws_error_containing("cluster.toml: Permission denied"));
}

TEST(ProcessSpawnerTest, ChildOutlivesTheCallingThreadButNotTheSpawner) {
  const TemporaryDirectory directory;
  pid_t pid = 0;
  int status = 0;
  {
    ProcessSpawner spawner;
    std::jthread([&] {
      pid = spawner.spawn_process(
          {.arguments = {"/bin/sleep", "600"}, .log_file = directory.get_path() / "log"});
    }).join();
    ::kill(pid, SIGSTOP);
    ASSERT_EQ(::waitpid(pid, &status, WUNTRACED), pid);
    EXPECT_TRUE(WIFSTOPPED(status));
  }
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

}  // namespace
}  // namespace nimbara
