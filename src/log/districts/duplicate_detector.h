// Discards the roots whose export a forced recovery has lost, since another shard has a later copy.
#pragma once

#include "log/districts/shard_links.h"
#include "log/leader/record_proposer.h"

namespace nimbara::shard {

class DuplicateDetector {
 public:
  DuplicateDetector(const Authority& authority, ShardLinks& links, RecordProposer& proposer);

  void handle_applied(const proto::Record& record) {
    if (record.has_fence_lost_records()) start_queries();
  }
  void handle_query(ConnectionId connection, ShardId source,
                    const proto::ImportedRootsQuery& query);
  void handle_answer(ShardId source, const proto::ImportedRootsAnswer& answer);
  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Query {
    ObjectId after_object{};
    Instant send_time;
  };

  void start_queries();

  const Authority& authority_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::map<ShardId, Query> queries_;  // Of the shards whose answers are incomplete.
  bool has_started_queries_ = false;
};

}  // namespace nimbara::shard
