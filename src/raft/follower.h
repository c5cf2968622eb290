// Receives the entries and snapshots of one leader in one term, and acknowledges them.
#pragma once

#include "raft/context.h"

namespace nimbara::raft {

class Follower {
 public:
  Follower(Context& context, std::string leader_address)
      : context_(context), leader_address_(std::move(leader_address)) {}

  // Takes an Append or a SnapshotChunk. Returns an error if it contradicts a committed entry.
  [[nodiscard]] std::string handle_message(Message& message, const wire::LeaderHeader& header);
  // Completes the verification, and reports newly synced entries.
  void poll();
  void report_progress();
  [[nodiscard]] const std::string& get_leader_address() const { return leader_address_; }
  // Returns whether the log equals the leader's up to `index`.
  [[nodiscard]] bool has_accepted(LogIndex index) const { return accepted_index_ >= index; }

 private:
  enum class Outcome : std::uint8_t { accepted, rejected, diverged };

  [[nodiscard]] Outcome append_entries(Message& message, wire::FollowerReply& reply);
  [[nodiscard]] Outcome append_chunk(Message& message);
  void accept_prefix(LogIndex index, LogIndex leader_commit_index);
  [[nodiscard]] LogIndex get_acknowledged_index() const;
  void send_reply(wire::FollowerReply reply);

  Context& context_;
  std::string leader_address_;
  std::uint64_t latest_sequence_ = 0;
  LogIndex accepted_index_{};  // The log equals the leader's up to here.
  LogIndex reported_index_{};
  LogIndex barrier_index_{};
  std::uint64_t transfer_id_ = 0;
  std::string snapshot_bytes_;
};

}  // namespace nimbara::raft
