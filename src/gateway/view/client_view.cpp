#include "gateway/view/client_view.h"

#include "gateway/view/near_writer.h"

namespace nimbara::gateway {
namespace {

// A viewpoint makes the client measure its distance to every object. In view units.
constexpr double max_viewpoint_error = 2 * view_units_per_meter;

bool is_in_scope(const FrameScope& scope, ObjectIndex index) {
  const Tile* tile = scope.workspace.world.get_tiles().get_location(index).tile;
  return (tile != nullptr && scope.is_in_range(tile->key, tile_keep_margin)) ||
         std::ranges::count(scope.own_group, index) > 0;
}

// One of the two copies is outdated, whether or not the frame withholds them.
bool has_divided_link(const FrameScope& scope) {
  return std::ranges::any_of(
      scope.workspace.world.get_version().divided_links,
      [&](const DividedLink& link) { return is_in_scope(scope, link.member); });
}

}  // namespace

bool ClientView::has_withheld_group(ViewWorkspace& workspace, const Object& viewer) {
  const FrameScope scope = make_scope(workspace, viewer);
  return std::ranges::any_of(scope.withheld.frozen_ids, [&](ObjectId id) {
    const Tile* tile = workspace.world.get_tiles().find_location(id).tile;
    return tile != nullptr && scope.is_in_range(tile->key);
  });
}

void ClientView::follow_viewer(const Object& viewer) {
  if (origin_ &&
      (origin_->instance != viewer.pose.instance ||
       get_distance(sent_center_, to_view_units(viewer.pose.position)) > max_viewer_displacement)) {
    origin_.reset();
  }
}

void ClientView::write_frame(ViewWorkspace& workspace, FramePlan plan, const Object& character,
                             const Object& viewer, proto::Frame& frame) {
  FrameScope scope = make_scope(workspace, viewer);
  scope.character = workspace.world.get_store().get_index(character);
  scope.period_count = std::clamp(workspace.period - near_period_, 1U, max_period_count);
  if ((plan.has_near_set && plan.ends_period) || plan.is_first_frame)
    near_period_ = workspace.period - (workspace.world.get_version().is_period_ended ? 0 : 1);
  freeze_outdated_copies(scope);
  ++workspace.frame_number;
  workspace.output.truncate_bytes(0);
  // A former member may be out of range.
  if (own_group_layer_.write_section(scope, base_layer_)) needs_viewpoint_ = true;
  plan.may_lack_objects |= !scope.withheld.is_empty() || has_divided_link(scope);
  add_urgent_updates(scope, plan);
  removed_ids_ = scope.withheld.removed_ids;
  if (plan.has_tile_updates) {
    if (is_incomplete_ && (!plan.may_lack_objects || !origin_)) posture_layer_.reset_postures();
    if (is_viewpoint_due(scope, plan)) {
      // The client then shows bases that have come into range, so all must be present states.
      plan.mid_rows = plan.far_rows = RowSelection::all;
      write_viewpoint(scope, plan.is_first_frame);
    }
    base_layer_.write_updates(scope, plan);
    origin_ = {scope.instance, scope.center, policy_.definition_version};
    is_incomplete_ = false;
  } else if (!origin_) {
    base_layer_.drop_distant_tiles(scope);
  }
  is_incomplete_ |= plan.may_lack_objects || !origin_;
  frame.set_is_view_incomplete(is_incomplete_);
  // The mid tier contains the near set.
  if (plan.mid_rows != RowSelection::all) {
    NearWriter writer(scope, base_layer_);
    writer.write_removals();
    if (plan.has_near_set) writer.write_near_set(near_radius_);
    writer.write_former_partners();
    writer.finish_section();
  }
  *frame.mutable_view() = workspace.output.get_bytes();
  if ((plan.has_near_set || plan.is_first_frame) && workspace.world.get_tiles().has_postures()) {
    posture_layer_.write_postures(scope, get_near_radius(), *frame.mutable_postures());
  }
}

FrameScope ClientView::make_scope(ViewWorkspace& workspace, const Object& viewer) {
  WorldProxy& world = workspace.world;
  viewer_ = world.get_store().get_index(viewer);
  FrameScope scope{.workspace = workspace,
                   .policy = policy_,
                   .positions = positions_,
                   .viewer = viewer_,
                   .instance = viewer.pose.instance,
                   .center = to_view_units(viewer.pose.position),
                   .viewpoint = sent_center_,
                   .own_group = {&viewer_, 1}};
  const GroupTable::GroupNumber number = world.get_groups().find_group_number(viewer_);
  if (number != GroupTable::no_group)
    scope.own_group = world.get_groups().get_group(number).indexes;
  if (world.get_version().divided_links.empty()) return scope;
  const auto may_show_root = [&](ObjectIndex index) {
    return is_in_scope(scope, index) ||
           base_layer_.has_object(world.get_store().get_element(index).id);
  };
  scope.withheld =
      select_withheld_objects(world, world.get_version().divided_links, viewer_, may_show_root);
  return scope;
}

void ClientView::add_urgent_updates(const FrameScope& scope, FramePlan& plan) const {
  plan.has_tile_updates |= scope.withheld.removed_ids != removed_ids_;
  plan.has_tile_updates |= scope.workspace.world.get_former_links().has_expired_link_after(
      base_layer_.get_update_round());
  if (plan.is_throttled && !plan.has_tile_updates) return;
  plan.has_tile_updates |= is_incomplete_ && !plan.may_lack_objects;
  if (origin_ && origin_->definition_version == policy_.definition_version) return;
  plan.has_tile_updates = true;
  plan.mid_rows = plan.far_rows = RowSelection::all;
}

bool ClientView::is_viewpoint_due(const FrameScope& scope, const FramePlan& plan) const {
  if (needs_viewpoint_ || !origin_ || origin_->definition_version != policy_.definition_version)
    return true;
  const double error = get_distance(sent_center_, scope.center);
  if (plan.far_rows != RowSelection::all) return error > max_viewpoint_error;
  return error > (origin_->center == scope.center ? 0 : max_viewpoint_error / 2);
}

void ClientView::freeze_outdated_copies(FrameScope& scope) const {
  const OriginTable& merged = scope.workspace.world.get_origins();
  for (const ObjectIndex index : scope.workspace.world.get_version().departed_roots) {
    const Object& root = scope.workspace.world.get_store().get_element(index);
    const Vector3 position = to_view_units(root.pose.position);
    const ViewPolicy::Tier& tier =
        (root.layers & proto::LAYER_COARSE) != 0 ? policy_.far : policy_.mid;
    // The client shows no state beyond the exit radius of its viewpoint, which is one of these two.
    const double distance =
        std::min(get_distance(position, scope.center), get_distance(position, sent_center_));
    if (distance > tier.exit_radius || scope.can_enter_view(index)) continue;
    const bool has_departed_with_viewer =
        merged.get_origin_key(index) == merged.get_origin_key(scope.viewer) &&
        std::ranges::count(scope.own_group, index) > 0;
    if (!has_departed_with_viewer) scope.withheld.freeze_object(root.id);
  }
}

void ClientView::write_viewpoint(FrameScope& scope, bool is_first_frame) {
  Viewpoint viewpoint{scope.center, policy_.mid, policy_.far};
  sent_center_ = scope.viewpoint = scope.center;
  needs_viewpoint_ = is_first_frame;
  if (is_first_frame) {
    viewpoint.mid.entry_radius = viewpoint.mid.exit_radius;
    viewpoint.far.entry_radius = viewpoint.far.exit_radius;
  }
  ByteBuffer& output = scope.workspace.output;
  const std::size_t start = begin_section(SectionType::viewpoint, 0, output);
  append_viewpoint(viewpoint, output);
  output.end_sized_part(start);
}

}  // namespace nimbara::gateway
