#include "gateway/view/tile_encoder.h"

namespace nimbara::gateway {
namespace {

constexpr unsigned min_eager_view_count = 6;

}  // namespace

void TileEncoder::begin_round(bool has_few_views) {
  ++round_count_;
  has_few_views_ = has_few_views;
  buffer_.truncate_bytes(0);
  entries_.clear();
  shared_updates_.clear();
  near_rows_.clear();
  entry_samples_.clear();
}

TileUpdate TileEncoder::plan_update(Tile& tile, const TileSnapshot& base, RowSelection rows) {
  if (rows == RowSelection::essential && base.member_list == tile.member_list &&
      std::ranges::none_of(tile.states,
                           [](const StoredState& state) { return state.has_links(); })) {
    return {&base};
  }
  const SnapshotPointer& present = world_.get_tiles().take_snapshot(tile);
  if (present == &base) return {present};
  if (!is_shared(tile, base)) return make_update(tile, base, rows);
  TileUpdate& update = open_entry(tile, base).updates[static_cast<std::size_t>(rows)];
  if (!update.target) {
    update = make_update(tile, base, rows);
    update.shared_number = shared_updates_.size();
    shared_updates_.emplace_back();
  }
  return update;
}

void TileEncoder::append_update(const TileKey& key, FilteredSnapshot base, const TileUpdate& update,
                                const ElementSet& distant_elements, ByteBuffer& output) {
  const FilteredSnapshot target{*update.target, distant_elements};
  if (!update.shared_number || !base.distant_elements.is_empty() || !distant_elements.is_empty())
    return append_tile_update(key, base, target, output);
  std::optional<ByteRange>& bytes = shared_updates_[*update.shared_number];
  if (!bytes) {
    const std::size_t start = buffer_.get_size();
    append_tile_update(key, base, target, buffer_);
    bytes = buffer_.get_range_from(start);
  }
  output.append_range(buffer_, *bytes);
}

TileEncoder::NearRows TileEncoder::open_near_rows(Tile& tile, const TileSnapshot& base) {
  NearRows rows;
  rows.encoder_ = this;
  rows.base_ = &base;
  rows.tile_ = &tile;
  if (!is_shared(tile, base)) return rows;
  std::optional<std::size_t>& first_row = open_entry(tile, base).first_near_row;
  if (!first_row) {
    first_row = near_rows_.size();
    near_rows_.resize(near_rows_.size() + tile.states.size());
    if (!has_few_views_ && base.use_count() >= min_eager_view_count && &base != empty_snapshot_) {
      // In a crowd most rows are needed, and in this order their states load without a miss.
      for (std::uint32_t element = 0; element < tile.states.size(); ++element) {
        if (tile.states[element].get_version() == 0) continue;
        near_rows_[*first_row + element] = encode_near_row(tile, base, element);
      }
    }
  }
  rows.first_row_ = first_row;
  return rows;
}

void TileEncoder::append_removals(Tile& tile, FilteredSnapshot base, ByteBuffer& output) {
  if (base.snapshot.member_list == tile.member_list || base.snapshot.states.empty()) return;
  if (!base.distant_elements.is_empty()) return encode_removals(tile, base, output);
  std::optional<ByteRange>& removals = open_entry(tile, base.snapshot).removals;
  if (!removals) {
    const std::size_t start = buffer_.get_size();
    encode_removals(tile, base, buffer_);
    removals = buffer_.get_range_from(start);
  }
  output.append_range(buffer_, *removals);
}

void TileEncoder::encode_removals(const Tile& tile, FilteredSnapshot base,
                                  ByteBuffer& output) const {
  for (std::size_t element = 0; element < base.snapshot.states.size(); ++element) {
    if (!base.has_element(element) || (element < tile.states.size() &&
                                       base.snapshot.has_version_of(tile.states[element], element)))
      continue;
    const ObjectId id = base.snapshot.get_members()[element].id;
    if (world_.get_tiles().find_location(id).tile == nullptr) append_removal_section(id, output);
  }
}

bool TileEncoder::is_shared(const Tile& tile, const TileSnapshot& base) const {
  return base.use_count() > (tile.snapshot == &base ? 2U : 1U) || base.cache_round == round_count_;
}

TileEncoder::CacheEntry& TileEncoder::open_entry(Tile& tile, const TileSnapshot& base) {
  // All tiles share the empty snapshot, so it can't be a key.
  const TileSnapshot& key =
      &base == empty_snapshot_ ? *world_.get_tiles().take_snapshot(tile) : base;
  if (std::exchange(key.cache_round, round_count_) != round_count_) {
    key.cache_index = entries_.size();
    entries_.emplace_back();
  }
  if (&key == &base) return entries_[key.cache_index];
  std::optional<std::uint32_t>& index = entries_[key.cache_index].empty_base_index;
  if (index) return entries_[*index];
  index = entries_.size();
  return entries_.emplace_back();
}

TileUpdate TileEncoder::make_update(const Tile& tile, const TileSnapshot& base, RowSelection rows) {
  TileUpdate update{rows == RowSelection::all ? tile.snapshot : select_essential_rows(tile, base)};
  sample_entries(tile, base, update);
  return update;
}

SnapshotPointer TileEncoder::select_essential_rows(const Tile& tile, const TileSnapshot& base) {
  const TileSnapshot& present = *tile.snapshot;
  const auto is_selected = [&](std::size_t element) {
    const ElementState& state = present.states[element];
    return state.has_links() || !base.has_version_of(state, element);
  };
  std::size_t selected_count = 0;
  for (std::size_t element = 0; element < present.states.size(); ++element) {
    selected_count += is_selected(element) ? 1 : 0;
  }
  if (selected_count == present.states.size()) return &present;
  if (selected_count == 0 && base.member_list == present.member_list) return &base;
  boost::intrusive_ptr target(new TileSnapshot(present.member_list, present.states));
  for (std::size_t element = 0; element < std::min(present.states.size(), base.states.size());
       ++element) {
    if (!is_selected(element)) target->states[element] = base.states[element];
  }
  return target;
}

void TileEncoder::sample_entries(const Tile& tile, const TileSnapshot& base, TileUpdate& update) {
  if (base.member_list == tile.snapshot->member_list) return;
  const OriginTable& merged = world_.get_origins();
  update.first_sample = entry_samples_.size();
  HashSet<std::uint64_t> origin_keys;
  std::optional<std::uint64_t> previous_key;
  for (std::size_t element = 0; element < tile.states.size(); ++element) {
    if (base.has_version_of(tile.states[element], element)) continue;
    const TileMember& member = tile.get_members()[element];
    if (member.id == ObjectId{} || base.has_member(member, element)) continue;
    const ObjectIndex index = member.index;
    // Most tiles have one origin, and then need no set.
    const std::uint64_t key = merged.get_origin_key(index);
    if (!previous_key || (key != previous_key && origin_keys.insert(key).second)) {
      entry_samples_.push_back(index);
    }
    previous_key = key;
  }
  update.sample_count = entry_samples_.size() - update.first_sample;
}

NearRow TileEncoder::encode_near_row(const Tile& tile, const TileSnapshot& base,
                                     std::uint32_t element) {
  const ElementState state = world_.get_tiles().get_state(tile, element);
  const std::size_t start = buffer_.get_size();
  if (base.has_version_of(state, element)) {
    const RowFields change = subtract_fields(state, base.states[element]);
    if (is_zero(change)) return {.type = NearRow::Type::unchanged};
    buffer_.append_varint(element);
    append_row(change, std::nullopt, buffer_);
  } else if (const TileMember& member = tile.get_members()[element];
             base.has_member(member, element)) {
    buffer_.append_varint(element);
    append_element_row(base, element, member, state, buffer_);
    return {start, buffer_.get_size() - start, NearRow::Type::row_with_details};
  } else {
    return encode_record(tile, element);
  }
  return {start, buffer_.get_size() - start, NearRow::Type::row};
}

NearRow TileEncoder::encode_record(const Tile& tile, std::uint32_t element) {
  const std::size_t start = buffer_.get_size();
  const TileMember& member = tile.get_members()[element];
  append_record(make_record_header(member, tile.key), world_.get_tiles().get_state(tile, element),
                *member.details, buffer_);
  return {start, buffer_.get_size() - start, NearRow::Type::record};
}

}  // namespace nimbara::gateway
