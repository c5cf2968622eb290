#include "tools/bots/degraded_link.h"

#include <gmock/gmock.h>

#include "tests/system/bench/test_scenario.h"
#include "tests/unit/net/scripted_process.h"
#include "tools/bots/impaired_network.h"
#include "tools/harness/tcp_proxy.h"

namespace nimbara::bench {
namespace {

constexpr int draw_count = 20'000;

double measure_delayed_fraction(DegradedLink& link, std::size_t byte_count, Duration min_delay) {
  int delayed_count = 0;
  for (int count = 0; count < draw_count; ++count) {
    delayed_count += link.draw_delay(byte_count) >= min_delay ? 1 : 0;
  }
  return static_cast<double>(delayed_count) / draw_count;
}

TEST(DegradedLinkTest, AddsDelayAndJitterOfEachActiveFault) {
  DegradedLink link({1, "link"});
  const Fault delay{.delay_ms = 50};
  const Fault jitter{.jitter_ms = 20};
  link.add_fault(delay);
  link.add_fault(jitter);
  EXPECT_EQ(measure_delayed_fraction(link, 100, 50ms), 1);
  EXPECT_NEAR(measure_delayed_fraction(link, 100, 65ms), 0.25, 0.02);
  link.remove_fault(delay);
  EXPECT_EQ(measure_delayed_fraction(link, 100, 20ms), 0);
  link.remove_fault(jitter);
  EXPECT_EQ(link.draw_delay(100), Duration{});
}

TEST(DegradedLinkTest, LosesEachPacketOfAWriteIndependently) {
  DegradedLink link({1, "link"});
  const Fault loss{.loss_percent = 5};
  link.add_fault(loss);
  EXPECT_NEAR(measure_delayed_fraction(link, 100, 1us), 0.05, 0.01);
  EXPECT_NEAR(measure_delayed_fraction(link, 14'000, 1us), 1 - std::pow(0.95, 10), 0.02);
  EXPECT_NEAR(measure_delayed_fraction(link, 14'000, 50ms), 0.05, 0.01);
}

TEST(DegradedLinkTest, DelaysOnlyTheFaultedGatewaysConnectionAndKeepsItsOrder) {
  const Workload workload(make_scenario(""));
  ClientLinksByAddress links;
  DegradedLink& downlink = links.try_emplace("slow", 1, 0).first->second.downlink;
  links.try_emplace("healthy", 1, 1);
  net::EventLoop loop;  // Never runs, and both addresses are malformed: no socket opens.
  ImpairedNetwork network(loop.add_host(), workload, {}, {1, "network"}, &links);
  const ConnectionId slow_connection = network.dial("slow");
  const ConnectionId healthy_connection = network.dial("healthy");
  const auto get_due_time = [&](ConnectionId connection, Duration arrival_time) {
    return network.queue_incoming({.connection = connection, .stamp = {Instant{arrival_time}}})
        .time_since_epoch();
  };
  const Fault fault{.delay_ms = 500};
  downlink.add_fault(fault);
  EXPECT_EQ(get_due_time(slow_connection, 1ms), 501ms);
  EXPECT_EQ(get_due_time(healthy_connection, 2ms), 2ms);
  downlink.remove_fault(fault);
  EXPECT_EQ(get_due_time(slow_connection, 3ms), 501ms);
  EXPECT_EQ(get_due_time(slow_connection, 600ms), 600ms);
}

// Each message is sent when the proxy has read the previous one, which is then still in transit.
TEST(TcpProxyTest, KeepsOrderOfDelayedChunksAndOfTheClose) {
  constexpr Duration first_delay = 100ms;
  net::EventLoop loop;
  net::ScriptedProcess server(loop, {.listen_address = "ws://127.0.0.1:0"});
  net::ScriptedProcess client(loop);
  ConnectionId connection{};
  Instant send_time;
  TcpProxy proxy;
  const auto draw_delay = [&, chunk_count = 0](std::size_t /*byte_count*/) mutable -> Duration {
    if (++chunk_count != 2) return {};  // The first chunk is the handshake.
    loop.post([&] {
      client.host.send(connection, "second");
      client.host.close(connection);
    });
    return first_delay;
  };
  connection = client.host.dial(
      proxy.add_route({server.host.get_listen_address(), {.draw_delay = draw_delay}}));
  client.connect_callback = [&](ConnectionId /*connection*/) {
    send_time = Instant::clock::now();
    client.host.send(connection, "first");
  };
  server.message_callback = [&](ConnectionId /*connection*/) {
    EXPECT_GE(Instant::clock::now() - send_time, first_delay);
  };
  server.disconnect_callback = [&] { loop.stop(); };
  loop.run();
  EXPECT_THAT(server.messages, testing::ElementsAre("first", "second"));
}

}  // namespace
}  // namespace nimbara::bench
