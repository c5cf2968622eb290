// Composes the view sections of one client's frames from shared byte ranges. Its state grows with
// the tiles in view, not with their objects.
#pragma once

#include <string>

#include "gateway/view/own_group_layer.h"
#include "gateway/view/posture_layer.h"

namespace nimbara::gateway {

// In all methods, `viewer` is the character or the one that it spectates.
class ClientView {
 public:
  ClientView(WorldProxy& world, const ViewPolicy& policy, const FeedPositions& positions)
      : policy_(policy), positions_(positions), base_layer_(world.get_tiles()) {}

  [[nodiscard]] std::size_t count_objects() const { return base_layer_.count_objects(); }
  [[nodiscard]] std::size_t count_near_objects() const { return base_layer_.count_near_objects(); }
  void prefetch_tiles(PrefetchStage stage, bool has_tile_updates) const {
    base_layer_.prefetch_tiles(stage, has_tile_updates);
  }
  // Returns the radius of the latest near set, in view units.
  [[nodiscard]] float get_near_radius() const {
    return near_radius_ > 0 ? near_radius_ : policy_.near_radius;
  }
  // Returns whether a frame would withhold a group in range until its feeds agree.
  [[nodiscard]] bool has_withheld_group(ViewWorkspace& workspace, const Object& viewer);
  // Call it in each round, with or without a frame: the subscription follows the viewer, so the
  // mirror may lose objects of this view even if the viewer returns before the next frame.
  void follow_viewer(const Object& viewer);
  // Sets `view`, `postures` and `is_view_incomplete`. A view may omit any number of rounds.
  void write_frame(ViewWorkspace& workspace, FramePlan plan, const Object& character,
                   const Object& viewer, proto::Frame& frame);
  [[nodiscard]] bool has_former_member(const WorldProxy& world, const Object& viewer) const {
    return own_group_layer_.has_former_member(world, viewer);
  }

 private:
  // The origin of the latest tile updates.
  struct UpdateOrigin {
    InstanceId instance{};
    Vector3 center;
    std::uint64_t definition_version = 0;
  };

  [[nodiscard]] FrameScope make_scope(ViewWorkspace& workspace, const Object& viewer);
  // Adds the tile updates that can't wait for their slot.
  void add_urgent_updates(const FrameScope& scope, FramePlan& plan) const;
  [[nodiscard]] bool is_viewpoint_due(const FrameScope& scope, const FramePlan& plan) const;
  // The mirror keeps a root without a source until it is located. Its state may precede the frame.
  void freeze_outdated_copies(FrameScope& scope) const;
  void write_viewpoint(FrameScope& scope, bool is_first_frame);

  const ViewPolicy& policy_;
  const FeedPositions& positions_;
  OwnGroupLayer own_group_layer_;
  BaseLayer base_layer_;
  PostureLayer posture_layer_;
  ObjectIndex viewer_ = 0;  // Storage for the own group of a viewer without links.
  std::optional<UpdateOrigin>
      origin_;  // Absent once the viewer has been too far from sent_center_.
  Vector3 sent_center_;
  bool needs_viewpoint_ = true;  // With the next tile updates.
  bool is_incomplete_ = false;   // Until the tile updates of a round that lacks nothing.
  float near_radius_ = 0;
  std::uint32_t near_period_ = 0;      // The period of the latest near set.
  std::vector<ObjectId> removed_ids_;  // WithheldObjects::removed_ids of the previous frame.
};

}  // namespace nimbara::gateway
