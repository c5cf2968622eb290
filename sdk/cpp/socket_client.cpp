#include "socket_client.h"

#include <utility>

#include "net/address.h"

namespace nimbara {
namespace {

ClientOptions check_options(ClientOptions options) {
  if (options.gateway_addresses.empty()) throw std::runtime_error("gateway_addresses is empty");
  for (const std::string& address : options.gateway_addresses) {
    if (net::parse_address(address).is_websocket) continue;
    throw std::runtime_error("gateway \"" + address +
                             "\" is not ws://HOST:PORT or wss://HOST:PORT");
  }
  return options;
}

}  // namespace

SocketClient::SocketClient(ClientOptions options, ClientObserver& observer,
                           net::HostOptions host_options)
    : host_(loop_.add_host(std::move(host_options))),
      client_(host_, check_options(std::move(options)), observer) {
  host_.start(client_);
}

SocketClient::~SocketClient() { host_.stop(); }

void SocketClient::poll() {
  const Instant now = host_.get_time();
  client_.set_poll_interval(now - std::exchange(poll_time_, now));
  host_.request_poll();
  loop_.run_ready();
}

}  // namespace nimbara
