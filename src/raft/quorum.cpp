#include "raft/quorum.h"

#include <algorithm>

namespace nimbara::raft {

bool is_valid_address(std::string_view address) {
  return !address.empty() && address.size() <= max_address_byte_count &&
         std::ranges::all_of(address, [](char byte) { return byte > ' ' && byte <= '~'; });
}

const Member* find_member(const Membership& membership, std::string_view address) {
  const auto member = std::ranges::find(membership, address, &Member::address);
  return member == membership.end() ? nullptr : &*member;
}

bool is_superseded(const Member& member, const Claim& claim) {
  return member.incarnation != 0 && member.incarnation != claim.incarnation &&
         !claim.is_recovery_forced;
}

Trust classify_replica(const Member& member, const Claim& claim) {
  if (member.id != claim.id && member.id != ReplicaId{}) {
    return claim.is_recovery_forced ? Trust::forced_replacement : Trust::replacement;
  }
  return claim.is_verified && !is_superseded(member, claim) ? Trust::verified : Trust::unverified;
}

bool has_quorum(const Membership& membership,
                const std::function<Trust(const Member&)>& get_trust) {
  const auto voter_count = static_cast<int>(std::ranges::count_if(membership, &Member::is_voter));
  const bool is_even = voter_count % 2 == 0;
  int verified_count = 0;
  int original_count = 0;
  int replacement_count = 0;
  int forced_count = 0;
  bool has_transition = false;
  for (const Member& member : membership) {
    if (!member.is_voter) continue;
    const Trust trust = get_trust(member);
    if (member.transition != Transition::none) {
      has_transition = true;
    } else if (trust == Trust::verified) {
      ++verified_count;
    }
    if (trust >= Trust::unverified) ++original_count;
    if (trust == Trust::replacement) ++replacement_count;
    if (trust == Trust::forced_replacement) ++forced_count;
  }
  if (original_count + forced_count == 0) return false;
  const int majority = voter_count / 2 + 1;
  int min_verified_count = majority;
  if (is_even) min_verified_count = has_transition ? majority - 1 : 0;
  return (original_count == majority && verified_count >= min_verified_count) ||
         original_count > majority ||
         (replacement_count <= 1 &&
          original_count + forced_count + replacement_count == voter_count);
}

bool has_verified_quorum(const Membership& membership,
                         const std::function<Trust(const Member&)>& get_trust) {
  return has_quorum(membership, [&](const Member& member) {
    return get_trust(member) == Trust::verified ? Trust::verified : Trust::absent;
  });
}

}  // namespace nimbara::raft
