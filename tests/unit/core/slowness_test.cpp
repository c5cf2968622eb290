#include <gtest/gtest.h>

#include "core/backoff.h"
#include "core/lateness_monitor.h"
#include "core/slowness_detector.h"
#include "simulator/simulated_cluster.h"

namespace nimbara {
namespace {

constexpr Instant start_time{1h};

TEST(DelayWindowTest, IgnoresOnePauseButNotRecurringStalls) {
  DelayWindow window;
  EXPECT_EQ(window.get_tail(start_time), std::nullopt);
  for (Duration time{}; time < 1600ms; time += 20ms) window.add_sample(start_time + time, 1ms);
  const Instant now = start_time + 1580ms;
  window.add_sample(start_time + 90ms, 5s);
  window.add_sample(start_time + 110ms, 5s);
  EXPECT_EQ(window.get_tail(now), 1ms);
  window.add_sample(start_time + 700ms, 141ms);
  EXPECT_EQ(window.get_tail(now), 11ms);
  EXPECT_EQ(window.get_tail(now + 200ms), 1ms);
  EXPECT_EQ(window.get_tail(now + 1600ms), std::nullopt);
}

class SlownessDetectorTest : public testing::Test {
 protected:
  // Returns is_slow after `duration`.
  bool compare_delays_for(Duration duration, Duration delay, Duration peer_delay) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      detector_.compare_delays(now_, delay, peer_delay);
    }
    return detector_.is_slow();
  }

  Instant now_ = start_time;
  SlownessDetector detector_;
};

TEST_F(SlownessDetectorTest, SmallerExcessTakesLonger) {
  EXPECT_FALSE(compare_delays_for(1h, 150ms, 100ms));
  EXPECT_FALSE(compare_delays_for(2s, 156ms, 100ms));
  EXPECT_TRUE(compare_delays_for(500ms, 156ms, 100ms));
}

TEST_F(SlownessDetectorTest, ShortEpisodesDoNotAccumulate) {
  for (int episode_index = 0; episode_index < 20; ++episode_index) {
    EXPECT_FALSE(compare_delays_for(500ms, 10s, 2ms));
    EXPECT_FALSE(compare_delays_for(1s, 2ms, 2ms));
  }
}

TEST_F(SlownessDetectorTest, RecoversOnlyWellBelowTheThreshold) {
  EXPECT_TRUE(compare_delays_for(800ms, 50ms, 2ms));
  EXPECT_TRUE(detector_.should_move_work());
  EXPECT_TRUE(compare_delays_for(1min, 6ms, 2ms));
  EXPECT_FALSE(detector_.should_move_work());
  EXPECT_TRUE(compare_delays_for(1900ms, 3ms, 2ms));
  EXPECT_FALSE(compare_delays_for(100ms, 3ms, 2ms));
}

TEST(BackoffTest, GrowsWhileTheActionRecursAndDecaysAfterwards) {
  Backoff backoff(2s, 1min, 20s);
  Instant now = start_time;
  for (const Duration expected_hold : {2s, 6s, 18s, 54s, 60s}) {
    EXPECT_FALSE(backoff.is_holding(now));
    EXPECT_EQ(backoff.get_next_hold(now), expected_hold);
    backoff.start_hold(now, expected_hold);
    now += expected_hold;
    EXPECT_TRUE(backoff.is_holding(now - 1ms));
  }
  EXPECT_EQ(backoff.get_next_hold(now + 40s), 45s);
  EXPECT_EQ(backoff.get_next_hold(now + 3min), 2s);
}

// Uses `work_duration` of CPU time in each poll.
class BusyProcess final : public Process {
 public:
  BusyProcess(Environment& environment, Duration work_duration)
      : monitor(environment), environment_(environment), work_duration_(work_duration) {}

  void handle_connect(ConnectionId, const PeerIdentity&) override {}
  void handle_message(ConnectionId, std::string_view) override {}
  void handle_disconnect(ConnectionId) override {}
  Instant poll() override {
    const Instant deadline = monitor.poll();
    environment_.consume_cpu(work_duration_);
    return deadline;
  }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  LatenessMonitor monitor;

 private:
  Environment& environment_;
  Duration work_duration_;
};

Duration measure_lateness(Duration work_duration, double cpu_share) {
  SimulatedCluster cluster(1);
  SimulatedHost& host = cluster.add_host("host", Role::simulation);
  host.cpu_share = cpu_share;
  host.start([&](Environment& environment) {
    return std::make_unique<BusyProcess>(environment, work_duration);
  });
  cluster.run_for(3s);
  return host.get_process<BusyProcess>()->monitor.get_lateness();
}

TEST(LatenessMonitorTest, CountsStealButNotOwnWork) {
  EXPECT_EQ(measure_lateness(60ms, 1), 0ms);
  EXPECT_GT(measure_lateness(0ms, 0.25), 15ms);
  EXPECT_GT(measure_lateness(10ms, 0.25), 15ms);
}

}  // namespace
}  // namespace nimbara
