#include "authority/repair/transfer_log.h"

namespace nimbara {

void TransferLog::add_record(const ShardMetadata& metadata, const proto::Record& record,
                             const ApplyResult& result) {
  const TransferState& transfers = metadata.transfers;
  for (const SealedGroupKey& key : result.sealed_groups) {
    const proto::SealedGroup& group = *transfers.sealed_groups.at(key);
    sent[key.destination].groups.try_emplace(group.sequence(), group);
  }
  for (const ForwardedMessageKey& key : result.forwarded_messages) {
    sent[key.destination].messages.try_emplace(key.sequence, *transfers.forwarded_messages.at(key));
    sent[key.destination].message_indexes.try_emplace(key.sequence, metadata.index);
  }
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    HashSet<std::uint64_t>& ids = transaction.loans().empty() ? deleted_own_ids : deleted_ids;
    for (const proto::Operation& operation : transaction.operations()) {
      if (operation.has_delete_object()) ids.insert(operation.delete_object().object());
    }
  }
  const proto::Import& import = record.import_entries();
  const ShardId source{import.source_shard()};
  for (const proto::SealedGroup& group : import.groups()) {
    received[source].groups.try_emplace(group.sequence(), group);
    received[source].group_indexes.try_emplace(group.sequence(), metadata.index);
    received[source].imported_sequences.try_emplace(group.sequence(),
                                                    import.imported_message_sequences().begin(),
                                                    import.imported_message_sequences().end());
  }
  for (const proto::ForwardedMessage& forwarded : import.messages())
    received[source].messages.try_emplace(forwarded.sequence(), forwarded);
}

void TransferLog::add_log(TransferLog other) {
  for (auto [routes, other_routes] :
       {std::pair(&sent, &other.sent), {&received, &other.received}}) {
    for (auto& [shard, other_route] : *other_routes) {
      Route& route = (*routes)[shard];
      route.groups.merge(other_route.groups);
      route.messages.merge(other_route.messages);
      route.group_indexes.merge(other_route.group_indexes);
      route.message_indexes.merge(other_route.message_indexes);
      route.imported_sequences.merge(other_route.imported_sequences);
    }
  }
  deleted_ids.insert(other.deleted_ids.begin(), other.deleted_ids.end());
  deleted_own_ids.insert(other.deleted_own_ids.begin(), other.deleted_own_ids.end());
}

void TransferLog::add_outbox(const TransferState& transfers) {
  for (const auto& [key, group] : transfers.sealed_groups)
    sent[key.destination].groups.try_emplace(group->sequence(), *group);
  for (const auto& [key, forwarded] : transfers.forwarded_messages)
    sent[key.destination].messages.try_emplace(key.sequence, *forwarded);
}

}  // namespace nimbara
