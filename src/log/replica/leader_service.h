// The part of the shard service that exists only while this replica leads a shard with a world.
#pragma once

#include "coordinator/coordinator.h"
#include "log/control/administration.h"
#include "log/control/edit_continuer.h"
#include "log/control/gateway_lag_monitor.h"
#include "log/control/growth_monitor.h"
#include "log/control/message_dispatcher.h"
#include "log/control/profile_table.h"
#include "log/directory/account_registry.h"
#include "log/directory/gateway_registry.h"
#include "log/pipeline/input_router.h"
#include "log/replica/district_service.h"
#include "log/replica/shard_service.h"
#include "log/voice/roster_service.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara::shard {

class LeaderService {
 public:
  LeaderService(Environment& environment, const Authority& authority, RecordLog& log,
                PeerTable& peers, LeaderClock& clock, RecentEvents& events, CharacterTrails& trails,
                const RecentGrants& grants, RelayLink& relay, const ShardServiceOptions& options,
                Term term);

  // request_table.cpp names the type of each request.
  void handle_session_record(const Request& request);
  void handle_inputs(const Request& request);
  void handle_heartbeat(const Request& request);
  void handle_busy_notice(const Request& request);
  void handle_account_request(const Request& request);
  void handle_erasure_request(const Request& request);
  void handle_gateway_report(const Request& request);
  void handle_stage_report(const Request& request);
  void handle_roster_request(const Request& request);
  void handle_proposal(const Request& request);
  void handle_row_request(const Request& request);
  void handle_grant_receipt(const Request& request);
  void handle_message_request(const Request& request);
  void handle_drain_node(const Request& request);
  void handle_token_secret_fingerprint(const Request& request);
  // Returns false, and refuses the connection, if too many proposed bytes are unapplied.
  [[nodiscard]] bool admit_proposal(ConnectionId connection);

  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result) {
    subscribers_.publish_record(record, result);
  }
  [[nodiscard]] Instant poll(Instant now);
  // Passes the remaining inputs to the relay, and closes the links to other shards.
  void end_leadership();

  [[nodiscard]] const coordinator::Coordinator& get_coordinator() const { return coordinator_; }
  [[nodiscard]] DistrictService& get_districts() { return districts_; }
  [[nodiscard]] const DistrictService& get_districts() const { return districts_; }
  [[nodiscard]] const OutboxSender& get_outbox() const { return districts_.get_outbox(); }
  [[nodiscard]] const TargetLocator& get_locator() const { return districts_.get_locator(); }
  [[nodiscard]] const SlotAllocator& get_slots() const { return districts_.get_slots(); }
  [[nodiscard]] const GatewayRegistry& get_gateways() const { return gateways_; }
  [[nodiscard]] const RosterService& get_roster() const { return roster_; }
  [[nodiscard]] const GrowthMonitor& get_growth_monitor() const { return growth_; }
  [[nodiscard]] const proto::Quarantine& get_quarantine() const {
    return sessions_.get_quarantine();
  }
  [[nodiscard]] const StageTimers& get_stage_timers() const { return stage_timers_; }
  // `wait` is as for GatewayLagMonitor::record_wait.
  void record_gateway_contact(ConnectionId connection, Duration wait);
  [[nodiscard]] const ProfileTable& get_profiles() const { return profiles_; }

 private:
  void answer_heartbeat(ConnectionId connection, const proto::Heartbeat& heartbeat, Instant now);
  void subscribe_components();
  void record_step_stages(const proto::Record& record, Instant now);

  Environment& environment_;
  const Authority& authority_;
  PeerTable& peers_;
  std::size_t max_unapplied_byte_count_;
  RecordProposer proposer_;
  SessionTable sessions_;
  Administration administration_;
  DormantWaker waker_;
  coordinator::Coordinator coordinator_;
  InputRouter router_;
  DistrictService districts_;
  AccountRegistry accounts_{authority_, peers_, districts_.get_users(), districts_.get_slots()};
  MessageDispatcher dispatcher_{authority_, sessions_, waker_, proposer_, districts_.get_locator()};
  EditContinuer edits_{authority_, proposer_};
  GrowthMonitor growth_;
  GatewayLagMonitor lag_monitor_;
  GatewayRegistry gateways_{authority_, peers_, environment_.get_time()};
  RosterService roster_{environment_, authority_, peers_};
  StageTimers stage_timers_;
  ProfileTable profiles_{authority_};
  RecordSubscribers subscribers_;
  // The nodes whose first heartbeat since the last poll is answered, with their latest one after
  // it. A reply supersedes the earlier ones, so a leader that is behind omits those in between.
  std::map<ConnectionId, std::optional<proto::Heartbeat>> later_heartbeats_;
};

}  // namespace nimbara::shard
