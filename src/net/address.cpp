#include "net/address.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>
#include <charconv>
#include <stdexcept>

namespace nimbara::net {
namespace {

constexpr std::string_view websocket_scheme = "ws://";
constexpr std::string_view secure_websocket_scheme = "wss://";

std::string_view get_scheme(const Address& address) {
  if (address.is_secure_websocket) return secure_websocket_scheme;
  return address.is_websocket ? websocket_scheme : "";
}

[[noreturn]] void throw_malformed(std::string_view text, std::string_view cause) {
  throw std::runtime_error(fmt::format("address \"{}\" is malformed: {}", text, cause));
}

// `target` is the part of the address `text` after its authority.
std::string parse_path(std::string_view text, std::string_view target) {
  const auto needs_encoding = [](unsigned char byte) {
    return byte <= ' ' || byte > '~' || byte == '#';
  };
  if (std::ranges::any_of(target, needs_encoding)) {
    throw_malformed(text,
                    "in PATH, percent-encode '#' and every character that is not printable ASCII");
  }
  if (target.starts_with('?')) return fmt::format("/{}", target);
  return std::string(target == "/" ? "" : target);
}

}  // namespace

Address parse_address(std::string_view text) {
  if (text.find_first_of(" \t") != std::string_view::npos) {
    throw_malformed(text, "it contains white space");
  }
  Address address;
  address.is_secure_websocket = boost::algorithm::istarts_with(text, secure_websocket_scheme);
  address.is_websocket =
      address.is_secure_websocket || boost::algorithm::istarts_with(text, websocket_scheme);
  std::string_view authority = text.substr(get_scheme(address).size());
  if (authority.find("://") < authority.find_first_of("/?")) {
    throw_malformed(text, "only a gateway's address has a scheme, and that is ws:// or wss://");
  }
  if (address.is_websocket) {
    const std::size_t path_index = std::min(authority.find_first_of("/?#"), authority.size());
    address.path = parse_path(text, authority.substr(path_index));
    authority = authority.substr(0, path_index);
    if (authority.empty()) throw_malformed(text, "expected HOST after the scheme");
    if (authority.ends_with(']') || authority.find(':') == std::string_view::npos) {
      return parse_address(fmt::format("{}{}:{}{}", get_scheme(address), authority,
                                       address.is_secure_websocket ? 443 : 80, address.path));
    }
  }
  const std::size_t colon_index = authority.rfind(':');
  if (colon_index == std::string_view::npos) throw_malformed(text, "expected HOST:PORT");

  const std::string_view port = authority.substr(colon_index + 1);
  const auto [end, error] = std::from_chars(port.begin(), port.end(), address.port);
  if (error != std::errc{} || end != port.end()) {
    throw_malformed(text, "PORT must be a number from 0 to 65535");
  }

  std::string_view host = authority.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find_first_of(":/[]") != std::string_view::npos) {
    throw_malformed(text, "HOST must be a name, an IPv4 address or an IPv6 address in brackets");
  }
  address.host = host.empty() ? "127.0.0.1" : host;
  return address;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return fmt::format("{}{}:{}{}", get_scheme(address),
                     is_ipv6 ? "[" + address.host + "]" : address.host, address.port, address.path);
}

bool is_loopback(const Address& address) {
  boost::system::error_code error;
  const auto ip_address = boost::asio::ip::make_address(address.host, error);
  return error ? boost::algorithm::iequals(address.host, "localhost") : ip_address.is_loopback();
}

}  // namespace nimbara::net
