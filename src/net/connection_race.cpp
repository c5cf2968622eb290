#include "net/connection_race.h"

#include <utility>

namespace nimbara::net {
namespace {

constexpr Duration attempt_delay = 250ms;

}  // namespace

void ConnectionRace::start_attempt() {
  if (!handler_ || sockets_.size() == endpoints_.size()) return;
  Socket& socket = sockets_.emplace_back(timer_.get_executor());
  socket.async_connect(endpoints_[sockets_.size() - 1],
                       [self = shared_from_this(), &socket](const ErrorCode& error) {
                         self->handle_result(error, socket);
                       });
  timer_.expires_after(attempt_delay);
  timer_.async_wait([self = shared_from_this()](const ErrorCode& error) {
    if (!error) self->start_attempt();
  });
}

void ConnectionRace::cancel_attempts() {
  handler_ = nullptr;
  timer_.cancel();
  ErrorCode ignored_error;
  for (Socket& socket : sockets_) socket.close(ignored_error);
}

void ConnectionRace::handle_result(const ErrorCode& error, Socket& socket) {
  if (!handler_) return;
  if (error && ++failure_count_ < endpoints_.size()) return start_attempt();
  std::exchange(handler_, nullptr)(error, socket);
  cancel_attempts();
}

}  // namespace nimbara::net
