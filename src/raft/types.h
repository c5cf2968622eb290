// Values that the Raft core exchanges with its driver.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::raft {

enum class ReplicaId : std::uint64_t {};  // Random and nonzero; written when a disk is formatted.
enum class WriteId : std::uint64_t {};    // Increases by one per Write of one Node.

using SharedBytes = std::shared_ptr<const std::string>;

inline constexpr std::size_t max_member_count = 16;
inline constexpr std::size_t max_removed_id_count = 256;
inline constexpr std::size_t max_address_byte_count = 300;
inline constexpr std::uint64_t max_snapshot_byte_count = std::uint64_t{8} << 30U;

// Every change of the voters or of a voter's id takes two entries. The first marks that voter,
// which restricts the quorums (raft/quorum.h), and the second completes the change. Stored on disk.
enum class Transition : std::uint8_t { none = 0, joining = 1, leaving = 2 };

// Messages are routed, and quorums are counted, by `address`. `id` names the disk that the shard
// expects there; it is 0 until the leader has recorded it.
struct Member {
  ReplicaId id{};
  std::string address;
  bool is_voter = false;
  Transition transition = Transition::none;
  // The incarnation of its latest barrier. No other one counts as verified.
  std::uint64_t incarnation = 0;
  bool operator==(const Member&) const = default;
};

struct Membership : std::vector<Member> {
  using vector::vector;
  bool operator==(const Membership&) const = default;

  std::vector<ReplicaId> removed_ids;  // The latest ones, oldest first. They may not join again.
  std::vector<std::string> removed_addresses;  // The latest max_member_count, oldest first.
};

[[nodiscard]] std::string encode_membership(const Membership& membership);
// Returns nullopt unless `bytes` has at most max_member_count members with distinct addresses, at
// least one of which is a voter.
[[nodiscard]] std::optional<Membership> decode_membership(std::string_view bytes);

// The values are stored on disk. Only a command is for the state machine.
enum class EntryType : std::uint8_t { command = 0, no_op = 1, membership = 2 };

struct Entry {
  LogIndex index{};
  Term term{};
  EntryType type = EntryType::command;
  SharedBytes payload;  // Never null.
};

// The last entry that a snapshot or checkpoint includes, and the membership after that entry.
struct SnapshotMetadata {
  LogIndex index{};
  Term term{};
  Membership membership;
};

struct Snapshot {
  SnapshotMetadata metadata;
  SharedBytes state;  // Opaque; never null.
};

struct Options {
  ReplicaId id{};
  std::string address;  // Spelled exactly as in the membership.
  // Where a replica that starts without a membership asks to join. May include `address`. A sole
  // voter needs their pre-votes after its start, since its disk may precede their promotion.
  std::vector<std::string> seed_addresses;
  std::uint64_t seed = 0;  // Must differ at each start: the incarnation is drawn from it.
  // Seconds since 1970, which bound the term of a forced recovery from below. It may be empty.
  std::function<std::uint64_t()> get_wall_time_s;
  // Equal candidates concede to the member at this position in the order of addresses, modulo their
  // count, and then to its successors. It is the same on all members.
  std::size_t preferred_position = 0;

  Duration heartbeat_interval = 50ms;
  // The timeout is this minimum plus a multiple of the round trip, times a random 1 to 1.4.
  Duration min_election_timeout = 350ms;
  Duration max_election_timeout = 3s;
  // Down to this, a follower suspects a leader sooner whose messages have had little jitter. It
  // exceeds a heartbeat interval plus TCP's retransmission timeout.
  Duration min_silence_timeout = 255ms;
  // How long a new commit index waits for an append that can carry it.
  Duration commit_notice_delay = 2ms;

  // Per append, snapshot chunk and Effects::committed_entries; one larger entry passes alone.
  std::size_t max_batch_byte_count = std::size_t{1} << 20U;
  std::size_t max_in_flight_byte_count = std::size_t{8} << 20U;  // Per follower.
  // Applied entries that stay in memory, and the limit while a responsive follower needs them.
  std::size_t retained_byte_count = std::size_t{16} << 20U;
  std::size_t max_retained_byte_count = std::size_t{512} << 20U;
  // Above this backlog of its own disk, a leader transfers leadership and a follower drops data.
  std::size_t max_unsynced_byte_count = std::size_t{128} << 20U;
};

// What the driver recovered from its disk, all of it synced.
struct StoredState {
  Term term{};                 // The latest Write::term. Votes are not stored.
  SnapshotMetadata base;       // The checkpoint that the state machine was loaded from.
  std::vector<Entry> entries;  // Consecutive from base.index + 1.
};

// Execute the fields in this order. A crash may leave any prefix of the steps, but a later step
// must never be durable without the earlier ones.
struct Write {
  WriteId id{};
  std::optional<Term> term;
  // Save as the newest checkpoint, then discard every stored entry. If a crash separates the two,
  // recovery must discard a log that lacks the entry (metadata.index, metadata.term).
  std::optional<Snapshot> snapshot;
  // Consecutive. First remove the stored entries at and above entries.front().index, if any exist.
  std::vector<Entry> entries;
};

struct OutgoingMessage {
  std::string address;
  std::string bytes;
};

struct Effects {
  std::vector<OutgoingMessage> messages;
  std::optional<Write> write;
  std::optional<Snapshot> snapshot_to_restore;  // Precedes committed_entries.
  std::vector<Entry> committed_entries;         // Every type, consecutive.
  bool needs_snapshot = false;                  // Answer with Node::provide_snapshot.
  // The deadline of the next take_effects; may be `now`.
  Instant deadline;
};

struct MemberStatus {
  // Has the id of the replica that responds, and is_voter only once that id's vote is committed.
  Member member;
  bool is_leader = false;
  // Known for this replica, and on the leader for every member that responds.
  bool is_verified = false;
  LogIndex match_index{};
  Duration sync_lag{};           // As SyncLag::get_lag, of the entries that it has received.
  Duration replication_lag{};    // As ReplicationLag::get_lag. Known on the leader.
  bool is_unresponsive = false;  // Known on the leader.
};

struct Status {
  Term term{};
  bool is_leader = false;
  // Leads, has returned every entry of earlier terms as committed, and is not transferring.
  bool can_propose = false;
  // Has caught up since it started. Until then its state may be older than it once reported.
  bool is_verified = false;
  LogIndex last_index{};
  LogIndex synced_index{};
  LogIndex commit_index{};
  Duration sync_lag{};         // As SyncLag::get_lag.
  Duration replication_lag{};  // As ReplicationLag::get_lag.
};

// The choice of a leadership transfer's target.
enum class Successor : std::uint8_t {
  most_advanced,
  next_member,  // In cyclic membership order, so that repeated transfers reach every voter.
  // Like most_advanced, but the leader resigns with its order. One that polls too rarely could
  // otherwise resume its proposals before it reads the vote request.
  most_advanced_then_resign,
};

enum class ChangeResult : std::uint8_t {
  accepted,  // Appended, or already in effect; complete once its entry commits.
  not_leader,
  change_in_progress,
  invalid_address,
  too_many_members,
  target_is_leader,    // Call transfer_leadership, then repeat the request on the new leader.
  quorum_unavailable,  // The remaining voters that respond and sync would not form a quorum.
};

[[nodiscard]] std::string_view describe_change_result(ChangeResult result);

struct ReceiveResult {
  std::string sender_address;
  std::string error;  // If not empty, log it and close the connection.
};

}  // namespace nimbara::raft
