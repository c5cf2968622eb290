#include "coordinator/load_sampler.h"

#include <algorithm>
#include <ranges>

#include "objects/data_prefetch.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::coordinator {
namespace {

// Above the margin by which a node lets a group leave its area before the handoff.
constexpr std::int64_t pending_handoff_margin = 32 * quanta_per_meter;
constexpr std::size_t prefetch_count = 256;
constexpr std::size_t min_sample_count = 4'096;
constexpr std::size_t min_sample_count_per_node = 256;  // For a standard error of 6%.

}  // namespace

void LoadSampler::restart(const proto::PartitionMap& map, const Rectangle& district_area) {
  district_area_ = district_area;
  areas_.resize(std::max(map.partitions_size(), 1));
  for (AreaLoad& area_load : areas_) {
    area_load.samples.clear();
    area_load = {.region = {whole_area}, .samples = std::move(area_load.samples)};
  }
  area_indexes_.clear();
  for (int index = 0; index < map.partitions_size(); ++index) {
    areas_[index].region = get_region(map.partitions(index));
    area_indexes_[PartitionId{map.partitions(index).id()}] = index;
  }
  anchor_positions_.clear();
  next_sample_index_ = 0;
  has_started_ = false;
  is_complete_ = false;
}

void LoadSampler::advance(const Authority& authority, std::size_t object_count, bool is_exact) {
  const ObjectStore& store = authority.get_store();
  if (!std::exchange(has_started_, true)) {
    const HashSet<ObjectId>& players = authority.get_live_objects().get_online_players();
    unread_players_.assign(players.begin(), players.end());
    sample_ = ElementSample(
        store.get_element_count(),
        std::max({min_sample_count,
                  min_sample_count_per_node * authority.get_metadata().sessions.size(),
                  is_exact ? store.get_element_count() : 0}));
  }
  while (object_count > 0 && !unread_players_.empty()) {
    const auto ids = std::span(unread_players_)
                         .last(std::min({object_count, unread_players_.size(), prefetch_count}));
    for (const ObjectIndex index : store.prefetch_objects(ids)) {
      if (index != absent_object_index) prefetch_data(store.get_stale_element(index));
    }
    for (const ObjectId id : std::views::reverse(ids)) {
      const Object* player = store.find(id);
      if (player != nullptr && is_online_player(*player)) add_root(store, *player, player_weight);
    }
    object_count -= ids.size();
    unread_players_.resize(unread_players_.size() - ids.size());
  }
  const std::size_t begin = next_sample_index_;
  next_sample_index_ += std::min(object_count, sample_.get_sample_count() - begin);
  sample_.visit_objects(store, begin, next_sample_index_, [&](const Object& object) {
    if (is_online_player(object)) return;
    const bool is_idle = object.pose.velocity == Vector3{};
    add_root(store, object, sample_.get_stride() * (is_idle ? idle_weight : moving_weight));
  });
  is_complete_ = next_sample_index_ == sample_.get_sample_count();
}

void LoadSampler::add_root(const ObjectStore& store, const Object& root, std::size_t weight) {
  if (root.session == SessionId{}) return;
  const auto entry = area_indexes_.find(root.partition);
  AreaLoad* owner = entry == area_indexes_.end() ? nullptr : &areas_[entry->second];
  // A root outside the district is about to be sealed, so no cut should make room for it.
  if (!root.has_pose || !district_area_.contains(root.pose.position, pending_handoff_margin))
    return;

  Pose pose = root.pose;  // The members of a group are in one instance.
  // Reading the links costs a cache miss, so an NPC inside its owner's area counts where it is.
  const bool is_outside = owner != nullptr && !owner->region.contains(pose);
  if (is_outside || (root.layers & proto::LAYER_COARSE) != 0) {
    pose.position = get_anchor_position(store, root);
  }
  AreaLoad& area_load = owner != nullptr && owner->region.contains(pose) ? *owner : find_area(pose);
  if (owner == nullptr || !owner->region.contains(pose, pending_handoff_margin)) {
    ++area_load.pending_handoff_count;
    if (owner != nullptr) ++owner->pending_handoff_count;
  }

  const bool is_player = is_online_player(root);
  area_load.samples.push_back({pose.position.x, pose.position.y, pose.instance,
                               static_cast<std::uint16_t>(weight), is_player});
  area_load.weight += area_load.samples.back().weight;
  area_load.player_count += is_player ? 1 : 0;
}

Vector3 LoadSampler::get_anchor_position(const ObjectStore& store, const Object& root) {
  if (root.data->links().empty()) return root.pose.position;
  if (!anchor_positions_.contains(root.id)) {
    const Vector3 position = store.get_anchor(root).pose.position;
    for (const ObjectId member : store.collect_group(root)) anchor_positions_[member] = position;
  }
  return anchor_positions_[root.id];
}

AreaLoad& LoadSampler::find_area(const Pose& pose) {
  const auto area_load = std::ranges::find_if(
      areas_, [&](const AreaLoad& candidate) { return candidate.region.contains(pose); });
  // Only the maximum coordinate is outside every area.
  return area_load == areas_.end() ? areas_.back() : *area_load;
}

bool has_unmapped_roots(const Authority& authority, SessionId session) {
  const LiveObjectIndex& live_objects = authority.get_live_objects();
  std::size_t mapped_root_count = 0;
  for (const auto& partition : authority.get_metadata().map.partitions()) {
    if (SessionId{partition.session()} != session) continue;
    mapped_root_count += live_objects.get_totals(PartitionId{partition.id()}).root_count;
  }
  return live_objects.get_totals(session).root_count > mapped_root_count;
}

}  // namespace nimbara::coordinator
