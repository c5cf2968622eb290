// A Client with its own sockets, for a program that has no Environment.
#pragma once

#include "client.h"
#include "net/event_loop.h"
#include "voice_client.h"

namespace nimbara {

// Not thread-safe. The observer runs inside poll and run, and must not call those two.
class SocketClient {
 public:
  // Throws std::runtime_error if options.gateway_addresses is empty or has a malformed address.
  SocketClient(ClientOptions options, ClientObserver& observer, net::HostOptions host_options = {});
  ~SocketClient();  // Closes the connections without a logout.
  SocketClient(const SocketClient&) = delete;
  SocketClient& operator=(const SocketClient&) = delete;

  [[nodiscard]] Client& get_client() { return client_; }
  // Connects to a voice server, until the session ends. Throws std::runtime_error unless the client
  // is logged in, if voice has been started, or for an empty list or a malformed address.
  VoiceClient& start_voice(std::vector<std::string> server_addresses, VoiceObserver& observer);
  // Sends the queued inputs and handles what has arrived, without blocking. Call it at least every
  // 500 ms.
  void poll();
  // Instead of poll: blocks until the session has ended.
  void run() { loop_.run(); }

 private:
  net::HostOptions host_options_;
  net::EventLoop loop_;
  net::Host& host_;
  Client client_;
  Instant poll_time_ = host_.get_time();
  net::Host* voice_host_ = nullptr;
  std::optional<VoiceClient> voice_;
};

}  // namespace nimbara
