// Saves the imports that other shards send, and acknowledges them. A seal can't be undone, so even
// a full shard imports: a group that waited in an outbox could neither act nor return.
#pragma once

#include <deque>

#include "log/peers/shard_links.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

class ImportReceiver {
 public:
  ImportReceiver(const Authority& authority, PeerTable& peers, ShardLinks& links,
                 RecordProposer& proposer)
      : authority_(authority), peers_(peers), links_(links), proposer_(proposer) {}

  void handle_import(ConnectionId connection, proto::Import import);
  void handle_applied(const proto::Record& record, const ApplyResult& result);

 private:
  const Authority& authority_;
  PeerTable& peers_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::deque<ConnectionId>
      proposed_connections_;  // The senders of the unapplied imports, in order.
};

}  // namespace nimbara::shard
