// Answers a node whose action names a target in another partition, of this shard or another.
#pragma once

#include <deque>

#include "log/districts/dial_queue.h"
#include "log/districts/held_query_table.h"
#include "log/districts/location_cache.h"
#include "log/pipeline/dormant_waker.h"
#include "log/pipeline/input_router.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

// The shard that has the target decides. A leader holds an attempt whose requester has to wait: it
// has sent an order, the target is in transit or awaits a takeover, or the next shard is silent. It
// replies with STATUS_RETRY when the target changes, that shard answers, or the hold ends.
class TargetResolver {
 public:
  TargetResolver(Environment& environment, const Authority& authority, SessionTable& sessions,
                 DormantWaker& waker, const InputRouter& router, ShardLinks& links,
                 DialQueue& dial_queue, LocationCache& locations, RecordProposer& proposer)
      : environment_(environment),
        authority_(authority),
        sessions_(sessions),
        waker_(waker),
        router_(router),
        links_(links),
        dial_queue_(dial_queue),
        locations_(locations),
        proposer_(proposer) {
    update_nodeless_start_time();
  }

  void handle_request(SessionId requester, const proto::TargetRequest& request);
  void handle_query(proto::TargetQuery query);
  // Call it for every applied record.
  void handle_applied(const ApplyResult& result);
  // For each answer of `shard`.
  void handle_contact(ShardId shard);
  // Another shard's new leader lacks the attempts that its predecessor held.
  void report_leader_change();
  [[nodiscard]] Instant poll(Instant now);
  void handle_resolution(ShardId source, const proto::TargetResolution& resolution);

 private:
  struct DeferredQuery {
    std::uint64_t due_record_count = 0;  // It waits until applied_record_count_ has this value.
    proto::TargetQuery query;
  };

  struct DeferredResolution {
    std::uint64_t due_record_count = 0;
    proto::TargetResolution resolution;
  };

  [[nodiscard]] std::uint64_t get_proposed_record_count() const {
    return applied_record_count_ + proposer_.get_unapplied_record_count();
  }
  // Sends it to its node, or to the leader of that node's shard.
  void deliver_resolution(const proto::TargetResolution& resolution);
  [[nodiscard]] proto::TargetResolution make_reply(const proto::TargetQuery& query,
                                                   proto::TargetReply::Status status) const;
  void update_nodeless_start_time();
  // Proposes a read barrier if the oldest refusal has no record to wait for.
  void request_confirmation();
  [[nodiscard]] ShardId get_own_shard() const {
    return ShardId{authority_.get_metadata().definition->shard()};
  }
  // Returns whether a proposed batch may create the object.
  [[nodiscard]] bool may_be_created(ObjectId id) const;
  void route_query(proto::TargetQuery query);
  [[nodiscard]] proto::TargetParty describe_party(const Object& root) const;
  // Returns the other shards that may have an object near `actor`.
  [[nodiscard]] std::vector<ShardId> find_neighbours(const Object& actor) const;
  [[nodiscard]] std::vector<ShardId> list_all_shards() const;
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
  void hold_query(const proto::TargetQuery& query, ObjectId watched_object,
                  std::optional<ShardId> blocking_shard = {});
  void handle_object_change(ObjectId id);
  // Returns whether the query's requester has its target, or is about to get it.
  [[nodiscard]] bool is_target_arriving(const proto::TargetQuery& query) const;
  [[nodiscard]] proto::TargetResolution make_retry(const HeldQuery& held) const;
  void deliver_due_resolutions(std::deque<DeferredResolution>& resolutions);

  Environment& environment_;
  const Authority& authority_;
  SessionTable& sessions_;
  DormantWaker& waker_;
  const InputRouter& router_;
  ShardLinks& links_;
  DialQueue& dial_queue_;
  LocationCache& locations_;
  RecordProposer& proposer_;
  std::deque<DeferredQuery> deferred_queries_;
  // A deposed leader has an old state, and the node of another shard can't tell that it is deposed.
  // So a refusal for such a node waits until a record that was proposed after it is applied.
  std::deque<DeferredResolution> unconfirmed_refusals_;
  HeldQueryTable held_queries_;
  // The end of a hold waits for the earlier records, so a leader whose commits are slow gets fewer
  // attempts.
  std::deque<DeferredResolution> deferred_retries_;
  std::uint64_t applied_record_count_ = 0;
  std::optional<std::int64_t> nodeless_start_time_us_;  // Absent while the map has a partition.
};

}  // namespace nimbara::shard
