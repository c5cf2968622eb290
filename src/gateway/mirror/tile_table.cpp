#include "gateway/mirror/tile_table.h"

#include "core/planted_bugs.h"
#include "core/prefetch.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {
namespace {

// A tile whose crowd has left is compacted to this many elements per object, and one more block.
constexpr std::size_t max_elements_per_object = 4;
// A slice is too short for its cache misses to overlap. This many objects stay in the L2 cache.
constexpr std::size_t max_deferred_step_count = 512;

bool is_visible(const Object& object) {
  return object.id != ObjectId{} && object.has_pose && object.layers != 0 &&
         (object.data->kind() != proto::KIND_CONTAINER || !is_bug_planted("view_omits_containers"));
}

TileKey get_tile_key(const Object& object) {
  return {get_cell(object.pose, tile_shift), (object.layers & proto::LAYER_COARSE) != 0};
}

std::vector<TileMember>& edit_members(TileContent& tile) {
  if (tile.member_list->use_count() > 1) tile.member_list = new MemberList(*tile.member_list);
  return tile.member_list->members;
}

}  // namespace

[[gnu::always_inline]] inline TileContent& TileTable::edit_tile(TileIndex index) {
  if (!changes_.tiles.contains(index)) {
    changes_.tiles.insert_index(index);
    copy_tile(index);
  }
  return *tiles_[index];
}

// A former content mostly has the same member list and enough capacity, so its reuse costs neither
// an allocation nor an atomic counter.
void TileTable::copy_tile(TileIndex index) {
  auto& [older, newer] = former_contents_[index];
  const TileContent& source = *tiles_[index];
  if (older == nullptr || older->use_count() > 1) {
    older = new TileContent(source);
  } else {
    older->key = source.key;
    older->states = source.states;
    if (older->member_list != source.member_list) older->member_list = source.member_list;
    older->removal_round = source.removal_round;
    older->object_count = source.object_count;
    older->first_unused_element = source.first_unused_element;
  }
  older.swap(newer);
  newer.swap(tiles_[index]);
}

// Each pass reads what the previous one has loaded.
void TileTable::copy_stepped_tiles() {
  copied_indexes_.clear();
  for (const ObjectIndex object : stepped_indexes_) {
    const TileIndex index = get_placement(object).tile;
    if (index == absent_tile_index || changes_.tiles.contains(index)) continue;
    changes_.tiles.insert_index(index);
    copied_indexes_.push_back(index);
    __builtin_prefetch(&former_contents_[index]);
    prefetch_range(std::span(tiles_[index].get(), 1));
  }
  for (const TileIndex index : copied_indexes_) {
    if (const auto& older = former_contents_[index].front())
      prefetch_range(std::span(older.get(), 1));
  }
  for (std::size_t position = 0; position < copied_indexes_.size(); ++position) {
    if (position + 2 < copied_indexes_.size()) {
      const TileIndex next = copied_indexes_[position + 2];
      prefetch_range(tiles_[next]->states);
      if (const auto& older = former_contents_[next].front()) prefetch_range(older->states);
    }
    copy_tile(copied_indexes_[position]);
  }
}

std::uint32_t TileTable::count_uniform_steps(const Object& object) {
  constexpr std::uint32_t max_step_count = 1U << 16U;
  const auto count_steps = [](std::int32_t position, std::int32_t velocity) {
    constexpr std::uint32_t max_offset = (1U << tile_shift) - 1;
    const std::uint32_t offset = position & max_offset;
    if (velocity == 0) return max_step_count;
    return velocity > 0 ? (max_offset - offset) / velocity : offset / (0U - velocity);
  };
  const auto& [instance, position, velocity, heading] = object.pose;
  return velocity.z != 0 ? 0
                         : std::min({count_steps(position.x, velocity.x),
                                     count_steps(position.y, velocity.y), max_step_count});
}

void TileTable::record_release(ObjectIndex index) {
  const auto [tile, element] = get_placement(index);
  if (tile != absent_tile_index)
    edit_tile(tile).states[element].store_pose(uniform_rows_.get_clocks().data());
}

void TileTable::record_steps(std::span<const ObjectIndex> indexes, Slot slot) {
  for (const ObjectIndex index : indexes) __builtin_prefetch(&placements_[index]);
  stepped_indexes_.insert(stepped_indexes_.end(), indexes.begin(), indexes.end());
  step_slot_ = slot;
  if (stepped_indexes_.size() >= max_deferred_step_count) flush_steps();
}

void TileTable::flush_steps() {
  copy_stepped_tiles();
  const std::span<const Object> objects = store_.get_elements();
  const std::uint32_t stamp = ElementState::make_step_stamp(step_slot_, period_);
  for (const ObjectIndex index : stepped_indexes_) {
    const auto [tile_index, element] = get_placement(index);
    if (tile_index == absent_tile_index) continue;
    TileContent& tile = *tiles_[tile_index];
    const Object& object = objects[index];
    // No step lowers a counter, so if its high bits are 0, they were 0 before.
    const bool has_high_bits = to_number(object.tick) > UINT32_MAX;
    if (get_cell(object.pose, tile_shift) != tile.key.cell ||
        (has_high_bits && get_counter_high_bits(object) !=
                              tile.member_list->members[element].high_bits)) [[unlikely]] {
      record_change(index);
    }
    tile.states[element].set_pose(object, uniform_rows_.get_membership(index));
    tile.states[element].record_step(stamp);
  }
  stepped_indexes_.clear();
}

void TileTable::record_moves(std::span<const ObjectIndex> indexes) {
  for (const ObjectIndex index : indexes) {
    const auto [tile, element] = get_placement(index);
    if (tile == absent_tile_index) continue;
    const Object& object = store_.get_elements()[index];
    edit_tile(tile).states[element].set_counter(move_sequence_field, object.last_move_sequence);
    has_postures_ = has_postures_ || object.posture != Posture{};
    if (object.last_move_sequence > UINT32_MAX) record_change(index);
  }
}

void TileTable::record_change(ObjectIndex index) {
  if (index >= placements_.size()) placements_.resize(index + 1);
  if (!std::exchange(placements_[index].is_changed, true)) changed_indexes_.push_back(index);
}

void TileTable::remove_object(ObjectIndex index) {
  const TileIndex tile = get_placement(index).tile;
  if (tile == absent_tile_index) return;
  edit_tile(tile).removal_round = round_number_ + 1;
  vacate_element(index);
  shrink_tile(tile);
}

void TileTable::begin_round() {
  for (const ObjectIndex index : changed_indexes_) place_object(index);
  changed_indexes_.clear();
  ++round_number_;
}

void TileTable::end_period() {
  ++period_;
  std::erase_if(new_tiles_,
                [&](const NewTile& tile) { return period_ - tile.period >= max_period_count; });
}

// A client may still have the members of an earlier tile with that key.
TileIndex TileTable::open_tile(const TileKey& key) {
  TileIndex index = directory_.find_tile(key);
  if (index != absent_tile_index) return index;
  if (unused_indexes_.empty()) {
    unused_indexes_.push_back(tiles_.size());
    tiles_.emplace_back();
    former_contents_.emplace_back();
  }
  index = unused_indexes_.back();
  unused_indexes_.pop_back();
  tiles_[index] = new TileContent(key, new MemberList, round_number_ + 1);
  changes_.tiles.insert_index(index);
  directory_.insert_tile(key, index);
  changes_.has_tile_directory = true;
  new_tiles_.push_back({key, period_});
  return index;
}

void TileTable::place_object(ObjectIndex index) {
  const Object& object = store_.get_element(index);
  placements_[index].is_changed = false;
  if (!is_visible(object)) return remove_object(index);
  has_postures_ = has_postures_ || object.posture != Posture{};
  const TileKey key = get_tile_key(object);
  const TileIndex previous = get_placement(index).tile;
  if (previous != absent_tile_index) {
    if (tiles_[previous]->key == key && update_member(index)) return;
    vacate_element(index);
    shrink_tile(previous);
  }
  occupy_element(open_tile(key), {.id = object.id,
                                  .index = index,
                                  .high_bits = get_counter_high_bits(object),
                                  .details = field_filter_.get_filtered_data(object)});
}

bool TileTable::update_member(ObjectIndex index) {
  const Object& object = store_.get_element(index);
  const auto [tile_index, element] = get_placement(index);
  TileContent& tile = edit_tile(tile_index);
  const TileMember& member = tile.member_list->members[element];
  const auto& details = field_filter_.get_filtered_data(object);
  if (member.details->kind() != details->kind() ||
      get_counter_high_bits(object) != member.high_bits) {
    return false;
  }
  if (!has_same_details(*member.details, *details)) {
    edit_members(tile)[element].details = details;
    tile.states[element].set_member(make_version(), !details->links().empty());
  }
  copy_state(index, tile.states[element]);
  return true;
}

void TileTable::occupy_element(TileIndex tile_index, TileMember member) {
  TileContent& tile = edit_tile(tile_index);
  std::vector<TileMember>& members = edit_members(tile);
  std::uint32_t& element = tile.first_unused_element;
  while (element < members.size() && members[element].id != ObjectId{}) ++element;
  if (element == members.size()) {
    members.emplace_back();
    tile.states.emplace_back();
  }
  member.serial_number = make_version();
  tile.states[element].set_member(member.serial_number, !member.details->links().empty());
  copy_state(member.index, tile.states[element]);
  placements_[member.index].placement = {tile_index, element};
  changes_.placements.insert_index(member.index);
  members[element] = std::move(member);
  ++tile.object_count;
}

TileMember TileTable::vacate_element(ObjectIndex index) {
  const auto [tile_index, element] = std::exchange(placements_[index].placement, {});
  changes_.placements.insert_index(index);
  TileContent& tile = edit_tile(tile_index);
  std::vector<TileMember>& members = edit_members(tile);
  TileMember member = std::exchange(members[element], {});
  tile.states[element] = {};
  --tile.object_count;
  while (!members.empty() && members.back().id == ObjectId{}) members.pop_back();
  tile.states.resize(members.size());
  tile.first_unused_element = std::min(tile.first_unused_element, element);
  return member;
}

void TileTable::shrink_tile(TileIndex tile_index) {
  const TileContent& tile = edit_tile(tile_index);
  while (tile.states.size() > max_elements_per_object * tile.object_count + block_element_count)
    occupy_element(tile_index, vacate_element(tile.member_list->members.back().index));
  if (tile.object_count > 0) return;
  directory_.erase_tile(tile.key);
  changes_.has_tile_directory = true;
  unused_indexes_.push_back(tile_index);
}

void TileTable::copy_state(ObjectIndex index, StoredState& state) const {
  const Object& object = store_.get_element(index);
  state.set_pose(object, uniform_rows_.get_membership(index));
  state.set_counter(move_sequence_field, object.last_move_sequence);
  state.set_counter(action_sequence_field, object.data->input().last_action_sequence());
  state.record_change(period_);
}

}  // namespace nimbara::gateway
