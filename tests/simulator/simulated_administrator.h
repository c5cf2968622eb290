// An administrator's tool in the simulator, with a link to each shard's leader.
#pragma once

#include <deque>

#include "log_client/log_link.h"

namespace nimbara {

class SimulatedAdministrator final : public Process {
 public:
  SimulatedAdministrator(Environment& environment,
                         const std::vector<std::vector<std::string>>& shard_addresses) {
    for (const auto& addresses : shard_addresses) links_.emplace_back(environment, addresses);
    statuses_.resize(links_.size());
  }

  // Call these two through SimulatedHost::post. A request to a shard without a leader is lost.
  void send_request(ShardId shard, const proto::ToReplica& request) {
    links_[to_number(shard)].send(request);
  }
  void request_statuses() {
    statuses_.assign(links_.size(), std::nullopt);
    proto::ToReplica request;
    request.mutable_status_request();
    for (LogLink& link : links_) link.send(request);
  }
  // Returns the latest message of any leader, once.
  [[nodiscard]] std::optional<proto::FromReplica> take_reply() { return std::exchange(reply_, {}); }
  [[nodiscard]] bool take_leader_change(ShardId shard) {
    return links_[to_number(shard)].take_leader_change();
  }
  // By shard: the answers since request_statuses.
  [[nodiscard]] const std::vector<std::optional<proto::Status>>& get_statuses() const {
    return statuses_;
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    for (LogLink& link : links_) {
      if (link.owns_connection(connection)) link.handle_connect(connection, peer);
    }
  }
  void handle_message(ConnectionId connection, std::string_view bytes) override {
    for (std::size_t shard = 0; shard < links_.size(); ++shard) {
      if (!links_[shard].owns_connection(connection)) continue;
      const auto reply = links_[shard].handle_message(connection, bytes);
      if (reply && reply->has_status()) statuses_[shard] = reply->status();
      if (reply) reply_ = reply;
    }
  }
  void handle_disconnect(ConnectionId connection) override {
    for (LogLink& link : links_) link.handle_disconnect(connection);
  }
  [[nodiscard]] Instant poll() override {
    Instant deadline = Instant::max();
    for (LogLink& link : links_) deadline = std::min(deadline, link.poll());
    return deadline;
  }
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  std::deque<LogLink> links_;
  std::vector<std::optional<proto::Status>> statuses_;
  std::optional<proto::FromReplica> reply_;
};

}  // namespace nimbara
