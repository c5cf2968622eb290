#include "launcher/free_ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <random>

namespace nimbara {
namespace {

constexpr unsigned first_listen_port = 10'240;
constexpr std::size_t min_listen_port_count = 1'024;

bool is_port_free(std::uint16_t port) {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0)
    throw std::system_error(errno, std::generic_category(), "cannot create a socket");
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool is_free =
      ::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  ::close(descriptor);
  return is_free;
}

std::vector<std::uint16_t> read_listen_ports() {
  unsigned first_ephemeral_port = 32'768;
  unsigned last_ephemeral_port = 60'999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  return list_listen_ports(first_ephemeral_port, last_ephemeral_port);
}

}  // namespace

std::vector<std::uint16_t> list_listen_ports(unsigned first_ephemeral_port,
                                             unsigned last_ephemeral_port) {
  std::vector<std::uint16_t> ports;
  for (unsigned port = first_listen_port; port <= UINT16_MAX; ++port) {
    if (port < first_ephemeral_port || port > last_ephemeral_port) ports.push_back(port);
  }
  return ports.size() >= min_listen_port_count ? ports : list_listen_ports(0, 0);
}

std::uint16_t find_free_port() {
  static const std::vector<std::uint16_t> ports = read_listen_ports();
  // The random start keeps concurrent launchers apart.
  static std::atomic<std::size_t> next_index = std::random_device()();
  for (std::size_t attempt = 0; attempt < ports.size(); ++attempt) {
    const std::uint16_t port = ports[next_index++ % ports.size()];
    if (is_port_free(port)) return port;
  }
  throw std::runtime_error(
      fmt::format("cannot bind any loopback port from {} to {}", ports.front(), ports.back()));
}

}  // namespace nimbara
