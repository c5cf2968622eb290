#include "net/listener.h"

#include <spdlog/spdlog.h>

namespace nimbara::net {
namespace {

using asio::ip::tcp;

// A busy process runs a handler only a few times per second, so each one accepts a batch.
constexpr int max_accept_batch_size = 256;
constexpr rlim_t max_reserved_descriptor_count = 512;
constexpr Duration warning_interval = 10s;

// A new descriptor gets the lowest free number. So if no listener keeps a socket with one of the
// highest numbers, these stay available, however many listeners the process has.
rlim_t find_first_reserved_descriptor() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return RLIM_INFINITY;
  return limit.rlim_cur - std::min(limit.rlim_cur / 4, max_reserved_descriptor_count);
}

}  // namespace

Listener::Listener(const Executor& executor, Address address)
    : address_(std::move(address)), acceptor_(executor), retry_timer_(executor) {
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(executor).resolve(address_.host, std::to_string(address_.port)).begin();
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(Socket::reuse_address(true));
    acceptor_.bind(endpoint);
    acceptor_.listen();
    acceptor_.non_blocking(true);
    address_.port = acceptor_.local_endpoint().port();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen on {}: {}", format_address(address_), error.code().message()));
  }
}

void Listener::start(std::function<void(Socket)> handle_socket) {
  handle_socket_ = std::move(handle_socket);
  accept_socket();
}

void Listener::close() {
  ErrorCode ignored_error;
  acceptor_.close(ignored_error);
}

void Listener::admit_socket(Socket socket, rlim_t first_reserved_descriptor) {
  if (std::cmp_less(static_cast<int>(socket.native_handle()), first_reserved_descriptor)) {
    return handle_socket_(std::move(socket));
  }
  if (const Instant now = Instant::clock::now(); now >= next_warning_time_) {
    next_warning_time_ = now + warning_interval;
    spdlog::warn(
        "closing new connections on {}: {} file descriptors are in use, and the rest of "
        "RLIMIT_NOFILE is reserved",
        format_address(address_), first_reserved_descriptor);
  }
}

void Listener::accept_socket() {
  acceptor_.async_accept([this](const ErrorCode& error, Socket socket) {
    if (!acceptor_.is_open()) return;
    if (!error) {
      const rlim_t first_reserved_descriptor = find_first_reserved_descriptor();
      admit_socket(std::move(socket), first_reserved_descriptor);
      for (int count = 1; count < max_accept_batch_size; ++count) {
        ErrorCode accept_error;
        Socket next_socket = acceptor_.accept(accept_error);
        if (accept_error) break;
        admit_socket(std::move(next_socket), first_reserved_descriptor);
      }
      return accept_socket();
    }
    // Without the delay, a process that is out of file descriptors would spin.
    spdlog::warn("cannot accept on {}: {}", format_address(address_), error.message());
    retry_timer_.expires_after(100ms);
    retry_timer_.async_wait([this](const ErrorCode&) { accept_socket(); });
  });
}

}  // namespace nimbara::net
