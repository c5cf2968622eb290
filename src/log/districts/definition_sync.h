// Keeps the world definition equal on all shards, with the current addresses of their replicas.
#pragma once

#include "log/districts/shard_links.h"
#include "log/leader/record_proposer.h"

namespace nimbara::shard {

// Each leader reports its members and its definition's version to shard 0, which saves changed
// addresses as a new version, and sends its definition to a shard that has an older one. That
// shard refuses a definition that lacks a part of its own type history.
class DefinitionSync {
 public:
  DefinitionSync(const Authority& authority, const RecordLog& log, ShardLinks& links,
                 RecordProposer& proposer)
      : authority_(authority), log_(log), links_(links), proposer_(proposer) {}

  void handle_report(ConnectionId connection, ShardId shard, const proto::DefinitionReport& report);
  void copy_definition(proto::WorldDefinition definition);
  void handle_applied(const proto::Record& record);
  [[nodiscard]] Instant poll(Instant now);

 private:
  void save_addresses(ShardId shard, const proto::DefinitionReport& report);
  void propose_definition(proto::WorldDefinition definition);

  const Authority& authority_;
  const RecordLog& log_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  bool is_change_pending_ = false;
  std::uint64_t refused_version_ = 0;  // Of the latest logged refusal.
  Instant next_report_time_;
};

}  // namespace nimbara::shard
