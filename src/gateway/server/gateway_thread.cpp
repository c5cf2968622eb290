#include "gateway/server/gateway_thread.h"

#include <fmt/core.h>

namespace nimbara::gateway {
namespace {

// Those of the permanent link are first.
std::vector<std::vector<std::string>> list_shard_addresses(const ShardLinks& links) {
  std::vector<std::vector<std::string>> shards;
  for (const auto& [own_shard, feed] : links.get_feeds()) {
    if (!feed.is_permanent) continue;
    shards.push_back(feed.link.list_addresses());
    for (int index = 0; index < links.get_layout().districts_size(); ++index) {
      const ShardId shard{static_cast<std::uint32_t>(index)};
      if (shard != own_shard) shards.push_back(get_replica_addresses(links.get_layout(), shard));
    }
  }
  return shards;
}

}  // namespace

GatewayThread::GatewayThread(Environment& environment, const ThreadSetup& setup)
    : context_(environment, setup.options, setup.shared_limits, setup.thread_index),
      reports_(setup.reports),
      router_(context_, connections_, setup.mailbox) {
  links_.get_feeds().begin()->second.link.start_search(setup.options.other_shards);
  // The standbys that move to a further thread must stay usable.
  if (setup.thread_index == 0) links_.get_feeds().begin()->second.monitor.delay_stability();
}

ThreadHealth GatewayThread::report_health() {
  ThreadHealth health;
  const Instant now = context_.environment.get_time();
  bool is_log_answering = false;
  for (const auto& [shard, feed] : links_.get_feeds()) {
    is_log_answering |= feed.link.has_leader() && !feed.monitor.is_stalled();
    health.is_lagging |= feed.monitor.is_lagging(now);
    health.linked_shards.insert(shard);
  }
  if (!is_log_answering) health.unready_reason = "no log leader answers";
  if (const char* refusal = shutdown_.find_refusal()) health.unready_reason = refusal;
  connections_.visit_sessions(ConnectionState::established,
                              [&](PlayerSession&) { ++health.established_session_count; });
  return health;
}

void GatewayThread::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (must_defer(connection)) return defer_event({connection, peer});
  dispatch_connect(connection, peer);
}

void GatewayThread::handle_message(ConnectionId connection, std::string_view bytes) {
  if (!must_defer(connection)) return dispatch_message(connection, bytes);
  if (ShardFeed* feed = links_.find_feed(connection)) {
    feed->monitor.record_update(context_.environment.get_time());
  } else if (!deferred_player_events_.contains(connection) &&
             connections_.handle_message(connection, bytes, /*accepts_only_inputs=*/true)) {
    return;
  }
  defer_event({connection, std::string(bytes)});
}

void GatewayThread::handle_disconnect(ConnectionId connection) {
  if (must_defer(connection)) return defer_event({connection, std::monostate()});
  dispatch_disconnect(connection);
}

Instant GatewayThread::poll() {
  router_.receive_messages();
  if (std::exchange(has_yielded_round_, false))
    links_.record_input_read(context_.environment.get_time());
  if (!deferred_log_events_.empty()) rounds_.abort_early_round();
  rounds_.is_suspended() ? rounds_.resume_round() : dispatch_log_events();
  if (rounds_.is_suspended()) return yield_to_inputs();
  log_.apply_held_update();
  for (const auto& [connection, events] : std::exchange(deferred_player_events_, {})) {
    for (const Event& event : events) dispatch_event(event);
  }
  const Instant now = context_.environment.get_time();
  context_.feeds.check_probes(now);
  const Instant sample_time = context_.load.delays.poll();
  context_.feeds.scheduler.set_saturated(context_.load.delays.is_saturated());
  log_.advance_sessions(now);
  if (deferred_log_events_.empty()) rounds_.start_round_if_due(now);
  if (rounds_.is_suspended()) return yield_to_inputs();
  if (rounds_.take_finished_round()) {
    shutdown_.has_started() ? shutdown_.drain_session_group(now)
                            : router_.move_misplaced_sessions();
  }
  shutdown_.check_deadline(now);
  if (now >= timer_time_ || connections_.has_unchecked_sessions()) connections_.check_sessions(now);
  if (now >= timer_time_) check_timers(now);
  context_.feeds.world.get_mirror().poll(now);
  const Instant link_time = links_.poll();
  if (!deferred_log_events_.empty() || connections_.has_unchecked_sessions())
    return yield_to_inputs();
  const Instant end_time = context_.environment.get_time();
  links_.record_input_read(end_time);
  context_.environment.defer_player_reads(links_.get_read_time(end_time));
  return std::min({link_time, sample_time, timer_time_, rounds_.get_deadline()});
}

void GatewayThread::request_shutdown() {
  if (shutdown_.has_started()) return;
  if (context_.definition.is_installed()) LoadReport().send_report(context_, /*is_leaving=*/true);
  shutdown_.start_shutdown(context_.environment.get_time());
}

bool GatewayThread::must_defer(ConnectionId connection) {
  return rounds_.is_suspended() ||
         (!deferred_log_events_.empty() && links_.find_feed(connection) != nullptr);
}

void GatewayThread::defer_event(Event event) {
  const ConnectionId connection = event.connection;
  if (links_.find_feed(connection) != nullptr)
    return deferred_log_events_.push_back(std::move(event));
  deferred_player_events_[connection].push_back(std::move(event));
}

// A link may have closed the connection of an event since.
void GatewayThread::dispatch_log_events() {
  for (; !deferred_log_events_.empty() && !rounds_.is_suspended();
       deferred_log_events_.pop_front()) {
    const Event& event = deferred_log_events_.front();
    if (links_.find_feed(event.connection) != nullptr) dispatch_event(event);
  }
}

void GatewayThread::dispatch_event(const Event& event) {
  if (const auto* peer = std::get_if<PeerIdentity>(&event.content))
    return dispatch_connect(event.connection, *peer);
  if (const auto* message = std::get_if<std::string>(&event.content))
    return dispatch_message(event.connection, *message);
  dispatch_disconnect(event.connection);
}

void GatewayThread::dispatch_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (ShardFeed* feed = links_.find_feed(connection))
    return feed->link.handle_connect(connection, peer);
  const std::unique_ptr<ConnectionMigration> migration = router_.take_arrival(connection);
  PlayerConnection& player = migration ? connections_.add_connection(std::move(*migration))
                                       : connections_.add_connection(connection);
  const std::size_t limit = context_.options.limits.max_connection_count;
  const char* refusal = shutdown_.find_refusal();
  if (refusal == nullptr && (migration || context_.shared_limits.count_connections() <= limit))
    return;
  player.get_channel().close_connection(
      CloseMessage::REASON_UNAVAILABLE,
      refusal != nullptr
          ? refusal
          : fmt::format("the gateway has reached its limit of {} connections", limit));
  connections_.remove_connection(connection);
}

void GatewayThread::dispatch_disconnect(ConnectionId connection) {
  if (ShardFeed* feed = links_.find_feed(connection)) feed->link.handle_disconnect(connection);
  router_.take_arrival(connection);
  connections_.remove_connection(connection);
}

Instant GatewayThread::yield_to_inputs() {
  const Instant now = context_.environment.get_time();
  has_yielded_round_ = rounds_.is_suspended();
  links_.record_input_read(now);
  context_.environment.defer_player_reads(now);
  return now;
}

void GatewayThread::dispatch_message(ConnectionId connection, std::string_view bytes) {
  if (ShardFeed* feed = links_.find_feed(connection)) {
    log_.handle_message(*feed, connection, bytes);
    if (feed->link.is_revoked()) shutdown_.handle_revocation();
  } else {
    connections_.handle_message(connection, bytes, /*accepts_only_inputs=*/false);
  }
}

void GatewayThread::check_timers(Instant now) {
  timer_time_ = now + GatewayTiming::timer_interval;
  follow_token_secret();
  const std::tuple basis(context_.definition.is_installed(), router_.get_plan().threads.size(),
                         context_.load.advisor.get_directory_version());
  const bool is_report_outdated =
      std::exchange(report_basis_, basis) != basis && router_.get_plan().threads.size() > 1;
  if (now >= limit_check_time_ || is_report_outdated) {
    limit_check_time_ = now + GatewayTiming::report_interval;
    connections_.check_limits(now);
    context_.feeds.trails.expire_trails(now);
    context_.logouts.check_logouts(now);
    rounds_.report_stages();
    if (context_.definition.is_installed() && !shutdown_.has_started()) send_reports(now);
  }
  connections_.advance_character_requests(now);
  context_.accounts.send_due_requests(now);
  context_.feeds.check_links(now);
}

// Whoever has the former secret may have opened any connection, so every client authenticates
// again.
void GatewayThread::follow_token_secret() {
  if (!context_.options.get_token_secret || router_.has_arrivals()) return;
  std::string secret = context_.options.get_token_secret();
  if (secret == context_.options.token_secret) return;
  context_.options.token_secret = std::move(secret);
  shutdown_.close_all_connections("the gateway's token secret has changed");
}

LoadReport GatewayThread::advise_sessions() {
  LoadReport report;
  report.add_thread_delay(context_.load.delays.get_lowest_delays().minimum);
  connections_.visit_sessions(ConnectionState::established, [&](PlayerSession& session) {
    session.send_advice();
    session.report_load(report);
  });
  connections_.sort_established_sessions();
  return report;
}

void GatewayThread::send_reports(Instant now) {
  ThreadReport report{
      .thread_index = context_.thread_index, .time = now, .load = advise_sessions()};
  LoadReport gateway_load;
  if (context_.thread_index == 0) {
    gateway_load = std::exchange(report.load, {});
    gateway_load.add_report(router_.get_plan().load);
  }
  gateway_load.send_report(context_, /*is_leaving=*/false);
  if (context_.options.max_thread_count == 1 || reports_.is_full()) return;
  report.area_keys = router_.review_connections();
  report.health = report_health();
  report.is_idle = connections_.count_connections() == 0 && !router_.has_arrivals() &&
                   !context_.logouts.has_logouts();
  report.thread_load = rounds_.take_load();
  report.thread_load.cpu_share = context_.load.delays.get_cpu_share();
  for (const ConnectionState state : {ConnectionState::routing, ConnectionState::joining}) {
    connections_.visit_sessions(state, [&](const PlayerSession& session) {
      if (!session.get_proof()) ++report.thread_load.login_count;
    });
  }
  report.session_count =
      connections_.count_connections() - connections_.count_connections(ConnectionState::inactive);
  report.directory = context_.load.advisor.get_directory();
  report.levels = context_.definition.get_levels();
  if (context_.thread_index == 0) report.shard_addresses = list_shard_addresses(links_);
  reports_.push_message(std::move(report));
}

}  // namespace nimbara::gateway
