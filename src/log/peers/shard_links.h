// A leader's connections to the leaders of other shards.
#pragma once

#include <optional>
#include <set>

#include "authority/apply/authority.h"
#include "core/request_tracker.h"
#include "log/peers/leader_clock.h"
#include "log/peers/peer_table.h"
#include "log/peers/reachability_monitor.h"
#include "log_client/shard_link_pool.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

// A shard that does not serve for longer counts as stopped.
inline constexpr Duration max_failover_duration = 5s;

// Links to the neighbouring districts, and from shard 0 to all, always exist; others are dialled on
// demand and closed when idle. Every message carries the sender's world time, which keeps the
// clocks in phase.
class ShardLinks {
 public:
  ShardLinks(Environment& environment, const Authority& authority, PeerTable& peers,
             LeaderClock& clock);

  // For the connections that this leader has dialled.
  [[nodiscard]] bool owns_connection(ConnectionId connection) {
    return pool_.find_link(connection) != nullptr || monitor_.owns_connection(connection);
  }
  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  [[nodiscard]] std::optional<proto::ShardMessage> handle_answer(ConnectionId connection,
                                                                 std::string_view bytes);
  void handle_disconnect(ConnectionId connection) {
    pool_.handle_disconnect(connection);
    monitor_.handle_disconnect(connection);
  }
  // For a connection that another leader has dialled. Refuses it if the message is invalid.
  [[nodiscard]] std::optional<proto::ShardMessage> handle_request(ConnectionId connection,
                                                                  const std::string& bytes);
  // For an element of ProbeReply.pings.
  void handle_forwarded_ping(const std::string& bytes);

  // Dials if necessary, and returns whether the shard's leader is connected.
  bool request_link(ShardId shard);
  // Like request_link, but also false while the link's queue is full.
  bool can_send(ShardId shard);
  // Like request_link, but also false while the link is silent, and for an invalid or fenced shard.
  bool check_responsiveness(ShardId shard);
  // Dials if necessary. Returns whether the shard is fenced, or has been silent for longer than a
  // leader change or a first dial takes.
  [[nodiscard]] bool is_unreachable(ShardId shard);
  // Returns whether `shard` is linked, and is fenced or has been silent for longer than a failover.
  [[nodiscard]] bool is_stopped(ShardId shard) const;
  [[nodiscard]] bool has_stopped_shard() const;
  // Drops an import unless request_link returns true, and another message unless can_send does.
  void send(ShardId shard, proto::ShardMessage message);
  // `connection` is one that the leader of `shard` has dialled.
  void send_answer(ConnectionId connection, ShardId shard, proto::ShardMessage message);
  // Returns the shards with a new leader or connection; whatever was sent to them may be lost.
  [[nodiscard]] std::set<ShardId> take_leader_changes() {
    return std::exchange(leader_changes_, {});
  }

  // For one class of requests to other leaders. Call its restart_destination for each of
  // take_leader_changes; its timeouts cover only what a congested link has dropped.
  template <typename Key>
  [[nodiscard]] RequestTracker<Key> make_request_tracker() {
    return {{.initial_timeout = 1s, .max_timeout = 4s}, environment_.draw_random_number()};
  }

  // From now on, drops the messages that `shard` has sent before that many forced recoveries.
  void fence_shard(ShardId shard, std::uint32_t recovery_count);

  [[nodiscard]] const ReachabilityMonitor& get_monitor() const { return monitor_; }
  // Returns the neighbours, and then every shard with a link, which may repeat them.
  [[nodiscard]] std::vector<ShardId> collect_linked_shards() const;

  void handle_definition_change() { pool_.install_layout(*authority_.get_metadata().definition); }
  // This leader, its gateways and its nodes dial that shard at the addresses of `district` until
  // the next change of the definition.
  void install_addresses(const proto::District& district);
  // Sends to every connected gateway or node of this leader that has one of `roles`.
  void send_to_peers(std::initializer_list<Role> roles, const proto::FromReplica& message);
  [[nodiscard]] Instant poll();
  void close_links() {
    pool_.close_links();
    monitor_.close_connections();
  }

 private:
  // A connection that the leader of `source` has dialled.
  struct InboundLink {
    ShardId source{};
    std::size_t partial_byte_count = 0;
  };

  // Returns why the message is invalid, or adopts its world time and returns an empty string.
  [[nodiscard]] std::string parse_message(const std::string& bytes, proto::ShardMessage& message);
  [[nodiscard]] bool precedes_fence(const proto::ShardMessage& message) const;
  [[nodiscard]] std::string serialize_message(ShardId destination, proto::ShardMessage message);
  [[nodiscard]] bool is_other_shard(std::uint32_t shard) const;
  void send_on_link(ShardLink& destination, proto::ShardMessage message);
  void send_ping(ShardLink& destination);
  void send_pong(ConnectionId connection, ShardId source);
  void acknowledge_partial_messages();
  void handle_report(ShardId source, const proto::ReachabilityReport& report);
  [[nodiscard]] std::vector<ShardId> collect_silent_shards() const;
  void report_missing_imports();
  void check_links(Instant now);

  Environment& environment_;
  const Authority& authority_;
  PeerTable& peers_;
  LeaderClock& clock_;
  std::vector<ShardId> neighbours_;
  ShardLinkPool<ShardLink> pool_;
  ReachabilityMonitor monitor_;
  std::map<ConnectionId, InboundLink> inbound_links_;
  std::set<ShardId> leader_changes_;
  std::map<ShardId, std::uint32_t> min_recovery_counts_;
  std::set<ShardId> answered_shards_;  // Since their links were opened.
  std::set<ShardId> fenced_shards_;    // By their latest answers.
  bool has_import_warning_ = true;     // An earlier service of this term may have sent one.
  Instant start_time_ = environment_.get_time();
  Instant next_check_time_;
};

}  // namespace nimbara::shard
