#include "gateway/server/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/server/thread_coordinator.h"

namespace nimbara {

struct Gateway::Server {
  Server(Environment& environment, GatewayOptions options)
      : coordinator(environment, std::move(options)),
        main_thread(environment, coordinator.make_setup(/*thread_index=*/0)) {}

  [[nodiscard]] gateway::ThreadHealth report_health() {
    return coordinator.combine_health(main_thread.report_health());
  }

  gateway::ThreadCoordinator coordinator;
  gateway::GatewayThread main_thread;
  bool is_shutting_down = false;
};

Gateway::Gateway(Environment& environment, GatewayOptions options)
    : server_(std::make_unique<Server>(environment, std::move(options))) {}

Gateway::~Gateway() = default;

std::size_t Gateway::get_session_count() const {
  return server_->report_health().established_session_count;
}

HealthReport Gateway::report_health() {
  const gateway::ThreadHealth health = server_->report_health();
  HealthReport report{.unready_reason = health.unready_reason};
  report.add_metric("gateway_sessions", "Players whose active connection ends here",
                    health.established_session_count);
  report.add_metric("gateway_connections", "Active, standby and unauthenticated",
                    server_->coordinator.count_connections());
  report.add_metric("gateway_shard_links", "Linked shards", health.linked_shards.size());
  report.add_metric("gateway_is_lagging", "1 while it is behind a shard's feed", health.is_lagging);
  report.add_metric("gateway_threads", "Threads that serve clients",
                    server_->coordinator.get_thread_count());
  return report;
}

void Gateway::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  ChunkFetcher& fetcher = server_->main_thread.get_levels().get_fetcher(connection);
  if (fetcher.owns_connection(connection)) return fetcher.handle_connect();
  server_->main_thread.handle_connect(connection, peer);
}

void Gateway::handle_message(ConnectionId connection, std::string_view message) {
  ChunkFetcher& fetcher = server_->main_thread.get_levels().get_fetcher(connection);
  if (fetcher.owns_connection(connection)) return fetcher.handle_message(message);
  server_->main_thread.handle_message(connection, message);
}

void Gateway::handle_disconnect(ConnectionId connection) {
  server_->main_thread.get_levels().get_fetcher(connection).handle_disconnect(connection);
  server_->main_thread.handle_disconnect(connection);
}

Instant Gateway::poll() {
  const Instant deadline = server_->main_thread.poll();
  server_->coordinator.handle_reports();
  return std::min(deadline, server_->main_thread.get_levels().poll());
}

void Gateway::request_shutdown() {
  if (std::exchange(server_->is_shutting_down, true)) return;
  spdlog::info("shutting down; {} sessions switch to other gateways", get_session_count());
  server_->coordinator.request_shutdown();
  server_->main_thread.request_shutdown();
}

bool Gateway::is_finished() const {
  return server_->main_thread.is_finished() && server_->coordinator.is_finished();
}

}  // namespace nimbara
