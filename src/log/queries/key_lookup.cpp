#include "log/queries/key_lookup.h"

#include <algorithm>

#include "index/saved_fields.h"
#include "objects/id_key.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

bool has_key(const proto::ObjectData& data, const std::string& key) {
  return data.unique_key() == key ||
         std::ranges::count(data.key_claims(), key, &proto::KeyClaim::key) > 0;
}

// The sent copies in an outbox prove nothing by themselves, because their destination may have
// deleted them.
bool has_current_state(const ObjectStore& store, ObjectId id, const std::string& key) {
  if (const Object* object = store.find(id);
      object != nullptr && !store.get_root(*object).is_lent())
    return has_key(*object->data, key);
  const auto is_owner = [&](const proto::Object& copy) {
    return ObjectId{copy.id()} == id && has_key(copy.data(), key);
  };
  return std::ranges::any_of(store.get_message_table().get_loan_ids(), [&](MessageId loan_id) {
    const proto::Message& message = *store.get_messages().at(loan_id);
    return std::ranges::any_of(message.loan().roots(), is_owner) ||
           std::ranges::any_of(message.items(), is_owner);
  });
}

// Adds the outbox entries that have the root, and the sequences that show whether they have
// arrived.
void describe_transits(const TransferState& transfers, ObjectId id, proto::ShardPage& reply) {
  for (const auto& [shard, sequences] : transfers.sequences) {
    *reply.add_sequences() = sequences;
    const auto group = transfers.sealed_groups.lower_bound({shard, id});
    if (group == transfers.sealed_groups.end() || group->first.destination != shard ||
        ObjectId{group->second->objects(0).id()} != id) {
      continue;
    }
    proto::ShardPage::TransitEntry& transit = *reply.add_transit_entries();
    transit.set_destination_shard(to_number(shard));
    transit.set_group_sequence(group->second->sequence());
  }
  for (const auto& [position, forwarded] : transfers.forwarded_messages) {
    const auto& roots = forwarded->message().loan().roots();
    if (std::ranges::count(roots, to_number(id), &proto::Object::id) == 0) continue;
    proto::ShardPage::TransitEntry& transit = *reply.add_transit_entries();
    transit.set_destination_shard(to_number(position.destination));
    transit.set_message_sequence(position.sequence);
  }
}

std::vector<ObjectId> collect_former_owners(const Authority& authority) {
  std::vector<ObjectId> ids;
  const auto add_deleted_roots = [&](const proto::Loan& loan) {
    for (const proto::Object& lent : loan.lent_roots()) {
      if (std::ranges::count(loan.roots(), lent.id(), &proto::Object::id) == 0)
        ids.push_back(ObjectId{lent.id()});
    }
  };
  const ObjectStore& store = authority.get_store();
  for (const MessageId id : store.get_message_table().get_loan_ids())
    add_deleted_roots(store.get_messages().at(id)->loan());
  for (const auto& [position, forwarded] : authority.get_metadata().transfers.forwarded_messages) {
    add_deleted_roots(forwarded->message().loan());
    const proto::KeyClaimNotice& notice = forwarded->key_claim();
    const ObjectId id{notice.releases_key() ? notice.object() : forwarded->deleted_object()};
    if (id != ObjectId{}) ids.push_back(id);
  }
  return ids;
}

}  // namespace

proto::ShardPage read_key_page(const Authority& authority, const proto::IndexQuery& query,
                               const UnsentCheck& is_unsent) {
  const ShardMetadata& metadata = authority.get_metadata();
  const ObjectId owner = authority.find_key_owner(query.unique_key());
  proto::ShardPage reply;
  reply.set_is_ready(true);
  reply.set_log_index(to_number(metadata.index));
  const ObjectId subject = query.key_owner() != 0 ? ObjectId{query.key_owner()} : owner;
  reply.set_has_key_owner(subject != ObjectId{} &&
                          (is_unsent(subject) ||
                           has_current_state(authority.get_store(), subject, query.unique_key())));
  if (query.key_owner() != 0) describe_transits(metadata.transfers, subject, reply);
  if (ShardId{metadata.definition->shard()} != directory_shard) {
    for (const ObjectId id : collect_former_owners(authority))
      reply.mutable_page()->add_entries()->set_key(make_online_key(id));
  } else if (reply.has_key_owner() ||
             std::ranges::count(collect_former_owners(authority), owner) == 0) {
    *reply.mutable_page() = make_key_page(owner);
  }
  return reply;
}

bool has_freed_key(const proto::ShardPage& page, ShardId shard, ObjectId owner) {
  const bool is_listed = std::ranges::count(page.page().entries(), make_online_key(owner),
                                            &proto::IndexEntry::key) > 0;
  return shard == directory_shard ? !is_listed : is_listed;
}

proto::IndexPage make_key_page(ObjectId owner) {
  proto::IndexPage page;
  if (owner != ObjectId{}) page.add_entries()->set_key(make_online_key(owner));
  return page;
}

}  // namespace nimbara::shard
