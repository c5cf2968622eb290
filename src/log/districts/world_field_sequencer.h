// Gives nodes the versions for their assignments of world fields.
//
// A version is saved as reserved in a quorum of the shards before any handler uses it, and it
// exceeds every version that a quorum had saved when the node asked. Two quorums share a shard, so
// an assignment that begins after another one is saved has the higher version. A quorum is more
// than half of the shards, or half of them with shard 0.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

// Lives for one leadership. A node repeats its request when it attaches.
class WorldFieldSequencer {
 public:
  WorldFieldSequencer(Environment& environment, const Authority& authority, SessionTable& sessions,
                      ShardLinks& links, RecordProposer& proposer)
      : environment_(environment),
        authority_(authority),
        sessions_(sessions),
        links_(links),
        proposer_(proposer) {}

  void handle_node_request(SessionId session, std::uint64_t request_number);
  void handle_reservation(ConnectionId connection, ShardId source,
                          proto::WorldFieldReservation reservation);
  // `previous` has the highest version that `shard` had before it saved the reservation.
  void handle_answer(ShardId shard, const proto::WorldFieldReservation& previous);
  // Call it for every applied record.
  void handle_applied(const proto::Record& record);
  void restart_destination(ShardId shard) { requests_.restart_destination(shard); }
  [[nodiscard]] Instant poll(Instant now);

 private:
  using Requests = std::map<SessionId, std::uint64_t>;  // The highest number of each session.

  struct Round {
    Requests requests;
    proto::WorldFieldReservation reservation;
    bool follows_quorum = false;  // Its version exceeds the answers of a previous round's quorum.
    std::set<ShardId> saving_shards;
    std::uint64_t previous_version = 0;  // The highest of their answers.
  };
  // A reservation of another shard that is proposed and not yet applied.
  struct Proposal {
    ConnectionId connection{};
    std::uint64_t round = 0;
  };

  [[nodiscard]] const proto::WorldDefinition& get_definition() const {
    return *authority_.get_metadata().definition;
  }
  void start_round(Requests requests, std::uint64_t previous_version, bool follows_quorum);
  void propose_reservation(const proto::WorldFieldReservation& reservation);
  [[nodiscard]] bool has_quorum() const;

  Environment& environment_;
  const Authority& authority_;
  SessionTable& sessions_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  Requests waiting_requests_;  // They arrived after the start of `round_`.
  std::optional<Round> round_;
  // A shard gets the current round only after it has answered the previous request.
  RequestTracker<ShardId> requests_ = links_.make_request_tracker<ShardId>();
  std::map<ShardId, Proposal> proposals_;
  std::uint64_t applied_version_ = authority_.get_metadata().world_fields.get_highest_version();
};

}  // namespace nimbara::shard
