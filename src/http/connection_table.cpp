#include "http/connection_table.h"

#include <map>

namespace nimbara {

bool ConnectionTable::try_add_connection(const std::string& address,
                                         const std::shared_ptr<HttpConnection>& connection) {
  std::erase_if(entries_, [](const Entry& entry) { return entry.connection.expired(); });
  if (entries_.size() >= max_count_ && !try_evict_connection(address)) return false;
  entries_.push_back({address, connection});
  return true;
}

bool ConnectionTable::try_evict_connection(const std::string& new_address) {
  std::map<std::string, std::size_t> counts{{new_address, 1}};
  for (const Entry& entry : entries_) ++counts[entry.address];
  std::shared_ptr<HttpConnection> evicted;
  std::size_t highest_count = counts[new_address];
  for (const Entry& entry : entries_) {
    auto connection = entry.connection.lock();
    if (counts[entry.address] <= highest_count || !connection || connection->is_serving()) continue;
    highest_count = counts[entry.address];
    evicted = std::move(connection);
  }
  if (!evicted) return false;
  evicted->close_connection();
  std::erase_if(entries_, [&](const Entry& entry) { return entry.connection.lock() == evicted; });
  return true;
}

}  // namespace nimbara
