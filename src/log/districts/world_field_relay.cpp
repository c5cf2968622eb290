#include "log/districts/world_field_relay.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration field_relay_delay = 500ms;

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
    for (const proto::WorldField& field : transaction.world_fields()) {
      relayed_fields_.merge_field(field);
      if (staged_fields_) staged_fields_->merge_field(field);
    }
  }
  has_unsent_change_ |= record.has_session_record();
  const proto::FromReplica message = make_message(get_fields());
  for (const auto& [id, session] : authority_.get_metadata().sessions) sessions_.send(id, message);
  for (const ConnectionId gateway : gateways_) peers_.send(gateway, message);
}

Instant WorldFieldRelay::poll(Instant now) {
  if (get_fields().is_empty()) return Instant::max();
  if (staged_fields_ && now >= relay_time_) {
    relayed_fields_ = *std::exchange(staged_fields_, std::nullopt);
    has_unsent_change_ = true;
  }
  if (!staged_fields_ && staged_change_count_ != sent_change_count_) {
    staged_change_count_ = sent_change_count_;
    staged_fields_ = get_fields();
    relay_time_ = now + field_relay_delay;
  }
  if (std::exchange(has_unsent_change_, false)) {
    const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
    for (ShardId shard{}; to_number(shard) < get_shard_count(definition);
         shard = get_successor(shard)) {
      if (shard == ShardId{definition.shard()}) continue;
      transmissions_.add_request(shard, shard);
      transmissions_.resend_request(shard);
    }
  }
  for (const auto& due : transmissions_.take_due_requests(now)) {
    proto::ShardMessage message;
    *message.mutable_world_fields() = relayed_fields_.to_proto();
    links_.send(due.destination, std::move(message));
  }
  return std::min(transmissions_.get_deadline(), staged_fields_ ? relay_time_ : Instant::max());
}

}  // namespace nimbara::shard
