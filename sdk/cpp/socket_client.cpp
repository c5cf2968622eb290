#include "socket_client.h"

#include <fmt/core.h>

#include <utility>

#include "net/address.h"

namespace nimbara {
namespace {

void check_websocket_addresses(const std::string& role, const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (net::parse_address(address).is_websocket) continue;
    throw std::runtime_error(
        fmt::format("{} \"{}\" is not ws://HOST:PORT or wss://HOST:PORT", role, address));
  }
}

ClientOptions check_options(ClientOptions options) {
  if (options.gateway_addresses.empty()) throw std::runtime_error("gateway_addresses is empty");
  check_websocket_addresses("gateway", options.gateway_addresses);
  return options;
}

}  // namespace

SocketClient::SocketClient(ClientOptions options, ClientObserver& observer,
                           net::HostOptions host_options)
    : host_options_(std::move(host_options)),
      host_(loop_.add_host(host_options_)),
      client_(host_, check_options(std::move(options)), observer) {
  host_.start(client_);
}

SocketClient::~SocketClient() {
  if (voice_host_ != nullptr) voice_host_->stop();
  host_.stop();
}

VoiceClient& SocketClient::start_voice(std::vector<std::string> server_addresses,
                                       VoiceObserver& observer) {
  if (!client_.is_logged_in()) throw std::runtime_error("the client is not logged in");
  if (voice_) throw std::runtime_error("voice has been started already");
  check_websocket_addresses("voice server", server_addresses);
  if (voice_host_ == nullptr) voice_host_ = &loop_.add_host(host_options_);
  VoiceClient& voice = voice_.emplace(
      *voice_host_,
      VoiceClientOptions{std::move(server_addresses), client_.get_character(),
                         client_.get_login_nonce(), [this] { return client_.is_finished(); }},
      observer);
  voice_host_->start(voice);
  return voice;
}

void SocketClient::poll() {
  const Instant now = host_.get_time();
  client_.set_poll_interval(now - std::exchange(poll_time_, now));
  host_.request_poll();
  if (voice_host_ != nullptr) voice_host_->request_poll();
  loop_.run_ready();
}

}  // namespace nimbara
