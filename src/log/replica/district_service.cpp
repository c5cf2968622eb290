#include "log/replica/district_service.h"

#include "log/recovery/dependency_recorder.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {

DistrictService::DistrictService(Environment& environment, const Authority& authority,
                                 const RecordLog& log, PeerTable& peers, LeaderClock& clock,
                                 RecordProposer& proposer, SessionTable& sessions,
                                 DormantWaker& waker, InputRouter& router, RecentEvents& events,
                                 CharacterTrails& trails,
                                 const coordinator::Coordinator& coordinator)
    : environment_(environment),
      authority_(authority),
      proposer_(proposer),
      sessions_(sessions),
      trails_(trails),
      links_(environment, authority, peers, clock),
      definitions_(authority, log, links_, proposer),
      outbox_(authority, links_, proposer, trails),
      searcher_(environment, authority, links_, proposer),
      targets_(environment, authority, sessions, waker, router, links_, dial_queue_, locations_,
               proposer),
      holder_searches_(authority, peers, links_, dial_queue_),
      keys_(authority, peers, links_, proposer),
      claims_(authority, searcher_, proposer),
      fences_(authority, links_, proposer),
      pool_(environment, authority, peers, links_, sessions, coordinator),
      slots_(authority, peers, proposer),
      slot_reporter_(authority, links_, router, slots_),
      users_(environment, authority, proposer, slots_),
      user_migrator_(authority, users_, environment.get_time()),
      character_reporter_(authority, links_, router, users_),
      relay_(authority, events, links_),
      world_fields_(authority, peers, sessions, links_, proposer),
      imports_(authority, peers, links_, proposer),
      queries_(environment, authority, peers, sessions, links_, waker, proposer,
               std::bind_front(&OutboxSender::is_unsent, &outbox_)),
      filler_(authority, proposer),
      migrations_(authority, waker, proposer) {}

void DistrictService::handle_attach(const Request& request) {
  pool_.handle_attach(request.connection, request.message.attach());
}

void DistrictService::handle_target_request(const Request& request) {
  const SessionId session = sessions_.get_session(request.connection);
  if (!sessions_.is_attached(session)) return;
  targets_.handle_request(session, request.message.target_request());
}

void DistrictService::handle_holder_search(const Request& request) {
  holder_searches_.handle_gateway_search(request.connection, request.message.holder_search());
}

void DistrictService::handle_key_request(const Request& request) {
  keys_.handle_request({request.connection}, request.message.key_request());
}

void DistrictService::handle_index_request(const Request& request) {
  queries_.handle_node_request(request.connection, request.message.index_request());
}

void DistrictService::handle_world_field_version_request(const Request& request) {
  sequencer_.handle_node_request(sessions_.get_session(request.connection),
                                 request.message.world_field_version_request().request_number());
}

void DistrictService::handle_event_barrier_request(const Request& request) {
  barriers_.handle_node_request(sessions_.get_session(request.connection),
                                request.message.event_barrier_request().request_number());
}

void DistrictService::handle_shard_message(ConnectionId connection, const std::string& bytes) {
  if (auto request = links_.handle_request(connection, bytes)) {
    record_dependency(*request, authority_.get_metadata(), proposer_, sessions_);
    handle_shard_request(connection, std::move(*request));
  }
}

void DistrictService::handle_disconnect(ConnectionId connection) {
  pool_.handle_disconnect(connection);
  world_fields_.handle_disconnect(connection);
}

void DistrictService::handle_link_message(ConnectionId connection, std::string_view bytes) {
  const std::optional<proto::ShardMessage> answer = links_.handle_answer(connection, bytes);
  for (const ShardId shard : links_.take_leader_changes()) {
    outbox_.restart_destination(shard);
    relay_.restart_destination(shard);
    keys_.restart_destination(shard);
    dial_queue_.flush_messages(shard);
    targets_.report_leader_change();
    queries_.restart_destination(shard);
    pool_.restart_destination(shard);
    locator_.restart_destination(shard);
    barriers_.restart_destination(shard);
    sequencer_.restart_destination(shard);
    world_fields_.restart_destination(shard);
    definitions_.get_chunk_copier().restart_destination(shard);
  }
  if (!answer) return;
  outbox_.handle_contact(ShardId{answer->source_shard()});
  targets_.handle_contact(ShardId{answer->source_shard()});
  record_dependency(*answer, authority_.get_metadata(), proposer_, sessions_);
  if (answer->has_imported_entries()) {
    outbox_.handle_acknowledgment(ShardId{answer->source_shard()}, answer->imported_entries());
  } else if (answer->has_definition()) {
    definitions_.copy_definition(answer->definition());
  } else if (answer->has_chunk_reply()) {
    definitions_.get_chunk_copier().handle_reply(answer->chunk_reply());
  } else if (answer->has_key_answer()) {
    keys_.handle_answer(answer->key_answer());
  } else if (answer->has_location_answer()) {
    locator_.handle_answer(ShardId{answer->source_shard()}, answer->location_answer());
  } else if (answer->has_holder_locations()) {
    holder_searches_.handle_answer(ShardId{answer->source_shard()}, answer->holder_locations());
  } else if (answer->has_existence_answer()) {
    searcher_.handle_answer(ShardId{answer->source_shard()}, answer->existence_answer());
  } else if (answer->has_shard_page()) {
    queries_.handle_shard_page(ShardId{answer->source_shard()}, answer->shard_page());
  } else if (answer->has_previous_reservation()) {
    sequencer_.handle_answer(ShardId{answer->source_shard()}, answer->previous_reservation());
  } else if (answer->has_saved_event_barrier()) {
    barriers_.handle_answer(*answer);
  } else if (answer->has_placement() || answer->has_node_moves()) {
    pool_.handle_answer(*answer);
  }
}

void DistrictService::subscribe_components(RecordSubscribers& subscribers) {
  using enum RecordPhase;
  using proto::Record;
  subscribers.add_handler(accounting, {},
                          [this](const Record& /*record*/, const ApplyResult& result) {
                            if (result.has_definition_changed) links_.handle_definition_change();
                          });
  subscribers.subscribe(accounting, outbox_);
  subscribers.subscribe(accounting, pool_, {Record::kOpenSession});
  subscribers.subscribe(accounting, searcher_);
  subscribers.subscribe(accounting, claims_, {Record::kDecideKeyClaims});
  subscribers.subscribe(accounting, queries_);
  subscribers.subscribe(accounting, slot_reporter_, {Record::kSessionRecord});
  subscribers.subscribe(accounting, users_);
  subscribers.subscribe(accounting, user_migrator_, {Record::kFenceShard});
  subscribers.subscribe(accounting, filler_, {Record::kFillIndexes});
  subscribers.subscribe(before_grants, world_fields_);
  subscribers.subscribe(after_grants, sequencer_);
  subscribers.subscribe(after_grants, barriers_, {Record::kReadBarrier});
  subscribers.subscribe(after_grants, imports_, {Record::kImportEntries});
  subscribers.subscribe(after_grants, definitions_);
  subscribers.subscribe(after_grants, keys_);
  subscribers.add_handler(after_grants, {Record::kChangePlayerSlots},
                          [this](const Record& record, const ApplyResult& /*result*/) {
                            slots_.handle_applied(record.change_player_slots(),
                                                  environment_.get_time());
                          });
  subscribers.subscribe(after_grants, character_reporter_);
  subscribers.subscribe(after_grants, fences_, {Record::kFenceShard});
  subscribers.subscribe(after_grants, targets_);
}

Instant DistrictService::poll(Instant now) {
  searcher_.erase_abandoned_searches(now);
  const Instant local_deadline =
      std::min({user_migrator_.poll(now), character_reporter_.poll(now), slot_reporter_.poll(now),
                slots_.poll(now), claims_.poll(now), filler_.poll(now), migrations_.poll(now),
                queries_.poll(now), sequencer_.poll(now), barriers_.poll(now), targets_.poll(now)});
  if (get_shard_count(*authority_.get_metadata().definition) == 1) return local_deadline;
  const Instant deadline = std::min({relay_.poll(now), outbox_.poll(now), pool_.poll(),
                                     definitions_.poll(now), world_fields_.poll(now)});
  return std::min({local_deadline, deadline, links_.poll()});
}

void DistrictService::handle_shard_request(ConnectionId connection, proto::ShardMessage request) {
  const ShardId source{request.source_shard()};
  if (request.has_import_entries()) {
    trails_.import_trails(request, proposer_.get_world_time_us());
    request.mutable_import_entries()->set_source_shard(to_number(source));
    imports_.handle_import(connection, std::move(*request.mutable_import_entries()));
  } else if (request.has_events()) {
    relay_.handle_message(std::move(request));
  } else if (request.has_event_barrier_request()) {
    barriers_.handle_shard_request(connection, source, request.event_barrier_request());
  } else if (request.has_world_fields()) {
    world_fields_.handle_fields(request.world_fields());
  } else if (request.has_world_field_reservation()) {
    sequencer_.handle_reservation(connection, source, request.world_field_reservation());
  } else if (request.has_restrictions()) {
    restrictions_.handle_restrictions(source, request.restrictions(), environment_.get_time());
  } else if (request.has_slot_query()) {
    slot_reporter_.handle_query(request.slot_query());
  } else if (request.has_slot_report()) {
    slots_.handle_report(ShardId{request.source_shard()}, request.slot_report(),
                         environment_.get_time());
  } else if (proto::CharacterQuery query;
             request.has_character_query() && query.ParseFromString(request.character_query())) {
    character_reporter_.handle_query(query);
  } else if (proto::CharacterReport report;
             request.has_character_report() && report.ParseFromString(request.character_report())) {
    users_.handle_report(report);
  } else if (request.has_target_query()) {
    targets_.handle_query(std::move(*request.mutable_target_query()));
  } else if (request.has_target_resolution()) {
    targets_.handle_resolution(source, request.target_resolution());
  } else if (request.has_key_request()) {
    keys_.handle_request({connection, source}, request.key_request());
  } else if (request.has_location_query()) {
    locator_.handle_query(connection, source, request.location_query());
  } else if (request.has_holder_search()) {
    holder_searches_.handle_shard_search(connection, source, request.holder_search());
  } else if (request.has_existence_query()) {
    searcher_.handle_query(connection, source, request.existence_query());
  } else if (request.has_index_request()) {
    queries_.handle_shard_request(connection, source, request.index_request());
  } else if (request.has_fence_request()) {
    if (!fences_.handle_request(connection, source, request.fence_request())) return;
    outbox_.discard_acknowledgments(source);
    searcher_.restart_searches();
  } else if (request.has_definition_report()) {
    definitions_.handle_report(connection, source, request.definition_report());
  } else if (request.has_chunk_request()) {
    definitions_.get_chunk_copier().handle_request(connection, source, request.chunk_request());
  } else if (request.has_district_report() || request.has_placement_request()) {
    pool_.handle_request(connection, request);
  }
}

}  // namespace nimbara::shard
