#include "gateway/connection/load_report.h"

namespace nimbara::gateway {

void LoadReport::add_session(Location location, std::size_t visible_object_count) {
  proto::GatewayReport::Load& load = loads_[location.district];
  load.set_shard(to_number(location.district));
  load.set_session_count(load.session_count() + 1);
  load.set_visible_object_count(load.visible_object_count() + visible_object_count);
  ++tile_session_counts_[location.district][location.tile];
}

void LoadReport::add_report(const LoadReport& other) {
  for (const auto& [district, other_load] : other.loads_) {
    proto::GatewayReport::Load& load = loads_[district];
    load.set_shard(other_load.shard());
    load.set_session_count(load.session_count() + other_load.session_count());
    load.set_visible_object_count(load.visible_object_count() + other_load.visible_object_count());
    for (const auto& [tile, count] : other.tile_session_counts_.at(district))
      tile_session_counts_[district][tile] += count;
  }
}

void LoadReport::write_loads(proto::GatewayReport& report) const {
  for (const auto& [district, session_counts] : tile_session_counts_) {
    proto::GatewayReport::Load& load = *report.add_loads() = loads_.at(district);
    for (const auto& [tile, count] : session_counts) {
      load.add_tiles(tile);
      load.add_tile_session_counts(count);
    }
  }
}

}  // namespace nimbara::gateway
