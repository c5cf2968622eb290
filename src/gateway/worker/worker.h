// A worker of a gateway. It reads, encodes, encrypts and sends for its own connections, from the
// states that the main thread publishes.
#pragma once

#include "gateway/worker/publication_reader.h"
#include "gateway/worker/round_publisher.h"
#include "gateway/worker/shutdown_controller.h"
#include "gateway/worker/worker_exchange.h"

namespace nimbara::gateway {

class Worker final : public Process {
 public:
  // `exchange` outlives the worker, and has a publication for it.
  Worker(Environment& environment, GatewayOptions options, WorkerExchange& exchange,
         std::size_t index);

  // Takes a connection. Unless it has a transport, it belongs to this worker's Environment.
  void add_connection(ArrivingConnection connection);
  void flush_messages() { context_.feeds.flush_messages(); }
  [[nodiscard]] std::uint32_t count_established_sessions();

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override { return shutdown_.is_finished(); }

 private:
  struct Connect {};
  struct Disconnect {};
  using Event = std::variant<Connect, std::string, Disconnect>;

  void dispatch_deferred_events();
  void dispatch_connect(ConnectionId connection);
  void dispatch_disconnect(ConnectionId connection);
  void move_redundant_connections();
  void exchange_displacements();
  // Returns when all have ended, or one is suspended.
  void run_rounds();
  [[nodiscard]] Instant yield_to_inputs();
  void send_batch(UpstreamBatch batch, bool is_urgent);
  void publish_status(Instant now);
  void check_timers(Instant now);
  void follow_token_secret();
  [[nodiscard]] Duration sum_critical_delays() const;
  void send_report();

  WorkerExchange& exchange_;
  WorkerChannel& channel_;
  GatewayContext context_;
  LinkProxy& links_ = context_.feeds.links;
  ConnectionTable connections_{context_};
  RoundPublisher rounds_{context_, connections_};
  PublicationReader publications_{context_, connections_, channel_.publications};
  ShutdownController shutdown_{connections_, exchange_.workers.size()};
  HashMap<ConnectionId, ArrivingConnection> arrivals_;  // Until their handle_connect.
  // While a round is suspended, only inputs are handled. The other events follow when it has ended.
  std::map<ConnectionId, std::vector<Event>> deferred_events_;
  bool has_yielded_round_ = false;  // The previous poll has returned with a suspended round.
  Instant timer_time_;
  Instant report_time_;
  Duration reported_delay_{};  // sum_critical_delays at the latest report.
};

}  // namespace nimbara::gateway
