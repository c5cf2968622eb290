#include "gateway/server/gateway.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "gateway/connection/load_report.h"
#include "gateway/server/log_dispatcher.h"
#include "gateway/server/shutdown_controller.h"

namespace nimbara {

using gateway::ConnectionState;
using gateway::PlayerSession;
using gateway::ShardFeed;

namespace {

constexpr Duration timer_interval = 20ms;
constexpr Duration limit_check_interval = 250ms;

}  // namespace

class Gateway::Server {
 public:
  Server(Environment& environment, GatewayOptions options)
      : context_(environment, std::move(options)) {}

  [[nodiscard]] std::size_t get_session_count() {
    std::size_t count = 0;
    connections_.visit_sessions(ConnectionState::established, [&](PlayerSession&) { ++count; });
    return count;
  }

  [[nodiscard]] HealthReport report_health() {
    bool is_log_answering = false;
    bool is_lagging = false;
    for (const auto& [shard, feed] : links_.get_feeds()) {
      is_log_answering |= feed.link.has_leader() && !feed.monitor.is_stalled();
      is_lagging |= feed.monitor.is_lagging(context_.environment.get_time());
    }
    HealthReport report;
    if (!is_log_answering) report.unready_reason = "no log leader answers";
    if (const char* refusal = shutdown_.find_refusal()) report.unready_reason = refusal;
    report.add_metric("gateway_sessions", "Players whose active connection ends here",
                      get_session_count());
    report.add_metric("gateway_connections", "Active, standby and unauthenticated",
                      connections_.count_connections());
    report.add_metric("gateway_shard_links", "Linked shards", links_.get_feeds().size());
    report.add_metric("gateway_is_lagging", "1 while it is behind a shard's feed", is_lagging);
    return report;
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    if (links_.find_feed(connection) == nullptr) return accept_player(connection);
    run_in_order([this, connection, peer] {
      if (ShardFeed* feed = links_.find_feed(connection))
        feed->link.handle_connect(connection, peer);
    });
  }

  void handle_message(ConnectionId connection, std::string_view bytes) {
    if (!is_deferring()) return dispatch_message(connection, bytes);
    if (ShardFeed* feed = links_.find_feed(connection)) {
      feed->monitor.record_update(context_.environment.get_time());
    } else if (!deferred_players_.contains(connection)) {
      if (connections_.handle_message(connection, bytes, rounds_.is_suspended())) return;
      deferred_players_.insert(connection);
    }
    deferred_events_.emplace_back([this, connection, message = std::string(bytes)] {
      dispatch_message(connection, message);
    });
  }

  void handle_disconnect(ConnectionId connection) {
    run_in_order([this, connection] {
      if (ShardFeed* feed = links_.find_feed(connection)) feed->link.handle_disconnect(connection);
      connections_.remove_connection(connection);
    });
  }

  Instant poll() {
    rounds_.is_suspended() ? rounds_.resume_round() : run_deferred_events();
    const Instant now = context_.environment.get_time();
    if (rounds_.is_suspended()) return yield_to_inputs();
    log_.apply_held_update();
    context_.feeds.check_probes(now);
    const Instant sample_time = context_.load.delays.poll();
    log_.advance_sessions(now);
    if (deferred_events_.empty()) rounds_.start_round_if_due(now);
    if (rounds_.is_suspended()) return yield_to_inputs();
    if (rounds_.take_finished_round()) shutdown_.drain_session_group(now);
    shutdown_.check_deadline(now);
    if (now >= timer_time_) check_timers(now);
    context_.feeds.world.get_mirror().poll(now);
    const Instant link_time = links_.poll();
    context_.environment.defer_player_reads(links_.get_read_time(context_.environment.get_time()));
    if (is_deferring()) return now;
    return std::min({link_time, sample_time, timer_time_, rounds_.get_deadline()});
  }

  void request_shutdown() {
    if (shutdown_.has_started()) return;
    spdlog::info("shutting down; {} sessions switch to other gateways", get_session_count());
    if (context_.definition.is_installed())
      gateway::LoadReport().send_report(context_, /*is_leaving=*/true);
    shutdown_.start_shutdown(context_.environment.get_time());
  }

  [[nodiscard]] bool is_finished() const { return shutdown_.is_finished(); }
  [[nodiscard]] gateway::LevelMirror& get_levels() { return context_.levels; }

 private:
  // While a round is suspended, only players' inputs are handled. Other events keep their order.
  [[nodiscard]] bool is_deferring() const {
    return rounds_.is_suspended() || !deferred_events_.empty();
  }

  void run_in_order(std::function<void()> event) {
    is_deferring() ? deferred_events_.push_back(std::move(event)) : event();
  }

  void run_deferred_events() {
    for (; !deferred_events_.empty() && !rounds_.is_suspended(); deferred_events_.pop_front())
      deferred_events_.front()();
    if (deferred_events_.empty() && !deferred_players_.empty()) deferred_players_.clear();
  }

  [[nodiscard]] Instant yield_to_inputs() {
    const Instant now = context_.environment.get_time();
    context_.environment.defer_player_reads(now);
    return now;
  }

  void accept_player(ConnectionId connection) {
    gateway::PlayerChannel& channel = connections_.add_connection(connection).get_channel();
    const std::size_t limit = context_.options.limits.max_connection_count;
    const char* refusal = shutdown_.find_refusal();
    if (refusal == nullptr && connections_.count_connections() <= limit) return;
    channel.close_connection(
        gateway::CloseMessage::REASON_UNAVAILABLE,
        refusal ? refusal
                : fmt::format("the gateway has reached its limit of {} connections", limit));
    connections_.remove_connection(connection);
  }

  void dispatch_message(ConnectionId connection, std::string_view bytes) {
    if (ShardFeed* feed = links_.find_feed(connection)) {
      log_.handle_message(*feed, connection, bytes);
      if (feed->link.is_revoked()) shutdown_.handle_revocation();
    } else {
      connections_.handle_message(connection, bytes, /*accepts_only_inputs=*/false);
    }
  }

  void advise_sessions() {
    if (!context_.definition.is_installed() || shutdown_.has_started()) return;
    gateway::LoadReport report;
    connections_.visit_sessions(ConnectionState::established, [&](PlayerSession& session) {
      session.send_advice();
      session.report_load(report);
    });
    connections_.sort_established_sessions();
    report.send_report(context_, /*is_leaving=*/false);
  }

  void check_timers(Instant now) {
    timer_time_ = now + timer_interval;
    connections_.check_sessions(now);
    if (now >= limit_check_time_) {
      limit_check_time_ = now + limit_check_interval;
      connections_.check_limits(now);
      context_.feeds.trails.expire_trails(now);
      context_.logouts.resend_logouts(now);
      rounds_.report_stages();
      advise_sessions();
    }
    context_.feeds.check_links(now);
  }

  gateway::GatewayContext context_;
  gateway::ShardLinks& links_ = context_.feeds.links;
  gateway::ConnectionTable connections_{context_};
  gateway::RoundPublisher rounds_{context_, connections_};
  gateway::LogDispatcher log_{context_, connections_, rounds_};
  gateway::ShutdownController shutdown_{connections_};
  std::deque<std::function<void()>> deferred_events_;
  HashSet<ConnectionId> deferred_players_;  // Includes those with a deferred message.
  Instant timer_time_;
  Instant limit_check_time_;
};

Gateway::Gateway(Environment& environment, GatewayOptions options)
    : server_(std::make_unique<Server>(environment, std::move(options))) {}

Gateway::~Gateway() = default;

std::size_t Gateway::get_session_count() const { return server_->get_session_count(); }

HealthReport Gateway::report_health() { return server_->report_health(); }

void Gateway::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  ChunkFetcher& fetcher = server_->get_levels().get_fetcher();
  if (fetcher.owns_connection(connection)) return fetcher.handle_connect();
  server_->handle_connect(connection, peer);
}

void Gateway::handle_message(ConnectionId connection, std::string_view message) {
  ChunkFetcher& fetcher = server_->get_levels().get_fetcher();
  if (fetcher.owns_connection(connection)) return fetcher.handle_message(message);
  server_->handle_message(connection, message);
}

void Gateway::handle_disconnect(ConnectionId connection) {
  server_->get_levels().get_fetcher().handle_disconnect(connection);
  server_->handle_disconnect(connection);
}

Instant Gateway::poll() {
  const Instant deadline = server_->poll();
  return std::min(deadline, server_->get_levels().poll());
}

void Gateway::request_shutdown() { server_->request_shutdown(); }

bool Gateway::is_finished() const { return server_->is_finished(); }

}  // namespace nimbara
