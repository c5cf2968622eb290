#include "gateway/view/own_group_layer.h"

namespace nimbara::gateway {
namespace {

constexpr auto get_id = [](const auto& member) { return member.header.id; };

}  // namespace

bool OwnGroupLayer::write_section(const FrameScope& scope, BaseLayer& base_layer) {
  if (try_write_step(scope)) return false;
  MemberVector members = collect_members(scope, base_layer);
  ByteBuffer& output = scope.workspace.output;
  // A changed definition changes details without a tick, and only a record may repeat a tick.
  const bool has_same_members =
      std::ranges::equal(members, members_, [](const Member& after, const Member& before) {
        return after.header == before.header &&
               (after.state[tick_field] != before.state[tick_field] ||
                has_same_details(*after.details, *before.details));
      });
  if (has_same_members) {
    write_rows(members, output);
  } else {
    const std::size_t start = begin_section(SectionType::own_group, 0, output);
    for (const auto& [header, state, details] : members)
      append_record(header, state, *details, output);
    output.end_sized_part(start);
    for (const Member& member : members_) {
      if (!std::ranges::binary_search(members, member.header.id, {}, get_id)) {
        base_layer.add_loose_object(member.header.id);
      }
    }
  }
  members_ = std::move(members);
  return !has_same_members;
}

bool OwnGroupLayer::has_former_member(const WorldProxy& world, const Object& viewer) const {
  const GroupTable& groups = world.get_groups();
  const GroupTable::GroupNumber number =
      groups.find_group_number(world.get_store().get_index(viewer));
  if (number == GroupTable::no_group) return members_.size() > 1;
  return std::ranges::any_of(members_, [&](const Member& member) {
    return std::ranges::count(groups.get_group(number).ids, member.header.id) == 0;
  });
}

// It copies no pointer to the details, whose counter other threads write too.
bool OwnGroupLayer::try_write_step(const FrameScope& scope) {
  if (scope.own_group.size() != 1 || members_.size() != 1 || !scope.withheld.is_empty())
    return false;
  TileProxy& tiles = scope.workspace.world.get_tiles();
  const auto [tile, element] = tiles.get_location(scope.viewer);
  ElementState& sent_state = members_.front().state;
  if (tile == nullptr || tile->states[element].get_version() != sent_state.get_version())
    return false;
  const ElementState state = tiles.get_state(*tile, element);
  if (state == sent_state) return true;
  ByteBuffer& output = scope.workspace.output;
  const std::size_t start = begin_section(SectionType::own_rows, 0, output);
  output.append_varint(0);
  append_row(subtract_fields(state, std::exchange(sent_state, state)), std::nullopt, output);
  output.end_sized_part(start);
  return true;
}

OwnGroupLayer::MemberVector OwnGroupLayer::collect_members(const FrameScope& scope,
                                                           const BaseLayer& base_layer) const {
  WorldProxy& world = scope.workspace.world;
  MemberVector members;
  for (const ObjectIndex index : scope.own_group) {
    const Object& object = world.get_store().get_element(index);
    const auto [tile, element] = world.get_tiles().get_location(index);
    const Member* previous = find_member(object.id);
    if (previous != nullptr && scope.withheld.is_frozen(object.id)) {
      members.push_back(*previous);
    } else if (tile != nullptr && !scope.withheld.contains(object.id) &&
               (previous != nullptr || scope.can_enter_view(index) ||
                base_layer.has_object(object.id))) {
      const ElementState state = world.get_tiles().get_state(*tile, element);
      // Unchanged details save three cache misses.
      if (previous != nullptr && previous->state.get_version() == state.get_version()) {
        members.push_back({previous->header, state, previous->details});
      } else {
        const TileMember& member = tile->get_members()[element];
        members.push_back({make_record_header(member, tile->key), state, member.details});
      }
    }
  }
  std::ranges::sort(members, {}, get_id);
  return members;
}

const OwnGroupLayer::Member* OwnGroupLayer::find_member(ObjectId id) const {
  const auto member = std::ranges::lower_bound(members_, id, {}, get_id);
  return member != members_.end() && member->header.id == id ? &*member : nullptr;
}

void OwnGroupLayer::write_rows(const MemberVector& members, ByteBuffer& output) const {
  std::optional<std::size_t> start;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const Member& before = members_[index];
    const Member& after = members[index];
    std::optional<DetailsChange> details;
    if (!has_same_details(*before.details, *after.details)) {
      details = make_details_change(before.details->public_state(), *after.details);
    } else if (before.state == after.state) {
      continue;
    }
    if (!start) start = begin_section(SectionType::own_rows, 0, output);
    output.append_varint(index);
    append_row(subtract_fields(after.state, before.state), details, output);
  }
  if (start) output.end_sized_part(*start);
}

}  // namespace nimbara::gateway
