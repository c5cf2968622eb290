// A listening TCP socket. It exposes Asio, so include it only from .cpp files.
#pragma once

#include <sys/resource.h>

#include <functional>

#include "net/connection.h"

namespace nimbara::net {

class Listener {
 public:
  // Throws std::runtime_error if `address` can't be bound.
  Listener(const Executor& executor, Address address);

  // Has the bound port, also if port 0 was requested.
  [[nodiscard]] const Address& get_address() const { return address_; }
  // The listener must exist as long as its executor runs handlers. It closes new connections that
  // would use the descriptors that are reserved for the process's files and dials.
  void start(std::function<void(Socket)> handle_socket);
  void close();

 private:
  void accept_socket();
  void admit_socket(Socket socket, rlim_t first_reserved_descriptor);

  Address address_;
  asio::basic_socket_acceptor<asio::ip::tcp, Executor> acceptor_;
  Timer retry_timer_;
  std::function<void(Socket)> handle_socket_;
  Instant next_warning_time_;
};

}  // namespace nimbara::net
