#pragma once

#include "authority/state/account_lookup.h"
#include "authority/state/authority_state.h"
#include "protocol/data_import.pb.h"

namespace nimbara {

[[nodiscard]] inline proto::RowReply answer_row_request(const AuthorityState& state,
                                                        const proto::RowRequest& request) {
  proto::RowReply reply;
  reply.set_request(request.request());
  const ShardId shard{state.metadata.definition->shard()};
  for (const std::string& row_key : request.row_keys()) {
    const RowTable::Entry entry = state.rows.find_entry(row_key).value_or(RowTable::Entry{});
    reply.add_ids(entry.counter == 0 ? 0 : to_number(make_object_id(shard, {}, entry.counter)));
    reply.add_is_created(entry.is_created);
    reply.add_lacks_user(entry.is_created && entry.counter != 0 &&
                         !has_user(state, make_object_id(shard, {}, entry.counter)));
  }
  for (const std::string& key : request.unique_keys()) {
    const ObjectId owner = state.keys.find_owner(key);
    reply.add_key_owners(to_number(owner));
    reply.add_is_service(is_service_character(state, owner));
  }
  return reply;
}

}  // namespace nimbara
