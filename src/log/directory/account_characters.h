// The replies that list a user's characters.
#pragma once

#include "authority/apply/authority.h"
#include "authority/state/account_lookup.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// Ascending by number, including the deleted ones.
[[nodiscard]] inline std::vector<ObjectId> list_characters(const Authority& authority,
                                                           std::string_view account) {
  return read_account(authority.get_state(), account).characters;
}

// Without an admission.
[[nodiscard]] inline proto::FromReplica make_account_reply(const std::string& account,
                                                           std::uint64_t request,
                                                           const AccountState& state) {
  proto::FromReplica message;
  proto::AccountReply& reply = *message.mutable_account_reply();
  reply.set_account(account);
  reply.set_request(request);
  if (state.characters.empty()) return message;
  reply.set_character(to_number(state.characters.front()));
  for (const ObjectId id : std::span(state.characters).subspan(1))
    reply.add_other_characters(to_number(id));
  reply.set_user(state.row.SerializeAsString());
  return message;
}

}  // namespace nimbara::shard
