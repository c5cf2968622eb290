// Copies the chunks of shard 0's definition into another shard's log.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

[[nodiscard]] proto::ChunkReply make_chunk_reply(const ShardMetadata& metadata,
                                                 const proto::ChunkRequest& request);

// Requests a chunk only after the previous one is saved, so that no batch waits behind several.
class ChunkCopier {
 public:
  ChunkCopier(const Authority& authority, ShardLinks& links, RecordProposer& proposer)
      : authority_(authority), links_(links), proposer_(proposer) {}

  // Replaces the definition whose chunks are being copied.
  void start_copy(const proto::WorldDefinition& definition);
  [[nodiscard]] bool is_complete() const { return missing_hashes_.empty(); }

  // On shard 0.
  void handle_request(ConnectionId connection, ShardId shard, const proto::ChunkRequest& request);
  void handle_reply(const proto::ChunkReply& reply);
  // Call it for each applied StoreChunk.
  void handle_stored_chunk();
  void restart_destination(ShardId shard) { requests_.restart_destination(shard); }
  [[nodiscard]] Instant poll(Instant now);

 private:
  enum class State : std::uint8_t { idle, requested, proposed };

  const Authority& authority_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::vector<assets::Hash> missing_hashes_;  // The last one is next.
  State state_ = State::idle;
  RequestTracker<assets::Hash> requests_ = links_.make_request_tracker<assets::Hash>();
  Instant request_time_;
};

}  // namespace nimbara::shard
