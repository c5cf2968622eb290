#include "gateway/view/worker_queues.h"

#include <gmock/gmock.h>

#include "net/event_loop.h"

namespace nimbara::gateway {
namespace {

TEST(WorkerQueuesTest, VisitsEachSessionOncePerRound) {
  net::EventLoop loop({.worker_count = 4});
  WorkerQueues<int> queues(loop.add_host());
  for (const std::size_t session_count : {0, 3, 1'000, 20}) {
    for (const std::size_t phase_count : {1, 8}) {
      std::vector<int> visit_counts(session_count);
      for (std::size_t index = 0; index < session_count; ++index) {
        queues.add_session(visit_counts[index], 1 + index % phase_count);
      }
      queues.drain_queues([](int& visit_count, std::size_t /*worker*/) { ++visit_count; });
      EXPECT_THAT(visit_counts, testing::Each(1));
    }
  }
}

}  // namespace
}  // namespace nimbara::gateway
