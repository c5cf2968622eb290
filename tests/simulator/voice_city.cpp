#include "tests/simulator/voice_city.h"

#include "protocol/codec/voice_limits.h"

namespace nimbara {
namespace {

// A simulated host accepts players and other voice servers at one address.
class SingleHostVoiceServer final : public Process {
 public:
  SingleHostVoiceServer(Environment& environment, VoiceServerOptions options)
      : dialler_(environment), server_(dialler_, environment, std::move(options)) {}

  void handle_connect(ConnectionId id, const PeerIdentity& peer) override {
    if (peer.role != Role::player && !dialler_.dialled_ids.contains(id)) peer_ids_.insert(id);
    select_process(id).handle_connect(id, peer);
  }
  void handle_message(ConnectionId id, std::string_view bytes) override {
    select_process(id).handle_message(id, bytes);
  }
  void handle_disconnect(ConnectionId id) override { select_process(id).handle_disconnect(id); }
  [[nodiscard]] Instant poll() override { return server_.poll(); }
  void request_shutdown() override { server_.request_shutdown(); }
  [[nodiscard]] bool is_finished() const override { return server_.is_finished(); }

 private:
  struct DialRecorder final : Environment {
    explicit DialRecorder(Environment& environment) : host(environment) {}
    Instant get_time() override { return host.get_time(); }
    WallTime get_wall_time() override { return host.get_wall_time(); }
    std::uint64_t draw_random_number() override { return host.draw_random_number(); }
    ConnectionId dial(const std::string& address) override {
      return *dialled_ids.insert(host.dial(address)).first;
    }
    void send(ConnectionId id, std::string message) override { host.send(id, std::move(message)); }
    void close(ConnectionId id) override { host.close(id); }
    std::size_t get_queued_byte_count(ConnectionId id) override {
      return host.get_queued_byte_count(id);
    }
    void run_in_background(WorkQueue queue, std::function<void()> work,
                           std::function<void()> completion) override {
      host.run_in_background(queue, std::move(work), std::move(completion));
    }
    void consume_cpu(Duration duration) override { host.consume_cpu(duration); }

    Environment& host;
    std::set<ConnectionId> dialled_ids;
  };

  Process& select_process(ConnectionId id) {
    return peer_ids_.contains(id) ? server_.get_peer_process() : server_;
  }

  DialRecorder dialler_;
  VoiceServer server_;
  std::set<ConnectionId> peer_ids_;
};

std::string make_test_audio(std::uint32_t sequence) { return fmt::format("{:060}", sequence); }

}  // namespace

// The sequence is the send time, on the clock that all hosts share.
Instant SimulatedTalker::poll() {
  const Instant now = environment_.get_time();
  if (now >= frame_time_) {
    const auto sequence = static_cast<std::uint32_t>(now.time_since_epoch() / voice_frame_duration);
    frame_time_ = Instant{voice_frame_duration * (sequence + 1)};
    if (speech) {
      speech->set_sequence(sequence);
      speech->set_opus(make_test_audio(sequence));
      client.send_frame(*speech);
    }
  }
  return std::min(client.poll(), frame_time_);
}

void SimulatedTalker::handle_voice_frame(const proto::VoiceFrame& frame) {
  EXPECT_EQ(frame.opus(), make_test_audio(frame.sequence()));
  const Instant now = environment_.get_time();
  heard_frames[ObjectId{frame.speaker()}].push_back(
      {now, now - Instant{voice_frame_duration * frame.sequence()}, frame});
}

VoiceCity::VoiceCity(std::uint64_t seed, const proto::CreateWorld& world,
                     const std::vector<ObjectId>& characters, std::size_t server_count,
                     const CityOptions& options)
    : ScriptedCity(seed, world, characters, options) {
  std::vector<std::string> replica_addresses;
  for (const Replica& replica : replicas) {
    if (replica.shard == ShardId{}) replica_addresses.push_back(replica.options.address);
  }
  while (servers.size() < server_count) {
    const std::string address = fmt::format("voice-{}:1", servers.size());
    servers.push_back(&cluster.add_host(address, Role::voice));
    servers.back()->start([=](Environment& environment) {
      return std::make_unique<SingleHostVoiceServer>(
          environment, VoiceServerOptions{replica_addresses, "ws://" + address, address});
    });
  }
  for (const Player& player : players) {
    const std::string address =
        "ws://" + servers[talker_hosts_.size() % server_count]->get_address();
    talker_hosts_[player.character] = &add_talker(
        {{address}, player.character, player.get_process().get_client().get_login_nonce()});
  }
  wait_until("the voice connections", [&] {
    return std::ranges::all_of(characters, [&](ObjectId character) {
      return std::cmp_equal(get_talker(character).client.get_state().server_addresses_size(),
                            server_count);
    });
  });
  cluster.run_for(1s);
}

SimulatedHost& VoiceCity::add_talker(const VoiceClientOptions& options) {
  SimulatedHost& host = cluster.add_host(
      fmt::format("talker-{}", cluster.get_scheduler().draw_number()), Role::player);
  host.start([options](Environment& environment) {
    return std::make_unique<SimulatedTalker>(environment, options);
  });
  return host;
}

const SimulatedCity::Player& VoiceCity::get_player(ObjectId character) const {
  return *std::ranges::find(players, character, &Player::character);
}

void VoiceCity::start_speech(ObjectId character, proto::VoiceMode mode,
                             const std::string& radio_channel) {
  proto::Speech& speech = get_talker(character).speech.emplace();
  speech.set_mode(mode);
  speech.set_radio_channel(radio_channel);
}

void VoiceCity::run_staff_command(ObjectId target, const std::string& text) {
  const auto get_data = [&] {
    for (const ShardId shard : list_shards()) {
      if (const Object* object = get_leader_state(shard).get_store().find(target))
        return object->data->controller_state();
    }
    return std::string();
  };
  const std::string former_state = get_data();
  send_action(
      players.back(),
      make_action(target, fmt::format("staff {{ staff_name: 'sam' reason: 'test' {} }}", text)));
  wait_until("the effect of " + text, [&] { return get_data() != former_state; });
}

std::vector<ObjectId> VoiceCity::measure_listeners(ObjectId speaker) {
  cluster.run_for(stated_voice_lag);
  const Instant start_time = get_time();
  cluster.run_for(1s);
  std::vector<ObjectId> listeners;
  for (const auto& [listener, host] : talker_hosts_) {
    std::vector<std::uint32_t> sequences;
    for (const auto& heard : get_talker(listener).heard_frames[speaker]) {
      if (heard.time >= start_time) sequences.push_back(heard.frame.sequence());
    }
    if (sequences.empty()) continue;
    listeners.push_back(listener);
    EXPECT_GE(sequences.size(), 48U) << "listener " << to_number(listener);
    EXPECT_EQ(std::ranges::adjacent_find(sequences,
                                         [](auto left, auto right) { return right != left + 1; }),
              sequences.end())
        << "listener " << to_number(listener);
  }
  return listeners;
}

Duration VoiceCity::get_longest_gap(ObjectId listener, ObjectId speaker, Instant start_time) {
  Duration gap{};
  Instant previous_time = start_time;
  for (const auto& heard : get_talker(listener).heard_frames[speaker]) {
    if (heard.time >= start_time)
      gap = std::max(gap, heard.time - std::exchange(previous_time, heard.time));
  }
  return std::max(gap, get_time() - previous_time);
}

}  // namespace nimbara
