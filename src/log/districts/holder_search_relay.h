// Searches all shards for the holders of a gateway whose feed of their last shard has stalled.
#pragma once

#include "log/districts/dial_queue.h"

namespace nimbara::shard {

// It keeps no state: each answer names the gateway's connection.
class HolderSearchRelay {
 public:
  HolderSearchRelay(const Authority& authority, PeerTable& peers, ShardLinks& links,
                    DialQueue& dial_queue)
      : authority_(authority), peers_(peers), links_(links), dial_queue_(dial_queue) {}

  void handle_gateway_search(ConnectionId connection, const proto::HolderSearch& search);
  void handle_shard_search(ConnectionId connection, ShardId source,
                           const proto::RelayedHolderSearch& search);
  void handle_answer(ShardId source, const proto::RelayedHolderSearch& answer);

 private:
  using Holders = google::protobuf::RepeatedPtrField<proto::Fence>;

  [[nodiscard]] Holders find_holders(const Holders& holders) const;
  void send_locations(ConnectionId connection, ShardId shard, Holders holders);

  const Authority& authority_;
  PeerTable& peers_;
  ShardLinks& links_;
  DialQueue& dial_queue_;
};

}  // namespace nimbara::shard
