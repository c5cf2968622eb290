#include "log/queries/transit_table.h"

namespace nimbara::shard {
namespace {

// A query whose reads of two shards lie further apart may have to repeat them.
constexpr Duration retention_time = 1s;

std::vector<Object> collect_roots(
    const google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  std::vector<Object> roots;
  for (const proto::Object& object : objects) {
    if (object.holder() == 0) roots.push_back(from_proto(object));
  }
  return roots;
}

}  // namespace

TransitTable::TransitTable(const ShardMetadata& metadata, Instant now)
    : metadata_(metadata), forgotten_index_(metadata.index) {
  for (const auto& [shard, sequences] : metadata.transfers.sequences) {
    proto::ShardSequences& forgotten = destinations_[shard].forgotten_sequences;
    forgotten.set_last_sealed_group(sequences.last_sealed_group());
    forgotten.set_last_forwarded(sequences.last_forwarded());
  }
  for (const auto& [key, group] : metadata.transfers.sealed_groups) add_group(key, now);
  for (const auto& [key, message] : metadata.transfers.forwarded_messages) add_message(key, now);
}

void TransitTable::handle_applied(const ApplyResult& result, Instant now) {
  for (const SealedGroupKey& key : result.sealed_groups) add_group(key, now);
  for (const ForwardedMessageKey& key : result.forwarded_messages) add_message(key, now);
  for (auto& [shard, destination] : destinations_) {
    auto& [transfers, forgotten] = destination;
    for (; !transfers.empty() && transfers.front().expiry_time <= now &&
           is_released(shard, transfers.front());
         transfers.pop_front()) {
      const std::uint64_t sequence = transfers.front().sequence;
      if (transfers.front().group_key) {
        forgotten.set_last_sealed_group(std::max(forgotten.last_sealed_group(), sequence));
      } else {
        forgotten.set_last_forwarded(std::max(forgotten.last_forwarded(), sequence));
      }
      forgotten_index_ = metadata_.index;
    }
  }
}

void TransitTable::describe_transfers(const proto::IndexQuery& query,
                                      proto::ShardPage& reply) const {
  reply.set_log_index(to_number(metadata_.index));
  reply.set_forgotten_index(to_number(forgotten_index_));
  for (const auto& [shard, sequences] : metadata_.transfers.sequences)
    *reply.add_sequences() = sequences;
  for (const auto& [shard, destination] : destinations_) {
    (*reply.add_forgotten_sequences() = destination.forgotten_sequences)
        .set_shard(to_number(shard));
    for (const Transfer& transfer : destination.transfers) {
      // A lent character logs in and out in its own shard.
      if (!transfer.group_key && !query.has_schema()) continue;
      for (const Object& root : transfer.roots) {
        std::optional<std::string> key = make_query_key(query, root);
        if (key && key->starts_with(outdated_key_prefix)) reply.set_is_ready(false);
        if (!key || !is_in_range(query, *key) || !covers_key(query, reply.page(), *key)) continue;
        proto::ShardPage::TransitEntry& transit = *reply.add_transit_entries();
        *transit.mutable_entry() = make_index_entry(query, std::move(*key), root);
        transit.set_destination_shard(to_number(shard));
        transfer.group_key ? transit.set_group_sequence(transfer.sequence)
                           : transit.set_message_sequence(transfer.sequence);
      }
    }
  }
}

void TransitTable::add_group(const SealedGroupKey& key, Instant now) {
  const proto::SealedGroup& group = *metadata_.transfers.sealed_groups.at(key);
  destinations_[key.destination].transfers.push_back(
      {now + retention_time, group.sequence(), key, collect_roots(group.objects())});
}

void TransitTable::add_message(const ForwardedMessageKey& key, Instant now) {
  const proto::Message& message = metadata_.transfers.forwarded_messages.at(key)->message();
  if (!message.has_loan()) return;
  destinations_[key.destination].transfers.push_back(
      {now + retention_time, key.sequence, std::nullopt, collect_roots(message.loan().roots())});
}

bool TransitTable::is_released(ShardId destination, const Transfer& transfer) const {
  const TransferState& outbox = metadata_.transfers;
  return transfer.group_key ? !outbox.sealed_groups.contains(*transfer.group_key)
                            : !outbox.forwarded_messages.contains({destination, transfer.sequence});
}

}  // namespace nimbara::shard
