#include "log/replica/shard_service.h"

#include <spdlog/spdlog.h>

#include "log/control/administration.h"
#include "log/control/backup_reports.h"
#include "log/control/event_history.h"
#include "log/control/replica_health.h"
#include "log/control/shard_status.h"
#include "log/failover/connection_churn_detector.h"
#include "log/failover/distance_meter.h"
#include "log/failover/peer_loss_monitor.h"
#include "log/feed/character_trails.h"
#include "log/peers/message_arena.h"
#include "log/recovery/fenced_leader.h"
#include "log/replica/leader_service.h"
#include "log/replica/request_queue.h"
#include "log/replica/request_table.h"
#include "log/replica/stage_supervisor.h"

namespace nimbara {

using shard::Request;

class ShardService::Implementation final : private shard::ReplicaHandlers {
 public:
  Implementation(Environment& environment, const Authority& authority, RecordLog& log,
                 const ShardServiceOptions& options)
      : environment_(environment),
        authority_(authority),
        log_(log),
        options_(options),
        peers_(environment, options.max_peer_queue_byte_count),
        events_(authority, environment.get_wall_time()),
        recent_events_(environment, authority) {}

  bool is_shard_link(ConnectionId connection) {
    if (prober_.owns_connection(connection)) return true;
    shard::ShardLinks* links = find_links();
    return links != nullptr && peers_.find_peer(connection) == nullptr &&
           links->owns_connection(connection);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    leader_poll_time_ = Instant::min();
    if (prober_.owns_connection(connection)) return prober_.handle_connect(connection, peer);
    if (is_shard_link(connection)) return find_links()->handle_connect(connection, peer);
    peers_.add_peer(connection, peer);
    refuse_if_revoked(connection);
    if (peer.role == Role::gateway && peers_.find_peer(connection) != nullptr) {
      stages_.transfer_gateway(connection);
    }
  }

  void handle_message(ConnectionId connection, std::string_view bytes) {
    const shard::Peer* peer = peers_.find_peer(connection);
    if (peer == nullptr) {
      leader_poll_time_ = Instant::min();
      if (prober_.owns_connection(connection)) return prober_.handle_message(connection, bytes);
      if (leader_) leader_->get_districts().handle_link_message(connection, bytes);
      if (fenced_leader_) fenced_leader_->handle_link_message(connection, bytes);
      return;
    }
    const shard::MessageClass message_class = shard::classify_message(*peer, bytes);
    if (message_class == shard::MessageClass::queued) return queue_request(connection, bytes);
    if (message_class == shard::MessageClass::barrier) requests_.drain_connection(connection);
    serve_request(connection, bytes);
  }

  void queue_request(ConnectionId connection, std::string_view bytes) {
    const std::size_t byte_count = requests_.push_request(connection, std::string(bytes));
    if (byte_count <= shard::max_mailbox_byte_count) return;
    peers_.refuse(connection,
                  fmt::format("{} bytes of this connection's requests wait; the limit is {}",
                              byte_count, shard::max_mailbox_byte_count));
  }

  void serve_request(ConnectionId connection, std::string_view bytes) {
    const shard::Peer* peer = peers_.find_peer(connection);
    if (peer == nullptr) return;
    leader_poll_time_ = Instant::min();
    MessageArena arena;
    auto& message = arena.make_message<proto::ToReplica>();
    if (const std::optional<std::string> error = parse_request(*peer, bytes, message)) {
      return peers_.refuse(connection, *error);
    }
    const Role role = peer->identity.role;
    if (leader_ && shard::PeerAbsenceDetector::is_contact(role, message)) {
      if (churn_.accept_contact(connection, poll_time_)) peer_loss_monitor_.record_contact(role);
      // A snapshot's delay does not depend on the clock rate.
      const std::uint32_t wait_ms =
          feed_.is_sending_large_snapshot() ? 0 : message.feed_receipt().wait_ms();
      if (role == Role::gateway) leader_->record_gateway_contact(connection, 1ms * wait_ms);
    }
    shard::dispatch_request({connection, role, message, bytes}, *this,
                            leader_ ? &*leader_ : nullptr);
  }

  void handle_disconnect(ConnectionId connection) {
    leader_poll_time_ = Instant::min();
    requests_.drain_connection(connection);
    if (shard::ShardLinks* links = find_links()) links->handle_disconnect(connection);
    prober_.handle_disconnect(connection);
    peers_.remove_peer(connection);
  }

  void handle_applied(LogIndex index, const proto::Record& record, const ApplyResult& result) {
    leader_poll_time_ = Instant::min();
    if (events_.take_slow_machine_check(poll_time_)) {
      events_.handle_slow_machines(describe_machines());
    }
    events_.handle_applied(index, record, result, /*is_logged=*/leader_.has_value());
    recent_events_.handle_applied(record, result);
    trails_.handle_applied(record, result);
    if (record.has_revoke_credential()) refuse_revoked_peers();
    feed_.handle_applied(record, result);
    recent_grants_.handle_applied(record, result);
    if (leader_) return leader_->handle_applied(record, result);
    if (fenced_leader_) {
      fenced_leader_->handle_applied();
      if (!shard::is_leader_fenced(authority_.get_metadata(), leadership_.term))
        restart_leader_service();
      return;
    }
    clock_.observe_record(environment_.get_time(), record.world_time_us());
    // The record may be CreateWorld, or the last proposal of a former service of this term.
    if (state_ == State::following) start_leader_service();
  }

  void handle_state_replaced() {
    if (leader_) restart_leader_service();
    events_.handle_state_replaced();
    recent_events_.handle_state_replaced();
    trails_.handle_state_replaced();
    feed_.handle_state_replaced();
    recent_grants_.handle_state_replaced();
    refuse_revoked_peers();
    if (leadership_.is_leader) restart_leader_service();
  }

  void handle_leadership(const Leadership& leadership) {
    if (leadership == leadership_) return;
    leader_poll_time_ = Instant::min();
    const Leadership previous = std::exchange(leadership_, leadership);
    if (previous.term != leadership.term || previous.is_leader != leadership.is_leader) {
      restart_leader_service();
    } else if (state_ != State::stopping) {
      broadcast_leader_status();
    }
  }

  void receive_stage_messages() {
    stages_.receive_messages(
        [this](ConnectionId connection, std::string_view bytes) {
          if (peers_.find_peer(connection) != nullptr) handle_message(connection, bytes);
        },
        std::bind_front(&Implementation::handle_disconnect, this));
    if (state_ == State::stopping && stages_.get_state() == shard::StageState::idle) {
      state_ = State::following;
      broadcast_leader_status();
      start_leader_service();
    }
  }

  void flush_messages() {
    stages_.flush_messages();
    peers_.flush_messages();
  }

  Instant poll() {
    receive_stage_messages();
    requests_.serve_requests();
    for (const ConnectionId connection : peers_.take_ended_connections()) {
      leader_poll_time_ = Instant::min();
      requests_.drain_connection(connection);  // It drops those of a refused peer.
      churn_.handle_disconnect(connection, poll_time_);
      if (leader_) leader_->handle_disconnect(connection);
      feed_.handle_disconnect(connection);
    }
    if (leader_ && stages_.has_overflow()) {
      spdlog::error(
          "{} bytes wait for a stage of this leader; it serves again when they are handled",
          shard::max_mailbox_byte_count);
      restart_leader_service();
    }
    const Instant leader_deadline = leader_ ? poll_leader() : Instant::max();
    const Instant deadline = std::min({prober_.poll(), leader_deadline,
                                       fenced_leader_ ? fenced_leader_->poll() : Instant::max()});
    poll_time_ = environment_.get_time();
    const Instant stage_deadline = stages_.poll(poll_time_);
    flush_messages();
    return requests_.is_empty() ? std::min(deadline, stage_deadline) : poll_time_;
  }

  [[nodiscard]] bool has_stopped_shard() {
    return leader_ && leader_->get_districts().get_links().has_stopped_shard();
  }
  [[nodiscard]] const shard::StageSupervisor& get_stages() const { return stages_; }
  [[nodiscard]] shard::DistanceMeter& get_distances() { return distances_; }

  shard::LeaderSelector& get_leader_selector() { return peer_loss_monitor_.get_selector(); }

  [[nodiscard]] HealthReport report_health() const {
    HealthReport report = shard::make_health_report(describe_status({}));
    if (leader_) leader_->get_stage_timers().add_metrics(report);
    return report;
  }

 private:
  enum class State : std::uint8_t {
    following,
    fenced,   // fenced_leader_ exists.
    leading,  // leader_ exists.
    // The stages may still send messages of the former leadership, which no LeaderStatus may pass.
    stopping,
  };

  // The events of Raft and of the disk, which cause most polls, give the components no work.
  [[nodiscard]] Instant poll_leader() {
    const Instant now = environment_.get_time();
    // Gateways wait for their snapshots in turn, and their probes behind their earlier requests.
    if (feed_.is_sending_large_snapshot() || !requests_.is_empty())
      peer_loss_monitor_.record_contact(Role::gateway);
    peer_loss_monitor_.poll(leader_->get_districts().get_links(), now);
    if (now >= leader_poll_time_) leader_poll_time_ = leader_->poll(now);
    return leader_poll_time_;
  }

  void handle_hello(const Request& request) override {
    peers_.find_peer(request.connection)->has_sent_hello = true;
    churn_.handle_hello(request.connection, request.role, poll_time_);
    if (request.role == Role::gateway) {
      stages_.get_relay().send_without_wakeup(shard::GatewayAdmission{request.connection});
    }
    send_leader_status(request.connection);
  }

  void handle_status_request(const Request& request) override {
    const proto::StatusRequest& query = request.message.status_request();
    if (query.has_backup_report())
      backups_.add_report(query.backup_report(), environment_.get_time());
    proto::FromReplica reply;
    *reply.mutable_status() = describe_status(query);
    peers_.send(request.connection, reply);
  }

  void handle_stream_request(const Request& request) override {
    if (!options_.handle_stream_request) return;
    options_.handle_stream_request(request.connection, request.message.stream_request());
  }

  void handle_removal_request(const Request& request) override {
    const std::string& address = request.message.remove_replica().address();
    proto::FromReplica reply;
    proto::RemoveReplicaReply& result = *reply.mutable_remove_replica_reply();
    if (leader_ && shard::is_last_listed_member(*authority_.get_metadata().definition,
                                                leadership_.replica_addresses, address)) {
      result.set_status(proto::RemoveReplicaReply::STATUS_REFUSED);
      result.set_reason(
          "the other districts know no other replica of this shard; they learn them from shard 0, "
          "so check that it serves");
    } else {
      result = log_.remove_replica(address);
    }
    peers_.send(request.connection, reply);
  }

  void handle_subscribe(const Request& request) override {
    if (!leader_) return;
    if (request.role == Role::gateway)
      leader_->get_districts().get_world_field_relay().add_gateway(request.connection);
    feed_.handle_subscribe(request.connection, request.role,
                           std::move(*request.message.mutable_subscribe()));
  }

  // A LocateReply must follow the feed's updates up to its state.
  void handle_locate_request(const Request& request) override {
    if (!leader_) return;
    proto::FromReplica reply;
    *reply.mutable_locate_reply() = leader_->get_districts().get_locator().describe_location(
        ObjectId{request.message.locate_request().object()});
    feed_.send_ordered_reply(request.connection, reply);
  }

  // Only the leader has the current world time.
  void handle_trail_request(const Request& request) override {
    if (!leader_) return;
    proto::FromReplica reply;
    *reply.mutable_trail_reply() =
        trails_.answer_request(request.message.trail_request(),
                               to_microseconds(environment_.get_wall_time().time_since_epoch()),
                               clock_.get_world_time_us(environment_.get_time()));
    peers_.send(request.connection, reply);
  }

  void handle_chunk_request(const Request& request) override {
    proto::FromReplica reply;
    *reply.mutable_chunk_reply() =
        shard::make_chunk_reply(authority_.get_metadata(), request.message.chunk_request());
    peers_.send(request.connection, reply);
  }

  void handle_presence_reply(const Request& request) override {
    const proto::PresenceReply& reply = request.message.presence_reply();
    if (reply.send_time_us() != 0)
      return distances_.handle_reply(request.connection, reply, environment_.get_time());
    if (churn_.accept_contact(request.connection, poll_time_))
      prober_.record_presence(request.role);
  }

  void handle_probe_request(const Request& request) override {
    const auto& definition = authority_.get_metadata().definition;
    if (leader_ || !definition) return;
    prober_.handle_request(request.connection, *definition, request.message.probe_request());
  }

  void handle_shard_message(const Request& request) override {
    const std::string& bytes = request.message.shard_message();
    if (leader_) return leader_->get_districts().handle_shard_message(request.connection, bytes);
    if (fenced_leader_) return fenced_leader_->handle_request(request.connection, bytes);
    prober_.handle_shard_message(bytes);
  }

  [[nodiscard]] shard::ShardLinks* find_links() {
    if (fenced_leader_) return &fenced_leader_->get_links();
    return leader_ ? &leader_->get_districts().get_links() : nullptr;
  }

  // Ends all attachments and subscriptions. Peers renew theirs when is_leader becomes true again.
  void restart_leader_service() {
    backups_.start_leadership(environment_.get_time());
    if (leader_) {
      prober_.cancel_round();
      leader_->end_leadership();
      leader_.reset();
      stages_.stop_serving();
      state_ = State::stopping;
    }
    if (state_ == State::stopping) return;
    if (fenced_leader_ || !can_lead()) {
      if (fenced_leader_) fenced_leader_->get_links().close_links();
      fenced_leader_.reset();
      state_ = State::following;
      broadcast_leader_status();
    }
    start_leader_service();
  }

  // A service restarts within its term after a failed transfer, a stage overflow or a fence. Its
  // components pair applied records with their proposals by order, so it must see no earlier ones.
  [[nodiscard]] bool can_lead() const {
    return leadership_.is_leader && authority_.get_metadata().definition &&
           !log_.has_unapplied_proposals();
  }

  void start_leader_service() {
    NIMBARA_CHECK(state_ == State::following, "a leadership starts in state {}", to_number(state_));
    if (!can_lead()) return;
    const ShardMetadata& metadata = authority_.get_metadata();
    prober_.cancel_round();
    peer_loss_monitor_.start_leadership();
    clock_.start_leading(environment_.get_time(), metadata.world_time_us);
    trails_.handle_leader_start(to_microseconds(environment_.get_wall_time().time_since_epoch()),
                                clock_.get_world_time_us(environment_.get_time()));
    if (shard::is_leader_fenced(metadata, leadership_.term)) {
      state_ = State::fenced;
      fenced_leader_.emplace(environment_, authority_, log_, peers_, clock_, leadership_.term);
    } else {
      state_ = State::leading;
      leader_poll_time_ = Instant::min();
      stages_.start_serving();
      leader_.emplace(environment_, authority_, log_, peers_, clock_, recent_events_, trails_,
                      recent_grants_, stages_.get_relay(), options_, leadership_.term);
    }
    broadcast_leader_status();
  }

  void refuse_revoked_peers() {
    for (const ConnectionId connection : peers_.collect_connections())
      refuse_if_revoked(connection);
  }

  // After a refusal the coordinator takes over the connection's session. Earlier releases could
  // save the revocation of the replicas' own credential.
  void refuse_if_revoked(ConnectionId connection) {
    const auto& [role, name] = peers_.find_peer(connection)->identity;
    if (role != Role::replica && authority_.get_metadata().revoked_credentials.contains(name)) {
      peers_.refuse(connection, fmt::format("credential '{}' is revoked", name),
                    /*is_revoked=*/true);
    }
  }

  void broadcast_leader_status() {
    for (const ConnectionId connection : peers_.collect_connections()) {
      const shard::Peer* peer = peers_.find_peer(connection);
      if (peer != nullptr && peer->has_sent_hello) send_leader_status(connection);
    }
  }

  void send_leader_status(ConnectionId connection) {
    proto::FromReplica message;
    proto::LeaderStatus& status = *message.mutable_leader_status();
    status.set_term(to_number(leadership_.term));
    // For nodes and gateways, a fenced shard has no leader.
    const Role role = peers_.find_peer(connection)->identity.role;
    status.set_is_leader(
        leader_ || (fenced_leader_ && (role == Role::replica || role == Role::administrator)));
    if (const auto& definition = authority_.get_metadata().definition) {
      status.set_shard(definition->shard());
    }
    *status.mutable_recoveries() = authority_.get_metadata().lineage.recoveries();
    for (const std::string& address : leadership_.replica_addresses) {
      status.add_replica_addresses(address);
    }
    peers_.send(connection, message);
  }

  [[nodiscard]] proto::Status describe_machines() const {
    proto::Status status;
    log_.describe_replication(status);
    if (leader_) {
      leader_->get_coordinator().describe_slow_machines(status);
      leader_->get_gateways().describe_slow_machines(status);
    }
    return status;
  }

  [[nodiscard]] proto::Status describe_status(const proto::StatusRequest& request) const {
    proto::Status status = describe_machines();
    status.set_term(to_number(leadership_.term));
    status.set_is_leader(leader_ || fenced_leader_);
    if (fenced_leader_) *status.mutable_recovery_fence() = fenced_leader_->describe_fence();
    status.set_wall_time_us(to_microseconds(environment_.get_wall_time().time_since_epoch()));
    shard::describe_shard(authority_, leader_ ? &leader_->get_coordinator() : nullptr, request,
                          status);
    if (leader_) {
      leader_->get_stage_timers().describe_stages(status);
      leader_->get_growth_monitor().describe_growth(status);
      *status.mutable_quarantined_handlers() = leader_->get_quarantine().entries();
      status.set_outbox_wait_ms(leader_->get_outbox().get_longest_wait(environment_.get_time()) /
                                1ms);
      leader_->get_locator().add_waits(status);
      leader_->get_slots().describe_slots(status);
      leader_->get_roster().describe_servers(status);
      leader_->get_districts().get_index_filler().describe_pending_indexes(status);
      if (request.includes_handler_profiles()) leader_->get_profiles().describe_nodes(status);
      if (const auto& definition = authority_.get_metadata().definition;
          definition && definition->shard() == 0) {
        *status.mutable_backup() =
            backups_.describe_best_backup(environment_.get_time(), environment_.get_wall_time());
      }
    }
    events_.describe_events(LogIndex{request.after_event_index()}, status);
    return status;
  }

  Environment& environment_;
  const Authority& authority_;
  RecordLog& log_;
  ShardServiceOptions options_;
  Leadership leadership_;
  State state_ = State::following;
  shard::PeerTable peers_;
  shard::ShardProber prober_{environment_, peers_};
  shard::PeerLossMonitor peer_loss_monitor_{environment_, authority_, log_, prober_};
  shard::DistanceMeter distances_{peers_};
  shard::ConnectionChurnDetector churn_;
  shard::LeaderClock clock_;
  shard::EventHistory events_;
  shard::BackupReports backups_;
  shard::RecentEvents recent_events_;
  shard::CharacterTrails trails_{authority_};
  shard::StageSupervisor stages_{environment_,
                                 authority_,
                                 recent_events_,
                                 peers_,
                                 options_.max_peer_queue_byte_count,
                                 options_.max_feed_queue_byte_count};
  shard::FeedPublisher& feed_ = stages_.get_feed();
  shard::RecentGrants recent_grants_{authority_};
  Instant poll_time_ = environment_.get_time();  // The end of the last poll.
  shard::RequestQueue requests_{environment_,
                                std::bind_front(&Implementation::serve_request, this)};
  Instant leader_poll_time_;  // Each event that may concern leader_ makes its poll due.
  std::optional<shard::LeaderService> leader_;
  std::optional<shard::FencedLeader> fenced_leader_;  // Never together with leader_.
};

ShardService::ShardService(Environment& environment, const Authority& authority, RecordLog& log,
                           const ShardServiceOptions& options)
    : implementation_(std::make_unique<Implementation>(environment, authority, log, options)) {}

ShardService::~ShardService() = default;

bool ShardService::is_shard_link(ConnectionId connection) const {
  return implementation_->is_shard_link(connection);
}

void ShardService::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  implementation_->handle_connect(connection, peer);
}

void ShardService::handle_message(ConnectionId connection, std::string_view bytes) {
  implementation_->handle_message(connection, bytes);
}

void ShardService::handle_disconnect(ConnectionId connection) {
  implementation_->handle_disconnect(connection);
}

void ShardService::handle_applied(LogIndex index, const proto::Record& record,
                                  const ApplyResult& result) {
  implementation_->handle_applied(index, record, result);
}

void ShardService::handle_state_replaced() { implementation_->handle_state_replaced(); }

void ShardService::handle_leadership(const Leadership& leadership) {
  implementation_->handle_leadership(leadership);
}

void ShardService::flush_messages() { implementation_->flush_messages(); }

std::optional<std::string_view> ShardService::find_stalled_stage() const {
  return implementation_->get_stages().find_stalled_stage();
}

Duration ShardService::get_stage_lateness(Instant now) const {
  return implementation_->get_stages().get_lateness(now);
}

bool ShardService::has_stopped_shard() const { return implementation_->has_stopped_shard(); }

shard::PeerDistance ShardService::measure_peer_distance(Instant now) {
  return implementation_->get_distances().measure_distance(now);
}

Instant ShardService::poll() { return implementation_->poll(); }

HealthReport ShardService::report_health() const { return implementation_->report_health(); }

shard::LeaderSelector& ShardService::get_leader_selector() {
  return implementation_->get_leader_selector();
}

}  // namespace nimbara
