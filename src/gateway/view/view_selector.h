// Chooses the objects of a frame under the view contract, and removes those that are out of range.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "gateway/view/client_view.h"
#include "gateway/view/round_scheduler.h"
#include "gateway/view/view_policy.h"

namespace nimbara::gateway {

// The work that is due on the blocks of one layer, outside the near set.
struct LayerPlan {
  bool is_membership_due = false;  // Entries and removals; implied by the other two.
  bool is_mid_due = false;
  bool is_far_due = false;
  // The work is due only for a late step, so it omits the objects that stepped in a new slot.
  bool is_late = false;
};

struct FramePlan {
  Slot slot{};
  bool has_near_set = false;
  bool is_throttled = false;  // The client is short of bandwidth, and gets no inspection change.
  // Everything that the client may have had in view on another gateway enters.
  bool is_first_frame = false;
  LayerPlan fine;
  LayerPlan coarse;
};

// Returns a plan with the near set and the outer tiers that are due in `round`. `phase` is added to
// the slot, and staggers the clients.
[[nodiscard]] FramePlan make_frame_plan(const ViewPolicy& policy, const Round& round,
                                        std::uint64_t phase);

enum class MemberWait : std::uint8_t {
  none,
  holder_topic,  // A running shard is about to bring the member.
  transit,  // Neither of the conflicting copies has a source, so an import may have to come first.
};

// Returns what the group of `character` waits for, if a member is missing or has a copy from
// another feed. Each member must have a holder topic.
[[nodiscard]] MemberWait find_member_wait(const MirroredWorld& world, const ShardLinks& links,
                                          const Object& character);

// The views on one worker use it in turn.
class ViewSelector {
 public:
  ViewSelector(const MirroredWorld& world, const ViewPolicy& policy, ViewWorkspace& workspace)
      : world_(world), policy_(policy), workspace_(workspace) {}

  // Sets ViewedBlock::selected. Call it between the view's read_changes and write_frame.
  void select_objects(ClientView& view, const Object& character, const FramePlan& plan);
  // Returns whether the latest select_objects has withheld a group until its feeds agree.
  [[nodiscard]] bool has_withheld_group() const { return has_withheld_group_; }

 private:
  struct NearBlock {
    BlockDistances distances;
    ViewedBlock* viewed = nullptr;
    ElementMask stepped_candidates = 0;
  };

  [[nodiscard]] std::size_t select_own_group(ClientView& view, ObjectIndex character);
  void select_outer_tiers(ClientView& view, ViewedBlock& viewed, const FramePlan& plan);
  [[nodiscard]] float estimate_near_radius(ObjectIndex character, std::size_t required_count) const;
  // Returns false, and selects nothing, if the near set may reach beyond `search_radius`.
  bool select_near_set(ClientView& view, Slot slot, std::size_t required_count,
                       float search_radius);
  [[nodiscard]] float compute_near_radius(std::span<const NearBlock> blocks,
                                          std::size_t required_count, float search_radius) const;
  [[nodiscard]] ElementMask find_incomplete_groups(ClientView& view,
                                                   const ViewedBlock& viewed) const;
  void select_coupled_objects(ClientView& view, const Object& character);
  void withhold_divided_group(ClientView& view, const MirroredGroup& group,
                              const Object& character);

  const MirroredWorld& world_;
  const ViewPolicy& policy_;
  ViewWorkspace& workspace_;
  InstanceId instance_{};
  Vector3 center_;  // In view units.
  BlockDistances distances_;
  std::vector<NearBlock> near_blocks_;
  std::vector<std::uint64_t> group_frame_numbers_;  // Of the latest frame that has each group.
  std::uint64_t frame_number_ = 0;
  bool has_withheld_group_ = false;
};

}  // namespace nimbara::gateway
