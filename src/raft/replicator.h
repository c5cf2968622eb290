// The leader's side of one follower: its progress, flow control, snapshot transfer and round trip.
#pragma once

#include "raft/context.h"
#include "raft/quorum.h"
#include "raft/sync_lag.h"

namespace nimbara::raft {

class Replicator {
 public:
  // `sequence` is the leader's message counter. Replication starts after previous_index.
  Replicator(Context& context, std::uint64_t& sequence, std::string address,
             LogIndex previous_index);

  void handle_reply(const wire::Envelope& envelope);
  void handle_connection_established() { heartbeat_time_ = context_.now; }
  void handle_connection_lost();
  void handle_busy_notice() { busy_deadline_ = context_.now + get_election_timeout(); }
  void offer_snapshot(const Snapshot& snapshot);
  void set_barrier_index(LogIndex index) { barrier_index_ = index; }
  // Asks the follower to show that the incarnation that reported the match index still runs.
  void request_confirmation();
  void send_messages();

  [[nodiscard]] bool needs_barrier() const;
  [[nodiscard]] bool needs_snapshot() const;
  [[nodiscard]] bool is_responsive() const;  // Replied within its election timeout.
  [[nodiscard]] bool is_responsive_or_busy() const {
    return is_responsive() || context_.now < busy_deadline_;
  }
  [[nodiscard]] bool is_connected() const { return is_responsive() && !is_connection_lost_; }
  [[nodiscard]] bool is_verified() const { return claim_.is_verified; }
  [[nodiscard]] ReplicaId get_id() const { return claim_.id; }  // 0 before the first reply.
  [[nodiscard]] std::uint64_t get_incarnation() const { return claim_.incarnation; }
  [[nodiscard]] Trust get_trust(const Member& member) const;
  [[nodiscard]] LogIndex get_match_index() const { return match_index_; }
  [[nodiscard]] Duration get_sync_lag() const { return sync_lag_.get_lag(context_.now); }
  [[nodiscard]] Duration get_disk_lag() const { return disk_lag_.get_lag(context_.now); }
  [[nodiscard]] Duration get_replication_lag() const {
    return replication_lag_.get_lag(context_.now);
  }
  // The match index at the latest request_confirmation, or 0 after a restart of the follower.
  [[nodiscard]] LogIndex get_confirmation_index() const { return confirmation_index_; }
  [[nodiscard]] bool has_confirmed() const { return !confirmation_sequence_; }
  [[nodiscard]] bool has_sent_all_entries() const;
  [[nodiscard]] Duration get_election_timeout() const;
  // Returns the index after which the follower still needs the entries in memory.
  [[nodiscard]] std::optional<LogIndex> get_pinned_index() const;

 private:
  enum class Mode : std::uint8_t {
    streaming,  // Entries go out up to the window, without waiting for replies.
    probing,    // Only heartbeats, until a reply shows where to continue.
    awaiting_snapshot,
    sending_snapshot,
  };

  [[nodiscard]] bool adopt_incarnation(const wire::Envelope& envelope);
  void measure_round_trip(const wire::FollowerReply& reply);
  void handle_snapshot_reply(const wire::FollowerReply& reply, bool is_current);
  void handle_rejection(const wire::FollowerReply& reply);
  void enter_mode(Mode mode);
  void stream_after(LogIndex index);
  [[nodiscard]] bool has_replied_within(Duration duration) const;
  [[nodiscard]] bool can_send_data() const;
  void fill_header(wire::LeaderHeader& header);
  void send_append();
  void send_chunk();

  Context& context_;
  std::uint64_t& sequence_;
  std::string address_;

  Claim claim_;
  std::uint64_t incarnation_sequence_;  // Later messages were sent after the incarnation started.
  LogIndex barrier_index_{};

  Mode mode_ = Mode::streaming;
  std::uint64_t mode_sequence_ = 0;  // Later messages were sent in the current mode.
  LogIndex sent_index_{};
  LogIndex match_index_{};
  SyncLag sync_lag_;
  SyncLag disk_lag_;  // Of the entries that the follower has received.
  ReplicationLag replication_lag_{context_.now};
  std::uint64_t follower_time_us_ = 0;  // The latest FollowerReply.reply_time_us.
  LogIndex confirmation_index_{};
  std::optional<std::uint64_t> confirmation_sequence_;  // Until a later message is answered.
  LogIndex pinned_index_{};
  std::uint64_t window_offset_ = 0;  // Log::get_end_offset of the acknowledged prefix.
  LogIndex sent_commit_index_{};
  std::optional<Duration> commit_notice_time_;

  Snapshot snapshot_;
  std::uint64_t transfer_id_ = 0;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t received_byte_count_ = 0;
  // The index of the latest snapshot that was sent whole to this incarnation.
  LogIndex sent_snapshot_index_{};

  Duration heartbeat_time_{};
  std::optional<Duration> reply_time_;
  Duration busy_deadline_{};
  bool is_connection_lost_ = false;
  Duration silence_end_time_{};
  Duration round_trip_{};
  Duration round_trip_deviation_{};
};

}  // namespace nimbara::raft
