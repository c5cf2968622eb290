// Runs the nimbara binary as a user does.
#include <gmock/gmock.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "auth/token.h"
#include "operations/launcher/deployment.h"
#include "protocol/codec/conversions.h"
#include "tests/support/tcp_exchange.h"
#include "tests/support/temporary_directory.h"
#include "tests/system/process/command_runner.h"
#include "tests/system/process/waiting.h"

namespace nimbara {
namespace {

using nlohmann::json;
using testing::HasSubstr;

std::vector<pid_t> list_children(pid_t parent_pid) {
  std::vector<pid_t> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::ifstream file(entry.path() / "stat");
    pid_t pid = 0;
    pid_t process_parent_pid = 0;
    std::string name;
    char state = 0;
    if (file >> pid >> name >> state >> process_parent_pid && process_parent_pid == parent_pid) {
      pids.push_back(pid);
    }
  }
  return pids;
}

class CommandLineTest : public testing::Test {
 protected:
  pid_t start_cluster() {
    const pid_t pid = commands_.start_nimbara({"up", path_});
    commands_.wait_for_output(pid, "Press Ctrl-C");
    return pid;
  }

  void expect_failure(const std::vector<std::string>& arguments, int expected_exit_code,
                      const std::string& expected_text) {
    const CommandResult result = commands_.run_nimbara(arguments);
    EXPECT_EQ(result.exit_code, expected_exit_code) << result.output;
    EXPECT_THAT(result.output, HasSubstr(expected_text));
  }

  void run_init() {
    ASSERT_EQ(
        commands_.run_nimbara({"init", path_, "--demo", "--simulation-node-count", "2"}).exit_code,
        0);
  }

  json read_status() {
    return json::parse(
        commands_.run_nimbara({"status", path_, "--json", "--timeout", "120"}).output);
  }

  TemporaryDirectory root_;
  std::string path_ = root_.get_path() / "cluster";
  ClusterDirectory directory_{path_};
  CommandRunner commands_;
};

TEST_F(CommandLineTest, PassesArgumentsAndExitCodesOfBenchExecutable) {
  EXPECT_THAT(commands_.run_nimbara({"bench", "--help"}).output, HasSubstr("Usage: nimbara bench"));
  EXPECT_THAT(commands_.run_nimbara({"rehearse", "check", "--help"}).output, HasSubstr("--dumps"));
  expect_failure({"bench", "--seed", "3", "absent.toml"}, 2, "absent.toml");
}

TEST_F(CommandLineTest, NamesAbsentBenchExecutable) {
  const TemporaryDirectory directory;
  const std::filesystem::path executable = directory.get_path() / "nimbara";
  std::filesystem::copy_file(NIMBARA_EXECUTABLE, executable);
  const auto result =
      commands_.wait_for_exit(commands_.start_command({executable, "bench", "a.toml"}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("nimbara-bench does not exist"));
}

TEST_F(CommandLineTest, InvalidCommandLineExitsWithTwo) {
  expect_failure({}, 2, "A subcommand is required");
  expect_failure({"start"}, 2, "start");
  expect_failure({"simulate", "--credentials", path_}, 2, "requires --replicas");
  expect_failure({"status", "--replicas", "localhost"}, 2, "expected HOST:PORT");
  expect_failure({"up", "--bots", "1001"}, 2, "--bots");
  expect_failure({"dump", path_}, 2, path_);
}

TEST_F(CommandLineTest, RefusesAUrlAsALocalPath) {
  const std::string url = "s3://bucket/city";
  for (const std::vector<std::string>& arguments : {std::vector<std::string>{"backup", "-o", url},
                                                    {"backup", "--continuous", "-o", url},
                                                    {"export", "-o", url},
                                                    {"init", url},
                                                    {"restore", ".", url}}) {
    expect_failure(arguments, 2, url + " is a URL");
  }
}

TEST_F(CommandLineTest, MetricsBeyondLoopbackNeedAFlag) {
  const std::vector<std::string> credentials{"--credentials", path_, "--replicas", "127.0.0.1:1"};
  for (std::vector<std::string> arguments :
       {std::vector<std::string>{"log", "--data-directory", path_, "--address", "127.0.0.1:1"},
        {"simulate"},
        {"gateway", "--listen", "ws://127.0.0.1:0"},
        {"console", path_}}) {
    arguments.insert(arguments.end(), credentials.begin(), credentials.end());
    arguments.insert(arguments.end(), {"--metrics", "0.0.0.0:0"});
    expect_failure(arguments, 2, "--allow-plaintext-metrics");
    // The absent credentials end the process before it listens.
    arguments.emplace_back("--allow-plaintext-metrics");
    expect_failure(arguments, 1, path_);
  }
}

TEST_F(CommandLineTest, FailureExitsWithOneAndNamesTheCause) {
  expect_failure({"up", path_}, 1, "cluster.toml does not exist");
  run_init();
  expect_failure({"init", path_}, 1, "not an empty directory");
  expect_failure({"status", path_, "--timeout", "0.05"}, 1, "no log leader answered");
  expect_failure({"token", path_, "--account", ""}, 1, "refuse this token");
  expect_failure({"gateway", "--listen", ":0", "--replicas", ":1", "--credentials",
                  directory_.get_credentials_directory(Role::simulation)},
                 1, "for role simulation, expected gateway");
}

TEST_F(CommandLineTest, TokenVerifiesWithTheGatewaySecret) {
  run_init();
  const CommandResult result = commands_.run_nimbara({"token", path_, "--account", "Zoë"});
  const TokenVerdict verdict =
      verify_token(boost::trim_copy(result.output),
                   directory_.load_credentials(Role::gateway).token_secret, WallTime::clock::now());
  ASSERT_TRUE(std::holds_alternative<TokenClaims>(verdict)) << result.output;
  EXPECT_EQ(std::get<TokenClaims>(verdict).account, "Zoë");
  EXPECT_FALSE(std::get<TokenClaims>(verdict).is_privileged);
}

TEST_F(CommandLineTest, NewCityHasNoObjectInsideABuilding) {
  run_init();
  const CommandResult result =
      commands_.run_nimbara({"dump", directory_.get_data_directory(0), "--format", "binary"});
  google::protobuf::io::ArrayInputStream input(result.output.data(),
                                               static_cast<int>(result.output.size()));
  proto::DumpEntry entry;
  while (!entry.record().has_create_world()) {
    entry.Clear();
    ASSERT_TRUE(google::protobuf::util::ParseDelimitedFromZeroCopyStream(&entry, &input, nullptr));
  }
  const proto::CreateWorld& world = entry.record().create_world();
  ASSERT_GT(world.definition().buildings_size(), 100);
  for (const auto& building : world.definition().buildings()) {
    const Rectangle footprint = from_proto(building.footprint());
    for (const auto& object : world.objects()) {
      ASSERT_FALSE(object.has_pose() && footprint.contains(from_proto(object.pose().position())))
          << "object " << object.id();
    }
  }
}

TEST_F(CommandLineTest, UpRestartsACrashedProcessAndContinuesTheWorldAfterSigint) {
  run_init();
  const pid_t first_run_pid = start_cluster();
  expect_failure({"up", path_}, 1, "already running");
  EXPECT_THAT(exchange_bytes(directory_.load_deployment().map_address,
                             "GET / HTTP/1.0\r\nHost: localhost\r\n\r\n"),
              HasSubstr("Nimbara live map"));
  const std::vector<pid_t> children = list_children(first_run_pid);
  ASSERT_EQ(children.size(), 10U);  // With the console, a voice server and the backup.

  ::kill(children.front(), SIGKILL);
  commands_.wait_for_output(first_run_pid, "ended by signal 9; restarting it");
  wait_until("the process has restarted",
             [&] { return list_children(first_run_pid).size() == children.size(); });
  const json first_status = read_status();
  ::kill(first_run_pid, SIGINT);
  EXPECT_EQ(commands_.wait_for_exit(first_run_pid).exit_code, 0);
  for (const pid_t pid : children) EXPECT_NE(::kill(pid, 0), 0) << "process " << pid << " remains";

  const pid_t second_run_pid = start_cluster();
  const json second_status = read_status();
  EXPECT_EQ(second_status["object_count"], first_status["object_count"]);
  EXPECT_GT(std::stoull(second_status["applied_index"].get<std::string>()),
            std::stoull(first_status["applied_index"].get<std::string>()));
  ::kill(second_run_pid, SIGTERM);
  EXPECT_EQ(commands_.wait_for_exit(second_run_pid).exit_code, 0);
}

TEST_F(CommandLineTest, ReplicaJoinsFromAnEmptyDirectoryAndCanBeRemoved) {
  run_init();
  const pid_t cluster_pid = start_cluster();
  const std::string address = make_loopback_address(Role::replica);
  expect_failure({"remove-replica", address, path_}, 1, "is not a member");

  std::ignore = commands_.start_nimbara(
      {"log", "--address", address, "--data-directory", root_.get_path() / "joiner", "--replicas",
       directory_.load_deployment().replica_addresses.front(), "--credentials",
       directory_.get_credentials_directory(Role::replica)});
  wait_until("the log has 4 members", [&] { return read_status()["replicas"].size() == 4; });
  EXPECT_THAT(commands_.run_nimbara({"status", path_}).output, HasSubstr(address));

  const CommandResult result =
      commands_.run_nimbara({"remove-replica", address, path_, "--timeout", "120"});
  EXPECT_EQ(result.exit_code, 0) << result.output;
  ::kill(cluster_pid, SIGTERM);
  EXPECT_EQ(commands_.wait_for_exit(cluster_pid).exit_code, 0);
}

}  // namespace
}  // namespace nimbara
