#include "voice_client.h"

#include <fmt/core.h>

#include <stdexcept>

#include "protocol/codec/voice_limits.h"

namespace nimbara {
namespace {

// Timeouts count checks, so that a stall of this thread is not taken for one of the server.
constexpr Duration voice_check_interval = 100ms;
constexpr int voice_silence_check_count = 6;
constexpr int voice_admission_check_count = 40;
constexpr Duration voice_redial_delay = 500ms;
constexpr std::uint64_t stable_message_count = 10;  // A shorter connection has failed.

}  // namespace

VoiceClient::VoiceClient(Environment& environment, VoiceClientOptions options,
                         VoiceObserver& observer)
    : environment_(environment), options_(std::move(options)), observer_(observer) {
  if (options_.server_addresses.empty()) throw std::runtime_error("server_addresses is empty");
}

bool VoiceClient::send_frame(const proto::Speech& speech) {
  if (!is_valid_speech(speech)) throw std::runtime_error(describe_invalid_speech(speech));
  constexpr std::size_t max_queued_byte_count = 16'384;
  if (message_count_ == 0 ||
      environment_.get_queued_byte_count(connection_) > max_queued_byte_count) {
    return false;
  }
  proto::ToVoice message;
  *message.mutable_speech() = speech;
  send_message(std::move(message));
  return true;
}

void VoiceClient::set_ignored(std::span<const ObjectId> characters) {
  if (characters.size() > max_ignored_character_count) {
    throw std::runtime_error(fmt::format("characters has {} elements; the limit is {}",
                                         characters.size(), max_ignored_character_count));
  }
  ignored_ids_.assign(characters.begin(), characters.end());
  if (is_established_) send_ignore_list();
}

void VoiceClient::handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) {
  is_established_ = true;
  proto::ToVoice message;
  message.mutable_hello()->set_protocol_version(voice_protocol_version);
  message.mutable_hello()->set_character(to_number(options_.character));
  message.mutable_hello()->set_login_nonce(options_.login_nonce);
  send_message(std::move(message));
  if (!ignored_ids_.empty()) send_ignore_list();
}

void VoiceClient::handle_message(ConnectionId /*connection*/, std::string_view bytes) {
  if (!buffer_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return drop_connection("the server's message is malformed");
  if (buffer_.has_close()) {
    is_finished_ = buffer_.close().is_final();
    return drop_connection(buffer_.close().reason());
  }
  silent_check_count_ = 0;
  if (++message_count_ % voice_acknowledgement_interval == 0) send_message({});
  if (message_count_ == stable_message_count) failed_addresses_.clear();
  if (buffer_.has_state()) {
    state_ = buffer_.state();
    failure_.clear();
    observer_.handle_voice_state();
  }
  for (const proto::VoiceFrame& frame : buffer_.frames()) observer_.handle_voice_frame(frame);
}

void VoiceClient::handle_disconnect(ConnectionId /*connection*/) {
  connection_ = {};
  drop_connection(is_established_ ? "the connection was closed" : "the connection failed");
}

Instant VoiceClient::poll() {
  const Instant now = environment_.get_time();
  if (now >= check_time_) {
    check_time_ = now + voice_check_interval;
    if (options_.has_session_ended && options_.has_session_ended()) request_shutdown();
    const int limit = message_count_ > 0 ? voice_silence_check_count : voice_admission_check_count;
    if (connection_ != ConnectionId{} && ++silent_check_count_ > limit)
      drop_connection("the server is silent");
  }
  if (is_finished_) return Instant::max();
  if (connection_ == ConnectionId{} && now >= dial_time_) dial_server();
  return check_time_;
}

void VoiceClient::request_shutdown() {
  is_finished_ = true;
  if (connection_ != ConnectionId{}) drop_connection("voice is closed");
}

std::vector<std::string> VoiceClient::list_untried_addresses() const {
  std::set<std::string> known(state_.server_addresses().begin(), state_.server_addresses().end());
  known.insert(options_.server_addresses.begin(), options_.server_addresses.end());
  std::vector<std::string> addresses;
  std::ranges::set_difference(known, failed_addresses_, std::back_inserter(addresses));
  return addresses;
}

// A random choice spreads the players evenly, also those of one crowd.
void VoiceClient::dial_server() {
  if (list_untried_addresses().empty()) failed_addresses_.clear();
  std::vector<std::string> addresses = list_untried_addresses();
  if (addresses.size() > 1) std::erase(addresses, address_);
  address_ = addresses[environment_.draw_random_number() % addresses.size()];
  connection_ = environment_.dial(address_);
  silent_check_count_ = 0;
}

void VoiceClient::send_message(proto::ToVoice message) {
  message.set_send_time_ms(to_send_time(environment_.get_time()));
  message.set_received_message_count(static_cast<std::uint32_t>(message_count_));
  environment_.send(connection_, message.SerializeAsString());
}

void VoiceClient::send_ignore_list() {
  proto::ToVoice message;
  proto::ToVoice::IgnoreList& list = *message.mutable_ignore_list();
  for (const ObjectId id : ignored_ids_) list.add_characters(to_number(id));
  send_message(std::move(message));
}

// Every address is tried at once, and only the next pass waits.
void VoiceClient::drop_connection(const std::string& cause) {
  if (connection_ != ConnectionId{}) environment_.close(std::exchange(connection_, {}));
  is_established_ = false;
  message_count_ = 0;
  failure_ = address_ + ": " + cause;
  failed_addresses_.insert(address_);
  if (list_untried_addresses().empty()) dial_time_ = environment_.get_time() + voice_redial_delay;
  observer_.handle_voice_state();
}

}  // namespace nimbara
