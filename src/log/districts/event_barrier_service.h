// Gives nodes a saved position in every shard for their changes of channel memberships.
//
// Each shard saves a ReadBarrier after the node has asked, and the node saves the change after the
// answer. So an event that was saved before the change began precedes its shard's barrier, and one
// that begins after the change is saved follows it. A shard that is unreachable gets no position.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

// Lives for one leadership. A node repeats its request when it attaches.
class EventBarrierService {
 public:
  EventBarrierService(Environment& environment, const Authority& authority, SessionTable& sessions,
                      ShardLinks& links, RecordProposer& proposer)
      : environment_(environment),
        authority_(authority),
        sessions_(sessions),
        links_(links),
        proposer_(proposer) {}

  void handle_node_request(SessionId session, std::uint64_t request_number);
  void handle_shard_request(ConnectionId connection, ShardId source, std::uint64_t round_id);
  void handle_answer(const proto::ShardMessage& answer);
  // Call it for every applied ReadBarrier.
  void handle_applied(const proto::Record& record);
  void restart_destination(ShardId shard) { requests_.restart_destination(shard); }
  [[nodiscard]] Instant poll(Instant now);

 private:
  using Requests = std::map<SessionId, std::uint64_t>;  // The highest number of each session.

  struct Round {
    Requests requests;
    std::uint64_t id = 0;
    std::vector<std::uint64_t> indexes;  // By shard; 0 until its barrier is saved.
    Instant deadline;
  };
  // A barrier that is proposed and not yet applied.
  struct Proposal {
    ConnectionId connection{};
    std::uint64_t round_id = 0;
  };

  [[nodiscard]] ShardId get_own_shard() const {
    return ShardId{authority_.get_metadata().definition->shard()};
  }
  void start_round(Instant now);
  [[nodiscard]] bool is_round_complete(Instant now);

  Environment& environment_;
  const Authority& authority_;
  SessionTable& sessions_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  Requests waiting_requests_;  // They arrived after the start of `round_`.
  std::optional<Round> round_;
  std::uint64_t latest_round_id_ = 0;
  // A shard gets the latest round only after it has answered the previous request.
  RequestTracker<ShardId> requests_ = links_.make_request_tracker<ShardId>();
  // They have missed a round's deadline. No round waits for them until they answer again.
  std::set<ShardId> late_shards_;
  std::map<ShardId, Proposal> proposals_;  // By source, which may be this shard.
};

}  // namespace nimbara::shard
