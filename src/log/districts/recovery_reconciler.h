// After a forced recovery, compares this shard with the objects of every shard. It discards
// duplicates, and restores lost tombstones, keys and key claims.
#pragma once

#include <set>

#include "log/districts/shard_links.h"
#include "log/leader/record_proposer.h"

namespace nimbara::shard {

class RecoveryReconciler {
 public:
  RecoveryReconciler(const Authority& authority, ShardLinks& links, RecordProposer& proposer)
      : authority_(authority), links_(links), proposer_(proposer) {}

  void handle_query(ConnectionId connection, ShardId source, const proto::ObjectListQuery& query);
  void handle_answer(ShardId source, const proto::ObjectListAnswer& answer);
  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Listing {
    proto::ObjectListQuery query;
    Instant send_time;
  };

  void start_pass(Instant send_time);
  void start_listing(ShardId shard, Instant send_time);
  void discard_duplicates(ShardId source, const proto::ObjectListAnswer& answer);
  void restore_references(ShardId source, const proto::ObjectListAnswer& answer);
  [[nodiscard]] ShardId get_own_shard() const;

  const Authority& authority_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::map<ShardId, Listing> listings_;  // The incomplete ones of the current pass.
  std::set<ShardId> listed_shards_;      // Those that have completed a listing.
  int started_pass_count_ = 0;
  bool has_outdated_root_ = false;  // A shard has listed a root below its epoch in this one.
  bool is_finished_ = false;
  std::uint64_t last_request_number_ = 0;
};

}  // namespace nimbara::shard
