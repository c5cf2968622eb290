// The connections of a simulation node, gateway or tool to every replica of a shard.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/process.h"
#include "log_client/shard_filter.h"
#include "protocol/peer.pb.h"

namespace nimbara {

// Returns the serialized first message of a connection to a replica.
[[nodiscard]] std::string make_peer_hello();

using RecoveryList = google::protobuf::RepeatedPtrField<proto::LogLineage::Recovery>;

// Returns the index up to which the log of the leader of `term`, with these `recoveries`, has the
// saved records of `earlier_term`, or nothing if no forced recovery lies between the two terms.
[[nodiscard]] std::optional<LogIndex> find_surviving_index(const RecoveryList& recoveries,
                                                           Term earlier_term, Term term);

// Dials and redials all replicas, learns new addresses, and tracks the leader. The owning Process
// forwards the events of connections for which owns_connection is true.
class LogLink {
 public:
  // Uses only replicas of expected_shard or, without it, of the first shard that answers.
  LogLink(Environment& environment, const std::vector<std::string>& replica_addresses,
          std::optional<ShardId> expected_shard = std::nullopt);
  // Replaces the constructor's expected_shard. Call it before the first poll.
  void set_expected_shard(ShardId shard) { shard_filter_ = ShardFilter(shard); }
  // For a server's link that may start at any shard. Until its first leader, it tries its addresses
  // and each element of `other_shards` in turn. It also warns whenever no replica answers.
  void start_search(std::vector<std::vector<std::string>> other_shards);

  [[nodiscard]] bool owns_connection(ConnectionId connection) const;
  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  // Returns the message if it comes from the current leader and is not for the link itself. For a
  // partial FeedUpdate it is empty, and the completing update gets the upserts.
  [[nodiscard]] std::optional<proto::FromReplica> handle_message(ConnectionId connection,
                                                                 std::string_view bytes);
  void handle_disconnect(ConnectionId connection);
  [[nodiscard]] Instant poll();

  [[nodiscard]] bool has_leader() const;
  // Whether a replica has refused the credential as revoked.
  [[nodiscard]] bool is_revoked() const { return is_revoked_; }
  // Returns the term of the latest leader; 0 before the first.
  [[nodiscard]] Term get_leader_term() const { return leader_term_; }
  // Both describe the latest leader's log.
  [[nodiscard]] const RecoveryList& get_recoveries() const { return recoveries_; }
  [[nodiscard]] std::optional<LogIndex> find_surviving_index(Term earlier_term) const {
    return nimbara::find_surviving_index(recoveries_, earlier_term, leader_term_);
  }
  // Returns true once for each new leader or new connection to it. Whatever was sent before may be
  // lost, so the caller attaches, subscribes and resends. Call it after each handle_message.
  [[nodiscard]] bool take_leader_change();
  // Sends to the leader; drops the message if there is none.
  void send(const proto::ToReplica& message);
  void send_serialized(std::string message);
  [[nodiscard]] std::size_t get_queued_byte_count() const;
  // Returns whether bytes of an incomplete message from the leader have arrived since the last
  // call.
  [[nodiscard]] bool take_partial_receipt();
  // Redials the leader, whose connection the caller has found silent or inconsistent.
  void reset_leader_connection();
  // The same for the replica at `address`, unless it leads.
  void reset_follower_connection(const std::string& address);
  // Dials `address` too, until a leader's list of members lacks it.
  void add_address(const std::string& address);
  // Returns the configured and the learned addresses.
  [[nodiscard]] std::vector<std::string> list_addresses() const;
  // Returns the addresses of the replicas that have answered on their present connection, with the
  // leader's last. While a leader is known, it omits those that are not its members.
  [[nodiscard]] std::vector<std::string> list_connected_members() const;
  // Returns whether every address has answered as a replica of another than the expected shard.
  [[nodiscard]] bool has_only_other_shards() const;
  // Replaces the addresses that were given at start. The leader's connection stays.
  void configure_addresses(const std::vector<std::string>& replica_addresses);
  // For a node's link to another shard, which must not take it for one of its own nodes.
  void ignore_presence_requests() { is_presence_reported_ = false; }
  // Closes every connection. Call it before the link is discarded in a process that continues.
  void close();

 private:
  struct Replica {
    std::string address;
    bool is_configured = false;  // Given at start, and so never forgotten.
    ConnectionId connection{};
    Instant next_dial_time;
    bool has_answered = false;             // On `connection`.
    Instant expiry_time = Instant::max();  // The expiry of `connection`, while no leader is known.
  };

  // Both return their next deadline.
  Instant advance_search(Instant now);
  Instant report_silence(Instant now);
  void handle_leader_status(ConnectionId connection, const proto::LeaderStatus& status);
  void join_feed_update(proto::FromReplica& message);
  void adopt_addresses(const proto::LeaderStatus& status, bool is_from_leader);
  void remove_replicas(const std::function<bool(const Replica&)>& is_obsolete);
  // `delay` is the time until the next dial.
  void close_connection(ConnectionId connection, Duration delay);
  void unregister_connection(ConnectionId connection, Duration delay);

  Environment& environment_;
  ShardFilter shard_filter_;
  std::vector<Replica> replicas_;
  ConnectionId leader_connection_{};
  Term leader_term_{};
  std::vector<std::string> member_addresses_;  // As the latest leader has listed them.
  RecoveryList recoveries_;                    // Likewise.
  bool has_leader_changed_ = false;
  bool is_presence_reported_ = true;
  bool is_revoked_ = false;
  std::size_t partial_byte_count_ = 0;  // As of take_partial_receipt.
  google::protobuf::RepeatedPtrField<proto::Object> partial_upserts_;
  std::vector<std::vector<std::string>> other_shards_;  // The next one is first.
  Instant search_time_;
  std::optional<Instant> silence_warning_time_;  // From start_search.
};

}  // namespace nimbara
