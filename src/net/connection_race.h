// Dials the addresses of one host with overlapping attempts, so that an address which drops packets
// does not hide the others.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "net/asio_types.h"

namespace nimbara::net {

class ConnectionRace : public std::enable_shared_from_this<ConnectionRace> {
 public:
  // Gets the first connected socket, or the error of the last attempt.
  using Handler = std::function<void(const ErrorCode&, Socket&)>;

  // `endpoints` is not empty.
  ConnectionRace(const Executor& executor, std::vector<asio::ip::tcp::endpoint> endpoints,
                 Handler handler)
      : endpoints_(std::move(endpoints)), handler_(std::move(handler)), timer_(executor) {}

  // Call it once. Each further attempt follows a failure or a delay.
  void start_attempt();
  // The handler is not called afterwards.
  void cancel_attempts();

 private:
  void handle_result(const ErrorCode& error, Socket& socket);

  std::vector<asio::ip::tcp::endpoint> endpoints_;
  Handler handler_;
  Timer timer_;
  std::deque<Socket> sockets_;  // One for each started attempt.
  std::size_t failure_count_ = 0;
};

}  // namespace nimbara::net
