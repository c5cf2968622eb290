// Answers a node whose action names a target in another partition, of this shard or another.
#pragma once

#include <deque>

#include "log/peers/shard_links.h"
#include "log/pipeline/dormant_waker.h"
#include "log/pipeline/input_router.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

// The shard that has the target decides. Nothing is sent if the requester only has to wait: the
// actor has left it, the target is in transit or awaits a takeover, or a Grant that joins the two
// is on its way. The requester repeats its request.
class TargetResolver {
 public:
  TargetResolver(const Authority& authority, SessionTable& sessions, DormantWaker& waker,
                 const InputRouter& router, ShardLinks& links, RecordProposer& proposer)
      : authority_(authority),
        sessions_(sessions),
        waker_(waker),
        router_(router),
        links_(links),
        proposer_(proposer) {
    update_nodeless_start_time();
  }

  void handle_request(SessionId requester, const proto::TargetRequest& request);
  void handle_query(proto::TargetQuery query);
  // Call it for every applied record.
  void handle_applied();
  // Sends it to its node, or to the leader of that node's shard.
  void deliver_resolution(const proto::TargetResolution& resolution);

 private:
  struct DeferredQuery {
    std::uint64_t due_record_count = 0;  // It waits until applied_record_count_ has this value.
    proto::TargetQuery query;
  };

  // A deposed leader has an old state, and the node of another shard can't tell that it is deposed.
  // So a refusal for such a node waits until a record that was proposed after it is applied.
  struct UnconfirmedRefusal {
    std::uint64_t due_record_count = 0;
    proto::TargetResolution resolution;
  };

  [[nodiscard]] std::uint64_t get_proposed_record_count() const {
    return applied_record_count_ + proposer_.get_unapplied_record_count();
  }
  void update_nodeless_start_time();
  // Proposes a read barrier if the oldest refusal has no record to wait for.
  void request_confirmation();
  // Returns whether a proposed batch may create the object.
  [[nodiscard]] bool may_be_created(ObjectId id) const;
  void route_query(proto::TargetQuery query);
  [[nodiscard]] proto::TargetParty describe_party(const Object& root) const;
  // Returns the other shards that may have an object near `actor`.
  [[nodiscard]] std::vector<ShardId> find_neighbours(const Object& actor) const;
  void send_probes(proto::TargetQuery query, std::span<const ShardId> shards);
  void resolve_query(const proto::TargetQuery& query, const Object& target);
  // Asks the borrower of `target` to return it, if the query's request is older than its own.
  void recall_loan(proto::TargetQuery query, const Object& target);
  void order_return(const proto::TargetQuery& query, const Object& borrower);
  void send_reply(const proto::TargetQuery& query, proto::TargetReply::Status status,
                  const Object* target);
  // Tells the requester's node that the route to its target ends at the stopped `shard`.
  void report_stopped_shard(const proto::TargetQuery& query, ShardId shard);
  // Likewise for this shard, if it has had no node for longer than a failover.
  void report_lack_of_nodes(const proto::TargetQuery& query);
  void send_query(ShardId shard, const proto::TargetQuery& query);

  const Authority& authority_;
  SessionTable& sessions_;
  DormantWaker& waker_;
  const InputRouter& router_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::deque<DeferredQuery> deferred_queries_;
  std::deque<UnconfirmedRefusal> unconfirmed_refusals_;
  std::uint64_t applied_record_count_ = 0;
  std::optional<std::int64_t> nodeless_start_time_us_;  // Absent while the map has a partition.
};

}  // namespace nimbara::shard
