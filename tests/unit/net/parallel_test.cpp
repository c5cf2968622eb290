#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <latch>
#include <numeric>
#include <set>
#include <span>

#include "tests/support/error_matchers.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

using testing::Each;

constexpr std::size_t worker_count = 4;

class ParallelTest : public testing::Test {
 protected:
  EventLoop loop_{{.worker_count = worker_count, .player_read_interval = 1ms}};
  ScriptedProcess server_{loop_, {.listen_address = "ws://:0"}};
};

TEST_F(ParallelTest, RunsEachTaskOnceAndNeverSharesAWorkerIndex) {
  ASSERT_EQ(server_.host.get_worker_count(), worker_count);
  for (std::size_t task_count = 0; task_count < 500; ++task_count) {
    std::vector<int> call_counts(task_count);
    std::array<std::atomic<bool>, worker_count> is_busy{};
    server_.host.run_parallel(task_count, [&](std::size_t task_index, std::size_t worker_index) {
      EXPECT_FALSE(is_busy.at(worker_index).exchange(true));
      ++call_counts.at(task_index);
      is_busy.at(worker_index) = false;
    });
    ASSERT_THAT(call_counts, Each(1));
  }
}

TEST_F(ParallelTest, RethrowsAnExceptionOfAnotherThreadAndStaysUsable) {
  std::latch all_started(worker_count);
  const ParallelTask task = [&](std::size_t /*task_index*/, std::size_t worker_index) {
    all_started.arrive_and_wait();
    if (worker_index == 2) throw std::runtime_error("worker 2 failed");
  };
  EXPECT_THAT([&] { server_.host.run_parallel(worker_count, task); },
              throws_error_containing("worker 2 failed"));
  std::atomic<int> call_count = 0;
  server_.host.run_parallel(10, [&](std::size_t, std::size_t) { ++call_count; });
  EXPECT_EQ(call_count, 10);
}

// The second message of each task is followed by more than the sockets accept.
TEST_F(ParallelTest, TasksWriteAtOnceAndQueueTheExcessInOrder) {
  constexpr std::size_t client_count = 8;
  std::vector<std::string> expected_messages{"before", "first"};
  for (int index = 0; index < 200; ++index) expected_messages.emplace_back(60'000, index);
  std::vector<ConnectionId> connections;
  server_.connect_callback = [&](ConnectionId id) {
    connections.push_back(id);
    server_.host.send(id, expected_messages[0]);
    if (connections.size() < client_count) return;
    server_.host.run_parallel(client_count, [&](std::size_t task_index, std::size_t) {
      const ConnectionId connection = connections[task_index];
      server_.host.send(connection, expected_messages[1]);
      EXPECT_EQ(server_.host.get_queued_byte_count(connection), 0U);
      for (const auto& message : std::span(expected_messages).subspan(2)) {
        server_.host.send(connection, message);
      }
      EXPECT_GT(server_.host.get_queued_byte_count(connection), 0U);
    });
  };
  std::deque<ScriptedProcess> clients;
  std::size_t received_count = 0;
  while (clients.size() < client_count) {
    ScriptedProcess& client = clients.emplace_back(loop_);
    client.message_callback = [&](ConnectionId) {
      if (++received_count == client_count * expected_messages.size()) loop_.stop();
    };
    client.disconnect_callback = [&] { loop_.stop(); };
    client.dial_process(server_);
  }
  loop_.run();
  for (const ScriptedProcess& client : clients) EXPECT_TRUE(client.messages == expected_messages);
}

TEST_F(ParallelTest, DefaultImplementationVariesTheOrderAndTheWorkerIndex) {
  std::vector<std::size_t> task_indexes;
  std::set<std::size_t> worker_indexes;
  server_.host.Environment::run_parallel(200,
                                         [&](std::size_t task_index, std::size_t worker_index) {
                                           task_indexes.push_back(task_index);
                                           worker_indexes.insert(worker_index);
                                         });
  EXPECT_THAT(worker_indexes, testing::ElementsAre(0, 1, 2, 3));
  std::vector<std::size_t> expected_indexes(200);
  std::iota(expected_indexes.begin(), expected_indexes.end(), std::size_t{0});
  EXPECT_NE(task_indexes, expected_indexes);
  std::ranges::sort(task_indexes);
  EXPECT_EQ(task_indexes, expected_indexes);
}

}  // namespace
}  // namespace nimbara::net
