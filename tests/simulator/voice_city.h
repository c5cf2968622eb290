// A city with voice servers, in which every frame that a player sends or hears is recorded.
#pragma once

#include "tests/simulator/scripted_city.h"
#include "voice/server/voice_server.h"
#include "voice_client.h"

namespace nimbara {

// A player's voice connection, on a host of its own. It stays connected after a logout.
class SimulatedTalker final : public Process, private VoiceObserver {
 public:
  struct HeardFrame {
    Instant time;
    Duration latency{};
    proto::VoiceFrame frame;
  };

  SimulatedTalker(Environment& environment, VoiceClientOptions options)
      : environment_(environment), client(environment, std::move(options), *this) {}

  void handle_connect(ConnectionId id, const PeerIdentity& peer) override {
    client.handle_connect(id, peer);
  }
  void handle_message(ConnectionId id, std::string_view bytes) override {
    client.handle_message(id, bytes);
  }
  void handle_disconnect(ConnectionId id) override { client.handle_disconnect(id); }
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  void handle_voice_frame(const proto::VoiceFrame& frame) override;

  Environment& environment_;
  Instant frame_time_;

 public:
  VoiceClient client;
  std::optional<proto::Speech> speech;  // While present, it is sent every 20 ms, with new audio.
  std::map<ObjectId, std::vector<HeardFrame>> heard_frames;  // By speaker.
};

class VoiceCity : public ScriptedCity {
 public:
  // The talker of the nth character starts at the voice server n modulo server_count.
  VoiceCity(std::uint64_t seed, const proto::CreateWorld& world,
            const std::vector<ObjectId>& characters, std::size_t server_count,
            const CityOptions& options = {.node_count = 2});

  SimulatedHost& add_talker(const VoiceClientOptions& options);
  [[nodiscard]] const Player& get_player(ObjectId character) const;
  [[nodiscard]] SimulatedHost& get_talker_host(ObjectId character) {
    return *talker_hosts_.at(character);
  }
  [[nodiscard]] SimulatedTalker& get_talker(ObjectId character) {
    return *get_talker_host(character).get_process<SimulatedTalker>();
  }
  [[nodiscard]] Instant get_time() { return cluster.get_scheduler().get_time(); }
  void start_speech(ObjectId character, proto::VoiceMode mode = proto::VOICE_MODE_TALK,
                    const std::string& radio_channel = "");
  // `text` is the type of a StaffCommand. The last player issues it; returns once it is saved.
  void run_staff_command(ObjectId target, const std::string& text);

  // Waits for the stated lag, and then for a second. Returns those who have heard `speaker` in that
  // second, and fails the test if one of them has missed a frame.
  [[nodiscard]] std::vector<ObjectId> measure_listeners(ObjectId speaker);
  // Returns the longest time from start_time until now in which `listener` got no frame.
  [[nodiscard]] Duration get_longest_gap(ObjectId listener, ObjectId speaker, Instant start_time);

  std::vector<SimulatedHost*> servers;

 private:
  std::map<ObjectId, SimulatedHost*> talker_hosts_;
};

inline constexpr Duration stated_voice_lag = 500ms;

}  // namespace nimbara
