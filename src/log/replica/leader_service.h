// The part of the shard service that exists only while this replica leads a shard with a world.
#pragma once

#include "coordinator/coordinator.h"
#include "log/control/administration.h"
#include "log/control/growth_monitor.h"
#include "log/control/message_dispatcher.h"
#include "log/directory/account_registry.h"
#include "log/directory/gateway_registry.h"
#include "log/pipeline/input_router.h"
#include "log/replica/district_service.h"
#include "log/replica/shard_service.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara::shard {

class LeaderService {
 public:
  LeaderService(Environment& environment, const Authority& authority, RecordLog& log,
                PeerTable& peers, LeaderClock& clock, RecentEvents& events,
                const RecentGrants& grants, const ShardServiceOptions& options, Term term);

  // `role` may send `message`, whose contents this call may move from. `bytes` is its encoding.
  void handle_message(ConnectionId connection, Role role, proto::ToReplica& message,
                      std::string_view bytes);
  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  [[nodiscard]] Instant poll();
  // Relays the waiting moves, and closes the links to other shards.
  void end_leadership();

  [[nodiscard]] const coordinator::Coordinator& get_coordinator() const { return coordinator_; }
  [[nodiscard]] DistrictService& get_districts() { return districts_; }
  [[nodiscard]] const OutboxSender& get_outbox() const { return districts_.get_outbox(); }
  [[nodiscard]] const TargetLocator& get_locator() const { return districts_.get_locator(); }
  [[nodiscard]] const GatewayRegistry& get_gateways() const { return gateways_; }
  [[nodiscard]] const GrowthMonitor& get_growth_monitor() const { return growth_; }
  [[nodiscard]] const proto::Quarantine& get_quarantine() const {
    return sessions_.get_quarantine();
  }
  [[nodiscard]] const StageTimers& get_stage_timers() const { return stage_timers_; }

 private:
  void propose_session_record(ConnectionId connection, const proto::SessionRecord& session_record,
                              std::string_view bytes);
  void handle_heartbeat(ConnectionId connection, const proto::Heartbeat& heartbeat);
  void record_step_stages(const proto::Record& record);
  // Returns false, and refuses the connection, if too many proposed bytes are unapplied.
  [[nodiscard]] bool admit_proposal(ConnectionId connection);

  Environment& environment_;
  const Authority& authority_;
  PeerTable& peers_;
  std::size_t max_unapplied_byte_count_;
  RecordProposer proposer_;
  SessionTable sessions_;
  Administration administration_;
  DormantWaker waker_;
  InputRouter router_;
  AccountRegistry accounts_;
  coordinator::Coordinator coordinator_;
  DistrictService districts_;
  MessageDispatcher dispatcher_{authority_, sessions_, waker_, proposer_, districts_.get_locator()};
  GrowthMonitor growth_;
  GatewayRegistry gateways_{authority_, peers_, environment_.get_time()};
  StageTimers stage_timers_;
};

}  // namespace nimbara::shard
