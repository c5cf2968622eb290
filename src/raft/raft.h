// The Raft core of one replica, with no I/O, clock or thread. docs/internals/consensus.md has the
// protocol.
//
// Driver contract
//
// Loop. Pass in any number of events, then call take_effects, and call it again no later than
// Effects::deadline. Entries proposed between two calls share one Write and one append per
// follower.
//
// Messages. Send each one at once, without waiting for the Write: the core itself holds back
// whatever depends on a sync. Delivery may fail, repeat or reorder. Without a connection to the
// address, drop the message and dial. Keep connections to get_peer_addresses open.
//
// Writes. Execute them in order, asynchronously; one fdatasync may cover several. Then report the
// last one to handle_write_synced. That is safe after a later truncation or change of term.
//
// Applying. Restore snapshot_to_restore, then apply committed_entries, before the next
// take_effects. A committed entry may not be synced locally yet, so a checkpoint at index N may
// become visible to recovery only once Status::synced_index >= N, and never replaces a newer one.
//
// Compaction. The core trims its own memory (Options::retained_byte_count) and never reads the
// disk. The driver may delete stored entries that a durable checkpoint includes, at any time.
//
// Snapshots. On needs_snapshot, capture the state machine after applying the same Effects,
// serialize it in the background, and call provide_snapshot. The request is not repeated before.
//
// Startup. The state machine is at StoredState::base.index; later entries are returned again once
// they are known to be committed.
//  - Bootstrap: base is {0, 0, all initial voters}, and the state at index 0 is empty. Store that
//    membership with the replica id. Member ids may be 0. Never bootstrap with one voter and grow:
//    a copy of that disk could elect itself.
//  - Empty or damaged disk: a new Options::id and a default StoredState. The replica replaces the
//    member at its address, or joins as a new member.
#pragma once

#include "raft/types.h"

namespace nimbara::raft {

class Node {
 public:
  Node(Options options, StoredState stored_state, Instant now);
  ~Node();

  // `bytes` is an OutgoingMessage::bytes of another replica.
  [[nodiscard]] ReceiveResult receive_message(std::string_view bytes, Instant now);
  // More bytes of an incomplete message from `address` have arrived. Call it about every 100 ms.
  void handle_partial_message(const std::string& address, std::size_t byte_count, Instant now);
  // The replica at `address` is in a long call, such as the application of a large entry. That
  // postpones an election or a resignation, and affects no commit.
  void handle_busy_notice(const std::string& address, Instant now);
  // Starts an election although the leader runs. It succeeds once a majority has done the same.
  void suspect_leader(Instant now);
  // A dial to `address` succeeded.
  void handle_connection_established(const std::string& address);
  // A dial to `address` failed, or a connection with it ended. Report accepted connections too, by
  // their ReceiveResult::sender_address. For the leader's address, this starts an election.
  void handle_connection_lost(const std::string& address, Instant now);
  // Every Write up to `write_id` is durable.
  void handle_write_synced(WriteId write_id);
  void provide_snapshot(const Snapshot& snapshot);

  // Appends a command and returns its index, or nullopt unless Status::can_propose.
  std::optional<LogIndex> propose(SharedBytes payload);
  // Adds a non-voter, which is promoted once it has caught up. An empty replica needs no such call.
  [[nodiscard]] ChangeResult add_member(const std::string& address);
  [[nodiscard]] ChangeResult remove_member(const std::string& address);
  // Starts a transfer to a connected, verified voter, and returns false if there is none or
  // this replica does not lead. After an election timeout without success, proposals resume.
  // An `address` that is not empty excludes every other member.
  bool transfer_leadership(Successor successor = Successor::most_advanced,
                           std::string_view address = {});
  // The operator's recovery; call it at the start. On a member's disk it declares that disk
  // current: if it is an old copy, saved data is lost. On a new disk it declares the disk of the
  // member at this address lost, and a leader is then elected once every voter's address answers.
  // An empty replica votes only once it has the log position of each of `peer_addresses`.
  void force_verification(std::vector<std::string> peer_addresses = {});

  // It returns at most `max_entry_count` committed entries, but one even if that is 0.
  [[nodiscard]] Effects take_effects(Instant now, std::size_t max_entry_count = SIZE_MAX);

  [[nodiscard]] Status get_status() const;
  [[nodiscard]] const std::string& get_leader_address() const;  // Empty if unknown.
  [[nodiscard]] const Membership& get_membership() const;       // The latest; may be uncommitted.
  [[nodiscard]] const Membership& get_committed_membership() const;
  [[nodiscard]] std::uint64_t get_incarnation() const;
  [[nodiscard]] std::vector<MemberStatus> describe_members() const;
  [[nodiscard]] std::vector<std::string> get_peer_addresses() const;
  // For a checkpoint or snapshot. Call it while applying an Effects, before any other event.
  [[nodiscard]] SnapshotMetadata get_snapshot_metadata(LogIndex applied_index) const;

 private:
  struct Roles;
  std::unique_ptr<Roles> roles_;
};

}  // namespace nimbara::raft
