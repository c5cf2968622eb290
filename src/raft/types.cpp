#include "raft/types.h"

#include <algorithm>

#include "protocol/raft.pb.h"
#include "raft/quorum.h"

namespace nimbara::raft {

std::string encode_membership(const Membership& membership) {
  proto::raft::Membership message;
  for (const Member& member : membership) {
    auto& encoded = *message.add_members();
    encoded.set_id(to_number(member.id));
    encoded.set_address(member.address);
    encoded.set_is_voter(member.is_voter);
    encoded.set_transition(to_number(member.transition));
    encoded.set_incarnation(member.incarnation);
  }
  for (const ReplicaId id : membership.removed_ids) message.add_removed_ids(to_number(id));
  for (const std::string& address : membership.removed_addresses)
    message.add_removed_addresses(address);
  return message.SerializeAsString();
}

std::optional<Membership> decode_membership(std::string_view bytes) {
  proto::raft::Membership message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.members_size() > static_cast<int>(max_member_count) ||
      message.removed_ids_size() > static_cast<int>(max_removed_id_count) ||
      message.removed_addresses_size() > static_cast<int>(max_member_count) ||
      !std::ranges::all_of(message.removed_addresses(), is_valid_address)) {
    return std::nullopt;
  }
  Membership membership;
  for (const auto& member : message.members()) {
    if (!is_valid_address(member.address()) || find_member(membership, member.address()) ||
        member.transition() > to_number(Transition::leaving)) {
      return std::nullopt;
    }
    membership.push_back({ReplicaId{member.id()}, member.address(), member.is_voter(),
                          static_cast<Transition>(member.transition()), member.incarnation()});
  }
  const auto is_remaining_voter = [](const Member& member) {
    return member.is_voter && member.transition != Transition::leaving;
  };
  if (std::ranges::none_of(membership, is_remaining_voter)) return std::nullopt;
  for (const std::uint64_t id : message.removed_ids())
    membership.removed_ids.push_back(ReplicaId{id});
  membership.removed_addresses.assign(message.removed_addresses().begin(),
                                      message.removed_addresses().end());
  return membership;
}

std::string_view describe_change_result(ChangeResult result) {
  switch (result) {
    case ChangeResult::accepted:
      return "accepted";
    case ChangeResult::not_leader:
      return "this replica is not the leader";
    case ChangeResult::change_in_progress:
      return "an earlier membership change is not committed yet";
    case ChangeResult::invalid_address:
      return "the address is empty, too long or not printable ASCII";
    case ChangeResult::too_many_members:
      return "the shard has the maximum number of members";
    case ChangeResult::target_is_leader:
      return "the leader can't be removed: transfer leadership first";
    case ChangeResult::quorum_unavailable:
      return "the remaining voters that respond and sync would not form a quorum";
  }
  return "unknown result";
}

}  // namespace nimbara::raft
