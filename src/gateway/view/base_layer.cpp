#include "gateway/view/base_layer.h"

#include <boost/range/adaptor/reversed.hpp>

#include "core/prefetch.h"

namespace nimbara::gateway {
namespace {

// A tile with so many views is probably in the cache.
constexpr std::uint32_t min_cached_view_count = 16;

[[gnu::always_inline]] inline void prefetch_headers(const ViewedTile& viewed) {
  if (viewed.tile == nullptr) return;
  prefetch_range(std::span(viewed.tile, 1));
  prefetch_range(std::span(viewed.base.get(), 1));
}

bool is_near_tile(const FrameScope& scope, const TileKey& key) {
  return key.intersects_circle(
      scope.instance, scope.viewpoint,
      scope.policy.near_radius + scope.policy.near_margin + max_viewer_displacement);
}

bool is_tile_needed(const FrameScope& scope, const ViewedTile& viewed) {
  const Tile& tile = *viewed.tile;
  const bool is_empty = tile.states.empty() && viewed.base->states.empty();
  return !is_empty && scope.is_in_range(tile.key, tile_keep_margin);
}

// An object enters the view only with a row, so that row can't wait for the turn of its tier.
RowSelection choose_rows(const FrameScope& scope, const FramePlan& plan, const ViewedTile& viewed) {
  const TileKey& key = viewed.tile->key;
  const bool is_far = key.is_coarse && !key.intersects_circle(scope.instance, scope.center,
                                                              scope.policy.mid.entry_radius);
  const RowSelection rows = is_far ? plan.far_rows : plan.mid_rows;
  const ViewRange range{scope.viewpoint, scope.policy.get_tier(key.is_coarse).entry_radius};
  return rows == RowSelection::all || has_element_entered(*viewed.base, *viewed.tile,
                                                          scope.workspace.world.get_tiles(), range)
             ? RowSelection::all
             : rows;
}

bool has_withheld_member(const WithheldObjects& withheld, const TileSnapshot& snapshot) {
  return !withheld.is_empty() &&
         std::ranges::any_of(snapshot.get_members(), [&](const TileMember& member) {
           return withheld.contains(member.id);
         });
}

// Returns a copy of `snapshot` without the members for which `is_omitted(member, element)` holds.
template <typename Predicate>
SnapshotPointer omit_members(const TileSnapshot& snapshot, Predicate is_omitted) {
  const boost::intrusive_ptr list(new MemberList(*snapshot.member_list));
  boost::intrusive_ptr result(new TileSnapshot(list, snapshot.states));
  for (std::uint32_t element = 0; element < list->members.size(); ++element) {
    TileMember& member = list->members[element];
    if (member.id == ObjectId{} || !is_omitted(member, element)) continue;
    member = {};
    result->states[element] = {};
  }
  return result;
}

bool can_all_entries_enter(const FrameScope& scope, const TileUpdate& update) {
  return std::ranges::all_of(scope.workspace.encoder.get_entry_samples(update),
                             [&](ObjectIndex index) { return scope.can_enter_view(index); });
}

}  // namespace

BaseLayer::~BaseLayer() {
  for (const ViewedTile& viewed : tiles_) {
    if (viewed.tile != nullptr) TileProxy::release_tile(*viewed.tile);
  }
}

template <typename Visitor>
void BaseLayer::visit_object_ids(Visitor visit) const {
  std::ranges::for_each(loose_ids_, visit);
  for (const ViewedTile& viewed : tiles_) {
    if (viewed.tile != nullptr) {
      std::ranges::for_each(viewed.base->get_members(), visit, &TileMember::id);
    }
  }
}

// write_updates prefetches its states itself, since those of two views would displace each other.
void BaseLayer::prefetch_tiles(PrefetchStage stage, bool has_tile_updates) const {
  if (has_tile_updates) {
    if (stage == PrefetchStage::tables) prefetch_range(tiles_);
    if (stage != PrefetchStage::headers) return;
    for (const ViewedTile& viewed : tiles_) prefetch_headers(viewed);
    return;
  }
  for (const auto& [key, number, tile] : near_tiles_) {
    if (stage == PrefetchStage::tables) prefetch_range(std::span(&tiles_[number], 1));
    if (stage == PrefetchStage::headers) prefetch_headers(tiles_[number]);
    if (stage == PrefetchStage::contents && tile->view_count < min_cached_view_count)
      prefetch_range(tile->states);
  }
}

void BaseLayer::write_updates(const FrameScope& scope, const FramePlan& plan) {
  ViewWorkspace& workspace = scope.workspace;
  update_round_ = table_.get_round_number();
  add_tiles(scope);
  workspace.tile_numbers.clear();
  for (std::uint32_t number = 0; number < tiles_.size(); ++number) {
    const ViewedTile& viewed = tiles_[number];
    if (viewed.tile == nullptr || !is_tile_needed(scope, viewed)) continue;
    workspace.tile_numbers.push_back(number);
    prefetch_range(viewed.base->states);
    prefetch_range(viewed.tile->states);
    __builtin_prefetch(viewed.tile->member_list);
    __builtin_prefetch(viewed.tile->snapshot.get());
  }

  workspace.updates.assign(tiles_.size(), {});
  std::optional<HashSet<ObjectId>> known_ids;
  for (const std::uint32_t number : workspace.tile_numbers) {
    const ViewedTile& viewed = tiles_[number];
    if (has_withheld_member(scope.withheld, *viewed.base)) detach_frozen_objects(scope, number);
    workspace.updates[number] =
        workspace.encoder.plan_update(*viewed.tile, *viewed.base, choose_rows(scope, plan, viewed));
    if (known_ids || can_all_entries_enter(scope, workspace.updates[number])) continue;
    visit_object_ids([&ids = known_ids.emplace()](ObjectId id) { ids.insert(id); });
  }
  near_tiles_.clear();
  for (std::uint32_t number = 0; number < tiles_.size(); ++number) {
    if (tiles_[number].tile != nullptr) write_update(scope, number, known_ids);
  }
  settle_loose_objects(scope);
}

void BaseLayer::drop_distant_tiles(const FrameScope& scope) {
  const auto is_distant = [&](const Tile* tile) {
    return tile != nullptr && !scope.is_in_range(tile->key, tile_keep_margin);
  };
  near_tiles_.erase(std::ranges::remove_if(near_tiles_, is_distant, &NearTile::tile).begin(),
                    near_tiles_.end());
  scope.workspace.updates.assign(tiles_.size(), {});
  for (std::uint32_t number = 0; number < tiles_.size(); ++number) {
    if (is_distant(tiles_[number].tile)) write_update(scope, number, /*known_ids=*/std::nullopt);
  }
  std::erase_if(loose_ids_, [&](ObjectId id) {
    if (!is_distant(table_.find_location(id).tile)) return false;
    append_removal_section(id, scope.workspace.output);
    return true;
  });
}

void BaseLayer::add_new_near_tiles(const FrameScope& scope) {
  for (const auto& [key, period] : boost::adaptors::reverse(table_.get_new_tiles())) {
    if (scope.workspace.period - period >= scope.period_count) break;
    if (!is_near_tile(scope, key) || std::ranges::count(near_tiles_, key, &NearTile::key) > 0)
      continue;
    Tile* tile = table_.find_tile(key);
    if (tile == nullptr) continue;
    if (const auto number = open_tile(scope, *tile)) near_tiles_.push_back({key, *number, tile});
  }
}

std::optional<std::uint32_t> BaseLayer::open_tile(const FrameScope& scope, Tile& tile) {
  const auto near = std::ranges::find(near_tiles_, &tile, &NearTile::tile);
  if (near != near_tiles_.end()) return near->number;
  const auto viewed = std::ranges::find(tiles_, &tile, &ViewedTile::tile);
  if (viewed != tiles_.end()) return viewed - tiles_.begin();
  if (scope.is_in_range(tile.key)) add_tile(scope, tile);
  return has_tile(tile) ? std::optional(tile.base_layer_number) : std::nullopt;
}

std::size_t BaseLayer::count_objects() const {
  std::size_t object_count = 0;
  for (const ViewedTile& viewed : tiles_) {
    if (viewed.tile != nullptr) object_count += viewed.tile->object_count;
  }
  return object_count;
}

std::size_t BaseLayer::count_near_objects() const {
  std::size_t object_count = 0;
  for (const NearTile& near : near_tiles_) object_count += near.tile->object_count;
  return object_count;
}

bool BaseLayer::has_object(ObjectId id) const {
  bool is_found = false;
  visit_object_ids([&](ObjectId candidate) { is_found |= candidate == id; });
  return is_found;
}

void BaseLayer::add_loose_object(ObjectId id) {
  const auto position = std::ranges::lower_bound(loose_ids_, id);
  if (position == loose_ids_.end() || *position != id) loose_ids_.insert(position, id);
}

void BaseLayer::write_loose_removals(ByteBuffer& output) {
  std::erase_if(loose_ids_, [&](ObjectId id) {
    if (table_.find_location(id).tile != nullptr) return false;
    append_removal_section(id, output);
    return true;
  });
}

// Valid during write_updates, and after add_tile.
bool BaseLayer::has_tile(const Tile& tile) const {
  return tile.base_layer_number < tiles_.size() && tiles_[tile.base_layer_number].tile == &tile;
}

void BaseLayer::add_tile(const FrameScope& scope, Tile& tile) {
  if (has_tile(tile)) return;
  TileProxy::hold_tile(tile);
  if (unused_numbers_.empty()) {
    if (tiles_.size() == max_view_tile_count) return TileProxy::release_tile(tile);
    unused_numbers_.push_back(tiles_.size());
    tiles_.emplace_back();
  }
  tile.base_layer_number = unused_numbers_.back();
  unused_numbers_.pop_back();
  tiles_[tile.base_layer_number] = {&tile, scope.workspace.encoder.get_empty_snapshot()};
}

void BaseLayer::add_tiles(const FrameScope& scope) {
  for (std::uint32_t number = 0; number < tiles_.size(); ++number) {
    if (tiles_[number].tile != nullptr) tiles_[number].tile->base_layer_number = number;
  }
  std::vector<Tile*>& tiles = scope.workspace.tiles;
  tiles.clear();
  for (const bool is_coarse : {false, true}) {
    const ViewPolicy::Tier& tier = scope.policy.get_tier(is_coarse);
    table_.collect_tiles(is_coarse, scope.instance, scope.center, tier.exit_radius, tiles);
  }
  for (Tile* tile : tiles) add_tile(scope, *tile);
}

// An update without a target drops the tile. If any object must not enter, `known_ids` has the
// objects that the client has.
void BaseLayer::write_update(const FrameScope& scope, std::uint32_t number,
                             const std::optional<HashSet<ObjectId>>& known_ids) {
  ViewWorkspace& workspace = scope.workspace;
  ViewedTile& viewed = tiles_[number];
  TileUpdate& update = workspace.updates[number];
  ByteBuffer& output = workspace.output;
  const std::size_t section_start = output.get_size();
  const std::size_t start = begin_section(SectionType::tile_update, number, output);
  const bool is_dropped = !update.target;
  if (is_dropped) {
    update = {workspace.encoder.get_empty_snapshot()};
  } else if (has_withheld_member(scope.withheld, *update.target) ||
             (known_ids && !can_all_entries_enter(scope, update))) {
    update = {omit_members(*update.target, [&](const TileMember& member, std::uint32_t) {
      return scope.withheld.contains(member.id) ||
             (known_ids && !known_ids->contains(member.id) && !scope.can_enter_view(member.index));
    })};
  }
  const TileKey& key = viewed.tile->key;
  ElementSet distant_elements = collect_distant_elements(*update.target, scope.get_range(key));
  workspace.encoder.append_update(key, viewed.get_filtered_base(), update, distant_elements,
                                  output);
  if (output.get_size() == start) {
    output.truncate_bytes(section_start);
  } else {
    output.end_sized_part(start);
  }
  viewed.base = std::move(update.target);
  viewed.distant_elements = std::move(distant_elements);
  if (is_dropped) {
    TileProxy::release_tile(*std::exchange(viewed, {}).tile);
    unused_numbers_.push_back(number);
  } else if (is_near_tile(scope, viewed.tile->key)) {
    near_tiles_.push_back({viewed.tile->key, number, viewed.tile});
  }
}

void BaseLayer::detach_frozen_objects(const FrameScope& scope, std::uint32_t number) {
  ByteBuffer& output = scope.workspace.output;
  const std::size_t start = begin_section(SectionType::detachment, number, output);
  SnapshotPointer& base = tiles_[number].base;
  base = omit_members(*base, [&](const TileMember& member, std::uint32_t element) {
    if (!scope.withheld.is_frozen(member.id)) return false;
    if (tiles_[number].distant_elements.contains(element)) return true;
    output.append_varint(element);
    add_loose_object(member.id);
    return true;
  });
  output.end_sized_part(start);
}

void BaseLayer::settle_loose_objects(const FrameScope& scope) {
  std::erase_if(loose_ids_, [&](ObjectId id) {
    if (scope.withheld.is_frozen(id)) return false;
    const auto [tile, element] = table_.find_location(id);
    if (tile != nullptr && has_tile(*tile) && !scope.withheld.contains(id)) {
      if (!tiles_[tile->base_layer_number].distant_elements.contains(element)) return true;
      // The update had no row for it, so its element still has a distant state.
      if (scope.get_range(tile->key).contains(table_.get_state(*tile, element).get_position()))
        return false;
    }
    append_removal_section(id, scope.workspace.output);
    return true;
  });
}

}  // namespace nimbara::gateway
