// Reads a user's characters from the keys of shard 0.
#pragma once

#include "authority/apply/authority.h"
#include "protocol/codec/accounts.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// Ascending by number, including the deleted ones.
[[nodiscard]] inline std::vector<ObjectId> list_characters(const Authority& authority,
                                                           std::string_view account) {
  std::vector<ObjectId> characters;
  for (std::uint32_t number = 1; number <= max_character_number; ++number) {
    const ObjectId character = authority.find_key_owner(make_account_key(account, number));
    if (character == ObjectId{}) break;
    characters.push_back(character);
  }
  return characters;
}

// Without an admission.
[[nodiscard]] inline proto::FromReplica make_account_reply(const std::string& account,
                                                           std::uint64_t request,
                                                           std::span<const ObjectId> characters) {
  proto::FromReplica message;
  proto::AccountReply& reply = *message.mutable_account_reply();
  reply.set_account(account);
  reply.set_request(request);
  if (characters.empty()) return message;
  reply.set_character(to_number(characters.front()));
  for (const ObjectId id : characters.subspan(1)) reply.add_other_characters(to_number(id));
  return message;
}

}  // namespace nimbara::shard
