#include "coordinator/layout.h"

#include <algorithm>

namespace nimbara::coordinator {
namespace {

// Returns the part of `parent` in `region`, with a share of its cost in proportion to the weight.
Leaf make_child(const Leaf& parent, const Region& region, std::span<Sample> samples) {
  Leaf child{.session = parent.session, .region = region, .samples = samples};
  for (const Sample& sample : samples) {
    child.weight += sample.weight;
    child.player_count += sample.is_player ? 1 : 0;
  }
  if (parent.dominant_group_pose) {
    if (region.contains(*parent.dominant_group_pose)) {
      child.dominant_group_pose = parent.dominant_group_pose;
      child.utilization = parent.utilization;
    }
  } else if (parent.weight > 0) {
    child.utilization =
        parent.utilization * static_cast<double>(child.weight) / static_cast<double>(parent.weight);
  }
  return child;
}

}  // namespace

void Layout::add_leaf(const Leaf& leaf) {
  leaves_.push_back(leaf);
  add_load(leaf);
  has_changed_ = has_changed_ || leaf.id == PartitionId{};
}

void Layout::move_leaf(std::size_t index, SessionId session) {
  Leaf leaf = leaves_[index];
  if (leaf.session == session) return;
  leaf.id = {};
  leaf.session = session;
  replace_leaf(index, leaf);
}

std::size_t Layout::split_leaf(std::size_t index, Cut cut, Side kept_side) {
  const Leaf parent = leaves_[index];
  const std::span<Sample> samples = parent.samples;
  const auto upper_begin = std::partition(
      samples.begin(), samples.end(),
      [&](const Sample& sample) { return get_coordinate(sample, cut.axis) < cut.coordinate; });
  const auto [lower_region, upper_region] = split_region(parent.region, cut);
  Leaf kept = make_child(parent, lower_region, {samples.begin(), upper_begin});
  Leaf added = make_child(parent, upper_region, {upper_begin, samples.end()});
  if (kept_side == Side::upper) std::swap(kept, added);
  kept.id = parent.id;
  replace_leaf(index, kept);
  add_leaf(added);
  return leaves_.size() - 1;
}

void Layout::merge_leaves(std::size_t kept_index, std::size_t removed_index) {
  const Leaf& removed = leaves_[removed_index];
  Leaf merged = leaves_[kept_index];
  merged.region = get_bounding_region(merged.region, removed.region);
  merged.samples = {};
  merged.weight += removed.weight;
  merged.player_count += removed.player_count;
  merged.utilization += removed.utilization;
  replace_leaf(kept_index, merged);
  subtract_load(removed);
  leaves_.erase(leaves_.begin() + static_cast<std::ptrdiff_t>(removed_index));
}

std::vector<std::size_t> Layout::collect_leaf_indexes(SessionId session) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < leaves_.size(); ++index) {
    if (leaves_[index].session == session) indexes.push_back(index);
  }
  return indexes;
}

std::vector<Region> Layout::collect_regions() const {
  std::vector<Region> regions;
  regions.reserve(leaves_.size());
  for (const Leaf& leaf : leaves_) regions.push_back(leaf.region);
  return regions;
}

Interval Layout::get_extent(const Leaf& leaf, Axis axis) const {
  const Interval area = get_interval(leaf.region.area, axis);
  const Interval city = get_interval(city_bounds_, axis);
  const Interval extent{std::max(area.min, city.min), std::min(area.max, city.max)};
  return extent.get_length() > 0 ? extent : area;
}

proto::PartitionMap Layout::make_map(const proto::PartitionMap& current_map) const {
  proto::PartitionMap map;
  std::uint32_t last_id = current_map.last_partition_id();
  for (const Leaf& leaf : leaves_) {
    proto::PartitionMap::Partition& partition = *map.add_partitions();
    partition.set_id(leaf.id == PartitionId{} ? ++last_id : to_number(leaf.id));
    partition.set_session(to_number(leaf.session));
    set_region(leaf.region, partition);
  }
  map.set_version(current_map.version() + 1);
  map.set_last_partition_id(last_id);
  return map;
}

void Layout::add_load(const Leaf& leaf) {
  const auto node = nodes_.find(leaf.session);
  if (node == nodes_.end()) return;
  ++node->second.leaf_count;
  node->second.weight += leaf.weight;
  node->second.player_count += leaf.player_count;
  node->second.utilization += leaf.utilization;
}

void Layout::subtract_load(const Leaf& leaf) {
  const auto node = nodes_.find(leaf.session);
  if (node == nodes_.end()) return;
  --node->second.leaf_count;
  node->second.weight -= leaf.weight;
  node->second.player_count -= leaf.player_count;
  node->second.utilization -= leaf.utilization;
}

void Layout::replace_leaf(std::size_t index, const Leaf& leaf) {
  subtract_load(leaves_[index]);
  add_load(leaf);
  leaves_[index] = leaf;
  leaves_[index].is_settled = false;
  has_changed_ = true;
}

}  // namespace nimbara::coordinator
