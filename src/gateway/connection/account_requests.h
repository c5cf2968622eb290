// Sends AccountRequests, whose number routes each reply to its connection.
#pragma once

#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::gateway {

inline void send_account_request(ShardLinks& links, ConnectionId requester,
                                 proto::AccountRequest request) {
  request.set_request(to_number(requester));
  proto::ToReplica message;
  *message.mutable_account_request() = std::move(request);
  links.open_feed(directory_shard).link.send(message);
}

inline void send_account_request(GatewayContext& context, const PlayerChannel& channel,
                                 proto::AccountRequest request) {
  send_account_request(context.feeds.links, channel.get_connection(), std::move(request));
}

[[nodiscard]] inline ConnectionId get_requester(const proto::AccountReply& reply) {
  return ConnectionId{reply.request()};
}

// Its revision is 0 if shard 0 has saved none.
[[nodiscard]] inline proto::UserRow read_user_row(const proto::AccountReply& reply) {
  proto::UserRow row;
  if (!row.ParseFromString(reply.user())) row.Clear();
  return row;
}

// Ascending by number.
[[nodiscard]] inline std::vector<ObjectId> list_characters(const proto::AccountReply& reply) {
  std::vector<ObjectId> characters;
  if (reply.character() != 0) characters.push_back(ObjectId{reply.character()});
  for (const std::uint64_t id : reply.other_characters()) characters.push_back(ObjectId{id});
  return characters;
}

}  // namespace nimbara::gateway
