// The leader of one term: commits, verification barriers, membership changes and transfers.
#pragma once

#include <map>

#include "raft/replicator.h"

namespace nimbara::raft {

class Leader {
 public:
  // check-quorum starts after initial_timeout.
  Leader(Context& context, Duration initial_timeout);

  // Returns null unless `address` is another member's.
  [[nodiscard]] Replicator* find_replicator(const std::string& address);
  void offer_snapshot(const Snapshot& snapshot);
  LogIndex append_entry(EntryType type, SharedBytes payload);
  [[nodiscard]] ChangeResult add_member(const std::string& address, ReplicaId id);
  [[nodiscard]] ChangeResult remove_member(const std::string& address);
  bool start_transfer(Successor successor, std::string_view address = {});
  void poll();
  // Tells the followers to elect another leader without waiting for their timeouts.
  void send_resignation();

  [[nodiscard]] bool can_propose() const;
  [[nodiscard]] bool has_lost_quorum() const;
  [[nodiscard]] bool should_resign() const {
    return transfer_ && transfer_->ends_leadership && transfer_->order_time != Duration{};
  }
  [[nodiscard]] bool needs_snapshot() const;
  // Returns the index after which a follower still needs the entries in memory.
  [[nodiscard]] LogIndex get_pinned_index() const;

 private:
  struct Transfer {
    std::string address;
    Duration expiry_time{};
    Duration order_time{};
    bool ends_leadership = false;
  };

  [[nodiscard]] bool has_present_quorum(
      const Membership& membership, const std::function<bool(const Replicator&)>& is_present) const;
  // Returns whether the voters that respond and keep syncing this term's entries are a quorum.
  [[nodiscard]] bool has_syncing_quorum(const Membership& membership) const;
  // Returns how far `member` is trusted to have synced `index`.
  [[nodiscard]] Trust classify_acknowledgement(LogIndex index, const Member& member) const;
  [[nodiscard]] bool is_replicated(LogIndex index,
                                   const std::function<bool(const Replicator&)>& is_counted) const;
  void finish_confirmation();
  void advance_commit_index();
  void append_barrier();
  [[nodiscard]] ChangeResult check_change_allowed() const;
  [[nodiscard]] bool is_caught_up(const Member& member) const;
  // Each of these makes at most one change of `membership`, and returns whether it did.
  [[nodiscard]] bool complete_transition(Membership& membership) const;
  [[nodiscard]] bool record_verified_id(Membership& membership) const;
  [[nodiscard]] bool promote_member(Membership& membership) const;
  void advance_membership();
  void append_membership(const Membership& membership);
  void send_campaign_order(Transfer& transfer);

  Context& context_;
  std::uint64_t sequence_ = 0;
  LogIndex first_index_;  // The first index of this term.
  Duration quorum_check_time_;
  std::map<std::string, Replicator> replicators_;  // One per other member.
  std::optional<Transfer> transfer_;
  // Synced by a quorum with unverified voters, which has yet to confirm it.
  std::optional<LogIndex> unconfirmed_index_;
};

}  // namespace nimbara::raft
