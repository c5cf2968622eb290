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
  if (gateways_.insert(connection).second && get_fields().get_highest_version() != 0)
    peers_.send(connection, make_message(get_fields()));
}

void WorldFieldRelay::handle_fields(const proto::WorldFields& fields) {
  proto::Record record;
  for (const proto::WorldField& field : fields.fields()) {
    if (!get_fields().is_newer(field) || !proposed_fields_.is_newer(field)) continue;
    proposed_fields_.merge_field(field);
    *record.mutable_merge_world_fields()->add_fields() = field;
  }
  // The gateways of every shard must learn of a forced recovery.
  const std::uint64_t known_epoch =
      std::max(get_fields().get_epoch(), proposed_fields_.get_epoch());
  proposed_fields_.reserve_version(fields.reserved_version());
  if (proposed_fields_.get_epoch() > known_epoch)
    record.mutable_merge_world_fields()->set_reserved_version(fields.reserved_version());
  if (record.has_merge_world_fields()) proposer_.propose(std::move(record));
}

void WorldFieldRelay::handle_applied(const proto::Record& record) {
  const std::uint64_t change_count = get_fields().get_change_count();
  if (std::exchange(sent_change_count_, change_count) == change_count) return;
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::WorldField& field : transaction.world_fields())
      relayed_fields_.merge_field(field);
  }
  has_unsent_assignment_ |= record.has_session_record();
  const proto::FromReplica message = make_message(get_fields());
  for (const auto& [id, session] : authority_.get_metadata().sessions) sessions_.send(id, message);
  for (const ConnectionId gateway : gateways_) peers_.send(gateway, message);
}

Instant WorldFieldRelay::poll(Instant now) {
  if (get_fields().is_empty()) return Instant::max();
  if (!std::exchange(has_unsent_assignment_, false) && now < repeat_time_) return repeat_time_;
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  proto::ShardMessage message;
  *message.mutable_world_fields() = relayed_fields_.to_proto();
  for (ShardId shard{}; to_number(shard) < get_shard_count(definition);
       shard = get_successor(shard)) {
    if (shard != ShardId{definition.shard()}) links_.send(shard, message);
  }
  if (now < repeat_time_) return repeat_time_;
  relayed_fields_ = get_fields();
  return repeat_time_ = now + repeat_interval;
}

}  // namespace nimbara::shard
