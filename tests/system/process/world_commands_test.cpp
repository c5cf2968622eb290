// `init`, `validate`, `up` and `apply` on a directory of world files.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "net/files.h"
#include "operations/launcher/city_status.h"
#include "tests/system/process/command_runner.h"
#include "tests/system/process/waiting.h"

namespace nimbara {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

pid_t find_child_process(pid_t parent_pid, const std::string& argument) {
  for (const auto& task : fs::directory_iterator(fmt::format("/proc/{}/task", parent_pid))) {
    std::ifstream children(task.path() / "children");
    for (pid_t pid = 0; children >> pid;) {
      if (net::read_file(fmt::format("/proc/{}/cmdline", pid)).find(argument) != std::string::npos)
        return pid;
    }
  }
  throw std::runtime_error("no child process has the argument " + argument);
}

class WorldCommandsTest : public testing::Test {
 protected:
  void run_init(const std::string& shard_count, const std::string& replica_count = "1") {
    const CommandResult result =
        commands_.run_nimbara({"init", path_, "--shard-count", shard_count,
                               "--simulation-node-count", "2", "--replica-count", replica_count});
    ASSERT_EQ(result.exit_code, 0) << result.output;
  }

  void save_file(const std::string& text) const {
    std::ofstream(path_ / "world/more.toml") << text;
  }

  pid_t start_cluster(const std::string& expected_output) {
    const pid_t pid = commands_.start_nimbara({"up", path_});
    commands_.wait_for_output(pid, expected_output);
    commands_.wait_for_output(pid, "Press Ctrl-C");
    return pid;
  }

  void stop_cluster(pid_t pid) {
    ::kill(pid, SIGINT);
    EXPECT_EQ(commands_.wait_for_exit(pid).exit_code, 0);
  }

  [[nodiscard]] proto::Status fetch_shard_status(std::uint32_t shard) const {
    const ClusterDirectory directory(path_);
    proto::StatusRequest request;
    request.set_includes_objects(true);
    return fetch_status(directory.load_deployment().get_shard_addresses(ShardId{shard}),
                        directory.load_credentials(Role::administrator), request, wait_timeout)
        .value_or(proto::Status{});
  }

  static constexpr const char* new_door = "[placements.gate]\ntype = 'door'\nposition_m = [5, 5]\n";
  TemporaryDirectory root_;
  fs::path path_ = root_.get_path() / "my city";
  CommandRunner commands_;
};

TEST_F(WorldCommandsTest, UpRunsACheckoutAndFollowsItsFiles) {
  run_init("1");
  for (const char* name : {"cluster.toml", "credentials", "data"}) fs::remove_all(path_ / name);
  pid_t pid = start_cluster("as version 1; new placements: 8");
  const std::uint64_t object_count = fetch_shard_status(0).object_count();

  save_file("[placements.gate]\ntype = 'dor'");
  commands_.wait_for_output(pid, "world/more.toml:2: placements.gate.type: unknown type \"dor\"");
  const CommandResult validation = commands_.run_nimbara({"validate", path_});
  EXPECT_EQ(validation.exit_code, 1);
  EXPECT_THAT(validation.output, HasSubstr("did you mean \"door\"?"));
  save_file(new_door);
  commands_.wait_for_output(pid, "as version 2; new placements: 1");
  stop_cluster(pid);
  pid = start_cluster("up to date at version 2");

  EXPECT_EQ(fetch_shard_status(0).object_count(), object_count + 1);
  stop_cluster(pid);
}

// The steps of docs/operations/operations.md.
TEST_F(WorldCommandsTest, UpContinuesAfterAReplicaMovedToANewAddress) {
  run_init("1");
  pid_t pid = start_cluster("as version 1");
  const ClusterDirectory directory(path_);
  const std::string old_address = directory.load_deployment().replica_addresses.front();
  const std::string new_address = make_loopback_address(Role::replica);
  const pid_t replica_pid = commands_.start_nimbara(
      {"log", "--address", new_address, "--data-directory", path_ / "data/new", "--replicas",
       old_address, "--credentials", path_ / "credentials/replica"});
  wait_until("the new replica is a voter", [&] {
    return std::ranges::count_if(fetch_shard_status(0).replicas(),
                                 &proto::ReplicaStatus::is_voter) == 2;
  });
  const CommandResult removal = commands_.run_nimbara({"remove-replica", old_address, path_});
  ASSERT_EQ(removal.exit_code, 0) << removal.output;
  stop_cluster(pid);
  stop_cluster(replica_pid);
  fs::remove_all(directory.get_data_directory(0));
  fs::rename(path_ / "data/new", directory.get_data_directory(0));
  std::string text = net::read_file(directory.get_configuration_file());
  std::ofstream(directory.get_configuration_file())
      << text.replace(text.find(old_address), old_address.size(), new_address);

  pid = start_cluster("up to date at version 1");

  EXPECT_EQ(fetch_shard_status(0).replicas(0).address(), new_address);
  stop_cluster(pid);
}

TEST_F(WorldCommandsTest, ConcurrentAppliesReachEveryShardAndCreateOnce) {
  run_init("2");
  const fs::path files = root_.get_path() / "files";
  fs::create_directory(files);
  fs::rename(path_ / "world.toml", files / "world.toml");
  fs::rename(path_ / "world", files / "world");
  const pid_t cluster_pid = start_cluster("Gateways");
  const ClusterDirectory directory(path_);
  const std::vector<std::string> arguments{
      "apply",         files,
      "--replicas",    directory.load_deployment().replica_addresses.back(),
      "--credentials", directory.get_credentials_directory(Role::administrator)};

  const std::array pids{commands_.start_nimbara(arguments), commands_.start_nimbara(arguments)};
  for (const pid_t pid : pids) {
    const CommandResult result = commands_.wait_for_exit(pid);
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }

  EXPECT_EQ(fetch_shard_status(0).definition().version(), 1U);
  EXPECT_EQ(fetch_shard_status(1).definition().version(), 1U);
  EXPECT_EQ(fetch_shard_status(1).definition().content(),
            fetch_shard_status(0).definition().content());
  stop_cluster(cluster_pid);
}

// A restore by a release up to 0.3.0 could create this state.
TEST_F(WorldCommandsTest, ApplyReplacesADefinitionThatShard0NeverHad) {
  run_init("2");
  const pid_t pid = start_cluster("as version 1");
  const ClusterDirectory directory(path_);
  CityStatusClient clients(directory.load_deployment().list_shard_addresses(),
                           directory.load_credentials(Role::administrator));
  for (const bool has_edit : {false, true}) {
    const fs::path files = root_.get_path() / "files";
    fs::create_directory(files);
    for (const char* name : {"world.toml", "world", "scripts"}) {
      if (!fs::exists(path_ / name)) continue;
      fs::copy(path_ / name, files / name,
               fs::copy_options::recursive | fs::copy_options::skip_existing);
    }
    if (has_edit) std::ofstream(files / "world/more.toml") << new_door;
    proto::Record record;
    proto::WorldDefinition& divergent = *record.mutable_change_definition()->mutable_definition();
    divergent = fetch_shard_status(0).definition();
    divergent.set_shard(1);
    divergent.set_version(divergent.version() + (has_edit ? 1 : 2));
    divergent.set_interaction_radius_m(divergent.interaction_radius_m() + 1);
    ASSERT_EQ(clients.get_client(ShardId{1}).propose(record, wait_timeout).value().verdict(),
              proto::VERDICT_ACCEPTED);

    const CommandResult result = commands_.run_nimbara(
        {"apply", files, "--replicas", directory.load_deployment().replica_addresses.front(),
         "--credentials", directory.get_credentials_directory(Role::administrator)});

    EXPECT_EQ(result.exit_code, 0) << result.output;
    for (const std::uint32_t shard : {0U, 1U}) {
      const proto::WorldDefinition definition = fetch_shard_status(shard).definition();
      EXPECT_EQ(definition.version(), divergent.version() + 1);
      EXPECT_DOUBLE_EQ(definition.interaction_radius_m(), divergent.interaction_radius_m() - 1);
    }
  }
  stop_cluster(pid);
}

TEST_F(WorldCommandsTest, ApplyReplacesADivergentDefinitionDespiteAnElection) {
  run_init("2", "3");
  const pid_t pid = start_cluster("Version 1 is in effect");
  const ClusterDirectory directory(path_);
  CityStatusClient clients(directory.load_deployment().list_shard_addresses(),
                           directory.load_credentials(Role::administrator));
  const proto::Status status = fetch_shard_status(0);
  proto::Record record;
  proto::WorldDefinition& divergent = *record.mutable_change_definition()->mutable_definition();
  divergent = status.definition();
  divergent.set_shard(1);
  divergent.set_version(divergent.version() + 2);
  divergent.set_interaction_radius_m(divergent.interaction_radius_m() + 1);
  ASSERT_EQ(clients.get_client(ShardId{1}).propose(record, wait_timeout).value().verdict(),
            proto::VERDICT_ACCEPTED);
  std::vector<pid_t> follower_pids;
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    if (!replica.is_leader())
      follower_pids.push_back(
          find_child_process(pid, std::string("--address") + '\0' + replica.address()));
  }

  // The leader accepts the raised version, and steps down before it can reply.
  for (const pid_t follower_pid : follower_pids) ::kill(follower_pid, SIGSTOP);
  const pid_t apply_pid = commands_.start_nimbara({"apply", path_});
  std::this_thread::sleep_for(800ms);
  for (const pid_t follower_pid : follower_pids) ::kill(follower_pid, SIGCONT);

  const CommandResult result = commands_.wait_for_exit(apply_pid);
  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_DOUBLE_EQ(fetch_shard_status(1).definition().interaction_radius_m(),
                   status.definition().interaction_radius_m());
  stop_cluster(pid);
}

TEST_F(WorldCommandsTest, UpReportsTheCompletionOfAnEditAndAFurtherOnCreate) {
  const std::string handler = "nimbara.on_create('car', function() end)\n";
  run_init("2");
  save_file("[types.car]\nkind = 'vehicle'");
  fs::create_directories(path_ / "scripts");
  std::ofstream(path_ / "scripts/car.lua") << handler;
  const pid_t pid = start_cluster("Version 1 is in effect everywhere");

  std::ofstream(path_ / "scripts/car.lua") << handler << handler;

  commands_.wait_for_output(pid, "stays as it is, because the type car has an additional unnamed");
  std::ofstream(path_ / "scripts/car.lua")
      << handler << "nimbara.on_create('car', function() end, {name = 'paint'})";
  commands_.wait_for_output(pid, "Version 2 is in effect everywhere");
  for (const std::uint32_t shard : {0U, 1U}) {
    EXPECT_THAT(fetch_shard_status(shard).nodes(),
                testing::Contains(testing::Property(&proto::Status::Node::loaded_version, 2U)));
  }
  stop_cluster(pid);
}

TEST_F(WorldCommandsTest, UpWaitsUntilTheWriterClosesAFile) {
  run_init("1");
  const pid_t pid = start_cluster("as version 1");
  std::ofstream file(path_ / "world/more.toml");
  file << "[placements.vault]\ntype = 'account'\n" << std::flush;
  ASSERT_FALSE(
      poll_condition(1s, [&] { return fetch_shard_status(0).definition().version() > 1; }));
  commands_.wait_for_output(pid, "world/more.toml is still being written");

  file << new_door;
  file.close();

  commands_.wait_for_output(pid, "as version 2; new placements: 2");
  stop_cluster(pid);
}

// The replica starts after the timeout of the first request, and within that of a second one.
TEST_F(WorldCommandsTest, RevokeFailsUnlessItReachesEveryShard) {
  run_init("2");
  const ClusterDirectory directory(path_);
  const std::string address = directory.load_deployment().replica_addresses.front();
  const pid_t pid = commands_.start_nimbara(
      {"revoke", "spot", path_, "--force", "--timeout", "3", "--replicas", address});
  std::this_thread::sleep_for(3500ms);
  const pid_t replica_pid = commands_.start_nimbara(
      {"log", "--address", address, "--data-directory", directory.get_data_directory(0),
       "--replicas", address, "--credentials", path_ / "credentials/replica"});

  const CommandResult result = commands_.wait_for_exit(pid);

  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("no log leader answered"));
  ::kill(replica_pid, SIGKILL);
  std::ignore = commands_.wait_for_exit(replica_pid);
}

TEST_F(WorldCommandsTest, NewWorldAcceptsNoCredentialOfTheFormerOne) {
  run_init("1");
  const ClusterDirectory directory(path_);
  const net::Credentials former = directory.load_credentials(Role::administrator);
  const fs::path server_key_file = path_ / "credentials/gateway/privkey.pem";
  net::write_new_file(server_key_file, "key", 0600);
  fs::remove_all(path_ / "data");

  const pid_t pid = start_cluster("as version 1");

  EXPECT_FALSE(fetch_status(directory.load_deployment().replica_addresses, former, {}, 1s));
  EXPECT_EQ(directory.load_credentials(Role::gateway).token_secret, former.token_secret);
  EXPECT_EQ(directory.load_credentials(Role::administrator).token_secret, former.token_secret);
  EXPECT_EQ(net::read_file(server_key_file), "key");
  stop_cluster(pid);
}

TEST_F(WorldCommandsTest, DanglingDataLinkStartsNoNewWorld) {
  run_init("1");
  const auto modification_time = fs::last_write_time(path_ / "credentials");
  fs::remove_all(path_ / "data");
  fs::create_directory_symlink(path_ / "unmounted", path_ / "data");

  const CommandResult result = commands_.wait_for_exit(commands_.start_nimbara({"up", path_}));

  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("symbolic link"));
  EXPECT_EQ(fs::last_write_time(path_ / "credentials"), modification_time);
}

// "Still applying" follows the timeout of the update's request.
TEST_F(WorldCommandsTest, UpNoticesACrashWhileAnUpdateWaitsForTheLog) {
  run_init("1");
  const pid_t pid = start_cluster("as version 1");
  const pid_t replica_pid = find_child_process(pid, "data/replica-0");
  ::kill(replica_pid, SIGSTOP);
  save_file(new_door);
  std::this_thread::sleep_for(500ms);

  ::kill(replica_pid, SIGKILL);

  commands_.wait_for_output(pid, "version 2");
  ::kill(pid, SIGINT);
  const std::string output = commands_.wait_for_exit(pid).output;
  EXPECT_LT(output.find("restarting it"), output.find("Still applying", output.find("Ctrl-C")))
      << output;
}

}  // namespace
}  // namespace nimbara
