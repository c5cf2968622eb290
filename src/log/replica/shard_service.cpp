#include "log/replica/shard_service.h"

#include <fmt/core.h>

#include "core/limits.h"
#include "log/control/event_history.h"
#include "log/control/replica_health.h"
#include "log/control/shard_status.h"
#include "log/failover/peer_absence_detector.h"
#include "log/failover/shard_prober.h"
#include "log/feed/character_trails.h"
#include "log/feed/feed.h"
#include "log/peers/message_arena.h"
#include "log/recovery/fenced_leader.h"
#include "log/replica/leader_service.h"
#include "log_client/log_link.h"

namespace nimbara {
namespace {

// Bounds the memory that parsing takes; a session record is the largest request.
constexpr std::size_t max_request_byte_count = max_session_record_byte_count + 16;
constexpr Duration reachability_check_interval = 50ms;

bool is_permitted(Role role, proto::ToReplica::TypeCase type) {
  switch (type) {
    case proto::ToReplica::kHello:
      return role != Role::player;
    case proto::ToReplica::kShardMessage:
    case proto::ToReplica::kProbeRequest:
      return role == Role::replica;
    case proto::ToReplica::kLocateRequest:
    case proto::ToReplica::kKeyRequest:
    case proto::ToReplica::kSubscribe:
      return role == Role::simulation || role == Role::gateway || role == Role::administrator;
    case proto::ToReplica::kInputs:
    case proto::ToReplica::kPresenceReply:
      return role == Role::simulation || role == Role::gateway;
    case proto::ToReplica::kAttach:
    case proto::ToReplica::kSessionRecord:
    case proto::ToReplica::kHeartbeat:
    case proto::ToReplica::kBusyNotice:
    case proto::ToReplica::kTargetRequest:
      return role == Role::simulation;
    case proto::ToReplica::kAccountRequest:
    case proto::ToReplica::kFeedReceipt:
    case proto::ToReplica::kGatewayReport:
    case proto::ToReplica::kStageReport:
    case proto::ToReplica::kTrailRequest:
      return role == Role::gateway;
    case proto::ToReplica::kStatusRequest:
    case proto::ToReplica::kRemoveReplica:
    case proto::ToReplica::kProposal:
    case proto::ToReplica::kStreamRequest:
      return role == Role::administrator;
    case proto::ToReplica::kDrainNode:  // From a node, it acknowledges the request.
      return role == Role::administrator || role == Role::simulation;
    default:
      return false;
  }
}

// Returns why the connection must end, if it must.
std::optional<std::string> parse_request(const shard::Peer& peer, std::string_view bytes,
                                         proto::ToReplica& message) {
  // An import has whole groups, which only the transport's limit bounds, as it does a Grant.
  if (bytes.size() > max_request_byte_count && peer.identity.role != Role::replica) {
    return fmt::format("a message has {} bytes; the limit is {}", bytes.size(),
                       max_request_byte_count);
  }
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return fmt::format("a message of {} bytes is not a valid ToReplica", bytes.size());
  }
  if (!is_permitted(peer.identity.role, message.type_case())) {
    const auto* field = proto::ToReplica::descriptor()->FindFieldByNumber(message.type_case());
    return fmt::format("this credential's role may not send '{}'",
                       field != nullptr ? field->name() : "an unknown message");
  }
  if (message.has_hello() == peer.has_sent_hello) {
    return "the first message, and no other, must be a PeerHello";
  }
  if (message.has_hello() && message.hello().protocol_version() != peer_protocol_version) {
    return fmt::format("protocol_version is {}; this replica supports {}",
                       message.hello().protocol_version(), peer_protocol_version);
  }
  return std::nullopt;
}

}  // namespace

class ShardService::Implementation {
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
    if (prober_.owns_connection(connection)) return prober_.handle_connect(connection, peer);
    if (is_shard_link(connection)) return find_links()->handle_connect(connection, peer);
    peers_.add_peer(connection, peer);
    refuse_if_revoked(connection);
  }

  void handle_message(ConnectionId connection, std::string_view bytes) {
    shard::Peer* peer = peers_.find_peer(connection);
    if (peer == nullptr) {
      if (prober_.owns_connection(connection)) return prober_.handle_message(connection, bytes);
      if (leader_) leader_->get_districts().handle_link_message(connection, bytes);
      if (fenced_leader_) fenced_leader_->handle_link_message(connection, bytes);
      return;
    }
    MessageArena arena;
    auto& message = arena.make_message<proto::ToReplica>();
    if (const std::optional<std::string> error = parse_request(*peer, bytes, message)) {
      peers_.refuse(connection, *error);
    } else if (message.has_hello()) {
      peer->has_sent_hello = true;
      send_leader_status(connection);
    } else if (message.has_status_request()) {
      proto::FromReplica reply;
      *reply.mutable_status() = describe_status(message.status_request());
      peers_.send(connection, reply);
    } else if (message.has_stream_request() && options_.handle_stream_request) {
      options_.handle_stream_request(connection, message.stream_request());
    } else if (message.has_trail_request()) {
      answer_trail_request(connection, message.trail_request());
    } else if (message.has_presence_reply()) {
      prober_.record_presence(peer->identity.role);
    } else if (message.has_shard_message() && fenced_leader_) {
      fenced_leader_->handle_request(connection, message.shard_message());
    } else if (message.has_shard_message() && !leader_) {
      prober_.handle_shard_message(message.shard_message());
    } else if (message.has_probe_request() && !leader_ && authority_.get_metadata().definition) {
      prober_.handle_request(connection, *authority_.get_metadata().definition,
                             message.probe_request());
    } else if (message.has_remove_replica()) {
      proto::FromReplica reply;
      *reply.mutable_remove_replica_reply() =
          log_.remove_replica(message.remove_replica().address());
      peers_.send(connection, reply);
    } else if (leader_) {
      const Role role = peer->identity.role;
      if (shard::PeerAbsenceDetector::is_contact(role, message)) record_contact(role);
      // A LocateReply must follow the feed's updates up to its state. The peer repeats the request.
      if (message.has_locate_request() && feed_.is_subscriber_behind(connection)) return;
      leader_->handle_message(connection, role, message, bytes);
      if (message.has_subscribe()) {
        feed_.handle_subscribe(connection, role, std::move(*message.mutable_subscribe()));
      }
    }
  }

  void handle_disconnect(ConnectionId connection) {
    if (shard::ShardLinks* links = find_links()) links->handle_disconnect(connection);
    prober_.handle_disconnect(connection);
    peers_.remove_peer(connection);
  }

  void handle_applied(LogIndex index, const proto::Record& record, const ApplyResult& result) {
    if (events_.take_slow_machine_check(environment_.get_time())) {
      events_.handle_slow_machines(describe_machines());
    }
    events_.handle_applied(index, record, result, /*is_logged=*/leader_.has_value());
    recent_events_.handle_applied(record, result);
    trails_.handle_applied(record, result);
    if (record.has_revoke_credential()) refuse_revoked_peers();
    feed_.handle_applied(record, result);
    recent_grants_.handle_applied(result);
    if (leader_) return leader_->handle_applied(record, result);
    if (fenced_leader_) {
      fenced_leader_->handle_applied();
      if (!shard::is_leader_fenced(authority_.get_metadata(), leadership_.term))
        restart_leader_service();
      return;
    }
    clock_.observe_record(environment_.get_time(), record.world_time_us());
    if (record.has_create_world() && leadership_.is_leader) restart_leader_service();
  }

  void handle_state_replaced() {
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
    const Leadership previous = std::exchange(leadership_, leadership);
    if (previous.term != leadership.term || previous.is_leader != leadership.is_leader) {
      restart_leader_service();
    } else {
      broadcast_leader_status();
    }
  }

  Instant poll() {
    for (const ConnectionId connection : peers_.take_ended_connections()) {
      if (leader_) leader_->handle_disconnect(connection);
      feed_.handle_disconnect(connection);
    }
    if (leader_) {
      evaluate_probe();
      probe_missing_peers();
    }
    return std::min({prober_.poll(), leader_ ? leader_->poll() : Instant::max(),
                     fenced_leader_ ? fenced_leader_->poll() : Instant::max(),
                     feed_.poll(environment_.get_time()), peers_.poll()});
  }

  std::optional<std::string> take_successor() { return std::exchange(successor_, std::nullopt); }

  [[nodiscard]] HealthReport report_health() const {
    HealthReport report = shard::make_health_report(describe_status({}));
    if (leader_) leader_->get_stage_timers().add_metrics(report);
    return report;
  }

 private:
  [[nodiscard]] shard::ShardLinks* find_links() {
    if (fenced_leader_) return &fenced_leader_->get_links();
    return leader_ ? &leader_->get_districts().get_links() : nullptr;
  }

  void record_contact(Role role) {
    absence_detector_.restart_timeout(role, environment_.get_time());
    prober_.record_presence(role);
  }

  void evaluate_probe() {
    std::ignore = prober_.poll();
    const std::optional<shard::ProbeResult> result = prober_.take_result();
    if (!result) return;
    shard::ShardLinks& links = leader_->get_districts().get_links();
    for (const auto& [address, reply] : result->follower_replies) {
      for (const std::string& ping : reply.pings()) links.handle_forwarded_ping(ping);
    }
    successor_ = successor_selector_.select_successor(
        *result, links.get_monitor().collect_unreachable_replicas(result->leader_address),
        environment_.get_time());
    if (successor_selector_.has_candidates()) prober_.skip_round_interval();
    next_reachability_check_time_ = {};
  }

  // The shards that the leader reaches are probed too, since a successor may lack those.
  void probe_missing_peers() {
    const Instant now = environment_.get_time();
    if (now < next_reachability_check_time_) return;
    next_reachability_check_time_ = now + reachability_check_interval;
    // Gateways wait for their snapshots in turn.
    if (feed_.is_sending_large_snapshot()) record_contact(Role::gateway);
    const shard::ShardLinks& links = leader_->get_districts().get_links();
    const shard::ReachabilityMonitor& monitor = links.get_monitor();
    proto::Status status;
    log_.describe_replication(status);
    std::string leader_address;
    std::vector<std::string> follower_addresses;
    for (const proto::ReplicaStatus& replica : status.replicas()) {
      if (replica.is_leader()) leader_address = replica.address();
      if (replica.is_voter() && replica.is_verified() && !replica.is_leader()) {
        follower_addresses.push_back(replica.address());
      }
    }
    std::vector<ShardId> shards = monitor.collect_disconnected_shards(leader_address);
    const shard::MissingPeers missing{
        .lacks_gateways = absence_detector_.is_absent(Role::gateway, now),
        .lacks_nodes = absence_detector_.is_absent(Role::simulation, now),
        .lacks_shards = !shards.empty()};
    if (shards.empty()) successor_selector_.clear_candidates();
    if (follower_addresses.empty() || !prober_.should_start_round(missing)) return;
    if (!shards.empty())
      std::ranges::copy(links.collect_linked_shards(), std::back_inserter(shards));
    prober_.start_round(*authority_.get_metadata().definition, missing, shards, follower_addresses,
                        leader_address);
  }

  // Ends all attachments and subscriptions. Peers renew theirs when is_leader becomes true again.
  void restart_leader_service() {
    const ShardMetadata& metadata = authority_.get_metadata();
    const bool is_leader = leadership_.is_leader && metadata.definition;
    if (leader_ || is_leader) prober_.cancel_round();
    if (leader_ || fenced_leader_ || !is_leader) {
      if (leader_) leader_->end_leadership();
      if (fenced_leader_) fenced_leader_->get_links().close_links();
      leader_.reset();
      fenced_leader_.reset();
      feed_.end_subscriptions();
      broadcast_leader_status();
    }
    if (!is_leader) return;
    successor_selector_.clear_candidates();
    for (const Role role : {Role::gateway, Role::simulation}) {
      absence_detector_.restart_timeout(role, environment_.get_time());
    }
    clock_.start_leading(environment_.get_time(), metadata.world_time_us);
    trails_.observe_clocks(to_microseconds(environment_.get_wall_time().time_since_epoch()),
                           clock_.get_world_time_us(environment_.get_time()));
    if (shard::is_leader_fenced(metadata, leadership_.term)) {
      fenced_leader_.emplace(environment_, authority_, log_, peers_, clock_, leadership_.term);
    } else {
      leader_.emplace(environment_, authority_, log_, peers_, clock_, recent_events_,
                      recent_grants_, options_, leadership_.term);
    }
    broadcast_leader_status();
  }

  // Only the leader has the current world time. The gateway repeats an unanswered request.
  void answer_trail_request(ConnectionId connection, const proto::TrailRequest& request) {
    if (!leader_) return;
    proto::FromReplica reply;
    *reply.mutable_trail_reply() = trails_.answer_request(
        request, to_microseconds(environment_.get_wall_time().time_since_epoch()),
        clock_.get_world_time_us(environment_.get_time()));
    peers_.send(connection, reply);
  }

  void refuse_revoked_peers() {
    for (const ConnectionId connection : peers_.collect_connections())
      refuse_if_revoked(connection);
  }

  // After a refusal the coordinator takes over the connection's session.
  void refuse_if_revoked(ConnectionId connection) {
    const std::string& name = peers_.find_peer(connection)->identity.credential_name;
    if (authority_.get_metadata().revoked_credentials.contains(name)) {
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
    shard::describe_shard(authority_, leader_ ? &leader_->get_coordinator() : nullptr,
                          request.includes_objects(), status);
    if (leader_) {
      leader_->get_stage_timers().describe_stages(status);
      leader_->get_growth_monitor().describe_growth(status);
      *status.mutable_quarantined_handlers() = leader_->get_quarantine().entries();
      status.set_outbox_wait_ms(leader_->get_outbox().get_longest_wait(environment_.get_time()) /
                                1ms);
      leader_->get_locator().add_waits(status);
    }
    events_.describe_events(LogIndex{request.after_event_index()}, status);
    return status;
  }

  Environment& environment_;
  const Authority& authority_;
  RecordLog& log_;
  ShardServiceOptions options_;
  Leadership leadership_;
  shard::PeerTable peers_;
  shard::ShardProber prober_{environment_, peers_};
  shard::PeerAbsenceDetector absence_detector_;
  shard::SuccessorSelector successor_selector_{environment_};
  std::optional<std::string> successor_;
  Instant next_reachability_check_time_;
  shard::LeaderClock clock_;
  shard::EventHistory events_;
  shard::RecentEvents recent_events_;
  shard::CharacterTrails trails_{authority_};
  shard::Feed feed_{authority_, recent_events_, peers_, options_.max_feed_queue_byte_count};
  shard::RecentGrants recent_grants_{authority_};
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

Instant ShardService::poll() { return implementation_->poll(); }

HealthReport ShardService::report_health() const { return implementation_->report_health(); }

std::optional<std::string> ShardService::take_successor() {
  return implementation_->take_successor();
}

}  // namespace nimbara
