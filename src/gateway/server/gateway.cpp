#include "gateway/server/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/connection/access_control.h"
#include "gateway/connection/load_report.h"
#include "gateway/connection/player_connection.h"
#include "gateway/view/worker_queues.h"
#include "protocol/codec/client_definition.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara {

using gateway::CloseMessage;
using gateway::PlayerConnection;
using gateway::PlayerSession;
using gateway::ShardFeed;

namespace {

constexpr Duration timer_interval = 20ms;
constexpr Duration limit_check_interval = 250ms;
// A first frame costs as much as ten others. A mass login must not delay steps and heartbeats.
constexpr std::size_t max_first_frames_per_round = 512;
// Between the end of a round and one that sends only first frames.
constexpr Duration join_round_interval = 2ms;
constexpr Duration shutdown_delay = 100ms;  // Lets the close messages reach the clients.
// A shutdown closes a group of sessions after each round. If all switched at once, their first
// frames would take the other gateways several slots, and the clients would miss those steps.
constexpr std::size_t min_drain_group_size = 32;
constexpr std::size_t max_drain_group_count = 16;
constexpr Duration drain_timeout = 1s;
constexpr auto revocation_detail = "the gateway's credential is revoked";

}  // namespace

class Gateway::Server {
 public:
  Server(Environment& environment, GatewayOptions options)
      : context_(environment, std::move(options)) {}

  [[nodiscard]] std::size_t get_session_count() const {
    return std::ranges::count_if(established_, &PlayerConnection::find_session);
  }

  [[nodiscard]] HealthReport report_health() {
    bool is_log_answering = false;
    bool is_lagging = false;
    for (const auto& [shard, feed] : context_.links.get_feeds()) {
      is_log_answering |= feed.link.has_leader() && !feed.monitor.is_stalled();
      is_lagging |= feed.monitor.is_lagging(context_.environment.get_time());
    }
    HealthReport report;
    if (!is_log_answering) report.unready_reason = "no log leader answers";
    if (is_revoked_) report.unready_reason = revocation_detail;
    if (finish_time_) report.unready_reason = "the gateway is shutting down";
    report.add_metric("gateway_sessions", "Players whose active connection ends here",
                      get_session_count());
    report.add_metric("gateway_connections", "Active, standby and unauthenticated",
                      connections_.size());
    report.add_metric("gateway_shard_links", "Linked shards", context_.links.get_feeds().size());
    report.add_metric("gateway_is_lagging", "1 while it is behind a shard's feed", is_lagging);
    return report;
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    if (ShardFeed* feed = context_.links.find_feed(connection)) {
      feed->link.handle_connect(connection, peer);
      return;
    }
    PlayerConnection& player =
        *(connections_[connection] = std::make_unique<PlayerConnection>(context_, connection));
    const std::optional<std::string> refusal = find_connection_refusal();
    if (!refusal) return;
    player.get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE, *refusal);
    connections_.erase(connection);
  }

  void handle_message(ConnectionId connection, std::string_view bytes) {
    const Instant now = context_.environment.get_time();
    if (const auto entry = connections_.find(connection); entry != connections_.end()) {
      handle_player_message(*entry->second, bytes, now);
    } else if (ShardFeed* feed = context_.links.find_feed(connection)) {
      handle_log_message(*feed, connection, bytes, now);
    }
  }

  void handle_disconnect(ConnectionId connection) {
    if (ShardFeed* feed = context_.links.find_feed(connection)) {
      feed->link.handle_disconnect(connection);
    }
    const auto entry = connections_.find(connection);
    if (entry == connections_.end()) return;
    forget_session(*entry->second);
    connections_.erase(entry);
  }

  Instant poll() {
    const Instant now = context_.environment.get_time();
    for (auto& [shard, feed] : context_.links.get_feeds()) {
      feed.monitor.check_probe(now);
      if (feed.monitor.is_stalled()) context_.scheduler.set_lagging(shard, false);
    }
    const Instant sample_time = context_.delays.poll();
    resend_after_arrivals(now);
    if (std::exchange(can_joining_advance_, false)) advance_joining_sessions(now);
    if (now >= context_.scheduler.get_deadline()) {
      publish_round(context_.scheduler.start_round(now), now);
      drain_sessions(drain_group_size_, now);
    } else if (now >= get_join_round_time()) {
      publish_round(std::nullopt, now);
    }
    if (now >= drain_deadline_) drain_sessions(SIZE_MAX, now);
    if (now >= timer_time_) check_timers(now);
    context_.world.get_mirror().poll(now);
    is_finished_ = finish_time_ && now >= *finish_time_;
    const Instant link_time = context_.links.poll();
    defer_player_reads();
    const Instant round_time = std::min(get_join_round_time(), context_.scheduler.get_deadline());
    return std::min({link_time, sample_time, timer_time_, round_time});
  }

  void request_shutdown() {
    if (finish_time_) return;
    spdlog::info("shutting down; {} sessions switch to other gateways", get_session_count());
    const Instant now = context_.environment.get_time();
    drain_deadline_ = now + drain_timeout;
    finish_time_ = drain_deadline_ + shutdown_delay;
    drain_group_size_ =
        std::max(min_drain_group_size, established_.size() / max_drain_group_count + 1);
    if (context_.definition) gateway::LoadReport().send_report(context_, /*is_leaving=*/true);
    const HashSet<const PlayerConnection*> established(established_.begin(), established_.end());
    for (auto& [id, connection] : connections_) {
      if (!established.contains(connection.get())) close_for_shutdown(*connection);
    }
    drain_sessions(drain_group_size_, now);
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  template <typename Visitor>
  void visit_active_connections(Visitor visit) {
    for (const auto* connections : {&established_, &joined_, &joining_}) {
      for (PlayerConnection* connection : *connections) visit(*connection);
    }
  }

  [[nodiscard]] std::optional<std::string> find_connection_refusal() const {
    if (finish_time_) return "the gateway is shutting down";
    if (is_revoked_) return revocation_detail;
    const std::size_t limit = context_.options.limits.max_connection_count;
    if (connections_.size() <= limit) return std::nullopt;
    return fmt::format("the gateway has reached its limit of {} connections", limit);
  }

  // Its token secret is replaced next, so it would reject valid tokens, which ends their sessions.
  void handle_revocation() {
    is_revoked_ = true;
    for (auto& [id, connection] : connections_) {
      connection->get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE,
                                                 revocation_detail);
    }
  }

  static void close_for_shutdown(PlayerConnection& connection) {
    connection.get_channel().close_connection(CloseMessage::REASON_UNAVAILABLE,
                                              "the gateway is shutting down");
  }

  // Does nothing before request_shutdown.
  void drain_sessions(std::size_t max_session_count, Instant now) {
    if (drain_deadline_ == Instant::max()) return;
    for (PlayerConnection* connection : established_) {
      if (connection->get_channel().is_closed()) continue;
      if (max_session_count-- == 0) return;
      close_for_shutdown(*connection);
    }
    drain_deadline_ = Instant::max();
    finish_time_ = now + shutdown_delay;
  }

  void defer_player_reads() {
    const Instant now = context_.environment.get_time();
    std::optional<Instant> read_time;
    for (const auto& [shard, feed] : context_.links.get_feeds()) {
      read_time =
          std::min(read_time.value_or(Instant::max()), feed.input_schedule.get_read_time(now));
    }
    context_.environment.defer_player_reads(read_time.value_or(now));
  }

  void handle_player_message(PlayerConnection& connection, std::string_view bytes, Instant now) {
    const bool had_session = connection.find_session() != nullptr;
    connection.handle_message(bytes, now);
    const PlayerSession* session = connection.find_session();
    if (had_session && session == nullptr) forget_session(connection);
    if (session == nullptr || had_session) return;
    joining_.push_back(&connection);
    ++context_.session_count;
  }

  void forget_session(PlayerConnection& connection) {
    for (auto* connections : {&established_, &joined_, &joining_}) {
      context_.session_count -= std::erase(*connections, &connection);
    }
  }

  void handle_log_message(ShardFeed& feed, ConnectionId connection, std::string_view bytes,
                          Instant now) {
    const auto [has_leader_changed, message] = feed.receive_message(connection, bytes, now);
    if (!is_revoked_ && feed.link.is_revoked()) handle_revocation();
    if (has_leader_changed) {
      feed.monitor.record_leader_change();
      feed.subscription.resubscribe();
      expire_requests(feed.shard);
    }
    if (!message) return;
    if (message->has_feed_update()) apply_feed_update(feed, message->feed_update(), now);
    if (message->has_move_deadline()) feed.input_schedule.add_deadline(message->move_deadline());
    if (message->has_account_reply()) handle_account_reply(message->account_reply());
    for (const proto::Input& login : message->inputs().inputs()) handle_refused_login(login);
    if (message->has_gateway_directory())
      context_.advisor.install_directory(message->gateway_directory());
    if (message->has_trail_reply()) {
      context_.send_trail_request(context_.trails.handle_reply(message->trail_reply(), now));
    }
    if (message->has_locate_reply()) {
      context_.world.get_mirror().handle_locate_reply(feed.shard, message->locate_reply());
    }
  }

  void handle_account_reply(const proto::AccountReply& reply) {
    for (PlayerConnection* connection : joining_) {
      PlayerSession* session = connection->find_session();
      if (session != nullptr && session->needs_character() &&
          session->get_account() == reply.account()) {
        session->set_character(ObjectId{reply.character()});
      }
    }
    can_joining_advance_ = true;
  }

  void handle_refused_login(const proto::Input& login) {
    for (PlayerConnection* connection : joining_) {
      PlayerSession* session = connection->find_session();
      if (session != nullptr && session->get_character() == ObjectId{login.character()})
        session->refuse_login();
    }
    can_joining_advance_ = true;
  }

  void apply_feed_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now) {
    if (update.has_definition() && context_.links.install_definition(update.definition())) {
      install_definition(update.definition());
    }
    feed.monitor.record_update(now);
    const bool is_lagging = feed.monitor.is_lagging(now);
    context_.scheduler.set_lagging(feed.shard, is_lagging);
    // Inputs and delay measurements wait for the poll, so only the poll starts a backlog's rounds.
    if (!is_lagging && context_.scheduler.is_round_due_before(feed.shard, update.batch(), now)) {
      publish_round(context_.scheduler.start_round(now), now);
    }
    if (!context_.world.apply_update(feed, update)) return;
    context_.events.apply_update(feed.shard, update, now, feed.monitor.get_confirmed_time());
    context_.scheduler.record_update(feed.shard, update, now);
    if (update.has_map()) expire_requests(feed.shard);
    can_joining_advance_ = true;
  }

  // The character's former shard has dropped the inputs that were in flight.
  void resend_after_arrivals(Instant now) {
    const std::set<ObjectId> arrivals = context_.world.get_mirror().take_arrived_holders();
    if (arrivals.empty()) return;
    visit_active_connections([&](PlayerConnection& connection) {
      PlayerSession* session = connection.find_session();
      if (session == nullptr || !arrivals.contains(session->get_character())) return;
      session->expire_requests();
      session->advance_session(now);
    });
  }

  void install_definition(const proto::WorldDefinition& full_definition) {
    proto::WorldDefinition definition = make_client_definition(full_definition);
    if (context_.definition &&
        context_.definition->SerializeAsString() == definition.SerializeAsString()) {
      return;
    }
    ++context_.definition_change_count;
    context_.is_allowlist_required = gateway::is_allowlist_required(definition);
    context_.terrain = game::Terrain(definition);
    context_.world.install_definition(definition);
    context_.policy = gateway::ViewPolicy(definition);
    context_.policy.definition_version = context_.definition_change_count;
    context_.scheduler.set_slot_duration(context_.policy.slot_duration);
    context_.definition = std::move(definition);
  }

  void expire_requests(ShardId shard) {
    visit_active_connections([shard](PlayerConnection& connection) {
      PlayerSession* session = connection.find_session();
      if (session != nullptr && session->get_shard() == shard) session->expire_requests();
    });
    timer_time_ = Instant::min();
  }

  // While a slot's steps arrive, first frames wait for its round. Each round also visits every
  // established session, so they wait for most other sessions of a mass switch too.
  [[nodiscard]] Instant get_join_round_time() const {
    return joined_.empty() || joined_.size() < joining_.size() ||
                   context_.scheduler.has_unsent_steps()
               ? Instant::max()
               : join_round_time_;
  }

  // Without `round` it sends only first frames. Sessions start in order, so those come last.
  void publish_round(const std::optional<gateway::Round>& round, Instant now) {
    const auto admitted_end = joined_.begin() + static_cast<std::ptrdiff_t>(std::min(
                                                    joined_.size(), max_first_frames_per_round));
    established_.insert(established_.end(), joined_.begin(), admitted_end);
    joined_.erase(joined_.begin(), admitted_end);
    context_.world.begin_round();
    for (PlayerConnection* connection : established_) {
      PlayerSession* session = connection->find_session();
      if (session == nullptr) continue;
      session->prepare_round();  // May end the session.
      if (connection->find_session()) queues_.add_session(*session, session->get_view_phase());
    }
    queues_.drain_queues([&](PlayerSession& session, std::size_t worker) {
      session.publish_round(round, context_.workers[worker], now);
    });
    context_.world.finish_round();
    const Instant end_time = context_.environment.get_time();
    join_round_time_ = end_time + join_round_interval;
    if (round) context_.scheduler.finish_round(end_time);
    if (round && round->new_slot_count > 0) {
      stage_timers_.record_duration(proto::STAGE_FRAME_WAIT, now - round->first_step_time);
      stage_timers_.record_duration(proto::STAGE_FRAME_ROUND, end_time - now);
    }
  }

  void report_stages() {
    proto::ToReplica message;
    *message.mutable_stage_report() = stage_timers_.take_report();
    for (auto& [shard, feed] : context_.links.get_feeds()) {
      if (feed.reference_count > 0) feed.link.send(message);
    }
  }

  void advise_sessions(Instant now) {
    if (!context_.definition || finish_time_) return;
    gateway::LoadReport report;
    HashMap<const PlayerConnection*, std::size_t> view_sizes(established_.size());
    for (PlayerConnection* connection : established_) {
      PlayerSession* session = connection->find_session();
      if (session == nullptr) continue;
      view_sizes[connection] = session->count_visible_objects();
      session->send_advice(now);
      session->report_load(report);
    }
    // The frames that show the most objects go first in each round.
    std::ranges::stable_sort(established_, std::greater(), [&](const PlayerConnection* connection) {
      return view_sizes[connection];
    });
    report.send_report(context_, /*is_leaving=*/false);
  }

  void advance_joining_sessions(Instant now) {
    std::erase_if(joining_, [&](PlayerConnection* connection) {
      PlayerSession* session = connection->find_session();
      if (session == nullptr || !session->try_complete_join(now)) return false;
      joined_.push_back(connection);
      return true;
    });
  }

  void check_limits(Instant now) {
    limit_check_time_ = now + limit_check_interval;
    boost::unordered::erase_if(connections_, [&](const auto& entry) {
      PlayerConnection& connection = *entry.second;
      connection.check_limits(now);
      if (connection.get_channel().is_closed()) forget_session(connection);
      return connection.get_channel().is_closed();
    });
  }

  void check_timers(Instant now) {
    timer_time_ = now + timer_interval;
    visit_active_connections([&](PlayerConnection& connection) { connection.check_session(now); });
    if (now >= limit_check_time_) {
      check_limits(now);
      context_.trails.expire_trails(now);
      context_.logouts.resend_logouts(now);
      report_stages();
      advise_sessions(now);
    }
    for (const ShardId shard : context_.links.check_links(now)) {
      context_.world.get_mirror().drop_shard(shard);
      context_.scheduler.remove_shard(shard);
    }
  }

  gateway::GatewayContext context_;
  HashMap<ConnectionId, std::unique_ptr<PlayerConnection>> connections_;
  // An active connection passes through these lists: it waits for the mirror, then for its first
  // frame, and then takes part in every round.
  std::vector<PlayerConnection*> joining_;
  std::vector<PlayerConnection*> joined_;
  std::vector<PlayerConnection*> established_;
  gateway::WorkerQueues<PlayerSession> queues_{context_.environment};
  bool can_joining_advance_ = false;
  StageTimers stage_timers_;
  Instant join_round_time_;
  Instant timer_time_;
  Instant limit_check_time_;
  std::optional<Instant> finish_time_;
  Instant drain_deadline_ = Instant::max();  // Set while a shutdown has open sessions.
  std::size_t drain_group_size_ = 0;
  bool is_revoked_ = false;
  bool is_finished_ = false;
};

Gateway::Gateway(Environment& environment, GatewayOptions options)
    : server_(std::make_unique<Server>(environment, std::move(options))) {}

Gateway::~Gateway() = default;

std::size_t Gateway::get_session_count() const { return server_->get_session_count(); }

HealthReport Gateway::report_health() { return server_->report_health(); }

void Gateway::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  server_->handle_connect(connection, peer);
}

void Gateway::handle_message(ConnectionId connection, std::string_view message) {
  server_->handle_message(connection, message);
}

void Gateway::handle_disconnect(ConnectionId connection) { server_->handle_disconnect(connection); }

Instant Gateway::poll() { return server_->poll(); }

void Gateway::request_shutdown() { server_->request_shutdown(); }

bool Gateway::is_finished() const { return server_->is_finished(); }

}  // namespace nimbara
