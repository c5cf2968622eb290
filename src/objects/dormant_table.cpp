#include "objects/dormant_table.h"

#include <algorithm>

namespace nimbara {
namespace {

constexpr ObjectIndex held_object_flag = ObjectIndex{1} << 31U;
static_assert((absent_object_index & held_object_flag) != 0);

}  // namespace

void PackedGroupList::set_group(ObjectIndex index, std::shared_ptr<const std::string> group) {
  const std::size_t page_index = index / page_group_count;
  while (pages_.size() <= page_index) pages_.push_back(std::make_shared<const Page>());
  if (private_page_ != pages_[page_index]) {
    pages_[page_index] = private_page_ = std::make_shared<Page>(*pages_[page_index]);
  }
  (*private_page_)[index % page_group_count] = std::move(group);
}

std::vector<std::string_view> PackedGroupList::collect_groups() const {
  std::vector<std::string_view> groups;
  for (const auto& page : pages_) {
    for (const auto& group : *page) {
      if (group) groups.emplace_back(*group);
    }
  }
  return groups;
}

bool DormantTable::has_root(ObjectId id) const {
  return (group_indexes_.find(id) & held_object_flag) == 0 || records_.contains(id);
}

DormantTable::CacheKey DormantTable::get_cache_key(ObjectId id) const {
  if (!is_in_group(id)) return {absent_object_index, id};
  return {group_indexes_.find(id) & ~held_object_flag, ObjectId{}};
}

const Object* DormantTable::find(ObjectId id) const {
  if (!contains(id)) return nullptr;
  return &*std::ranges::lower_bound(get_unpacked_group(id).objects, id, {}, &Object::id);
}

Object* DormantTable::find_writable(ObjectId id) {
  if (!contains(id)) return nullptr;
  get_unpacked_group(id).is_writable = true;
  return const_cast<Object*>(find(id));
}

std::span<const ObjectId> DormantTable::get_held_ids(ObjectId holder) const {
  if (!is_in_group(holder)) return {};
  const auto& held_ids = get_unpacked_group(holder).held_ids;
  const auto entry = held_ids.find(holder);
  return entry == held_ids.end() ? std::span<const ObjectId>{} : entry->second;
}

void DormantTable::insert_group(std::shared_ptr<const std::string> packed_group,
                                std::span<const SummaryEntry> summary) {
  if (unused_indexes_.empty()) unused_indexes_.push_back(next_index_++);
  const ObjectIndex index = unused_indexes_.back();
  unused_indexes_.pop_back();
  for (const SummaryEntry& entry : summary) {
    group_indexes_.insert(entry.id, entry.is_root ? index : index | held_object_flag);
  }
  object_count_ += summary.size();
  byte_count_ += packed_group->size();
  groups_.set_group(index, std::move(packed_group));
}

std::vector<Object> DormantTable::extract_group(ObjectId id) {
  const CacheKey key = get_cache_key(id);
  const ObjectIndex index = key.first;
  std::vector<Object> objects =
      extracted_groups_.emplace_back(std::move(get_unpacked_group(id))).objects;
  cache_.erase(key);
  if (index == absent_object_index) {
    records_.erase_record(id);
    return objects;
  }
  for (Object& object : objects) {
    group_indexes_.erase(object.id);
    // An object that outlives the cache must not keep the memory of its whole group.
    object.data = std::make_shared<const proto::ObjectData>(*object.data);
  }
  object_count_ -= objects.size();
  byte_count_ -= groups_.get_group(index).size();
  groups_.set_group(index, nullptr);
  unused_indexes_.push_back(index);
  return objects;
}

std::vector<ObjectId> DormantTable::collect_writable_ids() const {
  std::vector<ObjectId> ids;
  for (const auto& [index, group] : cache_) {
    if (group.is_writable) ids.push_back(group.objects.front().id);
  }
  return ids;
}

void DormantTable::clear_cache() {
  cache_.clear();
  extracted_groups_.clear();
}

DormantTable::UnpackedGroup& DormantTable::get_unpacked_group(ObjectId id) const {
  const auto [entry, is_new] = cache_.try_emplace(get_cache_key(id));
  UnpackedGroup& group = entry->second;
  if (!is_new) return group;
  const ObjectIndex index = entry->first.first;
  group.objects = index == absent_object_index ? std::vector{records_.get_record(id)}
                                               : unpack_group(groups_.get_group(index));
  for (const Object& object : group.objects) {
    if (!object.is_root()) group.held_ids[object.holder].push_back(object.id);
  }
  return group;
}

}  // namespace nimbara
