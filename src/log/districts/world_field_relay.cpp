#include "log/districts/world_field_relay.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// A link may drop a message, and its receiver may lose its leadership.
constexpr Duration repeat_interval = 500ms;

proto::FromReplica make_message(const WorldFieldMap& fields) {
  proto::FromReplica message;
  *message.mutable_world_fields() = fields.to_proto();
  return message;
}

}  // namespace

void WorldFieldRelay::add_gateway(ConnectionId connection) {
  if (gateways_.insert(connection).second && !get_fields().is_empty())
    peers_.send(connection, make_message(get_fields()));
}

void WorldFieldRelay::handle_fields(const proto::WorldFields& fields) {
  proto::Record record;
  for (const proto::WorldField& field : fields.fields()) {
    if (!get_fields().is_newer(field) || !proposed_fields_.is_newer(field)) continue;
    proposed_fields_.merge_field(field);
    *record.mutable_merge_world_fields()->add_fields() = field;
  }
  if (record.has_merge_world_fields()) proposer_.propose(std::move(record));
}

void WorldFieldRelay::handle_applied() {
  const std::uint64_t change_count = get_fields().get_change_count();
  if (std::exchange(sent_change_count_, change_count) == change_count) return;
  relay_time_ = {};
  const proto::FromReplica message = make_message(get_fields());
  for (const auto& [id, session] : authority_.get_metadata().sessions) sessions_.send(id, message);
  for (const ConnectionId gateway : gateways_) peers_.send(gateway, message);
}

Instant WorldFieldRelay::poll(Instant now) {
  if (get_fields().is_empty()) return Instant::max();
  if (now < relay_time_) return relay_time_;
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  const bool is_directory = ShardId{definition.shard()} == directory_shard;
  proto::ShardMessage message;
  *message.mutable_world_fields() = get_fields().to_proto();
  for (ShardId shard{}; to_number(shard) < get_shard_count(definition);
       shard = get_successor(shard)) {
    if (is_directory != (shard == directory_shard)) links_.send(shard, message);
  }
  return relay_time_ = now + repeat_interval;
}

}  // namespace nimbara::shard
