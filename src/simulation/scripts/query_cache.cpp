#include "simulation/scripts/query_cache.h"

namespace nimbara::simulation {

void QueryCache::start_run() {
  for (auto& [key, entry] : entries_) entry.is_used = false;
}

const proto::IndexPage* QueryCache::use_page(const Key& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return nullptr;
  entry->second.is_used = true;
  return &entry->second.page;
}

bool QueryCache::erase_unused_pages() {
  return std::erase_if(entries_, [](const auto& entry) { return !entry.second.is_used; }) > 0;
}

}  // namespace nimbara::simulation
