#include "log/directory/slow_gateways.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;

class GatewayRegistryTest : public ShardTest {
 protected:
  void send_report(ConnectionId connection, const std::string& address, bool is_leaving = false) {
    proto::GatewayReport report;
    report.set_address(address);
    report.set_is_leaving(is_leaving);
    proto::ToReplica message;
    message.set_gateway_report(report.SerializeAsString());
    send_message(connection, message);
  }

  // `gateway` reports as ws://a:1 meanwhile. Returns the addresses of each directory that it gets.
  std::vector<std::string> collect_directories(Duration duration, bool does_other_report) {
    std::vector<std::string> directories;
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      send_report(gateway, "ws://a:1");
      if (does_other_report) send_report(other, "ws://b:1");
      advance_time(250ms);
      for (const proto::FromReplica& reply : take_replies(gateway)) {
        proto::GatewayDirectory directory;
        if (!reply.has_gateway_directory() || !directory.ParseFromString(reply.gateway_directory()))
          continue;
        std::string& text = directories.emplace_back();
        for (const proto::GatewayDirectory::Entry& entry : directory.gateways()) {
          EXPECT_THAT(entry.shards(), ElementsAre(0));
          text += entry.address() + ";";
        }
      }
    }
    return directories;
  }

  ConnectionId other = connect_peer(Role::gateway);
};

TEST_F(GatewayRegistryTest, SendsEachChangeOnceAndExpiresSilentGateway) {
  EXPECT_THAT(collect_directories(5s, true), ElementsAre("ws://a:1;ws://b:1;"));
  EXPECT_THAT(collect_directories(5s, false), ElementsAre("ws://a:1;"));
}

TEST_F(GatewayRegistryTest, RemovesLeavingGatewayWithoutTimeout) {
  collect_directories(3s, true);
  send_report(other, "ws://b:1", /*is_leaving=*/true);
  EXPECT_THAT(collect_directories(750ms, false), ElementsAre("ws://a:1;"));
}

TEST_F(GatewayRegistryTest, NewLeaderWaitsForEveryReport) {
  change_term();
  EXPECT_THAT(collect_directories(1s, false), ElementsAre());
  EXPECT_THAT(collect_directories(2s, true), ElementsAre("ws://a:1;ws://b:1;"));
}

TEST_F(GatewayRegistryTest, RefusesReportWithoutAddress) {
  send_report(gateway, "");
  expect_refusal(gateway, "needs an address");
}

TEST_F(GatewayRegistryTest, SlowGatewayLeavesTheStatusOnceNoGatewayReports) {
  const auto count_slow_machines = [&] {
    const ConnectionId connection = connect_peer(Role::administrator);
    send_text(connection, "status_request {}");
    return take_replies(connection).back().status().slow_machines_size();
  };
  for (Duration elapsed{}; elapsed < 2s; elapsed += 250ms) {
    for (const ConnectionId connection : {gateway, other}) {
      proto::GatewayReport report;
      report.set_address("name");
      report.set_is_unadvertised(true);
      report.set_delay_us(connection == other ? 70'000 : 2'000);
      proto::ToReplica message;
      message.set_gateway_report(report.SerializeAsString());
      send_message(connection, message);
    }
    advance_time(250ms);
  }
  ASSERT_EQ(count_slow_machines(), 1);

  advance_time(4s);
  EXPECT_EQ(count_slow_machines(), 0);
}

TEST(SlowGatewaysTest, NamesOnlyAGatewayThatIsSlowerThanItsPeers) {
  SlowGateways gateways;
  Instant now{1h};
  const auto report_delays = [&](const std::vector<std::uint32_t>& delays_ms) {
    for (const Instant end_time = now + 4s; now < end_time; now += 250ms) {
      for (std::size_t index = 0; index < delays_ms.size(); ++index) {
        proto::GatewayReport report;
        report.set_address(std::to_string(index));
        report.set_delay_us(1'000 * delays_ms[index]);
        report.set_has_lost_clients(delays_ms[index] > delays_ms[0]);
        gateways.record_report(ConnectionId{index + 1}, report, now);
      }
    }
    proto::Status status;
    gateways.describe_slow_machines(status);
    std::vector<std::string> lines;
    for (const proto::SlowMachine& machine : status.slow_machines())
      lines.push_back(machine.name() + ": " + machine.action());
    return lines;
  };
  EXPECT_THAT(report_delays({60, 70}), ElementsAre());
  EXPECT_THAT(report_delays({2, 70}), ElementsAre("1: clients switched"));
  EXPECT_THAT(report_delays({2, 3}), ElementsAre());
}

}  // namespace
}  // namespace nimbara::shard
