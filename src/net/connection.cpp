#include "net/connection.h"

#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>

#include "net/connection_race.h"
#include "net/host_resolver.h"

namespace nimbara::net {
namespace {

using asio::ip::tcp;

constexpr Duration close_timeout = 1s;
constexpr int keepalive_interval_s = 5;

bool set_tcp_option(Socket& socket, int name, int value) {
  return ::setsockopt(socket.native_handle(), IPPROTO_TCP, name, &value, sizeof value) == 0;
}

// Lowers the minimum RTO from 200 ms; the kernel then also keeps its delayed ACKs below it. Linux
// refuses a value below two jiffies, and any before 6.15, which leaves the default.
void shorten_retransmission_timeout(Socket& socket) {
  constexpr int tcp_rto_min_us = 45;  // TCP_RTO_MIN_US, which older headers lack.
  for (const int timeout_us : {5'000, 20'000}) {
    if (set_tcp_option(socket, tcp_rto_min_us, timeout_us)) return;
  }
}

// Keepalive probes make TCP_USER_TIMEOUT apply to an idle connection too. TCP_NOTSENT_LOWAT keeps
// the backlog of a slow reader in our queue, where get_queued_byte_count shows it.
ErrorCode configure_socket(Socket& socket, const TcpLimits& limits) {
  if (!set_tcp_option(socket, TCP_NODELAY, 1) ||
      !set_tcp_option(socket, TCP_KEEPIDLE, keepalive_interval_s) ||
      !set_tcp_option(socket, TCP_KEEPINTVL, keepalive_interval_s) ||
      !set_tcp_option(socket, TCP_NOTSENT_LOWAT, limits.max_unsent_byte_count) ||
      !set_tcp_option(socket, TCP_USER_TIMEOUT,
                      static_cast<int>(limits.acknowledgement_timeout.count()))) {
    return get_errno_code();
  }
  if (limits.has_short_retransmission_timeout) shorten_retransmission_timeout(socket);
  ErrorCode error;
  socket.set_option(Socket::keep_alive(true), error);
  if (!error) socket.non_blocking(true, error);
  return error;
}

}  // namespace

Connection::Connection(const ConnectionSetup& setup, const TcpLimits& limits)
    : socket_(setup.executor), setup_(setup), limits_(limits), timer_(setup.executor) {
  ++*setup_.open_connection_count;
}

void Connection::dial(const Address& address) {
  start_timeout(setup_.handshake_timeout);
  const auto connect_handler = [this, address](const ErrorCode& error) {
    handle_tcp_connect(error, &address);
  };
  ErrorCode parse_error;
  const auto ip_address = asio::ip::make_address(address.host, parse_error);
  if (!parse_error) {
    socket_.async_connect({ip_address, address.port}, make_handler(connect_handler));
    return;
  }
  resolve_host(
      setup_.executor, address.host,
      make_handler([this, connect_handler, address](const ErrorCode& error, const auto& results) {
        if (error) return fail("cannot resolve " + address.host + ": " + error.message(), true);
        std::vector<tcp::endpoint> endpoints;
        endpoints.reserve(results.size());
        for (const asio::ip::address& result : results)
          endpoints.emplace_back(result, address.port);
        const auto race = std::make_shared<ConnectionRace>(
            setup_.executor, std::move(endpoints),
            make_handler([this, connect_handler](const ErrorCode& connect_error, Socket& socket) {
              socket_ = std::move(socket);
              connect_handler(connect_error);
            }));
        race_ = race;
        race->start_attempt();
      }));
}

void Connection::accept(Socket socket) {
  socket_ = std::move(socket);
  start_timeout(setup_.handshake_timeout);
  handle_tcp_connect({}, nullptr);
}

void Connection::handle_tcp_connect(ErrorCode error, const Address* dialled_address) {
  if (!error) error = configure_socket(socket_, limits_);
  if (error) return fail(error.message());
  start_handshake(dialled_address);
}

void Connection::start_timeout(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait(make_handler([this, guarded_state = state_](const ErrorCode& error) {
    if (!error && state_ == guarded_state) fail("timeout");
  }));
}

void Connection::close() {
  setup_.observer = nullptr;
  if (state_ != State::established) return release_socket();
  state_ = State::closing;
  start_timeout(close_timeout);
  start_closing();
}

void Connection::close_and_report(const std::string& cause) {
  ConnectionObserver* observer = setup_.observer;
  close();
  observer->handle_failure(setup_.id, cause, /*is_protocol_error=*/false);
}

void Connection::abandon_connection() {
  setup_.observer = nullptr;
  release_socket();
}

void Connection::report_established(const PeerIdentity& peer) {
  state_ = State::established;
  peer_role_ = peer.role;
  timer_.cancel();
  setup_.observer->handle_established(setup_.id, peer);
}

void Connection::report_message(std::string_view message) {
  if (setup_.observer != nullptr) setup_.observer->handle_message(setup_.id, peer_role_, message);
}

void Connection::fail(const std::string& cause, bool is_protocol_error) {
  release_socket();
  if (ConnectionObserver* observer = std::exchange(setup_.observer, nullptr)) {
    observer->handle_failure(setup_.id, cause, is_protocol_error);
  }
}

void Connection::release_socket() {
  if (std::exchange(state_, State::closed) == State::closed) return;
  --*setup_.open_connection_count;
  timer_.cancel();
  if (const auto race = race_.lock()) race->cancel_attempts();
  release_transport();
  ErrorCode ignored_error;
  socket_.close(ignored_error);
}

}  // namespace nimbara::net
