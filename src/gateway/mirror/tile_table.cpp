#include "gateway/mirror/tile_table.h"

#include "core/planted_bugs.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {
namespace {

// A tile whose crowd has left is compacted to this many elements per object, and one more block.
constexpr std::size_t max_elements_per_object = 4;

[[gnu::always_inline]] inline void copy_pose_fields(const Object& object, RowFields& state) {
  const Pose& pose = object.pose;
  state[tick_field] = to_number(object.tick);
  state[x_field] = to_view_units(pose.position.x);
  state[y_field] = to_view_units(pose.position.y);
  state[z_field] = to_view_units(pose.position.z);
  state[heading_field] = pose.heading >> 8U;
  state[x_velocity_field] = to_velocity_units(pose.velocity.x);
  state[y_velocity_field] = to_velocity_units(pose.velocity.y);
  state[z_velocity_field] = to_velocity_units(pose.velocity.z);
}

void copy_step_fields(const Object& object, RowFields& state) {
  copy_pose_fields(object, state);
  state[move_sequence_field] = object.last_move_sequence;
}

bool is_visible(const Object& object) {
  return object.id != ObjectId{} && object.has_pose && object.layers != 0 &&
         (object.data->kind() != proto::KIND_CONTAINER || !is_bug_planted("view_omits_containers"));
}

TileKey get_tile_key(const Object& object) {
  return {get_cell(object.pose, tile_shift), (object.layers & proto::LAYER_COARSE) != 0};
}

std::vector<TileMember>& edit_members(Tile& tile) {
  tile.is_snapshot_current = false;
  if (tile.member_list->use_count() > 1) tile.member_list = new MemberList(*tile.member_list);
  return tile.member_list->members;
}

}  // namespace

void TileTable::record_steps(std::span<const ObjectIndex> indexes, Slot slot) {
  // Each pass loads through the pointers that the previous one has prefetched.
  for (const ObjectIndex index : indexes) __builtin_prefetch(&placements_[index]);
  for (const ObjectIndex index : indexes) __builtin_prefetch(placements_[index].tile);
  for (const ObjectIndex index : indexes) {
    const auto [tile, element] = get_location(index);
    if (tile != nullptr && tile->view_count > 0)
      __builtin_prefetch(&tile->states[element].back(), 1);
  }
  const std::span<const Object> objects = store_.get_elements();
  for (const ObjectIndex index : indexes) {
    const auto [tile, element] = get_location(index);
    if (tile == nullptr) continue;
    const Object& object = objects[index];
    // No step lowers a counter, so if its high bits are 0, they were 0 before.
    const bool has_high_bits = to_number(object.tick) > UINT32_MAX;
    if (get_cell(object.pose, tile_shift) != tile->key.cell ||
        (has_high_bits && get_counter_high_bits(object) != tile->get_members()[element].high_bits))
        [[unlikely]] {
      record_change(index);
    }
    if (tile->view_count == 0) continue;
    ElementState& state = tile->states[element];
    copy_pose_fields(object, state);
    state.record_change(period_);
    state.record_step(slot);
    tile->is_snapshot_current = false;
  }
}

void TileTable::record_moves(std::span<const ObjectIndex> indexes) {
  for (const ObjectIndex index : indexes) {
    const auto [tile, element] = get_location(index);
    if (tile == nullptr) continue;
    const Object& object = store_.get_elements()[index];
    tile->states[element][move_sequence_field] = object.last_move_sequence;
    has_postures_ = has_postures_ || object.posture != Posture{};
    if (object.last_move_sequence > UINT32_MAX) record_change(index);
  }
}

void TileTable::record_change(ObjectIndex index) {
  if (index >= placements_.size()) placements_.resize(index + 1);
  if (!std::exchange(placements_[index].is_changed, true)) changed_indexes_.push_back(index);
}

void TileTable::remove_object(ObjectIndex index) {
  Tile* tile = placements_[index].tile;
  if (tile == nullptr) return;
  tile->removal_round = round_number_ + 1;
  vacate_element(index);
  shrink_tile(*tile);
}

void TileTable::begin_round() {
  ++round_number_;
  for (const ObjectIndex index : changed_indexes_) place_object(index);
  changed_indexes_.clear();
}

std::uint32_t TileTable::publish_period(bool ends_period) {
  std::erase_if(new_tiles_,
                [&](const NewTile& tile) { return period_ - tile.period >= max_period_count; });
  published_period_ = period_;
  if (ends_period) ++period_;
  return published_period_;
}

Tile* TileTable::find_tile(const TileKey& key) const {
  const auto region = regions_.find(get_region_key(key));
  return region == regions_.end() ? nullptr : region->second->tiles[get_region_index(key)].get();
}

ElementState TileTable::read_state(ObjectIndex index) const {
  const auto [tile, element] = get_location(index);
  ElementState state = tile->states[element];
  if (tile->view_count == 0) copy_step_fields(store_.get_element(index), state);
  return state;
}

Tile& TileTable::open_tile(const TileKey& key) {
  std::unique_ptr<Region>& region = regions_[get_region_key(key)];
  if (!region) region = std::make_unique<Region>();
  std::unique_ptr<Tile>& tile = region->tiles[get_region_index(key)];
  if (!tile) {
    tile = std::make_unique<Tile>(Tile{.key = key, .member_list = new MemberList});
    region->existing_tiles |= std::uint64_t{1} << get_region_index(key);
  }
  return *tile;
}

void TileTable::hold_tile(Tile& tile) {
  if (tile.view_count++ > 0) return;
  for (ElementState* state = tile.states.data(); const TileMember& member : tile.get_members()) {
    if (member.id != ObjectId{}) {
      copy_step_fields(store_.get_elements()[member.index], *state);
      state->record_change(published_period_);
    }
    ++state;
  }
}

void TileTable::release_tile(Tile& tile) {
  if (--tile.view_count > 0) return;
  tile.snapshot = nullptr;
  tile.is_snapshot_current = false;
  if (tile.object_count == 0) shrink_tile(tile);
}

void TileTable::collect_tiles(bool is_coarse, InstanceId instance, Vector3 center, float radius,
                              std::vector<Tile*>& tiles) const {
  constexpr int shift = tile_shift + region_shift - view_unit_shift;
  constexpr std::int32_t region_side = 1 << region_shift;
  constexpr std::uint64_t first_column = 0x0101'0101'0101'0101;
  // Returns `bit_count` bits for each line of a region that is within `distance` of `coordinate`.
  const auto select_lines = [](std::int32_t coordinate, std::int32_t distance, std::int32_t region,
                               int bit_count) {
    const auto find_line = [&](std::int32_t value) {
      return std::clamp((value >> (tile_shift - view_unit_shift)) - region * region_side, 0,
                        region_side - 1);
    };
    return UINT64_MAX << find_line(coordinate - distance) * bit_count &
           UINT64_MAX >> (64 - (find_line(coordinate + distance) + 1) * bit_count);
  };
  const auto reach = static_cast<std::int32_t>(radius) + 1;
  for (std::int32_t y = (center.y - reach) >> shift; y <= (center.y + reach) >> shift; ++y) {
    for (std::int32_t x = (center.x - reach) >> shift; x <= (center.x + reach) >> shift; ++x) {
      const auto region = regions_.find({{instance, x, y}, is_coarse});
      if (region == regions_.end()) continue;
      const std::uint64_t square = select_lines(center.y, reach, y, region_side) &
                                   select_lines(center.x, reach, x, 1) * first_column;
      visit_elements(region->second->existing_tiles & square, [&](std::uint32_t index) {
        const auto offset = static_cast<std::int32_t>(index);
        const TileKey key{{instance, x * region_side + offset % region_side,
                           y * region_side + offset / region_side}};
        if (key.intersects_circle(instance, center, radius)) {
          tiles.push_back(region->second->tiles[index].get());
        }
      });
    }
  }
}

TileKey TileTable::get_region_key(const TileKey& key) {
  return {{key.cell.instance, key.cell.x >> region_shift, key.cell.y >> region_shift},
          key.is_coarse};
}

std::uint32_t TileTable::get_region_index(const TileKey& key) {
  constexpr std::uint32_t mask = (1U << region_shift) - 1;
  return (key.cell.y & mask) << region_shift | (key.cell.x & mask);
}

void TileTable::place_object(ObjectIndex index) {
  const Object& object = store_.get_element(index);
  Placement& placement = placements_[index];
  placement.is_changed = false;
  if (!is_visible(object)) {
    return remove_object(index);
  }
  has_postures_ = has_postures_ || object.posture != Posture{};
  const TileKey key = get_tile_key(object);
  if (placement.tile == nullptr || placement.tile->key != key || !update_member(index)) {
    if (Tile* previous = placement.tile) {
      vacate_element(index);
      shrink_tile(*previous);
    }
    occupy_element(open_tile(key), {.id = object.id,
                                    .index = index,
                                    .high_bits = get_counter_high_bits(object),
                                    .details = field_filter_.get_filtered_data(object)});
  }
}

bool TileTable::update_member(ObjectIndex index) {
  const Object& object = store_.get_element(index);
  const auto [tile, element] = get_location(index);
  const TileMember& member = tile->get_members()[element];
  const auto& details = field_filter_.get_filtered_data(object);
  if (member.details->kind() != details->kind() ||
      get_counter_high_bits(object) != member.high_bits) {
    return false;
  }
  if (!has_same_details(*member.details, *details)) {
    edit_members(*tile)[element].details = details;
    tile->states[element].set_member(make_version(), !details->links().empty());
  }
  copy_state(object, tile->states[element]);
  tile->is_snapshot_current = false;
  return true;
}

void TileTable::occupy_element(Tile& tile, TileMember member) {
  std::vector<TileMember>& members = edit_members(tile);
  std::uint32_t& element = tile.first_unused_element;
  while (element < members.size() && members[element].id != ObjectId{}) ++element;
  if (element == members.size()) {
    members.emplace_back();
    tile.states.emplace_back();
  }
  member.serial_number = make_version();
  tile.states[element].set_member(member.serial_number, !member.details->links().empty());
  copy_state(store_.get_element(member.index), tile.states[element]);
  placements_[member.index].tile = &tile;
  placements_[member.index].element = element;
  members[element] = std::move(member);
  if (tile.object_count++ == 0) new_tiles_.push_back({tile.key, period_});
}

TileMember TileTable::vacate_element(ObjectIndex index) {
  Tile& tile = *std::exchange(placements_[index].tile, nullptr);
  const std::uint32_t element = placements_[index].element;
  std::vector<TileMember>& members = edit_members(tile);
  TileMember member = std::exchange(members[element], {});
  tile.states[element] = {};
  --tile.object_count;
  while (!members.empty() && members.back().id == ObjectId{}) members.pop_back();
  tile.states.resize(members.size());
  tile.first_unused_element = std::min(tile.first_unused_element, element);
  return member;
}

void TileTable::shrink_tile(Tile& tile) {
  while (tile.states.size() > max_elements_per_object * tile.object_count + block_element_count) {
    occupy_element(tile, vacate_element(tile.get_members().back().index));
  }
  if (tile.object_count > 0 || tile.view_count > 0) return;
  const TileKey key = tile.key;
  const auto region = regions_.find(get_region_key(key));
  region->second->tiles[get_region_index(key)] = nullptr;
  region->second->existing_tiles &= ~(std::uint64_t{1} << get_region_index(key));
  if (region->second->existing_tiles == 0) regions_.erase(region);
}

void TileTable::copy_state(const Object& object, ElementState& state) const {
  copy_step_fields(object, state);
  state[action_sequence_field] = object.data->input().last_action_sequence();
  state.record_change(period_);
}

}  // namespace nimbara::gateway
