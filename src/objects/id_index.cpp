#include "objects/id_index.h"

namespace nimbara {

void IdIndex::insert(ObjectId id, ObjectIndex index) {
  PageEntry& entry = page_table_[to_number(id) / page_id_count];
  if (entry.id_count++ == 0) {
    if (unused_page_indexes_.empty()) {
      unused_page_indexes_.push_back(static_cast<std::uint32_t>(pages_.size()));
      pages_.emplace_back().fill(absent_object_index);
    }
    entry.page_index = unused_page_indexes_.back();
    unused_page_indexes_.pop_back();
  }
  pages_[entry.page_index][to_number(id) % page_id_count] = index;
}

void IdIndex::erase(ObjectId id) {
  const auto entry = page_table_.find(to_number(id) / page_id_count);
  pages_[entry->second.page_index][to_number(id) % page_id_count] = absent_object_index;
  if (--entry->second.id_count > 0) return;
  unused_page_indexes_.push_back(entry->second.page_index);
  page_table_.erase(entry);
}

std::vector<ObjectId> IdIndex::collect_ids() const {
  std::vector<ObjectId> ids;
  for (const auto& [page_number, entry] : page_table_) {
    for (std::size_t offset = 0; offset < page_id_count; ++offset) {
      if (pages_[entry.page_index][offset] != absent_object_index)
        ids.push_back(ObjectId{page_number * page_id_count + offset});
    }
  }
  return ids;
}

}  // namespace nimbara
