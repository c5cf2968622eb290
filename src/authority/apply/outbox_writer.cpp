#include "authority/apply/outbox_writer.h"

#include "core/planted_bugs.h"
#include "protocol/codec/districts.h"

namespace nimbara {

void OutboxWriter::append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded) {
  proto::ShardSequences& sequences = metadata_.transfers.edit_sequences(destination);
  sequences.set_last_forwarded(sequences.last_forwarded() + 1);
  forwarded.set_destination_shard(to_number(destination));
  forwarded.set_sequence(sequences.last_forwarded());
  const ForwardedMessageKey key{destination, forwarded.sequence()};
  metadata_.transfers.forwarded_messages[key] =
      std::make_shared<const proto::ForwardedMessage>(std::move(forwarded));
  result_.forwarded_messages.push_back(key);
}

void OutboxWriter::send_deletion_notices(ObjectId id, const std::set<ShardId>& shards) {
  const proto::WorldDefinition& definition = *metadata_.definition;
  std::set<ShardId> receivers = shards;
  if (receivers.erase(get_object_shard(id)) > 0) receivers.insert(get_home_shard(definition, id));
  for (const ShardId shard : receivers) {
    if (shard == ShardId{definition.shard()} || to_number(shard) >= get_shard_count(definition))
      continue;
    proto::ForwardedMessage notice;
    notice.set_deleted_object(to_number(id));
    append_to_outbox(shard, std::move(notice));
  }
}

void OutboxWriter::apply_release(const proto::Release& release) {
  TransferState& transfers = metadata_.transfers;
  const ShardId destination{release.destination_shard()};
  for (const proto::Fence& fence : release.groups()) {
    const SealedGroupKey key{destination, ObjectId{fence.object()}, Epoch{fence.epoch()}};
    transfers.sealed_groups.erase(key);
    if (is_bug_planted("release_ignores_epoch")) {
      std::erase_if(transfers.sealed_groups, [&](const auto& entry) {
        return entry.first.destination == destination &&
               entry.first.first_object == key.first_object;
      });
    }
    if (is_bug_planted("forgotten_tombstone")) transfers.tombstones.erase(key.first_object);
  }
  auto& messages = transfers.forwarded_messages;
  messages.erase(messages.lower_bound({destination, 0}),
                 messages.upper_bound({destination, release.message_sequence()}));
}

}  // namespace nimbara
