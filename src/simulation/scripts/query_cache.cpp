#include "simulation/scripts/query_cache.h"

namespace nimbara::simulation {

void QueryCache::start_run() {
  for (auto& [key, entry] : entries_) entry.is_used = false;
  arrival_time_ = Instant::min();
}

const proto::IndexPage* QueryCache::use_page(const Key& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return nullptr;
  entry->second.is_used = true;
  arrival_time_ = std::max(arrival_time_, entry->second.arrival_time);
  return &entry->second.page;
}

bool QueryCache::erase_unused_pages() {
  return std::erase_if(entries_, [](const auto& entry) { return !entry.second.is_used; }) > 0;
}

}  // namespace nimbara::simulation
