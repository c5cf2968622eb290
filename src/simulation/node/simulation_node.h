// The simulation role: steps the partitions that the log grants to it. It has no durable state.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/busy_reporter.h"
#include "core/health_report.h"
#include "core/lateness_monitor.h"
#include "core/process.h"
#include "level_client/level_loader.h"
#include "protocol/pool.pb.h"
#include "simulation/clock/world_clock.h"
#include "simulation/feed/ghost_feed.h"
#include "simulation/node/link_loss_meter.h"

namespace nimbara {

namespace simulation {
class Session;
}

struct SimulationNodeOptions {
  std::vector<std::string> replica_addresses;  // "HOST:PORT" of at least one replica.
  std::string node_name;
  std::optional<ShardId> pinned_shard;  // Without it, the node pool chooses the shard.
  // A session that has allocated this many ids is replaced. No poll uses up the remaining ones.
  std::uint32_t max_session_id_count = max_object_counter - (1U << 24U);
  // The batches per slot that all partitions of a shard may add, to save actions before the step.
  // They shorten an action's latency by up to a slot. The default is 0, because each costs a
  // commit; set 48 if the log has spare CPU time (journal/action-notices.md).
  int notice_batch_count = 0;
  // The replicas of further shards, for a start while the first one has no leader.
  std::vector<std::vector<std::string>> other_shards;
};

// Keeps a session attached to the log's leader, and opens a new one when it closes. In a city with
// several shards it serves one at a time, and changes it only when it is sent an Assignment.
class SimulationNode final : public Process {
 public:
  SimulationNode(Environment& environment, SimulationNodeOptions options);
  ~SimulationNode() override;

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override { return is_finished_; }
  [[nodiscard]] HealthReport report_health() const;

 private:
  // Everything that is replaced when the node joins another shard.
  struct ShardAccess {
    ShardAccess(Environment& environment, const std::vector<std::string>& replica_addresses)
        : link(environment, replica_addresses), ghost_feed(environment, link) {}

    LogLink link;
    simulation::GhostFeed ghost_feed;
    SessionId last_closed_session{};
    ConnectionId leader_connection{};  // As of the latest leader change.
    std::set<ConnectionId> unanswered_attach_connections;
  };

  void handle_assignment(const std::string& bytes);
  void join_shard(const std::vector<std::string>& replica_addresses, std::uint64_t nonce);
  void join_assigned_shard();
  void check_assignment(Instant now);
  void handle_leader_change(ConnectionId connection);
  void send_attach();
  void dispatch_message(proto::FromReplica& message);
  void handle_attached(const proto::Attached& attached);
  void handle_session_closed(const proto::SessionClosed& closed);
  void discard_session(SessionId id);
  void replace_exhausted_session();
  [[nodiscard]] bool is_receiving(Instant now) const;
  void check_leader_silence(Instant now);
  void schedule_busy_notices(Instant now);
  void send_heartbeat(Instant now);

  Environment& environment_;
  SimulationNodeOptions options_;
  std::unique_ptr<ShardAccess> shard_;
  // Outlasts the sessions, so that a new one has nothing to load.
  LevelLoader levels_{environment_, Role::simulation,
                      [this] { return shard_->link.list_connected_members(); }};
  simulation::WorldClock clock_;
  LatenessMonitor lateness_{environment_};
  DelayWindow round_trips_;
  simulation::LinkLossMeter loss_meter_{dynamic_cast<SegmentCounter*>(&environment_)};
  BusyReporter* busy_reporter_ = dynamic_cast<BusyReporter*>(&environment_);
  std::unique_ptr<simulation::Session> session_;
  // The nonce of the session that is open or being opened; 0 before the first.
  std::uint64_t nonce_ = 0;
  // The addresses of the shard that sent the latest assignment.
  std::vector<std::string> former_addresses_;
  bool has_opened_session_ = false;  // In any shard.
  bool is_assigned_ = false;  // The pool has chosen this shard, or the node has had a session.
  std::optional<proto::Assignment> next_assignment_;  // Joined when the session has drained.
  // For that drain, or for the first session in an assigned shard.
  Instant assignment_deadline_ = Instant::max();
  Instant next_heartbeat_time_;
  Instant heartbeat_send_time_;         // The time of the latest heartbeat.
  int unanswered_heartbeat_count_ = 0;  // Sent since the last reply that was not stale.
  Instant last_reply_time_;             // Or the time of the latest Attach.
  // The latest arrival of bytes from the leader, behind which a reply may be queued.
  Instant last_receive_time_;
  Instant last_silence_check_time_;
  bool is_draining_ = false;
  Instant drain_deadline_ = Instant::max();
  bool is_finished_ = false;
};

}  // namespace nimbara
