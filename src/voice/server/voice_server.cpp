#include "voice/server/voice_server.h"

#include <fmt/core.h>

#include "protocol/codec/voice_limits.h"
#include "voice/server/player_link.h"
#include "voice/server/relay.h"

namespace nimbara {

using voice::PlayerLink;

class VoiceServer::Implementation {
 public:
  Implementation(Environment& environment, Environment& peer_environment,
                 VoiceServerOptions options)
      : environment_(environment),
        roster_(environment, options.replica_addresses),
        sender_(environment, options.peer_address),
        receiver_(peer_environment, roster_,
                  [this](ObjectId speaker, const proto::Speech& speech, bool is_stale) {
                    // Without a link, no round would take the frame.
                    if (!links_.empty()) add_frame(speaker, speech, is_stale);
                  }) {
    report_.set_address(std::move(options.address));
    report_.set_peer_address(std::move(options.peer_address));
  }

  [[nodiscard]] Process& get_peer_process() { return receiver_; }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    if (peer.role == Role::player) {
      links_.emplace(connection, std::make_unique<PlayerLink>(environment_, connection));
      return;
    }
    roster_.handle_connect(connection, peer);
    sender_.handle_connect(connection, peer);
  }

  void handle_message(ConnectionId connection, std::string_view bytes) {
    const auto entry = links_.find(connection);
    if (entry == links_.end()) return roster_.handle_message(connection, bytes);
    PlayerLink& link = *entry->second;
    const auto [speech, is_stale] = link.handle_message(bytes, buffer_, environment_.get_time());
    if (speech != nullptr && add_frame(link.get_character(), *speech, is_stale))
      sender_.add_frame(link.get_character(), *speech);
  }

  void handle_disconnect(ConnectionId connection) {
    if (links_.contains(connection)) return remove_link(connection);
    roster_.handle_disconnect(connection);
    sender_.handle_disconnect(connection);
  }

  [[nodiscard]] Instant poll() {
    report_.set_player_count(static_cast<std::uint32_t>(player_connections_.size()));
    report_.set_speaker_count(static_cast<std::uint32_t>(get_speaker_count()));
    const Instant roster_deadline = roster_.poll(report_, !links_.empty());
    const Instant deadline = std::min(roster_deadline, sender_.poll(roster_.get_servers()));
    if (links_.empty()) return deadline;
    if (const Instant now = environment_.get_time(); now >= round_time_) {
      environment_.flush_messages();  // The relayed frames don't wait for this round.
      run_round(now);
      round_time_ += voice_frame_duration * (1 + (now - round_time_) / voice_frame_duration);
    }
    return std::min(deadline, round_time_);
  }

  [[nodiscard]] HealthReport report_health() const {
    HealthReport report;
    if (const std::optional<ShardId> shard = roster_.find_silent_shard())
      report.unready_reason =
          fmt::format("the leader of shard {} does not answer", to_number(*shard));
    report.add_metric("voice_players", "Admitted connections", player_connections_.size());
    report.add_metric("voice_congested_players", "Players whose audio the latest round dropped",
                      links_.empty() ? 0 : congested_count_);
    report.add_metric("voice_speakers", "In the whole city", get_speaker_count());
    report.add_metric("voice_peers", "Other voice servers that get this one's frames",
                      sender_.count_established_links());
    report.add_metric("voice_roster_age_seconds", "Of the positions and mutes of the oldest shard",
                      to_seconds(roster_.get_roster().get_age(environment_.get_time())));
    report.add_metric("voice_rounds_total", "50 per second, unless idle or overloaded",
                      round_count_);
    report.add_metric("voice_accepted_frames_total", "From players and other voice servers",
                      accepted_frame_count_);
    report.add_metric("voice_stale_frames_total", "Dropped because they arrived late",
                      stale_frame_count_);
    report.add_metric("voice_limited_frames_total", "Dropped by a speaker's limits",
                      limited_frame_count_);
    report.add_metric("voice_sent_frames_total", "Counted for each listener", sent_frame_count_);
    return report;
  }

 private:
  [[nodiscard]] std::size_t get_speaker_count() const {
    return links_.empty() ? 0 : round_.get_speaker_count();
  }

  bool add_frame(ObjectId speaker, const proto::Speech& speech, bool is_stale) {
    const bool is_accepted =
        !is_stale && speakers_.add_frame(speaker, speech, environment_.get_time());
    ++(is_accepted ? accepted_frame_count_ : is_stale ? stale_frame_count_ : limited_frame_count_);
    return is_accepted;
  }

  void run_round(Instant now) {
    ++round_count_;
    congested_count_ = 0;
    const voice::Roster& roster = roster_.get_roster();
    round_.start_round(speakers_, roster, now);
    const std::vector<std::string> addresses = list_server_addresses();
    std::vector<ConnectionId> closed_connections;
    for (const auto& [connection, link] : links_) {
      const bool was_admitted = link->get_state() == PlayerLink::State::admitted;
      if (const voice::Member* member = link->check_login(roster, now)) {
        if (!was_admitted) register_player(link->get_character(), connection);
        sent_frame_count_ += link->send_round(round_, *member, addresses, now);
        congested_count_ += link->is_congested() ? 1 : 0;
      } else if (link->get_state() == PlayerLink::State::closed) {
        closed_connections.push_back(connection);
      }
    }
    for (const ConnectionId connection : closed_connections) remove_link(connection);
  }

  [[nodiscard]] std::vector<std::string> list_server_addresses() const {
    std::set<std::string> addresses;
    for (const auto& [peer_address, server] : roster_.get_servers()) {
      if (!server.report.address().empty()) addresses.insert(server.report.address());
    }
    return {addresses.begin(), addresses.end()};
  }

  // A client that has redialled may have several connections here, in any order of admission.
  void register_player(ObjectId character, ConnectionId connection) {
    const ConnectionId former = std::exchange(player_connections_[character], connection);
    if (former == ConnectionId{}) return;
    links_.at(former)->close_link("another connection of the character has replaced this one",
                                  /*is_final=*/false);
  }

  void remove_link(ConnectionId connection) {
    const auto player = player_connections_.find(links_.at(connection)->get_character());
    if (player != player_connections_.end() && player->second == connection)
      player_connections_.erase(player);
    links_.erase(connection);
  }

  Environment& environment_;
  proto::VoiceServerReport report_;
  voice::RosterClient roster_;
  voice::RelaySender sender_;
  voice::RelayReceiver receiver_;
  voice::SpeakerTable speakers_;
  voice::Round round_;
  Instant round_time_;
  HashMap<ConnectionId, std::unique_ptr<PlayerLink>> links_;
  HashMap<ObjectId, ConnectionId> player_connections_;  // Each is among links_.
  proto::ToVoice buffer_;
  std::size_t congested_count_ = 0;
  std::uint64_t round_count_ = 0;
  std::uint64_t accepted_frame_count_ = 0;
  std::uint64_t stale_frame_count_ = 0;
  std::uint64_t limited_frame_count_ = 0;
  std::uint64_t sent_frame_count_ = 0;
};

VoiceServer::VoiceServer(Environment& environment, Environment& peer_environment,
                         VoiceServerOptions options)
    : implementation_(
          std::make_unique<Implementation>(environment, peer_environment, std::move(options))) {}

VoiceServer::~VoiceServer() = default;

Process& VoiceServer::get_peer_process() { return implementation_->get_peer_process(); }

HealthReport VoiceServer::report_health() const { return implementation_->report_health(); }

void VoiceServer::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  implementation_->handle_connect(connection, peer);
}

void VoiceServer::handle_message(ConnectionId connection, std::string_view message) {
  implementation_->handle_message(connection, message);
}

void VoiceServer::handle_disconnect(ConnectionId connection) {
  implementation_->handle_disconnect(connection);
}

Instant VoiceServer::poll() { return implementation_->poll(); }

}  // namespace nimbara
