#include "gateway/server/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/balancing/cpu_share_meter.h"
#include "gateway/server/gateway_reporter.h"
#include "gateway/server/log_dispatcher.h"
#include "gateway/server/worker_pool.h"

namespace nimbara {

using namespace gateway;

// The main thread.
struct Gateway::Server {
  Server(Environment& environment, GatewayOptions options);

  void handle_log_message(ShardFeed& feed, ConnectionId connection, std::string_view message);
  // Sends what the workers have asked for.
  void handle_batches(Instant now);
  void handle_batch(UpstreamBatch& batch, Instant now);
  void check_timers(Instant now);

  MirrorContext context;
  StatePublisher publisher{context};
  LogDispatcher log{context, publisher};
  GatewayReporter reporter{context};
  CpuShareMeter cpu_meter;
  Instant timer_time;
  Instant batch_time;  // Of the latest handle_batches.
  bool is_shutting_down = false;
  // Last, because the workers use the other members.
  WorkerPool workers{context, [this] {
                       handle_batches(context.environment.get_time());
                       context.environment.flush_messages();
                     }};
};

Gateway::Server::Server(Environment& environment, GatewayOptions options)
    : context(environment, std::move(options)) {
  ShardFeed& feed = context.links.get_feeds().begin()->second;
  feed.link.start_search(context.options.other_shards);
  feed.monitor.delay_stability();
}

// The steps of a large mirror take tens of milliseconds between two polls.
void Gateway::Server::handle_log_message(ShardFeed& feed, ConnectionId connection,
                                         std::string_view message) {
  constexpr Duration max_batch_delay = 1ms;
  log.handle_message(feed, connection, message);
  if (context.options.worker_count == 1) return;
  const Instant now = context.environment.get_time();
  if (now < batch_time + max_batch_delay) return;
  handle_batches(now);
  context.environment.flush_messages();
}

void Gateway::Server::handle_batches(Instant now) {
  batch_time = now;
  for (auto& message : context.exchange.upstream.take_messages()) {
    if (auto* batch = std::get_if<UpstreamBatch>(&message)) {
      handle_batch(*batch, now);
    } else {
      reporter.add_report(std::get<WorkerReport>(std::move(message)));
    }
  }
  context.links.send_messages(now);
}

void Gateway::Server::handle_batch(UpstreamBatch& batch, Instant now) {
  publisher.change_topics(batch);
  for (auto& [shard, messages] : batch.shards) {
    if (!context.links.has_shard(shard)) continue;
    ShardFeed& feed = context.links.open_feed(shard);
    if (messages.confirmation_time != Instant{}) {
      feed.monitor.request_confirmation(messages.confirmation_time);
      feed.monitor.start_probe_if_due(now, /*has_message=*/false);
    }
    for (const proto::ToReplica& request : messages.requests) feed.link.send(request);
    proto::Inputs& inputs = *feed.input_message.mutable_inputs();
    *inputs.mutable_moves() += messages.inputs.moves();
    for (proto::Input& input : *messages.inputs.mutable_inputs())
      *inputs.add_inputs() = std::move(input);
    feed.input_schedule.add_periodic_inputs(messages.periodic_input_count);
  }
}

void Gateway::Server::check_timers(Instant now) {
  timer_time = now + GatewayTiming::timer_interval;
  context.is_late = context.lateness.get_lateness() > min_loss_delay / 2;
  if (context.options.worker_count > 1) {
    cpu_meter.take_sample(context.environment, now);
    context.exchange.main_cpu_share = cpu_meter.get_share();
  }
  log.check_links(now);
}

Gateway::Gateway(Environment& environment, GatewayOptions options) {
  NIMBARA_CHECK(options.worker_count >= 1 && options.worker_count <= max_gateway_worker_count &&
                    options.min_worker_connection_count >= 1,
                "worker_count is {}, and min_worker_connection_count is {}", options.worker_count,
                options.min_worker_connection_count);
  server_ = std::make_unique<Server>(environment, std::move(options));
}

Gateway::~Gateway() = default;

std::size_t Gateway::get_session_count() const {
  return server_->workers.count_established_sessions();
}

HealthReport Gateway::report_health() {
  MirrorContext& context = server_->context;
  const Instant now = context.environment.get_time();
  bool is_log_answering = false;
  bool is_lagging = false;
  for (const auto& [shard, feed] : context.links.get_feeds()) {
    is_log_answering |= feed.link.has_leader() && !feed.monitor.is_stalled();
    is_lagging |= feed.monitor.is_lagging(now);
  }
  HealthReport report;
  if (const char* refusal = server_->workers.find_refusal()) {
    report.unready_reason = refusal;
  } else if (!is_log_answering) {
    report.unready_reason = "no log leader answers";
  } else if (const std::optional<std::size_t> index =
                 server_->workers.find_silent_worker(GatewayTiming::max_healthy_worker_silence)) {
    report.unready_reason = fmt::format("thread {} does not answer", *index);
  }
  report.add_metric("gateway_sessions", "Players whose active connection ends here",
                    get_session_count());
  report.add_metric("gateway_connections", "Active, standby and unauthenticated",
                    context.exchange.count_connections());
  report.add_metric("gateway_shard_links", "Linked shards", context.links.get_feeds().size());
  report.add_metric("gateway_is_lagging", "1 while it is behind a shard's feed", is_lagging);
  report.add_metric("gateway_threads", "Threads that serve clients", context.options.worker_count);
  return report;
}

void Gateway::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  ChunkFetcher& fetcher = server_->context.levels.get_fetcher(connection);
  if (fetcher.owns_connection(connection)) return fetcher.handle_connect();
  if (ShardFeed* feed = server_->context.links.find_feed(connection))
    return feed->link.handle_connect(connection, peer);
  server_->workers.handle_connect(connection);
}

void Gateway::handle_message(ConnectionId connection, std::string_view message) {
  ChunkFetcher& fetcher = server_->context.levels.get_fetcher(connection);
  if (fetcher.owns_connection(connection)) return fetcher.handle_message(message);
  if (ShardFeed* feed = server_->context.links.find_feed(connection))
    return server_->handle_log_message(*feed, connection, message);
  server_->workers.handle_message(connection, message);
}

void Gateway::handle_disconnect(ConnectionId connection) {
  server_->context.levels.get_fetcher(connection).handle_disconnect(connection);
  if (ShardFeed* feed = server_->context.links.find_feed(connection))
    return feed->link.handle_disconnect(connection);
  server_->workers.handle_disconnect(connection);
}

Instant Gateway::poll() {
  Server& server = *server_;
  MirrorContext& context = server.context;
  server.workers.flush_local_worker();
  const Instant sample_time = context.lateness.poll();
  const Instant now = context.environment.get_time();
  server.log.check_feeds(now);
  server.handle_batches(now);
  const Instant level_time = context.levels.poll();
  server.publisher.publish_if_due(now);
  if (now >= server.timer_time) server.check_timers(now);
  server.reporter.send_reports_if_due(now);
  const Instant worker_time = server.workers.poll();
  return std::min({sample_time, context.links.poll(), level_time, server.publisher.get_deadline(),
                   server.timer_time, worker_time});
}

void Gateway::request_shutdown() {
  if (std::exchange(server_->is_shutting_down, true)) return;
  spdlog::info("shutting down; {} sessions switch to other gateways", get_session_count());
  server_->reporter.report_departure();
  server_->workers.request_shutdown();
}

bool Gateway::is_finished() const { return server_->workers.is_finished(); }

}  // namespace nimbara
