// Adding, draining and revoking machines, and players over wss://.
#include <gmock/gmock.h>

#include <csignal>

#include "tests/support/server_certificate.h"
#include "tests/system/process/test_city.h"

namespace nimbara {
namespace {

using testing::HasSubstr;

class MachinesTest : public testing::Test {
 protected:
  CommandResult run_command(const std::string& command, const std::string& name) {
    return city_.commands.run_nimbara({command, name, city_.directory.get_root()});
  }

  pid_t join_node() {
    city_.start_under_load();
    const CommandResult token = run_command("join-token", "spot-1");
    const pid_t pid =
        city_.commands.start_nimbara({"simulate", "--join", token.output, "--name", "worker"});
    city_.wait_for_owners(3);
    return pid;
  }

  bool is_worker_listed() {
    const proto::Status status = city_.fetch_status();
    return std::ranges::count(status.nodes(), "spot-1", &proto::Status::Node::credential_name) > 0;
  }

  TestWorld world_;
  TestCity city_{world_};
};

TEST_F(MachinesTest, RevokedNodeLosesItsObjectsAndCannotReturn) {
  const pid_t pid = join_node();
  ASSERT_TRUE(is_worker_listed());
  EXPECT_THAT(run_command("revoke", "spot-2").output, HasSubstr("no node uses the credential"));

  EXPECT_THAT(run_command("revoke", "gateway").output, HasSubstr("is named 'gateway-"));
  EXPECT_THAT(run_command("revoke", "replica").output, HasSubstr("can't be revoked"));

  ASSERT_EQ(run_command("revoke", "spot-1").exit_code, 0);

  wait_until("the node's session is taken over", [&] { return !is_worker_listed(); });
  city_.commands.wait_for_output(pid, "credential 'spot-1' is revoked");
  const ProcessId leader = city_.find_leader();
  city_.get_cluster().restart_process(leader);
  city_.wait_for_replicas(3);
  city_.players.wait_for_progress();
  EXPECT_FALSE(is_worker_listed());
  city_.finish_and_check();
}

TEST_F(MachinesTest, DrainedNodeExitsCleanly) {
  const pid_t pid = join_node();
  EXPECT_THAT(run_command("drain", "absent").output, HasSubstr("no log leader has a node named"));

  ASSERT_EQ(run_command("drain", "worker").exit_code, 0);

  const CommandResult result = city_.commands.wait_for_exit(pid);
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("REASON_DRAINED"));
  city_.finish_and_check();
}

TEST_F(MachinesTest, InvalidJoinTokensAreRefusedWithTheirCause) {
  const std::string token = run_command("join-token", "spot-1").output;
  const auto get_output = [&](const std::vector<std::string>& arguments) {
    const CommandResult result = city_.commands.run_nimbara(arguments);
    EXPECT_EQ(result.exit_code, 1);
    return result.output;
  };

  EXPECT_THAT(run_command("join-token", "spot-1").output, HasSubstr("was issued before"));
  EXPECT_THAT(run_command("join-token", "../spot").output, HasSubstr("is invalid"));
  EXPECT_THAT(get_output({"simulate", "--join", token.substr(0, 500)}), HasSubstr("truncated"));
  EXPECT_THAT(get_output({"gateway", "--listen", "ws://:0", "--join", token}),
              HasSubstr("is for role simulation, expected gateway"));
}

TEST_F(MachinesTest, GatewayRefusesPlaintextBeyondLoopback) {
  const CommandResult result = city_.commands.run_nimbara(
      {"gateway", "--listen", "ws://0.0.0.0:0", "--replicas", ":1", "--credentials",
       city_.directory.get_credentials_directory(Role::gateway)});

  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("listen on wss://"));
}

TEST_F(MachinesTest, PlayersActOverSecureWebSocketAcrossACertificateRenewal) {
  city_.start_servers();
  const net::ServerCertificate certificate = make_server_certificate(city_.root.get_path() / "tls");
  const std::string address = fmt::format("wss://127.0.0.1:{}", find_free_port());
  const CommandResult token =
      city_.commands.run_nimbara({"join-token", "edge-1", city_.directory.get_root(), "--gateway"});
  const pid_t pid = city_.commands.start_nimbara(
      {"gateway", "--listen", address, "--join", token.output, "--tls-certificate",
       certificate.chain_file, "--tls-key", certificate.key_file});
  const std::string secret = city_.directory.load_credentials(Role::gateway).token_secret;
  PlayerGroup players({address}, secret, certificate.chain_file);
  players.log_in({world_.characters[0]});

  std::filesystem::remove(certificate.key_file);
  ::kill(pid, SIGHUP);
  city_.commands.wait_for_output(pid, "kept the former certificate");
  make_server_certificate(certificate.chain_file.parent_path());
  ::kill(pid, SIGHUP);
  city_.commands.wait_for_output(pid, "reloaded the certificate");
  PlayerGroup later_players({address}, secret, certificate.chain_file);
  later_players.log_in({world_.characters[1]});

  EXPECT_EQ(players.run_action(world_.characters[0], make_payment(world_.characters[1])),
            proto::RESULT_OK);
}

}  // namespace
}  // namespace nimbara
