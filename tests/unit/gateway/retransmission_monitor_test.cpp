#include "gateway/balancing/retransmission_monitor.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace nimbara::gateway {
namespace {

class RetransmissionMonitorTest : public testing::Test, public SegmentCounter {
 public:
  std::optional<SegmentCounts> read_segment_counts(ConnectionId connection) override {
    ++read_count_;
    const auto entry = clients_.find(connection);
    return entry == clients_.end() ? std::nullopt : std::optional(entry->second.counts);
  }

 protected:
  struct Client {
    std::string account;
    unsigned loss_percent = 0;
    SegmentCounts counts;
  };

  void add_clients(int client_count, unsigned loss_percent, const std::string& account = "") {
    for (int index = 0; index < client_count; ++index) {
      const std::size_t number = clients_.size() + 1;
      clients_[ConnectionId{number}] = {
          account.empty() ? std::to_string(number) : account, loss_percent, {}};
    }
  }

  // Returns the delays at the end of `duration`.
  LossDelays send_frames(Duration duration) {
    LossDelays delays;
    for (int frame_index = 0; frame_index < duration / 50ms; ++frame_index) {
      now_ += 50ms;
      for (auto& [id, client] : clients_) {
        monitor_.offer_connection(client.account, id, now_);
        ++client.counts.sent_count;
        if (random_() % 100 < client.loss_percent) ++client.counts.retransmitted_count;
      }
      if (frame_index % 2 == 1) delays = monitor_.measure_delays(now_);
    }
    return delays;
  }

  std::map<ConnectionId, Client> clients_;
  RetransmissionMonitor monitor_{this};
  std::mt19937 random_{1};
  Instant now_;
  int read_count_ = 0;
};

TEST_F(RetransmissionMonitorTest, DetectsLossAndRecovery) {
  add_clients(500, 5);
  EXPECT_GT(send_frames(1'200ms).minimum, 50ms);
  for (auto& [id, client] : clients_) client.loss_percent = 0;
  EXPECT_EQ(send_frames(2s).maximum, 0ms);
}

TEST_F(RetransmissionMonitorTest, IgnoresMinorityOfLossyLinks) {
  add_clients(35, 50);
  add_clients(65, 0);
  EXPECT_EQ(send_frames(5s).maximum, 0ms);
}

TEST_F(RetransmissionMonitorTest, CountsOneConnectionPerAccount) {
  add_clients(100, 50, "shared");
  EXPECT_EQ(send_frames(5s).maximum, 0ms);
}

TEST_F(RetransmissionMonitorTest, RemovesClosedConnections) {
  add_clients(100, 50);
  EXPECT_EQ(send_frames(1s).minimum, 100ms);
  clients_.clear();
  EXPECT_EQ(send_frames(100ms).maximum, 0ms);
}

TEST_F(RetransmissionMonitorTest, BoundsSystemCallCount) {
  add_clients(5'000, 0);
  send_frames(1s);
  EXPECT_LE(read_count_, 2'200);
}

}  // namespace
}  // namespace nimbara::gateway
