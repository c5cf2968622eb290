#include "log/queries/transit_table.h"

#include "index/saved_fields.h"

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
      if (query.has_changed_loans()) {
        for (const proto::IndexEntry& entry : transfer.loan_changes) {
          proto::ShardPage::TransitEntry& transit = *reply.add_transit_entries();
          *transit.mutable_entry() = entry;
          transit.set_destination_shard(to_number(shard));
          transit.set_message_sequence(transfer.sequence);
        }
        continue;
      }
      for (const Object& root : transfer.roots) {
        std::optional<proto::ShardPage::TransitEntry> transit =
            describe_root(query, transfer, root, reply);
        if (!transit) continue;
        transit->set_destination_shard(to_number(shard));
        transfer.group_key ? transit->set_group_sequence(transfer.sequence)
                           : transit->set_message_sequence(transfer.sequence);
        const bool is_online_loan = !transfer.group_key && query.has_online_channel();
        *(is_online_loan ? reply.add_loan_entries() : reply.add_transit_entries()) =
            std::move(*transit);
      }
    }
  }
}

std::optional<proto::ShardPage::TransitEntry> TransitTable::describe_root(
    const proto::IndexQuery& query, const Transfer& transfer, const Object& root,
    proto::ShardPage& reply) {
  proto::ShardPage::TransitEntry transit;
  if (!transfer.group_key && query.has_online_channel()) {
    std::optional<proto::IndexEntry> entry = make_loan_entry(query, root);
    if (!entry) return std::nullopt;
    *transit.mutable_entry() = std::move(*entry);
    return transit;
  }
  std::optional<std::string> key = make_query_key(query, root);
  if (!key) return std::nullopt;
  if (key->starts_with(outdated_key_prefix)) reply.set_is_ready(false);
  if (query.has_schema() && query.awaits_creation() &&
      !read_is_initialized(*root.data, query.creation_names())) {
    transit.set_awaits_creation(true);
    transit.mutable_entry()->set_key(std::move(*key));
    return transit;
  }
  if (!is_in_range(query, *key) || !covers_key(query, reply.page(), *key)) return std::nullopt;
  *transit.mutable_entry() = make_index_entry(query, std::move(*key), root);
  return transit;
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
      {now + retention_time, key.sequence, std::nullopt, collect_roots(message.loan().roots()),
       make_loan_change_entries(message)});
}

bool TransitTable::is_released(ShardId destination, const Transfer& transfer) const {
  const TransferState& outbox = metadata_.transfers;
  return transfer.group_key ? !outbox.sealed_groups.contains(*transfer.group_key)
                            : !outbox.forwarded_messages.contains({destination, transfer.sequence});
}

}  // namespace nimbara::shard
