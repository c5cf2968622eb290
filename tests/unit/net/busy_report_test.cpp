#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "core/busy_reporter.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

// The server has its own loop and thread, so it reads while the client is in a call.
class BusyReportTest : public testing::Test {
 protected:
  BusyReportTest() { generate_credentials(directory_.get_path()); }

  // Runs `call` in the client's handle_connect.
  void run_client_call(const std::function<void(Host&, ConnectionId)>& call) {
    EventLoop server_loop;
    ScriptedProcess server(server_loop,
                           {.credentials = load_role(Role::replica), .listen_address = ":0"});
    server.message_callback = [&](ConnectionId) { ++message_count_; };
    EventLoop client_loop;
    ScriptedProcess client(client_loop, {.credentials = load_role(Role::simulation)});
    client.connect_callback = [&](ConnectionId connection) {
      call(client.host, connection);
      client_loop.stop();
    };
    client.dial_process(server);
    const std::jthread server_thread([&] { server_loop.run(); });
    client_loop.run();
    server_loop.stop();
  }

  static std::string record_wait(Duration cpu_wait) {
    total_wait_us += to_microseconds(cpu_wait);
    return "busy";
  }

  static void schedule_report(Host& host, ConnectionId connection, Duration delay = {}) {
    dynamic_cast<BusyReporter&>(host).schedule_busy_report(
        {connection},
        {.make_message = record_wait, .start_time = host.get_time() + delay, .interval = 5ms});
  }

  // Returns whether the server has received `expected_count` messages.
  [[nodiscard]] bool spin_until_received(int expected_count) const {
    const Instant deadline = Instant::clock::now() + 30s;
    while (message_count_ < expected_count && Instant::clock::now() < deadline) {
    }
    return message_count_ >= expected_count;
  }

  [[nodiscard]] Credentials load_role(Role role) const {
    return load_credentials(get_role_directory(directory_.get_path(), role), role);
  }

  static inline std::atomic<std::int64_t> total_wait_us = 0;
  TemporaryDirectory directory_;
  std::atomic<int> message_count_ = 0;
};

TEST_F(BusyReportTest, IsSentDuringALongCall) {
  run_client_call([&](Host& host, ConnectionId connection) {
    schedule_report(host, connection, 1h);
    schedule_report(host, connection);
    EXPECT_TRUE(spin_until_received(5));
  });
}

TEST_F(BusyReportTest, CompletesAWriteThatWaitsForTheBusyThread) {
  run_client_call([&](Host& host, ConnectionId connection) {
    host.send(connection, std::string(std::size_t{8} << 20U, 'x'));
    host.flush_messages();
    schedule_report(host, connection);
    EXPECT_TRUE(spin_until_received(2));
  });
}

TEST_F(BusyReportTest, HasTheTimeInWhichTheThreadDidNotRun) {
  run_client_call([&](Host& host, ConnectionId connection) {
    total_wait_us = 0;
    const Instant start_time = host.get_time();
    schedule_report(host, connection);
    ASSERT_TRUE(spin_until_received(1));
    std::this_thread::sleep_for(200ms);
    host.consume_cpu(100ms);
    ASSERT_TRUE(spin_until_received(message_count_ + 2));
    const Duration total_wait = 1us * total_wait_us.load();
    EXPECT_GT(total_wait, 190ms);
    EXPECT_LT(total_wait, host.get_time() - start_time - 90ms);
  });
}

TEST_F(BusyReportTest, StopsWhileTheThreadIsBlocked) {
  run_client_call([&](Host& host, ConnectionId connection) {
    schedule_report(host, connection);
    std::this_thread::sleep_for(500ms);
    EXPECT_LT(message_count_, 20);  // The test has 100 intervals.
  });
}

}  // namespace
}  // namespace nimbara::net
