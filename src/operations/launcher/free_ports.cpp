#include "operations/launcher/free_ports.h"

#include <fmt/core.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <random>

namespace nimbara {
namespace {

constexpr unsigned first_listen_port = 10'240;
constexpr std::size_t min_listen_port_count = 1'024;

// Leaves a connection of a free port in TIME_WAIT. For the next minute, only a socket with
// SO_REUSEADDR can bind the port: a server can, and another launcher's call of this function can't.
bool reserve_port(std::uint16_t port) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  const tcp::endpoint endpoint(boost::asio::ip::address_v4::loopback(), port);
  tcp::acceptor acceptor(context, tcp::v4());
  if (boost::system::error_code error; acceptor.bind(endpoint, error)) return false;
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.listen();
  tcp::socket client(context);
  // The loopback interface may be down while an image is built.
  if (boost::system::error_code error; !client.connect(endpoint, error)) acceptor.accept().close();
  return true;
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
    if (reserve_port(port)) return port;
  }
  throw std::runtime_error(
      fmt::format("cannot bind any loopback port from {} to {}", ports.front(), ports.back()));
}

}  // namespace nimbara
