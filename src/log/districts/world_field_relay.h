// Passes the saved world fields to the shard's nodes and gateways, and to every other shard, which
// saves them too.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

// Lives for one leadership. SessionTable sends the fields to a node that attaches.
class WorldFieldRelay {
 public:
  WorldFieldRelay(const Authority& authority, PeerTable& peers, SessionTable& sessions,
                  ShardLinks& links, RecordProposer& proposer)
      : authority_(authority),
        peers_(peers),
        sessions_(sessions),
        links_(links),
        proposer_(proposer) {}

  // Sends the fields now, and after each change.
  void add_gateway(ConnectionId connection);
  void handle_disconnect(ConnectionId connection) { gateways_.erase(connection); }
  // For the fields of another shard.
  void handle_fields(const proto::WorldFields& fields);
  void handle_applied(const proto::Record& record);
  void restart_destination(ShardId shard) { transmissions_.restart_destination(shard); }
  // Only for a city with several shards.
  [[nodiscard]] Instant poll(Instant now);

 private:
  [[nodiscard]] const WorldFieldMap& get_fields() const {
    return authority_.get_metadata().world_fields;
  }

  const Authority& authority_;
  PeerTable& peers_;
  SessionTable& sessions_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::set<ConnectionId> gateways_;
  WorldFieldMap proposed_fields_;
  std::uint64_t sent_change_count_ = get_fields().get_change_count();
  // It gets another shard's assignment late, through staged_fields_. That shard sends it itself,
  // and a shard that took it from this one would depend on this one's log.
  WorldFieldMap relayed_fields_ = get_fields();
  std::optional<WorldFieldMap> staged_fields_;
  Instant relay_time_;  // Of staged_fields_.
  std::uint64_t staged_change_count_ = sent_change_count_;
  bool has_unsent_change_ = true;
  // They get no answer, so they continue at the longest timeout.
  RequestTracker<ShardId> transmissions_ = links_.make_request_tracker<ShardId>();
};

}  // namespace nimbara::shard
