#include "gateway/view/subscriptions.h"

namespace nimbara::gateway {
namespace {

// The cells are chosen again after the character has moved this far.
constexpr double recenter_distance = 8 * quanta_per_meter;
// Beyond the exit radius: a cell is added within the first margin and kept within the second.
constexpr double add_margin = 16 * quanta_per_meter;
constexpr double keep_margin = 40 * quanta_per_meter;
// Only an earlier, larger world can have left objects outside the bounds. Fine cells there are
// subscribed within this radius, so that a wide view costs no more cells than the world has.
constexpr std::int64_t out_of_bounds_radius = 512 * quanta_per_meter;

// Calls `visit` with each cell of side 2^shift that intersects the circle.
template <typename Visitor>
void visit_cells(InstanceId instance, Vector3 center, double radius, int shift, Visitor visit) {
  const auto to_cell = [shift](double coordinate) {
    return static_cast<std::int32_t>(static_cast<std::int64_t>(std::floor(coordinate)) >> shift);
  };
  const auto side = static_cast<double>(std::int64_t{1} << shift);
  const std::int32_t last_y = to_cell(center.y + radius);
  for (std::int32_t y = to_cell(center.y - radius); y <= last_y; ++y) {
    const double gap = center.y - std::clamp<double>(center.y, y * side, (y + 1) * side);
    const double half_chord = std::sqrt(std::max(0.0, radius * radius - gap * gap));
    const std::int32_t last_x = to_cell(center.x + half_chord);
    for (std::int32_t x = to_cell(center.x - half_chord); x <= last_x; ++x) {
      visit(Cell{instance, x, y});
    }
  }
}

bool is_cell_within(const Topic& cell, Vector3 center, double radius) {
  const Rectangle area = get_cell_area(cell);
  return get_distance(center, {std::clamp(center.x, area.min_x, area.max_x),
                               std::clamp(center.y, area.min_y, area.max_y), center.z}) <= radius;
}

void sort_and_deduplicate(auto& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

bool TopicSet::replace_topics(std::vector<Topic> topics, std::optional<ShardId> likely_shard) {
  sort_and_deduplicate(topics);
  if (topics == topics_) return false;
  std::vector<Topic> added_topics;
  std::vector<Topic> removed_topics;
  std::ranges::set_difference(topics, topics_, std::back_inserter(added_topics));
  std::ranges::set_difference(topics_, topics, std::back_inserter(removed_topics));
  for (const Topic& topic : added_topics) proxy_.add_topic(topic, likely_shard);
  for (const Topic& topic : removed_topics) proxy_.remove_topic(topic);
  topics_ = std::move(topics);
  return true;
}

bool TopicSet::has_topic(const Topic& topic) const {
  return std::ranges::binary_search(topics_, topic);
}

bool TopicSet::is_ready() const {
  return std::ranges::all_of(topics_,
                             [&](const Topic& topic) { return proxy_.is_topic_ready(topic); });
}

void ViewSubscription::follow_character(const Object& character, ShardId shard,
                                        std::span<const ObjectId> group) {
  bool are_shards_outdated = std::exchange(character_shard_, shard) != shard;
  const bool has_moved =
      !center_ || center_->instance != character.pose.instance ||
      get_distance(center_->position, character.pose.position) > recenter_distance;
  if (std::exchange(definition_version_, policy_.definition_version) !=
          policy_.definition_version ||
      has_moved) {
    center_ = character.pose;
    replace_cells(character.pose);
    are_shards_outdated = true;
    are_cells_answered_ = false;
  }
  if (are_shards_outdated) collect_shards();
  if (!group.empty() || !group_topics_.get_topics().empty()) follow_group(group);
}

bool ViewSubscription::may_show_region(ShardId shard, const Region& region) const {
  const double radius = std::ldexp(policy_.far.exit_radius, view_unit_shift) + add_margin;
  return !center_ || (region.contains(*center_, static_cast<std::int64_t>(radius)) &&
                      std::ranges::binary_search(shards_, shard));
}

std::vector<ShardId> ViewSubscription::list_awaited_shards(const Pose& viewer) {
  std::vector<ShardId> shards;
  if (std::exchange(are_cells_answered_, true)) return shards;
  for (const Topic& cell : cells_.get_topics()) {
    const ViewPolicy::Tier& tier = cell.layer == proto::LAYER_FINE ? policy_.mid : policy_.far;
    for (const ShardId shard : world_.get_topics().get_route(cell).awaited_shards) {
      are_cells_answered_ = false;
      if (is_cell_within(cell, viewer.position, std::ldexp(tier.entry_radius, view_unit_shift)))
        shards.push_back(shard);
    }
  }
  return shards;
}

bool ViewSubscription::has_unconfirmed_objects(const Object& viewer) const {
  if (are_cells_answered_) return false;
  TileProxy& proxy = world_.get_tiles();
  const Vector3 center = to_view_units(viewer.pose.position);
  std::vector<Tile*> tiles;
  proxy.collect_tiles(/*is_coarse=*/false, viewer.pose.instance, center,
                      static_cast<float>(policy_.mid.entry_radius), tiles);
  proxy.collect_tiles(/*is_coarse=*/true, viewer.pose.instance, center,
                      static_cast<float>(policy_.far.entry_radius), tiles);
  const Tile* own_tile = proxy.find_location(viewer.id).tile;
  return std::ranges::any_of(tiles, [&](const Tile* tile) {
    const auto& [cell, is_coarse] = tile->key;
    const int shift = (is_coarse ? coarse_cell_shift : fine_cell_shift) - tile_shift;
    return (tile != own_tile || tile->object_count > 1) &&
           world_.get_topics().is_topic_unconfirmed(
               {is_coarse ? proto::LAYER_COARSE : proto::LAYER_FINE,
                Cell{cell.instance, cell.x >> shift, cell.y >> shift}});
  });
}

void ViewSubscription::collect_shards() {
  shards_ = {character_shard_};
  for (const Topic& cell : cells_.get_topics()) {
    std::ranges::copy(world_.get_topics().get_route(cell).shards, std::back_inserter(shards_));
  }
  sort_and_deduplicate(shards_);
}

// A holder topic follows a member anywhere, also through a teleport. Its fine cell delivers its
// movement as rows.
void ViewSubscription::follow_group(std::span<const ObjectId> group) {
  std::vector<Topic> topics;
  for (const ObjectId id : group) {
    if (const Object* member = world_.get_store().find(id)) {
      const Topic cell{proto::LAYER_FINE, get_cell(member->pose, fine_cell_shift)};
      if (!cells_.has_topic(cell)) topics.push_back(cell);
    }
    topics.push_back({.holder = id});
  }
  replace_within_limit(group_topics_, std::move(topics), /*is_new_view=*/false);
}

void ViewSubscription::replace_cells(const Pose& center) {
  std::vector<Topic> topics;
  const auto add_layer = [&](proto::Layer layer, int shift, const ViewPolicy::Tier& tier) {
    const double radius = std::ldexp(tier.exit_radius, view_unit_shift);
    visit_cells(center.instance, center.position, radius + add_margin, shift,
                [&](const Cell& cell) {
                  topics.push_back({layer, cell});
                });
    visit_cells(center.instance, center.position, radius + keep_margin, shift,
                [&](const Cell& cell) {
                  if (cells_.has_topic({layer, cell})) topics.push_back({layer, cell});
                });
  };
  add_layer(proto::LAYER_FINE, fine_cell_shift, policy_.mid);
  std::erase_if(topics, [&](const Topic& topic) {
    const Rectangle area = get_cell_area(topic);
    const Rectangle& bounds = policy_.bounds;
    const bool is_in_bounds = area.min_x <= bounds.max_x && bounds.min_x < area.max_x &&
                              area.min_y <= bounds.max_y && bounds.min_y < area.max_y;
    return !is_in_bounds && !area.contains(center.position, out_of_bounds_radius);
  });
  add_layer(proto::LAYER_COARSE, coarse_cell_shift, policy_.far);
  const bool is_new_view =
      !cells_.has_topic({proto::LAYER_FINE, get_cell(center, fine_cell_shift)});
  replace_within_limit(cells_, std::move(topics), is_new_view);
}

void ViewSubscription::replace_within_limit(TopicSet& set, std::vector<Topic> topics,
                                            bool is_new_view) {
  const std::size_t previous_count = world_.get_topics().count_topics();
  std::vector<Topic> previous_topics = set.get_topics();
  if (!set.replace_topics(std::move(topics), character_shard_)) return;
  // New views stop first, so that those which only move still have room.
  const std::size_t limit = is_new_view ? topic_limit_ : topic_limit_ + topic_limit_ / 8;
  if (world_.get_topics().count_topics() <= std::max(limit, previous_count)) return;
  set.replace_topics(std::move(previous_topics), character_shard_);
  is_refused_ = true;
}

}  // namespace nimbara::gateway
