#include "gateway/connection/player_channel.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace nimbara::gateway {
namespace {

// The gateway offers 100 kB/s, and the client reads at a limited rate.
class PlayerChannelTest : public testing::Test {
 protected:
  // Returns the bytes that are unread at the end.
  std::uint64_t run_transfer(std::uint64_t read_bytes_per_s, Duration duration) {
    proto::FromGateway message;
    message.mutable_fragment()->mutable_part()->resize(5'000);
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      if (!channel_.is_congested()) {
        channel_.send_message(message);
        sent_byte_count_ += message.ByteSizeLong();
      }
      read_byte_count_ = std::min(sent_byte_count_, read_byte_count_ + read_bytes_per_s / 20);
      channel_.record_receipt(read_byte_count_, now_);
    }
    return sent_byte_count_ - read_byte_count_;
  }

 private:
  SimulatedCluster cluster_{1};
  SimulatedHost& host_ = cluster_.add_host("gateway:1", Role::gateway);
  PlayerChannel channel_{host_, ConnectionId{1}, 65'536};
  Instant now_ = host_.get_time();
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t read_byte_count_ = 0;
};

TEST_F(PlayerChannelTest, QueuesAboutOneSecondForSlowClientAndRecovers) {
  EXPECT_LT(run_transfer(20'000, 10s), 26'000U);
  EXPECT_EQ(run_transfer(1'000'000, 4s), 0U);
  EXPECT_GT(run_transfer(0, 700ms), 65'536U);
}

TEST_F(PlayerChannelTest, QueuesLessThanTheAcknowledgementIntervalForVerySlowClient) {
  EXPECT_LT(run_transfer(2'000, 40s), 12'000U);
  EXPECT_EQ(run_transfer(1'000'000, 5s), 0U);
  EXPECT_GT(run_transfer(0, 700ms), 65'536U);
}

}  // namespace
}  // namespace nimbara::gateway
