#include "gateway/view/view_selector.h"

#include "core/planted_bugs.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {
namespace {

constexpr std::size_t near_bucket_count = 64;
// A tile up to this height is in the mid tier as a whole if any part of it is, so that its viewers
// share its rows. In view units.
constexpr double max_undivided_tile_height = 40 * view_units_per_meter;

void add_due_work(const ViewPolicy& policy, std::uint64_t phase, LayerPlan& plan) {
  plan.is_mid_due |= phase % policy.mid_period == 0;
  plan.is_far_due |= phase % policy.far_period == 0;
  plan.is_membership_due |= phase % policy.mid_period % policy.discovery_period == 0;
}

LayerPlan make_layer_plan(const ViewPolicy& policy, const Round& round, std::uint64_t phase) {
  LayerPlan plan{round.is_full, round.is_full, round.is_full};
  LayerPlan new_slots_plan = plan;
  for (const Slot slot : round.due_slots) {
    add_due_work(policy, to_number(slot) + phase, plan);
    if (to_number(round.slot) - to_number(slot) < round.new_slot_count) {
      add_due_work(policy, to_number(slot) + phase, new_slots_plan);
    }
  }
  plan.is_late = round.new_slot_count > 0 && !new_slots_plan.is_mid_due;
  return plan;
}

// A group is in one shard, so one of two copies with different origins is outdated. They may still
// be shown together if `linked_root` has left the group, and so has every common step.
bool is_link_divided(const MergedStore& store, const Object& member, const Object& linked_root) {
  return store.get_origin_key(store.get_store().get_index(linked_root)) !=
             store.get_origin_key(store.get_store().get_index(member)) &&
         (!linked_root.data->links().empty() || linked_root.tick < member.tick);
}

void deselect_containers(ClientView& view, const ObjectStore& store) {
  for (ViewedBlock& viewed : view.get_blocks()) {
    if (viewed.block == nullptr) continue;
    visit_elements(viewed.selected & viewed.block->occupied, [&](std::uint32_t element) {
      const Object& object = store.get_elements()[viewed.block->indexes[element]];
      if (object.data->kind() == proto::KIND_CONTAINER) viewed.selected &= ~to_mask(element);
    });
  }
}

}  // namespace

// All blocks of a layer are due together, so an object keeps its interval when it changes its cell.
// The layers are half a period apart, which halves the largest frame.
FramePlan make_frame_plan(const ViewPolicy& policy, const Round& round, std::uint64_t phase) {
  FramePlan plan{.slot = round.slot,
                 .fine = make_layer_plan(policy, round, phase),
                 .coarse = make_layer_plan(policy, round, phase + policy.mid_period / 2)};
  // The mid tier contains the near set.
  plan.has_near_set =
      !plan.fine.is_mid_due || !plan.coarse.is_mid_due || plan.fine.is_late || plan.coarse.is_late;
  return plan;
}

MemberWait find_member_wait(const MirroredWorld& world, const ShardLinks& links,
                            const Object& character) {
  const MergedStore& merged = world.get_mirror().get_merged_store();
  const ObjectStore& store = world.get_store();
  const GroupTable::GroupNumber number =
      world.get_groups().find_group_number(store.get_index(character));
  if (number == GroupTable::no_group ||
      links.find_feed(world.get_mirror().get_holder_shard(character.id))->monitor.is_stalled()) {
    return MemberWait::none;
  }
  MemberWait wait = MemberWait::none;
  for (const ObjectIndex index : world.get_groups().get_group(number).indexes) {
    if (merged.may_have_several_origins() &&
        merged.get_origin_key(index) != merged.get_origin_key(store.get_index(character)))
      continue;
    const Object& member = store.get_elements()[index];
    for (const std::uint64_t link : member.data->links()) {
      const Object* other = store.find(ObjectId{link});
      if (other == nullptr && !world.get_mirror().is_topic_ready({.holder = ObjectId{link}}) &&
          merged.get_source(index))
        return MemberWait::holder_topic;
      if (other == nullptr || !merged.may_have_several_origins() ||
          !is_link_divided(merged, member, *other))
        continue;
      if (merged.get_source(index) || merged.get_source(store.get_index(*other)))
        return MemberWait::holder_topic;
      wait = MemberWait::transit;
    }
  }
  return wait;
}

void ViewSelector::select_objects(ClientView& view, const Object& character,
                                  const FramePlan& plan) {
  instance_ = character.pose.instance;
  center_ = to_view_units(character.pose.position);
  const ObjectIndex index = world_.get_store().get_index(character);
  const std::size_t near_count = policy_.near_object_count + select_own_group(view, index);
  if (plan.fine.is_membership_due || plan.coarse.is_membership_due) {
    for (ViewedBlock& viewed : view.get_blocks()) {
      if (viewed.block != nullptr) select_outer_tiers(view, viewed, plan);
    }
  }
  if (plan.has_near_set &&
      !select_near_set(view, plan.slot, near_count, estimate_near_radius(index, near_count))) {
    select_near_set(view, plan.slot, near_count, policy_.near_radius + policy_.near_margin);
  }
  select_coupled_objects(view, character);
  if (is_bug_planted("view_omits_containers")) deselect_containers(view, world_.get_store());
}

// Returns the number of members.
std::size_t ViewSelector::select_own_group(ClientView& view, ObjectIndex character) {
  const GroupTable::GroupNumber number = world_.get_groups().find_group_number(character);
  std::span<const ObjectIndex> members(&character, 1);
  if (number != GroupTable::no_group) members = world_.get_groups().get_group(number).indexes;
  for (const ObjectIndex member : members) {
    const BlockLocation location = world_.get_location(member);
    if (ViewedBlock* viewed = view.find_block(location.block, workspace_)) {
      viewed->selected |= to_mask(location.element);
    }
  }
  return members.size();
}

// Only the own group is selected so far, and it stays in view at any distance.
void ViewSelector::select_outer_tiers(ClientView& view, ViewedBlock& viewed,
                                      const FramePlan& plan) {
  const ObjectBlock& block = *viewed.block;
  const LayerPlan& due = block.is_coarse() ? plan.coarse : plan.fine;
  if (!due.is_membership_due || block.occupied == 0) return;
  const ViewPolicy::Tier& tier = block.is_coarse() ? policy_.far : policy_.mid;
  const ElementMask removable = viewed.in_view & ~viewed.selected;
  if (!block.intersects_circle(instance_, center_, tier.exit_radius)) {
    view.remove_objects(viewed, removable);
    return;
  }
  const BlockContents& contents = block.get_contents(world_.get_store());
  const float max_distance = contents.get_max_distance(center_);
  bool has_distances = false;
  const auto select_within = [&](ElementMask elements, float radius) {
    if (elements == 0 || max_distance <= radius) return elements;
    if (!std::exchange(has_distances, true)) contents.compute_distances(center_, distances_);
    return elements & distances_.select_within(radius);
  };
  view.remove_objects(viewed, removable & ~select_within(removable, tier.exit_radius));
  viewed.selected |= select_within(block.occupied & ~viewed.in_view,
                                   plan.is_first_frame ? tier.exit_radius : tier.entry_radius);
  const ElementMask changed = viewed.changed & ~(due.is_late ? block.get_stepped(plan.slot) : 0);
  // Every object in view of a fine block is at the mid radius at most, apart from the margins.
  if (due.is_far_due || (due.is_mid_due && !block.is_coarse())) {
    viewed.selected |= changed;
  } else if (due.is_mid_due &&
             block.intersects_circle(instance_, center_, policy_.mid.entry_radius)) {
    viewed.selected |= block.bounds.max_y - block.bounds.min_y <= max_undivided_tile_height
                           ? changed
                           : select_within(changed, policy_.mid.entry_radius);
  }
}

// In a crowd, the near set is far inside the near radius. At the density of the character's tile,
// the result has about twice the required objects.
float ViewSelector::estimate_near_radius(ObjectIndex character, std::size_t required_count) const {
  constexpr float area_factor = 0.6F;
  const ObjectBlock* block = world_.get_location(character).block;
  if (block == nullptr) return policy_.near_radius + policy_.near_margin;
  const Rectangle& bounds = block->bounds;
  const auto area =
      static_cast<float>((bounds.max_x - bounds.min_x) * (bounds.max_y - bounds.min_y));
  const float share =
      static_cast<float>(required_count) / static_cast<float>(std::popcount(block->occupied));
  return std::min(std::sqrt(area_factor * share * area), policy_.near_radius) + policy_.near_margin;
}

bool ViewSelector::select_near_set(ClientView& view, Slot slot, std::size_t required_count,
                                   float search_radius) {
  std::size_t block_count = 0;
  for (ViewedBlock& viewed : view.get_blocks()) {
    if (viewed.block == nullptr) continue;
    const ObjectBlock& block = *viewed.block;
    if (!block.intersects_circle(instance_, center_, search_radius)) continue;
    const ElementMask stepped = block.get_stepped(slot);
    if (block.occupied == 0 || ((stepped | viewed.changed) == 0 && !block.is_modified)) continue;
    if (block_count == near_blocks_.size()) near_blocks_.emplace_back();
    NearBlock& near = near_blocks_[block_count];
    block.get_contents(world_.get_store()).compute_distances(center_, near.distances);
    const ElementMask candidates = near.distances.select_within(search_radius) & block.occupied;
    near.viewed = &viewed;
    near.stepped_candidates = candidates & stepped;
    block_count += candidates != 0 ? 1 : 0;
  }
  const std::span<const NearBlock> blocks(near_blocks_.data(), block_count);
  const float radius = compute_near_radius(blocks, required_count, search_radius);
  if (radius > search_radius) return false;
  for (const NearBlock& near : blocks) {
    near.viewed->selected |= near.distances.select_within(radius) & near.viewed->block->occupied;
  }
  return true;
}

// A histogram of squared distances gives an upper bound of the distance of the Nth nearest object
// that stepped in this slot.
float ViewSelector::compute_near_radius(std::span<const NearBlock> blocks,
                                        std::size_t required_count, float search_radius) const {
  const float buckets_per_area = near_bucket_count / (search_radius * search_radius);
  std::array<std::uint32_t, near_bucket_count + 1> histogram{};  // The radius itself is the last.
  for (const NearBlock& near : blocks) {
    visit_elements(near.stepped_candidates, [&](std::uint32_t element) {
      ++histogram[static_cast<std::uint32_t>(near.distances.values[element] * buckets_per_area)];
    });
  }
  std::size_t bucket_count = 0;
  for (std::size_t count = 0; bucket_count < near_bucket_count && count < required_count;) {
    count += histogram[bucket_count++];
  }
  const float radius = std::sqrt(static_cast<float>(bucket_count) / buckets_per_area);
  return std::min(radius, policy_.near_radius) + policy_.near_margin;
}

// Brings the other members in view of each outgoing group to the same log index.
void ViewSelector::select_coupled_objects(ClientView& view, const Object& character) {
  const GroupTable& groups = world_.get_groups();
  group_frame_numbers_.resize(groups.get_number_limit());
  ++frame_number_;
  has_withheld_group_ = false;
  const auto select_group = [&](ObjectIndex index) {
    const GroupTable::GroupNumber number = groups.find_group_number(index);
    if (std::exchange(group_frame_numbers_[number], frame_number_) == frame_number_) return;
    for (const ObjectIndex member : groups.get_group(number).indexes) {
      const BlockLocation location = world_.get_location(member);
      if (ViewedBlock* viewed = view.find_block(location.block, workspace_)) {
        viewed->selected |= to_mask(location.element) & viewed->in_view;
      }
    }
    withhold_divided_group(view, groups.get_group(number), character);
  };
  for (const ViewedBlock& viewed : view.get_blocks()) {
    const ElementMask outgoing = viewed.get_outgoing();
    if (outgoing == 0) continue;
    visit_elements(outgoing & find_incomplete_groups(view, viewed),
                   [&](std::uint32_t element) { select_group(viewed.block->indexes[element]); });
  }
}

// Returns the elements whose groups may have a changed member that is not selected, or be divided.
ElementMask ViewSelector::find_incomplete_groups(ClientView& view,
                                                 const ViewedBlock& viewed) const {
  const auto is_complete = [](const ViewedBlock* other) {
    return other == nullptr || (other->changed & ~other->selected) == 0;
  };
  const ObjectBlock& block = *viewed.block;
  if (!is_complete(&viewed) || world_.get_mirror().get_merged_store().may_have_several_origins())
    return block.coupled;
  for (const std::uint32_t id : block.coupled_block_ids) {
    if (!is_complete(view.find_block(world_.get_blocks().find_block(id), workspace_))) {
      return block.coupled_across_blocks;
    }
  }
  return 0;
}

// A part of the group waits while it has a divided link. The client's own part gets a frame in that
// state only if its shard can't report the other member, which then leaves the view.
void ViewSelector::withhold_divided_group(ClientView& view, const MirroredGroup& group,
                                          const Object& character) {
  const MergedStore& merged = world_.get_mirror().get_merged_store();
  if (!merged.may_have_several_origins()) return;
  const ObjectStore& store = merged.get_store();
  const auto find_element = [&](ObjectIndex index) {
    const BlockLocation location = world_.get_location(index);
    return std::pair{view.find_block(location.block, workspace_), to_mask(location.element)};
  };
  const ObjectIndex own_index = store.get_index(character);
  const bool is_own_group =
      !character.data->links().empty() && std::ranges::count(group.indexes, own_index) > 0;
  std::vector<std::uint64_t> waiting_origins;
  for (const ObjectIndex member : group.indexes) {
    const std::uint64_t origin = merged.get_origin_key(member);
    for (const std::uint64_t link : store.get_elements()[member].data->links()) {
      const Object* other = store.find(ObjectId{link});
      if (other == nullptr) continue;
      const auto [viewed, mask] = find_element(store.get_index(*other));
      if (viewed == nullptr || ((viewed->in_view | viewed->selected) & mask) == 0) continue;
      if (!is_link_divided(merged, store.get_elements()[member], *other)) {
        viewed->selected |= mask;  // `group` can lack a root that doesn't link back.
      } else if (is_own_group && origin == merged.get_origin_key(own_index)) {
        view.remove_objects(*viewed, viewed->in_view & mask);
        viewed->selected &= ~mask;
      } else if (std::ranges::count(waiting_origins, origin) == 0) {
        waiting_origins.push_back(origin);
      }
    }
  }
  if (waiting_origins.empty()) return;
  has_withheld_group_ = true;
  // A root without links doesn't wait with its origin: a part that is sent may still link to it.
  for (const ObjectIndex member : group.indexes) {
    const auto [viewed, mask] = find_element(member);
    if (viewed != nullptr && member != own_index &&
        !store.get_elements()[member].data->links().empty() &&
        std::ranges::count(waiting_origins, merged.get_origin_key(member)) > 0) {
      viewed->selected &= ~mask;
    }
  }
}

}  // namespace nimbara::gateway
