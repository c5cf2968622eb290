// A log replica's side of protocol/peer.proto: everything that is not replication or storage.
#pragma once

#include <memory>
#include <string_view>

#include "authority/apply/authority.h"
#include "coordinator/coordinator_options.h"
#include "core/health_report.h"
#include "core/process.h"
#include "log/control/growth_limits.h"
#include "log/failover/distance_meter.h"
#include "log/failover/leader_selector.h"
#include "log/pipeline/record_log.h"

namespace nimbara {

struct ShardServiceOptions {
  CoordinatorOptions coordinator;
  GrowthLimits growth;
  // A subscriber with more unsent bytes gets no updates until its queue drains.
  std::size_t max_feed_queue_byte_count = std::size_t{8} << 20U;
  // Any peer with more unsent bytes is disconnected.
  std::size_t max_peer_queue_byte_count = std::size_t{256} << 20U;
  // Session records are refused, by a disconnection, while more proposed bytes are unapplied.
  std::size_t max_unapplied_byte_count = std::size_t{512} << 20U;
  // Gets each ToReplica.stream_request. Without it they are ignored.
  std::function<void(ConnectionId, const std::string&)> handle_stream_request;
};

// The host writes CreateWorld; peers see no leader until it is applied. RecordLog::propose must
// not call back into the service before it returns. The Environment must be a StageHost.
class ShardService {
 public:
  ShardService(Environment& environment, const Authority& authority, RecordLog& log,
               const ShardServiceOptions& options);
  ~ShardService();

  // Returns whether the service has dialled the connection, which is then not for Raft.
  [[nodiscard]] bool is_shard_link(ConnectionId connection) const;
  // For every connection that is not to a Raft peer. The service may close such a connection;
  // events of a connection that it does not know are ignored.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  // Most requests wait for `poll`; see classify_message.
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection);

  // Call it after each Authority::apply and before the next, on every replica.
  void handle_applied(LogIndex index, const proto::Record& record, const ApplyResult& result);
  // The Authority was assigned from a snapshot.
  void handle_state_replaced();
  // Call it on each change; a call with an unchanged value does nothing.
  void handle_leadership(const Leadership& leadership);

  // Like Environment::flush_messages, for the messages to the stages and their connections.
  void flush_messages();
  // Returns the name of a stage that hangs, if any does. The host should then give up its
  // leadership.
  [[nodiscard]] std::optional<std::string_view> find_stalled_stage() const;
  // Returns for how long a leader's stages wait for a CPU, as LatenessMonitor does.
  [[nodiscard]] Duration get_stage_lateness(Instant now) const;
  // As ShardLinks::has_stopped_shard. Only a leader has such links.
  [[nodiscard]] bool has_stopped_shard() const;
  // As DistanceMeter::measure_distance.
  [[nodiscard]] shard::PeerDistance measure_peer_distance(Instant now);

  // Call it in each Process::poll, after the committed entries. It serves requests for a bounded
  // time. It may propose and send, so poll the log afterwards.
  [[nodiscard]] Instant poll();
  // After each poll, the host starts the transfer that it has decided.
  [[nodiscard]] shard::LeaderSelector& get_leader_selector();
  [[nodiscard]] HealthReport report_health() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nimbara
