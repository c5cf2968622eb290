#include "log/districts/location_cache.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_generation_size = 65'536;

}  // namespace

void LocationCache::record_location(ObjectId id, ShardId shard, Epoch epoch) {
  if (recent_locations_.size() == max_generation_size)
    older_locations_ = std::exchange(recent_locations_, {});
  recent_locations_[id] = {shard, epoch};
}

ObjectLocation LocationCache::locate_object(ObjectId id) {
  const ObjectLocation location = authority_.locate_object(id);
  if (!location.shard || authority_.get_store().contains(id)) return location;
  for (const auto* locations : {&recent_locations_, &older_locations_}) {
    const auto entry = locations->find(id);
    if (entry == locations->end()) continue;
    const auto& [shard, epoch] = entry->second;
    const bool is_usable = epoch > location.epoch && shard && links_.check_responsiveness(*shard);
    return is_usable ? entry->second : location;
  }
  return location;
}

}  // namespace nimbara::shard
