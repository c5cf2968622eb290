#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "tests/support/error_matchers.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

using testing::ElementsAre;

TEST(EventLoopTest, PollsOnceAtTheRequestedInstant) {
  EventLoop loop;
  ScriptedProcess process(loop);
  std::vector<Instant> poll_times;
  process.poll_callback = [&] {
    poll_times.push_back(process.host.get_time());
    process.is_shutdown_requested = poll_times.size() == 2;
    return poll_times.front() + 20ms;
  };
  loop.run();
  ASSERT_EQ(poll_times.size(), 2U);
  EXPECT_GE(poll_times[1], poll_times[0] + 20ms);
}

TEST(EventLoopTest, EarlierInstantReplacesALaterOne) {
  EventLoop loop;
  ScriptedProcess process(loop);
  int poll_count = 0;
  process.poll_callback = [&] {
    if (++poll_count == 1) process.host.request_poll();
    process.is_shutdown_requested = poll_count == 3;
    return process.host.get_time() + (poll_count == 1 ? Duration(24h) : Duration(1ms));
  };
  loop.run();
  EXPECT_EQ(poll_count, 3);
}

TEST(EventLoopTest, PlayerMessageStaysUnreadUntilTheDeferredTime) {
  EventLoop loop({.player_read_interval = 100us});
  ScriptedProcess server(loop, {.listen_address = "ws://:0"});
  ScriptedProcess client(loop);
  ConnectionId connection{};
  Instant read_time;
  client.connect_callback = [&](ConnectionId id) {
    connection = id;
    client.host.send(id, "first");
  };
  server.message_callback = [&](ConnectionId) {
    if (server.messages.size() == 2) {
      EXPECT_GE(server.host.get_time(), read_time);
      return loop.stop();
    }
    read_time = server.host.get_time() + 20ms;
    server.host.defer_player_reads(read_time);
    client.host.send(connection, "second");
  };
  client.dial_process(server);
  loop.run();
}

constexpr int player_count = 256;

TEST(EventLoopTest, AcceptsQueuedConnectionsWithinFewPolls) {
  EventLoop loop;
  ScriptedProcess server(loop, {.listen_address = "ws://:0"});
  ScriptedProcess client(loop);
  int connection_count = 0;
  std::set<int> polled_connection_counts;
  client.connect_callback = [&](ConnectionId) {
    if (++connection_count == player_count) loop.stop();
  };
  client.poll_callback = [&] {
    polled_connection_counts.insert(connection_count);
    return Instant::max();
  };
  for (int index = 0; index < player_count; ++index) client.dial_process(server);
  loop.run();
  EXPECT_LE(polled_connection_counts.size(), 8U);
}

TEST(EventLoopTest, PlayerConnectionsDoNotPostponeThePollOfABusyProcess) {
  EventLoop loop;
  ScriptedProcess server(loop, {.listen_address = "ws://:0"});
  ScriptedProcess client(loop);
  int connection_count = 0;
  client.connect_callback = [&](ConnectionId) { ++connection_count; };
  for (int index = 0; index < player_count; ++index) client.dial_process(server);
  while (connection_count < player_count) loop.run_ready();

  // Like the read of a peer link with a backlog, this handler is ready in each round.
  int round_count = 0;
  const std::function<void()> count_round = [&] {
    ++round_count;
    loop.post(count_round);
  };
  loop.post(count_round);
  loop.run_ready();
  EXPECT_LE(round_count, 8);
}

TEST(EventLoopTest, BackgroundJobsRunInOrderOffTheLoopThread) {
  EventLoop loop;
  ScriptedProcess process(loop);
  const auto loop_thread = std::this_thread::get_id();
  std::vector<int> completed_jobs;
  for (const int job : {0, 1, 2}) {
    process.host.run_in_background(
        WorkQueue::log_writes, [&] { EXPECT_NE(std::this_thread::get_id(), loop_thread); },
        [&, job] {
          EXPECT_EQ(std::this_thread::get_id(), loop_thread);
          completed_jobs.push_back(job);
          process.is_shutdown_requested = job == 2;
        });
  }
  loop.run();
  EXPECT_THAT(completed_jobs, ElementsAre(0, 1, 2));
}

TEST(EventLoopTest, BlockedCheckpointDoesNotDelayLogWrites) {
  EventLoop loop;
  ScriptedProcess process(loop);
  std::promise<void> log_write;
  process.host.run_in_background(
      WorkQueue::checkpoints,
      [&] { EXPECT_EQ(log_write.get_future().wait_for(1min), std::future_status::ready); },
      [&] { loop.stop(); });
  process.host.run_in_background(
      WorkQueue::log_writes, [] {}, [&] { log_write.set_value(); });
  loop.run();
}

TEST(EventLoopTest, FailedBackgroundJobStopsTheLoopAndLaterJobs) {
  EventLoop loop;
  ScriptedProcess process(loop);
  process.host.run_in_background(
      WorkQueue::log_writes, [] { throw std::runtime_error("sync failed"); },
      [] { ADD_FAILURE() << "the failed job completed"; });
  process.host.run_in_background(
      WorkQueue::log_writes, [] { ADD_FAILURE() << "a later job ran"; }, [] {});
  EXPECT_THAT([&] { loop.run(); }, throws_error_containing("sync failed"));
}

TEST(EventLoopTest, TerminationSignalRequestsShutdownOfEveryProcess) {
  EventLoop loop;
  loop.handle_termination_signals();
  ScriptedProcess first(loop);
  ScriptedProcess second(loop);
  ASSERT_EQ(std::raise(SIGTERM), 0);
  loop.run();
  EXPECT_TRUE(first.is_shutdown_requested);
  EXPECT_TRUE(second.is_shutdown_requested);
}

TEST(EventLoopTest, ServerSurvivesWriteToClosedPipe) {
  std::signal(SIGPIPE, SIG_DFL);
  EventLoop loop;
  loop.handle_termination_signals();
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe(descriptors.data()), 0);
  ::close(descriptors[0]);
  EXPECT_EQ(::write(descriptors[1], "x", 1), -1);
  ::close(descriptors[1]);
}

TEST(EventLoopTest, AnotherThreadCanPostAndStop) {
  EventLoop loop;
  bool has_run = false;
  std::jthread thread([&] {
    loop.post([&] { has_run = true; });
    loop.stop();
  });
  loop.run();
  EXPECT_TRUE(has_run);
}

TEST(EventLoopTest, NamesAnAddressThatIsInUse) {
  EventLoop loop;
  const std::string address = loop.add_host({.listen_address = "ws://:0"}).get_listen_address();
  EXPECT_THAT(address, testing::StartsWith("ws://127.0.0.1:"));
  EXPECT_THAT([&] { std::ignore = loop.add_host({.listen_address = address}); },
              throws_error_containing("cannot listen on " + address));
}

}  // namespace
}  // namespace nimbara::net
