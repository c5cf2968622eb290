#include "log/replica/leader_service.h"

#include <fmt/core.h>

#include "protocol/codec/districts.h"

namespace nimbara::shard {

LeaderService::LeaderService(Environment& environment, const Authority& authority, RecordLog& log,
                             PeerTable& peers, LeaderClock& clock, RecentEvents& events,
                             CharacterTrails& trails, const RecentGrants& grants, RelayLink& relay,
                             const ShardServiceOptions& options, Term term)
    : environment_(environment),
      authority_(authority),
      peers_(peers),
      max_unapplied_byte_count_(options.max_unapplied_byte_count),
      proposer_(environment, log, clock, term),
      sessions_(environment, authority, grants, peers, proposer_),
      administration_(authority, peers, proposer_, sessions_),
      waker_(authority, proposer_),
      coordinator_(authority, options.coordinator, environment.get_time()),
      router_(authority, sessions_, waker_, coordinator_, clock, relay),
      districts_(environment, authority, log, peers, clock, proposer_, sessions_, waker_, router_,
                 events, trails, coordinator_),
      growth_(authority, sessions_, districts_.get_restriction_relay(), waker_, options.growth) {
  subscribe_components();
  if (authority.get_metadata().rules_version < newest_rules_version) {
    proto::Record activation;
    activation.mutable_activate_rules()->set_version(newest_rules_version);
    proposer_.propose(std::move(activation));
  } else if (get_shard_count(*authority.get_metadata().definition) > 1) {
    // Another shard's node may observe this term at once, so its first record depends on nothing.
    proto::Record barrier;
    barrier.mutable_read_barrier();
    proposer_.propose(std::move(barrier));
  }
}

void LeaderService::subscribe_components() {
  using enum RecordPhase;
  using proto::Record;
  subscribers_.subscribe(accounting, proposer_);
  subscribers_.subscribe(accounting, waker_, {Record::kWake});
  subscribers_.subscribe(accounting, growth_);
  subscribers_.add_handler(
      before_grants, {Record::kSessionRecord},
      [this](const Record& record, const ApplyResult& /*result*/) {
        if (!record.session_record().has_handoff()) return;
        router_.handle_handoff_applied(SessionId{record.session_record().session()});
      });
  subscribers_.subscribe(grants, sessions_);
  subscribers_.subscribe(after_grants, administration_);
  subscribers_.subscribe(after_grants, dispatcher_);
  subscribers_.add_handler(
      after_grants, {}, [this](const Record& record, const ApplyResult& /*result*/) {
        accounts_.handle_applied(record, growth_.is_city_full(), environment_.get_time());
      });
  subscribers_.add_handler(after_grants, {},
                           [this](const Record& record, const ApplyResult& result) {
                             const Instant now = environment_.get_time();
                             if (result.verdict == proto::VERDICT_ACCEPTED)
                               record_step_stages(record, now);
                             router_.handle_applied(record, result, now);
                             coordinator_.handle_applied(record, result, now);
                           });
  districts_.subscribe_components(subscribers_);
}

void LeaderService::handle_inputs(const Request& request) {
  proto::Inputs& inputs = *request.message.mutable_inputs();
  if (request.role == Role::simulation) {
    return router_.route_returned_inputs(sessions_.get_session(request.connection), inputs);
  }
  if (const auto refusal = router_.route_inputs(inputs)) peers_.send(request.connection, *refusal);
}

void LeaderService::handle_busy_notice(const Request& request) {
  const proto::BusyNotice& notice = request.message.busy_notice();
  coordinator_.handle_activity(sessions_.get_session(request.connection), notice.activity(),
                               1us * notice.cpu_wait_us());
}

void LeaderService::handle_erasure_request(const Request& request) {
  proto::AccountRequest erasure = request.message.erasure_request();
  erasure.mutable_erasure();
  accounts_.handle_request(request.connection, erasure, growth_.is_city_full(),
                           environment_.get_time());
}

void LeaderService::handle_account_request(const Request& request) {
  if (request.message.account_request().has_erasure())
    return peers_.refuse(request.connection, "only an administrator may erase a user");
  accounts_.handle_request(request.connection, request.message.account_request(),
                           growth_.is_city_full(), environment_.get_time());
}

void LeaderService::handle_gateway_report(const Request& request) {
  gateways_.handle_report(request.connection, request.message.gateway_report(),
                          environment_.get_time());
}

void LeaderService::handle_roster_request(const Request& request) {
  roster_.handle_request(request.connection, request.message.roster_request());
}

void LeaderService::handle_stage_report(const Request& request) {
  stage_timers_.add_report(request.message.stage_report());
}

void LeaderService::handle_proposal(const Request& request) {
  administration_.handle_proposal(request.connection, request.message.proposal(),
                                  growth_.is_state_full());
}

void LeaderService::handle_row_request(const Request& request) {
  administration_.handle_row_request(request.connection, request.message.row_request());
}

void LeaderService::handle_grant_receipt(const Request& request) {
  const SessionId session = sessions_.get_session(request.connection);
  const coordinator::SessionHealth* health = coordinator_.find_health(session);
  sessions_.handle_grant_receipt(session, request.message.grant_receipt(),
                                 health != nullptr ? health->get_round_trip() : Duration{});
}

void LeaderService::handle_message_request(const Request& request) {
  dispatcher_.extend_window(sessions_.get_session(request.connection),
                            ObjectId{request.message.message_request()});
}

// From a node, the message acknowledges an administrator's request.
void LeaderService::handle_drain_node(const Request& request) {
  if (request.role == Role::simulation) {
    return administration_.handle_drain_acknowledgement(sessions_.get_session(request.connection));
  }
  administration_.handle_drain_request(request.connection, request.message.drain_node(),
                                       coordinator_);
}

void LeaderService::handle_token_secret_fingerprint(const Request& request) {
  administration_.handle_token_secret_fingerprint(request.connection, request.role,
                                                  request.message.token_secret_fingerprint());
}

void LeaderService::handle_disconnect(ConnectionId connection) {
  coordinator_.handle_disconnect(sessions_.get_session(connection));
  sessions_.handle_disconnect(connection);
  districts_.handle_disconnect(connection);
  accounts_.handle_disconnect(connection);
  roster_.handle_disconnect(connection);
  later_heartbeats_.erase(connection);
}

void LeaderService::record_gateway_contact(ConnectionId connection, Duration wait) {
  lag_monitor_.record_wait(connection, wait);
  accounts_.record_contact(connection, environment_.get_time());
}

Instant LeaderService::poll(Instant now) {
  for (const auto& [connection, heartbeat] : std::exchange(later_heartbeats_, {})) {
    if (heartbeat) answer_heartbeat(connection, *heartbeat, now);
  }
  // In this order, a woken character gets its pending messages, such as a ban, before its login.
  const Instant delivery_deadline =
      std::min({growth_.poll(now), sessions_.poll(now), dispatcher_.poll(now)});
  router_.flush_inputs(now);
  if (const auto notice = router_.take_drop_notice())
    districts_.get_links().send_to_peers({Role::gateway}, *notice);
  lag_monitor_.poll(now);
  if (now >= coordinator_.get_next_poll_time()) {
    for (const SessionId session : sessions_.collect_sending_sessions())
      coordinator_.handle_activity(session, proto::BusyNotice::ACTIVITY_SENDING);
    coordinator_.set_slow_receivers(sessions_.collect_slow_receivers(now));
  }
  if (std::optional<proto::Record> record = coordinator_.poll(now)) {
    proposer_.propose(std::move(*record));
  }
  return std::min({delivery_deadline, coordinator_.get_next_poll_time(), districts_.poll(now),
                   accounts_.poll(now), gateways_.poll(now), edits_.poll(now), proposer_.poll(now),
                   roster_.poll(now)});
}

void LeaderService::end_leadership() {
  router_.flush_inputs(environment_.get_time());
  districts_.get_links().close_links();
}

void LeaderService::handle_session_record(const Request& request) {
  const ConnectionId connection = request.connection;
  const proto::SessionRecord& session_record = request.message.session_record();
  const SessionId session = sessions_.get_session(connection);
  // The node sent it before it learned of this leadership, and resends it after Attached.
  if (session == SessionId{}) return;
  if (SessionId{session_record.session()} != session) {
    return peers_.refuse(connection, fmt::format("a record names session {}; expected session {}",
                                                 session_record.session(), to_number(session)));
  }
  if (!admit_proposal(connection)) return;
  proposer_.propose_session_record(session_record, request.bytes, authority_.get_metadata());
  if (session_record.has_handoff()) router_.handle_handoff_proposed(session);
  coordinator_.handle_record_proposed(session);
}

void LeaderService::handle_heartbeat(const Request& request) {
  const ConnectionId connection = request.connection;
  const proto::Heartbeat& heartbeat = request.message.heartbeat();
  const SessionId session = sessions_.get_session(connection);
  coordinator_.handle_heartbeat(session, heartbeat);
  profiles_.handle_heartbeat(session, heartbeat);
  const auto [entry, is_first] = later_heartbeats_.try_emplace(connection);
  if (is_first) return answer_heartbeat(connection, heartbeat, environment_.get_time());
  entry->second = heartbeat;
}

void LeaderService::answer_heartbeat(ConnectionId connection, const proto::Heartbeat& heartbeat,
                                     Instant now) {
  const SessionId session = sessions_.get_session(connection);
  router_.publish_link(session);
  const bool lacks_shard = std::ranges::any_of(heartbeat.silent_shards(), [&](std::uint32_t shard) {
    return districts_.get_links().check_responsiveness(ShardId{shard});
  });
  coordinator_.record_shard_access(session, lacks_shard, now);
  proto::FromReplica message;
  message.mutable_heartbeat_reply()->set_send_time_ns(heartbeat.send_time_ns());
  message.mutable_heartbeat_reply()->set_saved_sequence(
      to_number(sessions_.take_unreported_sequence(session)));
  message.mutable_heartbeat_reply()->set_world_time_us(proposer_.get_world_time_us(now));
  message.mutable_heartbeat_reply()->set_are_gateways_overloaded(
      lag_monitor_.are_gateways_overloaded());
  message.mutable_heartbeat_reply()->set_has_stopped_shard(
      districts_.get_links().has_stopped_shard());
  if (!sessions_.has_unsent_grants(session))
    message.mutable_heartbeat_reply()->set_granted_index(
        to_number(authority_.get_metadata().index));
  peers_.send(connection, message);
}

void LeaderService::record_step_stages(const proto::Record& record, Instant now) {
  const proto::BatchHeader& header = record.session_record().batch().header();
  if (!record.session_record().has_batch() || header.type() != proto::BATCH_STEP) return;
  const double step_s = to_seconds(coordinator::get_step_duration(authority_.get_metadata()));
  const std::chrono::microseconds proposal_time{record.world_time_us()};
  // A node chooses the slot, so the product may not fit a Duration.
  const double slot_start_s =
      std::min(step_s * static_cast<double>(header.slot()), to_seconds(proposal_time));
  const Duration step_time = proposal_time - from_seconds(slot_start_s);
  const Duration commit_time =
      std::chrono::microseconds{proposer_.get_world_time_us(now)} - proposal_time;
  stage_timers_.record_duration(proto::STAGE_STEP, step_time);
  stage_timers_.record_duration(proto::STAGE_COMMIT, commit_time);
  environment_.record_stage("step", header.slot(), step_time);
  environment_.record_stage("commit", header.slot(), commit_time);
}

bool LeaderService::admit_proposal(ConnectionId connection) {
  if (proposer_.get_unapplied_byte_count() <= max_unapplied_byte_count_) return true;
  peers_.refuse(connection,
                fmt::format("{} proposed bytes are not applied yet; the limit is {}",
                            proposer_.get_unapplied_byte_count(), max_unapplied_byte_count_));
  return false;
}

}  // namespace nimbara::shard
