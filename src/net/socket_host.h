// The implementation of Host. Private to src/net.
#pragma once

#include <array>
#include <boost/asio/thread_pool.hpp>
#include <random>
#include <vector>

#include "core/connection_prefetcher.h"
#include "core/containers.h"
#include "core/ids.h"
#include "core/segment_counter.h"
#include "net/busy_report_thread.h"
#include "net/event_loop.h"
#include "net/handshake_pool.h"
#include "net/host_channel.h"
#include "net/listener.h"
#include "net/openssl.h"
#include "net/sender_pool.h"
#include "net/server_context.h"
#include "net/socket_poller.h"

namespace nimbara::net {

class SocketHost;

// What the hosts of one EventLoop share.
struct LoopState {
  explicit LoopState(const LoopOptions& options)
      : key_exchange_groups(options.key_exchange_groups),
        poller(context.get_executor(), options.player_read_interval),
        senders(options.sender_count, options.min_sender_utilization),
        handshakes(context.get_executor(), options.handshake_thread_count) {}

  std::vector<SocketHost*> hosts_to_poll;
  // The contexts of dialled wss:// links, by HostOptions::gateway_authority_file.
  std::map<std::filesystem::path, OpenSslPointer<SSL_CTX>> client_contexts;
  std::string key_exchange_groups;
  std::size_t open_connection_count = 0;
  std::size_t running_host_count = 0;
  bool has_started_host = false;
  asio::io_context context{1};
  SocketPoller poller;
  // After `context`, which their threads use.
  SenderPool senders;
  HandshakePool handshakes;
};

class SocketHost final : public Host,
                         public SegmentCounter,
                         public ConnectionPrefetcher,
                         public BusyReporter,
                         public StageHost,
                         private ConnectionObserver {
 public:
  SocketHost(LoopState& loop, HostOptions options);
  ~SocketHost() override { channel_->close_channel(); }

  void start(Process& process) override;
  void stop() override;
  void request_poll() override;
  [[nodiscard]] std::string get_listen_address() const override;
  [[nodiscard]] std::optional<std::chrono::sys_seconds> get_certificate_expiry_time()
      const override;

  [[nodiscard]] std::unique_ptr<Stage> start_stage(const std::string& name,
                                                   const ProcessFactory& make_process) override;
  [[nodiscard]] std::function<void()> make_waker() override;
  [[nodiscard]] std::shared_ptr<SharedConnection> share_connection(ConnectionId id) override;
  [[nodiscard]] std::unique_ptr<ConnectionTransfer> release_connection(ConnectionId id) override;
  void adopt_connection(std::unique_ptr<ConnectionTransfer> transfer) override;

  [[nodiscard]] Instant get_time() override { return Instant::clock::now(); }
  [[nodiscard]] WallTime get_wall_time() override { return WallTime::clock::now(); }
  [[nodiscard]] std::uint64_t draw_random_number() override { return random_generator_(); }
  [[nodiscard]] ConnectionId dial(const std::string& address) override;
  void send(ConnectionId id, std::string message) override;
  void flush_messages() override;
  void defer_player_reads(Instant time) override { loop_.poller.defer_read(time); }
  void close(ConnectionId id) override;
  [[nodiscard]] std::size_t get_queued_byte_count(ConnectionId id) override;
  [[nodiscard]] std::size_t get_partial_byte_count(ConnectionId id) override;
  [[nodiscard]] std::optional<SegmentCounts> read_segment_counts(ConnectionId id) override;
  void prefetch_connection(ConnectionId id) override;
  void set_handler_state(ConnectionId id, std::span<const std::byte> bytes) override;
  void schedule_busy_report(const std::vector<ConnectionId>& connections,
                            BusyReport report) override;
  void run_in_background(WorkQueue queue, std::function<void()> work,
                         std::function<void()> completion) override;
  [[nodiscard]] Duration get_cpu_time() override;
  void consume_cpu(Duration duration) override;
  void record_stage(std::string_view name, std::uint64_t slot, Duration duration) override;

  // Polls the process, writes what it sent and schedules the next poll.
  void poll();
  void request_shutdown();
  // Open connections continue. Keeps the former certificate if the files are unusable.
  void reload_server_certificate();

 private:
  struct Link {
    std::shared_ptr<Connection> connection;  // Null if the dialled address was unusable.
    bool is_accepted = false;
    std::shared_ptr<const void> accept_token;  // An accepted link keeps it in any stage.
    bool is_player = false;
    bool is_replica = false;
    bool is_established = false;
    std::size_t send_count = 0;  // Since the last flush_messages, which resets it.
    PlayerStateHint state_hint;
  };

  void handle_established(ConnectionId id, const PeerIdentity& peer) override;
  void handle_message(ConnectionId id, Role peer_role, std::string_view message) override;
  void handle_failure(ConnectionId id, const std::string& cause, bool is_protocol_error) override;

  [[nodiscard]] std::shared_ptr<Connection> make_connection(ConnectionId id, const Address& address,
                                                            bool is_accepted);
  // Returns null for ws://.
  [[nodiscard]] OpenSslPointer<SSL_CTX> get_player_context(const Address& address,
                                                           bool is_accepted);
  [[nodiscard]] Link* find_established_link(ConnectionId id);
  std::optional<Link> remove_link(ConnectionId id);
  void accept_socket(Socket socket);
  // Follows each enqueue.
  void schedule_write(ConnectionId id, Link& link);
  void schedule_poll();

  LoopState& loop_;
  HostOptions options_;
  Process* process_ = nullptr;                   // Null before start and after stop.
  OpenSslPointer<SSL_CTX> tls_context_;          // The context of peer links.
  std::optional<ServerContext> server_context_;  // The context of accepted wss:// links.
  std::unique_ptr<Listener> listener_;
  HashMap<ConnectionId, Link> links_;
  std::vector<ConnectionId> connections_to_flush_;
  Instant flush_deadline_;  // Meaningful while connections_to_flush_ has an element.
  ConnectionId last_connection_id_{};
  // Its copies count the accepted connections.
  std::shared_ptr<const void> accept_token_ = std::make_shared<char>();
  std::string last_warning_;
  bool is_poll_requested_ = false;
  bool is_polling_ = false;
  bool is_timer_observed_ = false;  // next_poll_time_ was in the future, and there is an observer.
  Instant next_poll_time_ = Instant::max();
  Instant timer_expiry_ = Instant::max();
  Timer timer_;
  std::mt19937_64 random_generator_;
  std::optional<BusyReportThread> busy_report_thread_;             // From its first use.
  std::array<std::unique_ptr<asio::thread_pool>, 4> work_queues_;  // By WorkQueue.
  std::shared_ptr<HostChannel> channel_ =
      std::make_shared<HostChannel>(loop_.context.get_executor(), [this] { request_poll(); });
  std::vector<std::weak_ptr<EventLoop>> stage_loops_;
};

}  // namespace nimbara::net
