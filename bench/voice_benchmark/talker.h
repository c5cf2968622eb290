// One player's voice connection, which records and checks every frame that it gets.
#pragma once

#include <atomic>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "voice_client.h"

namespace nimbara::bench {

inline constexpr std::size_t latency_bucket_count = 2'000;  // Of 1 ms each; the last is open.

// Only the frames that were due to be sent within it count. Any thread reads it.
struct MeasuredPeriod {
  std::atomic<Instant> start_time = Instant::max();
  std::atomic<Instant> end_time = Instant::max();
};

class Talker final : public Process, private VoiceObserver {
 public:
  struct Stream {
    std::uint64_t frame_count = 0;
    std::uint32_t sequence = 0;
    Instant receive_time;
    Duration longest_gap{};
  };

  Talker(Environment& environment, VoiceClientOptions options, bool is_speaker,
         const MeasuredPeriod& period);

  void handle_connect(ConnectionId id, const PeerIdentity& peer) override {
    client_.handle_connect(id, peer);
  }
  void handle_message(ConnectionId id, std::string_view bytes) override {
    receive_time_ = environment_.get_time();
    client_.handle_message(id, bytes);
  }
  void handle_disconnect(ConnectionId id) override { client_.handle_disconnect(id); }
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override { client_.request_shutdown(); }
  [[nodiscard]] bool is_finished() const override { return client_.is_finished(); }

  std::atomic<bool> is_connected = false;
  // Other threads read these only after the talker's loop has ended.
  HashMap<ObjectId, Stream> streams;  // By speaker.
  std::vector<std::uint32_t> latency_counts = std::vector<std::uint32_t>(latency_bucket_count);
  std::uint64_t invalid_frame_count = 0;  // Those with other audio, repeated, or out of order.
  std::uint64_t disconnect_count = 0;

 private:
  void handle_voice_frame(const proto::VoiceFrame& frame) override;
  void handle_voice_state() override;

  Environment& environment_;
  ObjectId character_;
  const MeasuredPeriod& period_;
  VoiceClient client_;
  Instant frame_time_;  // When the next frame is due.
  Instant receive_time_;
};

}  // namespace nimbara::bench
