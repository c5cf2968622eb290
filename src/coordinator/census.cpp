#include "coordinator/census.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/partition_map.h"

namespace nimbara::coordinator {
namespace {

// Above the margin by which a node lets a group leave its area before the handoff.
constexpr std::int64_t pending_handoff_margin = 32 * quanta_per_meter;

}  // namespace

void Census::restart(const proto::PartitionMap& map, const Rectangle& district_area) {
  district_area_ = district_area;
  areas_.resize(std::max(map.partitions_size(), 1));
  for (AreaCensus& census : areas_) {
    census.samples.clear();
    census = {.area = whole_area, .samples = std::move(census.samples)};
  }
  area_indexes_.clear();
  for (int index = 0; index < map.partitions_size(); ++index) {
    areas_[index].area = from_proto(map.partitions(index).area());
    area_indexes_[PartitionId{map.partitions(index).id()}] = index;
  }
  anchor_positions_.clear();
  unmapped_sessions_.clear();
  next_element_index_ = 0;
  is_complete_ = false;
}

void Census::advance(const ObjectStore& store, std::size_t element_count) {
  const std::size_t end = std::min(store.get_element_count(), next_element_index_ + element_count);
  for (std::size_t index = next_element_index_; index < end; ++index) {
    const Object& object = store.get_element(static_cast<ObjectIndex>(index));
    if (object.id != ObjectId{} && object.session != SessionId{}) add_root(store, object);
  }
  next_element_index_ = end;
  is_complete_ = end == store.get_element_count();
}

void Census::add_root(const ObjectStore& store, const Object& root) {
  const auto entry = area_indexes_.find(root.partition);
  AreaCensus* owner = entry == area_indexes_.end() ? nullptr : &areas_[entry->second];
  if (owner == nullptr) unmapped_sessions_.insert(root.session);
  // A root outside the district is about to be sealed, so no cut should make room for it.
  if (!root.has_pose || !district_area_.contains(root.pose.position, pending_handoff_margin))
    return;

  Vector3 position = root.pose.position;
  // Reading the links costs a cache miss, so an NPC inside its owner's area counts where it is.
  const bool is_outside = owner != nullptr && !owner->area.contains(position);
  if (is_outside || (root.layers & proto::LAYER_COARSE) != 0) {
    position = get_anchor_position(store, root);
  }
  AreaCensus& census =
      owner != nullptr && owner->area.contains(position) ? *owner : find_area(position);
  if (owner == nullptr || !owner->area.contains(position, pending_handoff_margin)) {
    ++census.pending_handoff_count;
    if (owner != nullptr) ++owner->pending_handoff_count;
  }

  const bool is_player = is_online_player(root);
  std::uint8_t weight = root.pose.velocity == Vector3{} ? idle_weight : moving_weight;
  if (is_player) weight = player_weight;
  census.samples.push_back({position.x, position.y, weight, is_player});
  census.weight += weight;
  census.player_count += is_player ? 1 : 0;
}

Vector3 Census::get_anchor_position(const ObjectStore& store, const Object& root) {
  if (root.data->links().empty()) return root.pose.position;
  if (!anchor_positions_.contains(root.id)) {
    const Vector3 position = store.get_anchor(root).pose.position;
    for (const ObjectId member : store.collect_group(root)) anchor_positions_[member] = position;
  }
  return anchor_positions_[root.id];
}

AreaCensus& Census::find_area(Vector3 position) {
  const auto census = std::ranges::find_if(
      areas_, [&](const AreaCensus& candidate) { return candidate.area.contains(position); });
  // Only the maximum coordinate is outside every area.
  return census == areas_.end() ? areas_.back() : *census;
}

}  // namespace nimbara::coordinator
