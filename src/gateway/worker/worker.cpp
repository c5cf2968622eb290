#include "gateway/worker/worker.h"

namespace nimbara::gateway {

Worker::Worker(Environment& environment, GatewayOptions options, WorkerExchange& exchange,
               std::size_t index)
    : exchange_(exchange),
      channel_(exchange.workers.at(index)),
      context_(environment, std::move(options), exchange.limits, index,
               std::bind_front(&Worker::send_batch, this)) {
  publications_.take_backlog(/*round_duration=*/{});
  NIMBARA_CHECK(publications_.has_backlog(), "worker {} has started without a publication", index);
  publications_.install_publication(environment.get_time());
  channel_.poll_time = environment.get_time();
}

void Worker::add_connection(ArrivingConnection connection) {
  const ConnectionId id = connection.id;
  std::unique_ptr<ConnectionTransfer> transport = std::move(connection.transport);
  arrivals_[id] = std::move(connection);
  transport ? get_stage_host(context_.environment).adopt_connection(std::move(transport))
            : handle_connect(id, {});
}

std::uint32_t Worker::count_established_sessions() {
  std::uint32_t count = 0;
  connections_.visit_connections(ConnectionState::established, [&](PlayerConnection&) { ++count; });
  return count;
}

void Worker::handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) {
  if (rounds_.is_suspended()) return deferred_events_[connection].push_back(Connect{});
  dispatch_connect(connection);
}

void Worker::handle_message(ConnectionId connection, std::string_view bytes) {
  const bool is_suspended = rounds_.is_suspended();
  if ((is_suspended && deferred_events_.contains(connection)) ||
      !connections_.handle_message(connection, bytes, /*accepts_only_inputs=*/is_suspended)) {
    deferred_events_[connection].emplace_back(std::string(bytes));
  }
}

void Worker::handle_disconnect(ConnectionId connection) {
  if (rounds_.is_suspended()) return deferred_events_[connection].push_back(Disconnect{});
  dispatch_disconnect(connection);
}

Instant Worker::poll() {
  for (ArrivingConnection& connection : channel_.connections.take_messages())
    add_connection(std::move(connection));
  if (std::exchange(has_yielded_round_, false))
    links_.record_input_read(context_.environment.get_time());
  run_rounds();
  if (rounds_.is_suspended()) return yield_to_inputs();

  const Instant now = context_.environment.get_time();
  move_redundant_connections();
  exchange_displacements();
  links_.check_publications(now);
  const Instant sample_time = context_.load.delays.poll();
  if (publications_.is_revoked()) shutdown_.handle_revocation();
  if (rounds_.take_finished_round() && shutdown_.has_started()) shutdown_.drain_session_group(now);
  shutdown_.check_deadline(now);
  if (now >= timer_time_ || connections_.has_unchecked_sessions()) connections_.check_sessions(now);
  if (now >= timer_time_) check_timers(now);
  if (connections_.has_unchecked_sessions()) return yield_to_inputs();

  const Instant end_time = context_.environment.get_time();
  publish_status(end_time);
  context_.feeds.flush_messages();
  links_.record_input_read(end_time);
  context_.environment.defer_player_reads(links_.get_read_time(end_time));
  // A wake-up during a suspended round has found no time for its publication.
  return channel_.publications.has_round()
             ? end_time
             : std::min({sample_time, timer_time_, rounds_.get_join_round_time()});
}

void Worker::request_shutdown() {
  if (!shutdown_.has_started()) shutdown_.start_shutdown(context_.environment.get_time());
}

void Worker::dispatch_deferred_events() {
  for (const auto& [connection, events] : std::exchange(deferred_events_, {})) {
    for (const Event& event : events) {
      if (const auto* message = std::get_if<std::string>(&event)) {
        connections_.handle_message(connection, *message, /*accepts_only_inputs=*/false);
      } else {
        std::holds_alternative<Connect>(event) ? dispatch_connect(connection)
                                               : dispatch_disconnect(connection);
      }
    }
  }
}

void Worker::dispatch_connect(ConnectionId connection) {
  ArrivingConnection arrival = std::move(arrivals_.at(connection));
  arrivals_.erase(connection);
  PlayerConnection& player = connections_.add_connection(connection, std::move(arrival.token));
  if (const char* refusal = shutdown_.find_refusal())
    return player.get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE, refusal);
  for (const std::string& message : arrival.messages)
    connections_.handle_message(connection, message, /*accepts_only_inputs=*/false);
}

void Worker::dispatch_disconnect(ConnectionId connection) {
  arrivals_.erase(connection);
  connections_.remove_connection(connection);
}

void Worker::move_redundant_connections() {
  for (auto& [id, hello] : connections_.take_foreign_hellos()) {
    PlayerConnection* connection = connections_.find_connection(id);
    if (connection == nullptr || connection->get_channel().is_closed()) continue;
    const std::optional<std::size_t> index = connection->find_offer_worker();
    if (!index) continue;
    Mailbox<ArrivingConnection>& mailbox = exchange_.workers[*index].connections;
    mailbox.push_message({id,
                          connections_.remove_connection(id),
                          {std::move(hello)},
                          get_stage_host(context_.environment).release_connection(id)});
    mailbox.wake_receiver();
  }
}

void Worker::exchange_displacements() {
  for (const ConnectionId id : channel_.displaced_connections.take_messages()) {
    if (PlayerConnection* connection = connections_.find_connection(id))
      connection->close_if_displaced();
  }
  for (const ConnectionId id : connections_.take_foreign_displacements()) {
    for (WorkerChannel& worker : exchange_.workers) {
      worker.displaced_connections.push_message(id);
      worker.connections.wake_receiver();
    }
  }
}

void Worker::run_rounds() {
  if (rounds_.is_suspended()) {
    // The steps that have arrived must not wait for an early round.
    const bool is_obsolete = rounds_.is_early_round() &&
                             (publications_.has_round() || channel_.publications.has_round());
    is_obsolete ? rounds_.abort_round() : rounds_.resume_round();
    if (rounds_.is_suspended()) return;
    dispatch_deferred_events();
  } else {
    // Not after a resumed round: the timers of an overloaded worker would never run.
    publications_.take_backlog(rounds_.get_round_duration());
  }
  context_.load.session_count =
      exchange_.count_sessions() - channel_.session_count + connections_.count_sessions();
  while (publications_.has_backlog()) {
    std::optional<Round> round = publications_.install_publication(context_.environment.get_time());
    if (round) rounds_.start_round(std::move(round), /*holds_frames=*/publications_.has_round());
    if (rounds_.is_suspended()) return;
  }
  if (!connections_.is_mirror_awaited()) return;
  const Instant now = context_.environment.get_time();
  if (connections_.has_new_session()) connections_.advance_joining_sessions(now);
  if (now >= rounds_.get_join_round_time())
    rounds_.start_round(std::nullopt, /*holds_frames=*/false);
}

Instant Worker::yield_to_inputs() {
  const Instant now = context_.environment.get_time();
  has_yielded_round_ = rounds_.is_suspended();
  publish_status(now);
  context_.feeds.flush_messages();
  links_.record_input_read(now);
  context_.environment.defer_player_reads(now);
  return now;
}

void Worker::send_batch(UpstreamBatch batch, bool is_urgent) {
  const bool is_full = exchange_.upstream.is_full();
  std::size_t byte_count = 0;
  for (auto& [shard, messages] : batch.shards) {
    if (is_full) messages = {.confirmation_time = messages.confirmation_time};
    byte_count += sizeof messages + messages.inputs.ByteSizeLong() +
                  messages.requests.size() * sizeof(proto::ToReplica);
  }
  batch.worker_index = context_.worker_index;
  channel_.awaits_mirror = connections_.is_mirror_awaited();
  exchange_.upstream.push_message(std::move(batch), byte_count);
  // A worker on the main thread keeps that from its send times.
  if (is_urgent || exchange_.workers.size() == 1) exchange_.upstream.wake_receiver();
}

void Worker::publish_status(Instant now) {
  constexpr std::memory_order relaxed = std::memory_order_relaxed;
  channel_.poll_time.store(now, relaxed);
  channel_.session_count.store(connections_.count_sessions(), relaxed);
  channel_.round_duration.store(rounds_.get_round_duration(), relaxed);
  channel_.awaits_mirror.store(connections_.is_mirror_awaited(), relaxed);
  channel_.is_saturated.store(context_.load.delays.is_saturated(), relaxed);
}

void Worker::check_timers(Instant now) {
  timer_time_ = now + GatewayTiming::timer_interval;
  context_.load.delays.set_main_cpu_share(exchange_.main_cpu_share);
  channel_.is_overloaded = context_.load.delays.is_overloaded();
  follow_token_secret();
  // Waiting for the next report would delay an evacuation by up to report_interval. A gateway that
  // its own load slows is not evacuated, and has no time for further reports.
  constexpr Duration min_reported_rise = 2ms;
  const Duration delay = sum_critical_delays();
  if (now >= report_time_ ||
      (delay >= reported_delay_ + min_reported_rise && !context_.load.delays.is_slowed_by_load())) {
    reported_delay_ = delay;
    report_time_ = now + GatewayTiming::report_interval;
    connections_.check_limits(now);
    context_.feeds.trails.expire_trails(now);
    context_.logouts.check_logouts(now);
    channel_.established_session_count = count_established_sessions();
    if (context_.definition.is_installed() && !shutdown_.has_started()) send_report();
  }
  connections_.advance_character_requests(now);
  context_.accounts.send_due_requests(now);
}

// Whoever has the former secret may have opened any connection, so every client authenticates
// again.
void Worker::follow_token_secret() {
  if (!context_.options.get_token_secret) return;
  std::string secret = context_.options.get_token_secret();
  if (secret == context_.options.token_secret) return;
  context_.options.token_secret = std::move(secret);
  shutdown_.close_all_connections("the gateway's token secret has changed");
}

// Returns the sum of the parts of the shards' delays that lie in the usual range of the leaders'
// evacuation thresholds. So a delay that keeps rising causes only a few further reports.
Duration Worker::sum_critical_delays() const {
  constexpr Duration min_delay = 19ms;
  constexpr Duration max_delay = 40ms;
  Duration sum{};
  for (const FeedStatus& feed : links_.get_feeds()) {
    const Duration delay = context_.load.delays.get_delays(feed.shard).minimum;
    sum += std::clamp(delay, min_delay, max_delay) - min_delay;
  }
  return sum;
}

void Worker::send_report() {
  LoadState& load = context_.load;
  WorkerReport report{.worker_index = context_.worker_index,
                      .lateness = load.delays.get_lateness(),
                      .cpu_share = load.delays.get_cpu_share(),
                      .is_slowed_by_load = load.delays.is_slowed_by_load(),
                      .is_lossy = load.delays.is_lossy(),
                      .stages = rounds_.take_stage_report()};
  for (const FeedStatus& feed : links_.get_feeds())
    report.delays[feed.shard] = load.delays.get_delays(feed.shard);
  load.advisor.allow_moves(connections_.count_sessions());
  connections_.visit_sessions(ConnectionState::established, [&](PlayerSession& session) {
    session.send_advice();
    session.report_load(report.loads);
  });
  connections_.sort_established_sessions();
  if (!exchange_.upstream.is_full()) exchange_.upstream.push_message(std::move(report));
}

}  // namespace nimbara::gateway
