// The addresses that gateways advertise.
#pragma once

#include <string_view>

namespace nimbara {

inline constexpr std::size_t max_gateway_address_byte_count = 300;

// Returns HOST of "SCHEME://HOST:PORT[/PATH]".
[[nodiscard]] constexpr std::string_view get_host(std::string_view address) {
  if (const std::size_t scheme_end = address.find("://"); scheme_end != std::string_view::npos) {
    address.remove_prefix(scheme_end + 3);
  }
  return address.substr(0, address.rfind(':', address.find('/')));
}

}  // namespace nimbara
