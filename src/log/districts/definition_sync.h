// Keeps the world definition equal on all shards, with the current addresses of their replicas.
#pragma once

#include <map>

#include "log/districts/chunk_copier.h"

namespace nimbara::shard {

// Each leader reports its members and its definition's version to shard 0, which saves changed
// addresses as a new version, and answers as soon as it has a newer definition. The
// other shard refuses a definition that lacks a part of its own type history, and copies
// the chunks of its levels first. Shard 0 reports its own members, for a shard that has missed
// their move. Another shard reports its members to all while its definition lacks them, because
// shard 0 may be down.
class DefinitionSync {
 public:
  DefinitionSync(const Authority& authority, const RecordLog& log, ShardLinks& links,
                 RecordProposer& proposer)
      : authority_(authority), log_(log), links_(links), proposer_(proposer) {}

  void handle_report(ConnectionId connection, ShardId shard, const proto::DefinitionReport& report);
  void copy_definition(proto::WorldDefinition definition);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  [[nodiscard]] Instant poll(Instant now);
  [[nodiscard]] ChunkCopier& get_chunk_copier() { return chunks_; }

 private:
  [[nodiscard]] Instant send_due_report(Instant now);
  void save_addresses(ShardId shard, const proto::DefinitionReport& report);
  void send_definition(ConnectionId connection, ShardId shard);
  void propose_definition(proto::WorldDefinition definition);

  const Authority& authority_;
  const RecordLog& log_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  ChunkCopier chunks_{authority_, links_, proposer_};
  bool is_change_pending_ = false;
  std::uint64_t refused_version_ = 0;  // The version of the latest logged refusal.
  Instant next_report_time_;
  std::map<ShardId, ConnectionId> unanswered_reports_;  // On shard 0.
};

}  // namespace nimbara::shard
