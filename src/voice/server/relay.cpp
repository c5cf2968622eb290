#include "voice/server/relay.h"

#include <spdlog/spdlog.h>

#include "protocol/codec/voice_limits.h"

namespace nimbara::voice {
namespace {

constexpr Duration redial_delay = 250ms;
// Beyond this, frames are dropped instead of queued.
constexpr std::size_t max_relay_queue_byte_count = std::size_t{256} << 10U;

}  // namespace

void RelaySender::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  for (auto& [address, link] : links_) {
    if (link.connection != connection) continue;
    if (peer.role != Role::voice) {
      spdlog::warn("{} is the peer address of a voice server, but another role answers", address);
      environment_.close(connection);
      return handle_disconnect(connection);
    }
    link.is_established = true;
    // The receiver compares the delay of each later message with that of this one.
    proto::VoiceRelay empty;
    empty.set_send_time_ms(to_send_time(environment_.get_time()));
    environment_.send(connection, empty.SerializeAsString());
  }
}

void RelaySender::handle_disconnect(ConnectionId connection) {
  for (auto& [address, link] : links_) {
    if (link.connection == connection) link = {.dial_time = environment_.get_time() + redial_delay};
  }
}

void RelaySender::add_frame(ObjectId speaker, const proto::Speech& speech) {
  if (links_.empty()) return;
  if (message_.entries().empty()) message_.set_send_time_ms(to_send_time(environment_.get_time()));
  proto::VoiceRelay::Entry& entry = *message_.add_entries();
  entry.set_speaker(to_number(speaker));
  *entry.mutable_speech() = speech;
}

Instant RelaySender::poll(const RosterClient::ServerMap& servers) {
  const Instant now = environment_.get_time();
  std::erase_if(links_, [&](const auto& entry) {
    if (servers.contains(entry.first)) return false;
    if (entry.second.connection != ConnectionId{}) environment_.close(entry.second.connection);
    return true;
  });
  for (const auto& [address, server] : servers) {
    if (address != own_address_) links_.try_emplace(address);
  }
  const std::string bytes = message_.entries().empty() ? "" : message_.SerializeAsString();
  message_.Clear();
  Instant deadline = Instant::max();
  for (auto& [address, link] : links_) {
    if (link.connection == ConnectionId{} && now >= link.dial_time)
      link.connection = environment_.dial(address);
    if (link.connection == ConnectionId{}) deadline = std::min(deadline, link.dial_time);
    if (link.is_established && !bytes.empty() &&
        environment_.get_queued_byte_count(link.connection) < max_relay_queue_byte_count) {
      environment_.send(link.connection, bytes);
    }
  }
  return deadline;
}

std::size_t RelaySender::count_established_links() const {
  return std::ranges::count_if(links_,
                               [](const auto& entry) { return entry.second.is_established; });
}

void RelayReceiver::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (peer.role != Role::voice) return environment_.close(connection);
  links_[connection].credential_name = peer.credential_name;
}

void RelayReceiver::handle_message(ConnectionId connection, std::string_view bytes) {
  Link& link = links_.at(connection);
  // No leader lists a server whose credential is revoked.
  const bool is_listed = std::ranges::any_of(roster_.get_servers(), [&](const auto& entry) {
    return entry.second.report.credential_name() == link.credential_name;
  });
  if (!message_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    spdlog::warn("the voice server '{}' sent a malformed VoiceRelay", link.credential_name);
    environment_.close(connection);
    return handle_disconnect(connection);
  }
  const bool is_stale =
      !link.delays.accept_message(message_.send_time_ms(), environment_.get_time());
  if (!is_listed) return;
  for (const proto::VoiceRelay::Entry& entry : message_.entries()) {
    if (is_valid_speech(entry.speech()))
      handle_frame_(ObjectId{entry.speaker()}, entry.speech(), is_stale);
  }
}

}  // namespace nimbara::voice
