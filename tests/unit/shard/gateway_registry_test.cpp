#include "protocol/placement.pb.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;

class GatewayRegistryTest : public ShardTest {
 protected:
  void send_report(ConnectionId connection, const std::string& address, bool is_leaving = false) {
    proto::PlacementReport report;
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
        proto::PlacementDirective directive;
        if (!directive.ParseFromString(reply.gateway_directory()) || !directive.has_table())
          continue;
        std::string& text = directories.emplace_back();
        for (const auto& entry : directive.table().gateways()) text += entry.address() + ";";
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
      proto::PlacementReport report;
      report.set_address("name");
      report.set_is_unadvertised(true);
      report.set_min_delay_us(connection == other ? 70'000 : 2'000);
      report.set_max_delay_us(report.min_delay_us());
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

}  // namespace
}  // namespace nimbara::shard
