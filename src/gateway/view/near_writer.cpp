#include "gateway/view/near_writer.h"

#include "core/prefetch.h"

namespace nimbara::gateway {

[[gnu::always_inline]] inline void NearWriter::open_tile(std::uint32_t number) {
  if (number == tile_number_) return;
  finish_section();
  tile_number_ = number;
  const ViewedTile& viewed = base_layer_.get_tile(number);
  rows_ = workspace_.encoder.open_near_rows(*viewed.tile, *viewed.base);
  has_distant_elements_ = !viewed.distant_elements.is_empty();
}

[[gnu::always_inline]] inline void NearWriter::write_element(std::uint32_t element) {
  const ViewedTile& viewed = base_layer_.get_tile(tile_number_);
  const NearRow row = has_distant_elements_ && viewed.distant_elements.contains(element)
                          ? workspace_.encoder.encode_record(*viewed.tile, element)
                          : rows_.get_row(element);
  if (row.type >= NearRow::Type::row_with_details) [[unlikely]] {
    const TileMember& member = viewed.tile->get_members()[element];
    add_former_partners(member.id);
    if (row.type == NearRow::Type::record) return write_record(member.index, row.get_bytes());
  }
  if (row.type == NearRow::Type::unchanged) return;
  if (!section_start_) {
    section_start_ = begin_section(SectionType::near_rows, tile_number_, workspace_.output);
  }
  workspace_.output.append_range(workspace_.encoder.get_buffer(), row.get_bytes());
}

void NearWriter::write_near_set(float& radius) {
  const GroupTable& groups = workspace_.world.get_groups();
  const GroupTable::GroupNumber own_number = groups.find_group_number(scope_.viewer);
  const TileLocation viewer = workspace_.world.get_tiles().get_location(scope_.viewer);
  const NearQuery query{workspace_.tiles, scope_.center,
                        scope_.policy.near_object_count + scope_.own_group.size(),
                        scope_.period_count};
  const std::span objects = workspace_.near_selector.select_objects(scope_.policy, query, radius);
  // Only a small near set is likely to have bases that no other view has loaded.
  for (const NearObject& object :
       objects.first(objects.size() < query.required_count ? objects.size() : 0)) {
    const auto& states =
        base_layer_.get_tile(workspace_.tile_numbers[object.tile_index]).base->states;
    if (object.element < states.size()) prefetch_range(states[object.element]);
  }
  for (const NearObject& object : objects) {
    const Tile* tile = query.tiles[object.tile_index];
    if (object.has_links) {
      const GroupTable::GroupNumber number =
          groups.find_group_number(tile->get_members()[object.element].index);
      if (number != own_number) write_group(number);
    } else if ((object.element != viewer.element || tile != viewer.tile) &&
               (scope_.withheld.is_empty() ||
                !scope_.withheld.contains(tile->get_members()[object.element].id))) {
      open_tile(workspace_.tile_numbers[object.tile_index]);
      write_element(object.element);
    }
  }
}

void NearWriter::write_removals() {
  finish_section();
  workspace_.tiles.clear();
  workspace_.tile_numbers.clear();
  const float radius = scope_.policy.near_radius + scope_.policy.near_margin;
  base_layer_.add_new_near_tiles(scope_);
  for (const auto& [key, number, tile] : base_layer_.get_near_tiles()) {
    if (!key.intersects_circle(scope_.instance, scope_.center, radius)) continue;
    workspace_.tiles.push_back(tile);
    workspace_.tile_numbers.push_back(number);
  }
  for (const std::uint32_t number : workspace_.tile_numbers) {
    const ViewedTile& viewed = base_layer_.get_tile(number);
    if (viewed.tile->removal_round <= base_layer_.get_update_round()) continue;
    workspace_.encoder.append_removals(*viewed.tile, viewed.get_filtered_base(), workspace_.output);
  }
  base_layer_.write_loose_removals(workspace_.output);
}

void NearWriter::write_former_partners() {
  const WorldProxy& world = workspace_.world;
  if (!world.get_former_links().has_link_after(base_layer_.get_update_round())) return;
  for (const ObjectIndex index : scope_.own_group)
    add_former_partners(world.get_store().get_element(index).id);
  while (!former_partners_.empty()) {
    const ObjectId id = former_partners_.back();
    former_partners_.pop_back();
    const ObjectIndex index = world.get_store().find_index(id);
    if (index == absent_object_index) {
      write_removal(id);
    } else if (std::ranges::count(scope_.own_group, index) == 0) {
      const GroupTable::GroupNumber number = world.get_groups().find_group_number(index);
      number == GroupTable::no_group ? write_member(index) : write_group(number);
    }
  }
}

void NearWriter::finish_section() {
  if (section_start_) workspace_.output.end_sized_part(*section_start_);
  section_start_.reset();
}

// Brings every member that the client may show to the same log index, or removes it.
void NearWriter::write_group(GroupTable::GroupNumber number) {
  std::uint64_t& frame_number = workspace_.group_frame_numbers[number];
  if (std::exchange(frame_number, workspace_.frame_number) == workspace_.frame_number) return;
  const GroupTable& groups = workspace_.world.get_groups();
  const MirroredGroup& group = groups.get_group(number);
  if (group.ids.size() == group.indexes.size()) {
    for (const ObjectIndex index : group.indexes) write_member(index);
    return;
  }
  for (const ObjectId id : group.ids) {
    const ObjectIndex index = workspace_.world.get_store().find_index(id);
    if (index == absent_object_index) {
      write_removal(id);
      continue;
    }
    // A copy from a late feed may link to a member of another group.
    const GroupTable::GroupNumber linked_number = groups.find_group_number(index);
    if (linked_number == number || linked_number == GroupTable::no_group) {
      write_member(index);
    } else if (linked_number != groups.find_group_number(scope_.viewer)) {
      write_group(linked_number);
    }
  }
}

void NearWriter::write_member(ObjectIndex index) {
  const Object& object = workspace_.world.get_store().get_element(index);
  if (!scope_.withheld.is_empty() && scope_.withheld.contains(object.id)) return;
  const auto [tile, element] = workspace_.world.get_tiles().get_location(index);
  const std::optional<std::uint32_t> number =
      tile == nullptr ? std::nullopt : base_layer_.open_tile(scope_, *tile);
  if (!number || !scope_.get_range(tile->key).contains(
                     workspace_.world.get_tiles().get_state(*tile, element).get_position()))
    return write_removal(object.id);
  open_tile(*number);
  write_element(element);
}

void NearWriter::write_removal(ObjectId id) {
  finish_section();
  append_removal_section(id, workspace_.output);
  add_former_partners(id);
}

// The latest tile updates had every earlier change of links.
void NearWriter::add_former_partners(ObjectId id) {
  const FormerLinkTable& table = workspace_.world.get_former_links();
  const RoundNumber update_round = base_layer_.get_update_round();
  if (!table.has_link_after(update_round)) return;
  for (const FormerLinkTable::FormerLink& link : table.find_links(id)) {
    if (link.round > update_round && former_partner_set_.insert(link.partner).second)
      former_partners_.push_back(link.partner);
  }
}

void NearWriter::write_record(ObjectIndex index, ByteRange record) {
  const ObjectId id = workspace_.world.get_store().get_element(index).id;
  if (!scope_.can_enter_view(index) && !base_layer_.has_object(id)) return;
  base_layer_.add_loose_object(id);
  finish_section();
  ByteBuffer& output = workspace_.output;
  const std::size_t start = begin_section(SectionType::record, 0, output);
  output.append_range(workspace_.encoder.get_buffer(), record);
  output.end_sized_part(start);
}

}  // namespace nimbara::gateway
