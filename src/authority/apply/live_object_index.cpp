#include "authority/apply/live_object_index.h"

#include "authority/apply/authority.h"
#include "objects/data_prefetch.h"

namespace nimbara {

LiveObjectIndex::LiveObjectIndex(const ObjectStore& store) {
  for (const Object& object : store.get_elements()) {
    if (object.id != ObjectId{}) count_object(store, object);
  }
}

void LiveObjectIndex::count_changes(const ObjectStore& store, const ApplyResult& result) {
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.is_movement_only) recount_object(store, change.id);
  }
  visit_prefetched(store, result.granted_roots, PrefetchDepth::data,
                   [&](ObjectId id) { recount_object(store, id); });
}

LiveObjectIndex::SessionTotals LiveObjectIndex::get_totals(SessionId session) const {
  const auto entry = sessions_.find(session);
  return entry == sessions_.end() ? SessionTotals{} : entry->second;
}

LiveObjectIndex::PartitionTotals LiveObjectIndex::get_totals(PartitionId partition) const {
  const auto entry = partitions_.find(partition);
  return entry == partitions_.end() ? PartitionTotals{} : entry->second;
}

void LiveObjectIndex::count_object(const ObjectStore& store, const Object& object) {
  const Entry entry{store.get_root(object).session, object.partition,
                    static_cast<std::uint32_t>(estimate_byte_count(*object.data)), object.is_root(),
                    object.is_root() && is_online_player(object)};
  if (unused_indexes_.empty()) {
    unused_indexes_.push_back(static_cast<ObjectIndex>(entries_.size()));
    entries_.emplace_back();
  }
  indexes_.insert(object.id, unused_indexes_.back());
  entries_[unused_indexes_.back()] = entry;
  unused_indexes_.pop_back();

  byte_count_ += entry.byte_count;
  SessionTotals& session = sessions_[entry.session];
  ++session.object_count;
  if (!entry.is_root) return;
  ++session.root_count;
  PartitionTotals& partition = partitions_[entry.partition];
  ++partition.root_count;
  if (!entry.is_player) return;
  ++partition.player_count;
  online_players_.insert(object.id);
}

void LiveObjectIndex::discount_object(ObjectId id) {
  const Entry entry = entries_[unused_indexes_.emplace_back(indexes_.find(id))];
  indexes_.erase(id);
  byte_count_ -= entry.byte_count;
  if (entry.is_player) {
    --partitions_[entry.partition].player_count;
    online_players_.erase(id);
  }
  if (entry.is_root) {
    --sessions_[entry.session].root_count;
    if (--partitions_[entry.partition].root_count == 0) partitions_.erase(entry.partition);
  }
  if (--sessions_[entry.session].object_count == 0) sessions_.erase(entry.session);
}

void LiveObjectIndex::recount_object(const ObjectStore& store, ObjectId id) {
  const auto replace_entry = [&](ObjectId member) {
    if (find_counted_session(member)) discount_object(member);
    if (store.get_dormant_table().contains(member)) return;
    if (const Object* object = store.find(member)) count_object(store, *object);
  };
  const std::optional<SessionId> previous_session = find_counted_session(id);
  replace_entry(id);
  if (find_counted_session(id) == previous_session) return;
  for (const ObjectId content : store.collect_contents(id)) replace_entry(content);
}

std::optional<SessionId> LiveObjectIndex::find_counted_session(ObjectId id) const {
  const ObjectIndex index = indexes_.find(id);
  if (index == absent_object_index) return std::nullopt;
  return entries_[index].session;
}

}  // namespace nimbara
