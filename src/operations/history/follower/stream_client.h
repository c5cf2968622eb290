// A reader's side of protocol/log_stream.proto, for one shard.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/ids.h"
#include "core/process.h"
#include "log_client/shard_filter.h"

namespace nimbara {
class LogLink;
}  // namespace nimbara

namespace nimbara::proto {
class EntryBlock;
class LeaderStatus;
class StateChunk;
class StreamReply;
}  // namespace nimbara::proto

namespace nimbara::history {

// An entry, or the whole state at `index`.
struct StreamElement {
  LogIndex index{};
  std::string bytes;
  bool is_state = false;
};

// For a log whose entry `index` is not the one that was read, as after a forced recovery.
[[noreturn]] void throw_lost_entry(LogIndex index);

// A replica's ShardMetadata::leader_starts at `index`.
struct LeaderStarts {
  LogIndex index{};
  std::map<LogIndex, std::int64_t> wall_times_us;
};

// Reads from one of the members to which a LogLink is connected, a follower if possible, and from
// another when it fails, falls silent or lags. It skips to a state only if no replica has the next
// entry. A reader that began with the current state can begin again, so it awaits an unreachable
// replica only for a time.
class StreamClient {
 public:
  // Without `last_index` the stream starts with the current state. `log_id` is 0 if unknown.
  // The caller polls `link`, and forwards its events.
  StreamClient(Environment& environment, LogLink& link, std::optional<LogIndex> last_index,
               std::uint64_t log_id, std::optional<ShardId> expected_shard = std::nullopt);

  [[nodiscard]] bool owns_connection(ConnectionId id) const { return id == connection_; }
  void handle_connect(const PeerIdentity& peer);
  // Throws std::runtime_error if the replica serves another log than `log_id`, or has lost an entry
  // that this reader has got.
  void handle_message(std::string_view bytes);
  void handle_disconnect();
  // `index` is the applied index that the leader has just reported.
  void handle_leader_index(LogIndex index);
  [[nodiscard]] Instant poll();
  // Call it before the client is discarded in a process that continues.
  void close_connection();

  // Returns null if nothing is buffered.
  [[nodiscard]] const StreamElement* find_next_element() const;
  void drop_next_element();
  // Returns those of the latest reply, once.
  [[nodiscard]] std::optional<LeaderStarts> take_leader_starts();
  [[nodiscard]] std::uint64_t get_log_id() const { return log_id_; }
  [[nodiscard]] LogIndex get_replica_index() const { return replica_index_; }
  [[nodiscard]] LogIndex get_initial_replica_index() const { return initial_replica_index_; }

 private:
  void handle_leader_status(const proto::LeaderStatus& status);
  void handle_reply(const proto::StreamReply& reply);
  void handle_entries(const proto::EntryBlock& block, LogIndex applied_index);
  void handle_chunk(const proto::StateChunk& chunk);
  void handle_missing_entry();
  [[nodiscard]] bool is_replica_lagging(Instant now) const;
  [[nodiscard]] bool should_leave_leader(Instant now) const;
  // Returns false if the link is connected to no member.
  [[nodiscard]] bool dial_next_member(Instant now);
  void add_element(StreamElement element);
  void send_request();
  void switch_replica(Duration delay);

  Environment& environment_;
  ShardFilter shard_filter_;
  LogLink& link_;
  std::vector<std::string> member_addresses_;  // As the latest replica has reported them.
  std::map<std::string, Instant> dial_times_;  // The latest, by address.
  std::string address_;                        // The address of connection_.
  ConnectionId connection_{};
  bool is_awaiting_reply_ = false;
  // The time of the next dial or request, or the timeout of the current one.
  Instant next_action_time_;
  Instant progress_time_;
  Instant leader_exit_time_;  // Before it, a connection to the leader is kept.
  bool is_on_leader_ = false;

  std::uint64_t log_id_;
  LogIndex last_index_;  // The index of the latest element.
  // The hash of the latest element, if it is an entry. A new connection reads that entry again.
  std::optional<std::size_t> last_entry_hash_;
  bool is_checking_last_entry_ = false;
  LogIndex replica_index_{};
  LogIndex initial_replica_index_{};          // The first that a replica reported.
  std::optional<LogIndex> connection_index_;  // The latest that the connected replica reported.
  LogIndex leader_index_{};                   // It stays until the reader has reached it.
  Instant leader_index_time_;
  std::optional<LeaderStarts> leader_starts_;
  bool needs_state_;
  bool can_restart_from_state_;
  std::string partial_state_;
  std::set<std::string> addresses_without_entry_;
  Instant missing_entry_time_;  // The time of the first of those replies.
  Instant next_warning_time_;
  std::deque<StreamElement> elements_;
  std::size_t buffered_byte_count_ = 0;
};

}  // namespace nimbara::history
