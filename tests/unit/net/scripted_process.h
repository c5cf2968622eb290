// A Process that records its events and runs optional callbacks.
#pragma once

#include <functional>
#include <vector>

#include "net/event_loop.h"

namespace nimbara::net {

struct ScriptedProcess final : Process {
  explicit ScriptedProcess(EventLoop& loop, HostOptions options = {})
      : host(loop.add_host(std::move(options))) {
    host.start(*this);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    peers.push_back(peer);
    if (connect_callback) connect_callback(connection);
  }
  void handle_message(ConnectionId connection, std::string_view message) override {
    messages.emplace_back(message);
    if (message_callback) message_callback(connection);
  }
  void handle_disconnect(ConnectionId /*connection*/) override {
    ++disconnect_count;
    if (disconnect_callback) disconnect_callback();
  }
  Instant poll() override { return poll_callback ? poll_callback() : Instant::max(); }
  void request_shutdown() override { is_shutdown_requested = true; }
  [[nodiscard]] bool is_finished() const override { return is_shutdown_requested; }

  void dial_process(const ScriptedProcess& server) {
    std::ignore = host.dial(server.host.get_listen_address());
  }

  Host& host;
  std::function<void(ConnectionId)> connect_callback;
  std::function<void(ConnectionId)> message_callback;
  std::function<void()> disconnect_callback;
  std::function<Instant()> poll_callback;
  std::vector<PeerIdentity> peers;
  std::vector<std::string> messages;
  std::size_t disconnect_count = 0;
  bool is_shutdown_requested = false;
};

}  // namespace nimbara::net
