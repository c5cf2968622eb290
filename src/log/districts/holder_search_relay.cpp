#include "log/districts/holder_search_relay.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {

void HolderSearchRelay::handle_gateway_search(ConnectionId connection,
                                              const proto::HolderSearch& search) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  const ShardId own_shard{definition.shard()};
  send_locations(connection, own_shard, find_holders(search.holders()));
  proto::ShardMessage message;
  message.mutable_holder_search()->set_connection(static_cast<std::uint64_t>(connection));
  *message.mutable_holder_search()->mutable_holders() = search.holders();
  for (ShardId shard{}; to_number(shard) < get_shard_count(definition);
       shard = get_successor(shard)) {
    if (shard != own_shard && !links_.is_unreachable(shard))
      dial_queue_.send_message(shard, message);
  }
}

void HolderSearchRelay::handle_shard_search(ConnectionId connection, ShardId source,
                                            const proto::RelayedHolderSearch& search) {
  proto::ShardMessage message;
  proto::RelayedHolderSearch& answer = *message.mutable_holder_locations();
  answer.set_connection(search.connection());
  *answer.mutable_holders() = find_holders(search.holders());
  if (!answer.holders().empty()) links_.send_answer(connection, source, std::move(message));
}

void HolderSearchRelay::handle_answer(ShardId source, const proto::RelayedHolderSearch& answer) {
  const ConnectionId connection{answer.connection()};
  const Peer* peer = peers_.find_peer(connection);
  if (peer != nullptr && peer->identity.role == Role::gateway)
    send_locations(connection, source, answer.holders());
}

HolderSearchRelay::Holders HolderSearchRelay::find_holders(const Holders& holders) const {
  Holders found_holders;
  for (const proto::Fence& holder : holders) {
    const Object* object = authority_.get_store().find(ObjectId{holder.object()});
    if (object == nullptr || object->epoch < Epoch{holder.epoch()}) continue;
    proto::Fence& found = *found_holders.Add();
    found.set_object(holder.object());
    found.set_epoch(to_number(object->epoch));
  }
  return found_holders;
}

void HolderSearchRelay::send_locations(ConnectionId connection, ShardId shard, Holders holders) {
  proto::FromReplica message;
  message.mutable_holder_locations()->set_shard(to_number(shard));
  *message.mutable_holder_locations()->mutable_holders() = std::move(holders);
  peers_.send(connection, message);
}

}  // namespace nimbara::shard
