// Network addresses: "HOST:PORT" for peer links and "ws[s]://HOST[:PORT][/PATH]" for player links.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace nimbara::net {

struct Address {
  bool is_websocket = false;
  std::string host;  // A name or an IP address, without the brackets of IPv6.
  std::uint16_t port = 0;
  bool is_secure_websocket = false;  // Implies is_websocket.
  // The request target of the WebSocket handshake, with its query; empty for "/". It selects a
  // gateway behind a proxy. A listener accepts every path.
  std::string path;
  bool operator==(const Address&) const = default;
};

// An empty HOST is 127.0.0.1, and the default ports of ws:// and wss:// are 80 and 443. Throws
// std::runtime_error if `text` is malformed.
[[nodiscard]] Address parse_address(std::string_view text);
[[nodiscard]] std::string format_address(const Address& address);
// Returns whether the host is "localhost" or a loopback IP address.
[[nodiscard]] bool is_loopback(const Address& address);
// Returns whether the host stands for every interface, which no peer can dial.
[[nodiscard]] inline bool is_wildcard(const Address& address) {
  return address.host == "0.0.0.0" || address.host == "::";
}

}  // namespace nimbara::net
