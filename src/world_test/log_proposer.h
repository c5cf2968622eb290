// An administrator's link, which proposes records to one shard.
#pragma once

#include "log_client/log_link.h"

namespace nimbara::world_test {

class LogProposer final : public Process {
 public:
  LogProposer(Environment& environment, const std::vector<std::string>& replica_addresses)
      : link_(environment, replica_addresses) {}

  [[nodiscard]] bool has_leader() const { return link_.has_leader(); }
  void propose_record(const proto::Record& record) {
    proto::ToReplica request;
    *request.mutable_proposal()->mutable_record() = record;
    link_.send(request);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    link_.handle_connect(connection, peer);
  }
  void handle_message(ConnectionId connection, std::string_view bytes) override {
    const auto message = link_.handle_message(connection, bytes);
    if (message && message->has_proposal_reply()) reply = message->proposal_reply();
  }
  void handle_disconnect(ConnectionId connection) override { link_.handle_disconnect(connection); }
  [[nodiscard]] Instant poll() override { return link_.poll(); }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  std::optional<proto::ProposalReply> reply;  // The latest.

 private:
  LogLink link_;
};

}  // namespace nimbara::world_test
