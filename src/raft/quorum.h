// The one quorum rule of elections, commits and check-quorum.
#pragma once

#include <functional>

#include "raft/types.h"

namespace nimbara::raft {

// How far the vote or acknowledgement from a member's address can be trusted.
enum class Trust : std::uint8_t {
  absent,
  replacement,         // Its id is not the member's, so it may lack all that the member had.
  forced_replacement,  // The same, and the operator has accepted the loss of the member's disk.
  unverified,          // May run on an older copy of its disk.
  verified,
};

// What a replica states about itself in each message.
struct Claim {
  ReplicaId id{};
  bool is_verified = false;
  bool is_recovery_forced = false;
  std::uint64_t incarnation = 0;
};

[[nodiscard]] bool is_valid_address(std::string_view address);
// Returns null if no member has `address`.
[[nodiscard]] const Member* find_member(const Membership& membership, std::string_view address);

// Returns whether the latest barrier of `member` is for another process, such as one on a copy of
// the disk. A forced replica is exempt until its own barrier is committed.
[[nodiscard]] bool is_superseded(const Member& member, const Claim& claim);
// Classifies the replica that answers at the address of `member`.
[[nodiscard]] Trust classify_replica(const Member& member, const Claim& claim);

// A quorum is one of:
//  - a majority of verified voters;
//  - one voter more than a majority (at most all), with no replacement; a majority suffices if the
//    voter count is even, but in a transition only with a verified majority of the other voters;
//  - all voters, with at most one replacement that is not forced.
// If the voter count is odd, a voter in transition counts as unverified at best. Two quorums of one
// membership, or of consecutive ones, therefore share a voter that has forgotten nothing, while at
// most one disk is old or empty. docs/internals/consensus.md has the argument.
[[nodiscard]] bool has_quorum(const Membership& membership,
                              const std::function<Trust(const Member&)>& get_trust);

// Counts only verified voters. Any other quorum holds only once the same incarnations have answered
// a second time: until then, one voter may have forgotten its answer before another gave its own.
[[nodiscard]] bool has_verified_quorum(const Membership& membership,
                                       const std::function<Trust(const Member&)>& get_trust);

}  // namespace nimbara::raft
