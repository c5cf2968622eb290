// What peer links and player links share: dialling, timeouts and closing. Private to src/net.
#pragma once

#include <memory>
#include <utility>

#include "core/process.h"
#include "core/segment_counter.h"
#include "core/stage.h"
#include "net/address.h"
#include "net/asio_types.h"
#include "net/openssl.h"
#include "net/player_state_hint.h"

namespace nimbara::net {

class ConnectionRace;
class DownloadServer;
class HandshakePool;
class SenderPool;
class SocketPoller;

// Called only from completion handlers, and never after Connection::close or handle_failure.
class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;
  virtual void handle_established(ConnectionId id, const PeerIdentity& peer) = 0;
  virtual void handle_message(ConnectionId id, Role peer_role, std::string_view message) = 0;
  // `is_protocol_error` excludes the routine causes: a refusal, a reset, a timeout or a close.
  virtual void handle_failure(ConnectionId id, const std::string& cause,
                              bool is_protocol_error) = 0;
};

struct ConnectionSetup {
  Executor executor;
  ConnectionId id{};
  ConnectionObserver* observer = nullptr;
  Duration handshake_timeout{};
  std::size_t* open_connection_count = nullptr;  // The counter of the event loop.
  DownloadServer* download_server = nullptr;
};

struct TcpLimits {
  // The connection ends when sent data or keepalive probes stay unacknowledged for this long.
  std::chrono::milliseconds acknowledgement_timeout{};
  int max_unsent_byte_count = 0;  // In the operating system's buffer.
  // Only if the other end has it too: ordinary delayed ACKs would cause spurious retransmissions.
  bool has_short_retransmission_timeout = false;
};

// Queues one message and starts writing the queue. Any thread may call it, also after a close.
using ConcurrentSender = std::function<void(std::string)>;

class Connection;

// An established connection between two loops.
class SocketTransfer : public ConnectionTransfer {
 public:
  // Call it once. setup.observer gets handle_established from a completion handler.
  [[nodiscard]] virtual std::shared_ptr<Connection> resume_connection(const ConnectionSetup& setup,
                                                                      SenderPool& senders,
                                                                      SocketPoller& poller) = 0;
  ConnectionId id{};
  bool is_player = false;
  // A token from the host that has accepted the connection.
  std::shared_ptr<const void> accept_token;
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(const ConnectionSetup& setup, const TcpLimits& limits);
  virtual ~Connection() = default;

  void dial(const Address& address);
  void accept(Socket socket);

  virtual void enqueue(std::string message) = 0;
  // Starts writing the queue.
  virtual void flush() = 0;
  [[nodiscard]] virtual std::size_t get_queued_byte_count() const = 0;
  [[nodiscard]] virtual std::size_t get_partial_byte_count() const { return 0; }
  [[nodiscard]] virtual std::optional<SegmentCounts> read_segment_counts() const { return {}; }
  // These two are for an established player link, as in ConnectionPrefetcher.
  [[nodiscard]] virtual PlayerStateHint get_state_hint() const { return {}; }
  virtual void set_handler_state(std::span<const std::byte> /*bytes*/) {}
  // Returns null for a player link.
  [[nodiscard]] virtual ConcurrentSender make_concurrent_sender() { return {}; }
  // Returns null for a player link.
  [[nodiscard]] virtual std::shared_ptr<SharedConnection> make_shared_connection() { return {}; }
  // Afterwards the object is closed.
  [[nodiscard]] virtual std::unique_ptr<SocketTransfer> start_transfer() = 0;
  // Writes the queue and waits for the peer's close, for at most one second.
  void close();

 protected:
  enum class State : std::uint8_t { connecting, established, closing, closed };

  // `dialled_address` is null for an accepted connection.
  virtual void start_handshake(const Address* dialled_address) = 0;
  virtual void start_closing() { flush(); }
  // Releases what the connection holds besides socket_, which is closed afterwards.
  virtual void release_transport() {}

  void report_established(const PeerIdentity& peer);
  void report_message(std::string_view message);
  void fail(const std::string& cause, bool is_protocol_error = false);
  // Like fail, but the queue is still written, as in close.
  void close_and_report(const std::string& cause);
  // Closes the object at once, without a report.
  void abandon_connection();

  // Returns a completion handler that keeps the connection alive, and that calls `function` with
  // its arguments unless the connection is closed.
  template <typename Function>
  auto make_handler(Function function) {
    return [self = shared_from_this(), function = std::move(function)](auto&&... arguments) {
      if (self->state_ != State::closed) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  Socket socket_;
  State state_ = State::connecting;

 private:
  void start_timeout(Duration timeout);
  void handle_tcp_connect(ErrorCode error, const Address* dialled_address);
  void release_socket();

  ConnectionSetup setup_;
  Role peer_role_ = Role::player;
  TcpLimits limits_;
  Timer timer_;
  std::weak_ptr<ConnectionRace> race_;
};

// Messages with a 4-byte big-endian length prefix, over mutually authenticated TLS.
[[nodiscard]] std::shared_ptr<Connection> make_peer_connection(const ConnectionSetup& setup,
                                                               SenderPool& senders,
                                                               SSL_CTX& tls_context);
// Binary WebSocket messages, over TLS unless `tls_context` is null.
[[nodiscard]] std::shared_ptr<Connection> make_player_connection(
    const ConnectionSetup& setup, SocketPoller& poller, HandshakePool& handshakes,
    OpenSslPointer<SSL_CTX> tls_context);

}  // namespace nimbara::net
