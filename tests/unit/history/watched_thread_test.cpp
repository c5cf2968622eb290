#include "operations/backup/watched_thread.h"

#include <thread>

#include "tests/support/error_matchers.h"

namespace nimbara::backup {
namespace {

TEST(WatchedThreadTest, AbandonsAHungTaskAndRunsNoOtherUntilItReturns) {
  WatchedThread thread("the file", 100ms);
  std::promise<void> release;
  const auto hang = [signal = release.get_future().share()](Heartbeat& heartbeat) {
    signal.wait();
    heartbeat.report_progress();
    return 1;
  };
  const auto is_timeout = throws_error_containing("a read of the file has not returned");

  EXPECT_THAT([&] { thread.run_task(hang); }, is_timeout);
  EXPECT_THAT([&] { thread.start_task([](Heartbeat&) {}); }, is_timeout);

  release.set_value();
  EXPECT_THAT([&] { std::ignore = thread.wait_for_task(1h); },
              throws_error_containing("abandoned"));
  thread.start_task([](Heartbeat&) {});
  EXPECT_TRUE(thread.wait_for_task(1h));
}

TEST(WatchedThreadTest, WaitsWhileTheTimeoutIsSuspended) {
  WatchedThread thread("the file", {});
  std::promise<void> suspension;
  thread.start_task([&](Heartbeat& heartbeat) {
    heartbeat.suspend_timeout();
    suspension.set_value();
    std::this_thread::sleep_for(50ms);
  });
  suspension.get_future().wait();

  EXPECT_NO_THROW(while (!thread.wait_for_task(1ms)){});
}

}  // namespace
}  // namespace nimbara::backup
