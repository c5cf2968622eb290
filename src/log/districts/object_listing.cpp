#include "log/districts/object_listing.h"

#include <algorithm>

#include "protocol/districts.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_page_object_count = 16'384;
constexpr int max_page_key_count = 2'048;

// The objects in the outbox and in pending messages.
struct TransitIndex {
  struct Copy {
    const proto::Object* object = nullptr;
    bool is_item = false;
    bool can_replace = false;  // It may cause the requester to discard its own copy.
  };

  void add_message(const proto::Message& message) {
    // A lender that has lost the lend drops the loan, so it must keep its own copies.
    for (const proto::Object& item : message.items())
      copies.emplace(ObjectId{item.id()}, Copy{&item, true, !message.has_loan()});
    for (const proto::Object& root : message.loan().roots())
      copies.emplace(ObjectId{root.id()}, Copy{&root});
  }

  std::multimap<ObjectId, Copy> copies;
  HashSet<std::uint64_t> unsent_claims;
};

TransitIndex index_transit(const Authority& authority, ShardId requester) {
  TransitIndex index;
  const TransferState& transfers = authority.get_metadata().transfers;
  for (const auto& [key, group] : transfers.sealed_groups) {
    // The copy in the group's destination may be its import.
    for (const proto::Object& object : group->objects()) {
      index.copies.emplace(ObjectId{object.id()}, TransitIndex::Copy{&object, object.holder() != 0,
                                                                     key.destination != requester});
    }
  }
  for (const auto& [key, forwarded] : transfers.forwarded_messages) {
    index.add_message(forwarded->message());
    if (forwarded->has_key_claim()) index.unsent_claims.insert(forwarded->key_claim().claim());
  }
  for (const auto& [id, message] : authority.get_store().get_messages())
    index.add_message(*message);
  return index;
}

std::vector<ObjectId> collect_page_ids(const ObjectStore& store, const TransitIndex& transit,
                                       ObjectId after_object) {
  std::vector<ObjectId> ids = store.get_dormant_table().collect_ids();
  for (const Object& object : store.get_elements()) ids.push_back(object.id);
  for (const auto& [id, copy] : transit.copies) ids.push_back(id);
  std::erase_if(ids, [&](ObjectId id) { return id <= after_object; });
  if (ids.size() > max_page_object_count) {
    std::ranges::nth_element(ids, ids.begin() + max_page_object_count);
    ids.resize(max_page_object_count);
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

void add_keys(const Object& object, const TransitIndex& transit, proto::ObjectListAnswer& answer) {
  if (!object.data->unique_key().empty()) {
    proto::ClaimKey& key = *answer.add_keys();
    key.set_key(object.data->unique_key());
    key.set_object(to_number(object.id));
  }
  for (const proto::KeyClaim& claim : object.data->key_claims()) {
    if (transit.unsent_claims.contains(claim.id())) continue;
    proto::KeyClaimNotice& notice = *answer.add_claims();
    notice.set_claim(claim.id());
    notice.set_object(to_number(object.id));
    notice.set_key(claim.key());
  }
}

}  // namespace

proto::ObjectListAnswer list_objects(const Authority& authority, ShardId requester,
                                     const proto::ObjectListQuery& query) {
  const ShardMetadata& metadata = authority.get_metadata();
  const TransitIndex transit = index_transit(authority, requester);
  // `requester` may be asked at the same time, and only one of two copies with equal epochs may go.
  const bool loses_ties =
      metadata.transfers.needs_reconciliation && ShardId{metadata.definition->shard()} > requester;
  proto::ObjectListAnswer answer;
  answer.set_request_number(query.request_number());
  const auto add_object = [&](const Object& object, bool is_item, bool can_replace) {
    if (requester == directory_shard) add_keys(object, transit, answer);
    if (!can_replace) return;
    if (is_item) {
      // This shard's own reconciliation may still discard the item with its root.
      if (metadata.transfers.needs_reconciliation) return;
      proto::ItemTick& item = *answer.add_items();
      item.set_item(to_number(object.id));
      item.set_tick(to_number(object.tick));
    } else if (metadata.transfers.tombstones.find(object.id) != nullptr) {
      proto::Fence& root = *answer.add_roots();
      root.set_object(to_number(object.id));
      root.set_epoch(to_number(object.epoch) - (loses_ties ? 1 : 0));
    }
  };
  const ObjectStore& store = authority.get_store();
  for (const ObjectId id : collect_page_ids(store, transit, ObjectId{query.after_object()})) {
    if (const Object* object = store.find(id))
      add_object(*object, !object->is_root(), /*can_replace=*/true);
    for (auto [entry, end] = transit.copies.equal_range(id); entry != end; ++entry) {
      add_object(from_proto(*entry->second.object), entry->second.is_item,
                 entry->second.can_replace);
    }
    answer.set_last_object(to_number(id));
    if (answer.keys_size() + answer.claims_size() >= max_page_key_count) break;
  }
  return answer;
}

}  // namespace nimbara::shard
