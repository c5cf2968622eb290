// Sends AccountRequests, whose number routes each reply to its connection.
#pragma once

#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::gateway {

// As AccountRequestSender::put_request, for as long as the client is live.
inline void put_account_request(GatewayContext& context, const PlayerChannel& channel,
                                proto::AccountRequest request, Instant now) {
  context.accounts.put_request(to_number(channel.get_connection()), std::move(request),
                               channel.get_receive_time() + GatewayTiming::liveness_timeout, now);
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
