#include "operations/launcher/deployment.h"

#include <fstream>

#include "core/geometry.h"
#include "protocol/codec/conversions.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara {
namespace {

proto::CreateWorld make_empty_world() {
  proto::CreateWorld world;
  proto::WorldDefinition& definition = *world.mutable_definition();
  *definition.mutable_bounds() = to_proto(Rectangle{0, 0, to_quanta(100), to_quanta(100)});
  definition.set_tick_hz(20);
  definition.add_spawn_points();
  return world;
}

class DeploymentTest : public testing::Test {
 protected:
  Deployment load_text(const std::string& text) {
    std::ofstream(directory_.get_configuration_file()) << text;
    return directory_.load_deployment();
  }

  TemporaryDirectory root_;
  ClusterDirectory directory_{root_.get_path()};
};

TEST_F(DeploymentTest, InitializedDirectoryLoadsTheSameDeployment) {
  const Deployment expected = make_loopback_deployment(3, 5, 2);
  initialize_cluster(root_.get_path(), expected, make_empty_world());

  const Deployment loaded = directory_.load_deployment();
  EXPECT_EQ(loaded.replica_addresses, expected.replica_addresses);
  EXPECT_EQ(loaded.gateway_addresses, expected.gateway_addresses);
  EXPECT_EQ(loaded.simulation_node_count, 5U);
  EXPECT_EQ(loaded.map_address, expected.map_address);
  EXPECT_FALSE(std::filesystem::is_empty(directory_.get_data_directory(2)));
  EXPECT_EQ(directory_.load_credentials(Role::gateway).identity.role, Role::gateway);
}

TEST_F(DeploymentTest, RefusesADirectoryThatIsNotEmpty) {
  std::ofstream(root_.get_path() / "notes.txt") << "text";
  EXPECT_THAT(
      [&] {
        initialize_cluster(root_.get_path(), make_loopback_deployment(1, 1, 1), make_empty_world());
      },
      throws_error_containing("not an empty directory"));
}

TEST_F(DeploymentTest, RequiresOneListenAddressPerGateway) {
  EXPECT_THAT(
      [&] { load_text("replica_addresses = [':1']\ngateway_listen_addresses = ['ws://:2']"); },
      throws_error_containing("gateway_listen_addresses has 1 entries, expected 0"));
}

TEST_F(DeploymentTest, GatewaysShareAPortOnlyBehindAProxy) {
  const std::string text = "replica_addresses = [':1']\ngateway_addresses = ['wss://city/a', ";
  const std::string listen_line = "\ngateway_listen_addresses = ['ws://:2', 'ws://:3']";

  EXPECT_EQ(load_text(text + "'wss://city/b']" + listen_line).gateway_addresses.size(), 2U);
  EXPECT_THAT([&] { load_text(text + "'wss://city/b']"); },
              throws_error_containing("--gateway-listen"));
  EXPECT_THAT([&] { load_text(text + "'wss://city:443/a']" + listen_line); },
              throws_error_containing("repeats the address"));
}

TEST_F(DeploymentTest, AcceptsByteOrderMarkAndWindowsLineEndings) {
  EXPECT_EQ(load_text("\xEF\xBB\xBFreplica_addresses = [':1']\r\n\r\nsimulation_node_count = 2\r\n")
                .simulation_node_count,
            2U);
}

TEST_F(DeploymentTest, NamesTheCauseOfEachError) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"node_count = 1", "line 2: unknown key \"node_count\""},
      {"simulation_node_count = '8'", "simulation_node_count must be an integer"},
      {"simulation_node_count = -1", "simulation_node_count must be from 0 to 1000"},
      {"gateway_addresses = 'ws://:2'", "gateway_addresses must be an array of strings"},
      {"gateway_addresses = [':2']", "expected ws://HOST:PORT"},
      {"map_address = '127.0.0.1:1'", "map_address repeats the address"},
      {"map_address =", "cluster.toml: line 2"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { return load_text("replica_addresses = [':1']\n" + entry.first); },
                throws_error_containing(entry.second));
  }
  EXPECT_THAT([&] { return load_text(""); }, throws_error_containing("replica_addresses has 0"));
}

}  // namespace
}  // namespace nimbara
