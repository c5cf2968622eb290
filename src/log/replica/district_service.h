// The part of a leader's work that may involve another shard.
#pragma once

#include "log/directory/character_reporter.h"
#include "log/directory/key_claim_decider.h"
#include "log/directory/key_directory.h"
#include "log/directory/pool_agent.h"
#include "log/directory/slot_reporter.h"
#include "log/directory/user_migrator.h"
#include "log/districts/definition_sync.h"
#include "log/districts/event_barrier_service.h"
#include "log/districts/event_relay.h"
#include "log/districts/holder_search_relay.h"
#include "log/districts/import_receiver.h"
#include "log/districts/outbox_sender.h"
#include "log/districts/restriction_relay.h"
#include "log/districts/target_locator.h"
#include "log/districts/target_resolver.h"
#include "log/districts/world_field_relay.h"
#include "log/districts/world_field_sequencer.h"
#include "log/peers/request.h"
#include "log/pipeline/record_subscribers.h"
#include "log/queries/index_filler.h"
#include "log/queries/migration_waker.h"
#include "log/queries/query_service.h"
#include "log/recovery/fence_responder.h"

namespace nimbara::shard {

class DistrictService {
 public:
  DistrictService(Environment& environment, const Authority& authority, const RecordLog& log,
                  PeerTable& peers, LeaderClock& clock, RecordProposer& proposer,
                  SessionTable& sessions, DormantWaker& waker, InputRouter& router,
                  RecentEvents& events, CharacterTrails& trails,
                  const coordinator::Coordinator& coordinator);

  void subscribe_components(RecordSubscribers& subscribers);

  // request_table.cpp names the type of each request.
  void handle_attach(const Request& request);
  void handle_target_request(const Request& request);
  void handle_holder_search(const Request& request);
  void handle_key_request(const Request& request);
  void handle_index_request(const Request& request);
  void handle_world_field_version_request(const Request& request);
  void handle_event_barrier_request(const Request& request);
  // `bytes` is a ToReplica.shard_message.
  void handle_shard_message(ConnectionId connection, const std::string& bytes);
  void handle_disconnect(ConnectionId connection);
  // For a connection that get_links owns.
  void handle_link_message(ConnectionId connection, std::string_view bytes);
  [[nodiscard]] Instant poll(Instant now);

  [[nodiscard]] ShardLinks& get_links() { return links_; }
  [[nodiscard]] const OutboxSender& get_outbox() const { return outbox_; }
  [[nodiscard]] RestrictionRelay& get_restriction_relay() { return restrictions_; }
  [[nodiscard]] UserDirectory& get_users() { return users_; }
  [[nodiscard]] SlotAllocator& get_slots() { return slots_; }
  [[nodiscard]] const SlotAllocator& get_slots() const { return slots_; }
  [[nodiscard]] WorldFieldRelay& get_world_field_relay() { return world_fields_; }
  [[nodiscard]] const IndexFiller& get_index_filler() const { return filler_; }
  [[nodiscard]] TargetLocator& get_locator() { return locator_; }
  [[nodiscard]] const TargetLocator& get_locator() const { return locator_; }

 private:
  void handle_shard_request(ConnectionId connection, proto::ShardMessage request);

  Environment& environment_;
  const Authority& authority_;
  RecordProposer& proposer_;
  SessionTable& sessions_;
  CharacterTrails& trails_;
  ShardLinks links_;
  DialQueue dial_queue_{environment_, links_};
  DefinitionSync definitions_;
  OutboxSender outbox_;
  LocationCache locations_{authority_, links_};
  TargetLocator locator_{environment_, authority_, links_, locations_};
  ObjectSearcher searcher_;
  TargetResolver targets_;
  HolderSearchRelay holder_searches_;
  KeyDirectory keys_;
  KeyClaimDecider claims_;
  FenceResponder fences_;
  PoolAgent pool_;
  SlotAllocator slots_;
  SlotReporter slot_reporter_;
  UserDirectory users_;
  UserMigrator user_migrator_;
  CharacterReporter character_reporter_;
  EventRelay relay_;
  EventBarrierService barriers_{environment_, authority_, sessions_, links_, proposer_};
  WorldFieldRelay world_fields_;
  WorldFieldSequencer sequencer_{environment_, authority_, sessions_, links_, proposer_};
  RestrictionRelay restrictions_{authority_, links_};
  ImportReceiver imports_;
  QueryService queries_;
  IndexFiller filler_;
  MigrationWaker migrations_;
};

}  // namespace nimbara::shard
