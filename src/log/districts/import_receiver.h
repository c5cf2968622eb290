// Saves the imports that other shards send, and acknowledges them.
#pragma once

#include <deque>

#include "log/districts/shard_links.h"
#include "log/leader/record_proposer.h"

namespace nimbara::shard {

class ImportReceiver {
 public:
  ImportReceiver(const Authority& authority, PeerTable& peers, ShardLinks& links,
                 RecordProposer& proposer)
      : authority_(authority), peers_(peers), links_(links), proposer_(proposer) {}

  void handle_import(ConnectionId connection, proto::Import import);
  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // While suspended it proposes no import, so the entries stay in their sources' outboxes.
  void set_suspended(bool is_suspended);

 private:
  struct WaitingImport {
    ConnectionId connection{};
    proto::Import import;
  };

  void propose_imports();

  const Authority& authority_;
  PeerTable& peers_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  bool is_suspended_ = false;
  std::deque<WaitingImport> waiting_imports_;  // At most one window of each connection.
  std::deque<ConnectionId>
      proposed_connections_;  // The senders of the unapplied imports, in order.
};

}  // namespace nimbara::shard
