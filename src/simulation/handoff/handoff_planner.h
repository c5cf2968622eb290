// Decides which groups leave a partition, and when.
#pragma once

#include <map>
#include <set>

#include "objects/group_extent.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"
#include "simulation/input/input_processor.h"

namespace nimbara::simulation {

struct PlannedHandoff {
  std::vector<ObjectId> members;
  PartitionId destination{};  // 0 makes the group dormant, unless it goes to another shard.
  std::optional<ShardId> destination_shard;
  ObjectId borrower{};  // If set, the group stays, and is lent to this root of destination_shard.
  bool needs_stopped_loan = false;
};

class HandoffPlanner {
 public:
  HandoffPlanner(SessionContext& context, PartitionId partition, const PartitionWriter& writer,
                 InputProcessor& inputs, const ScriptSystem& scripts);

  // Reads the partition's area from the session's map.
  void update_area();
  [[nodiscard]] bool is_in_map() const { return is_in_map_; }
  // Call it whenever a root has a new position.
  void check_position(const Object& root) {
    if (!is_in_area(root)) [[unlikely]] {
      outside_ids_.insert(root.id);
      if (is_distant(root)) distant_ids_.insert(root.id);
    }
  }
  void adopt_root(const Object& root);
  // Returns whether `root` is visible and too far outside the district to stay, as a new placement
  // may be.
  [[nodiscard]] bool is_distant(const Object& root) const {
    return root.layers != 0 && !own_area_.contains(root.pose.position, eviction_margin);
  }
  [[nodiscard]] bool has_distant_roots() const;
  // Call it once per step. Returns the first few groups whose anchor has left the area.
  [[nodiscard]] std::vector<PlannedHandoff> plan_first_departures(Slot slot);
  // Call it at get_bulk_departure_time. Returns more of them, up to the limits of that step.
  [[nodiscard]] std::vector<PlannedHandoff> plan_bulk_departures();
  [[nodiscard]] Instant get_bulk_departure_time() const { return bulk_departure_time_; }
  // Returns the groups of `root_ids` that belong to another district.
  [[nodiscard]] std::vector<PlannedHandoff> plan_seals(std::span<const ObjectId> root_ids);

  void add_order(const proto::HandoffOrder& order);
  // Returns the next order that is valid and not deferred. Carry it out before the next call.
  [[nodiscard]] std::optional<PlannedHandoff> take_due_order();
  [[nodiscard]] Instant get_order_deadline() const;

 private:
  struct PendingOrder {
    proto::HandoffOrder order;
    Instant deadline;
  };

  [[nodiscard]] bool is_in_area(const Object& root) const {
    if (!own_area_.contains(root.pose.position) && is_obstacle(root)) return false;
    return is_in_map_ && (district_region_.contains(root.pose, handoff_margin) ||
                          (!root.has_pose && region_.contains(root.pose, handoff_margin)));
  }
  [[nodiscard]] std::vector<PlannedHandoff> plan_departures(std::size_t max_cost);
  // Returns nothing if the group's anchor is in the area, and destination 0 if the map is empty.
  [[nodiscard]] std::optional<PlannedHandoff> plan_departure(const Object& root);
  [[nodiscard]] bool is_near_district(std::span<const ObjectId> members, ShardId shard,
                                      std::int32_t margin) const;
  [[nodiscard]] bool can_postpone_departure(std::span<const ObjectId> members) const;
  [[nodiscard]] bool can_obey(const proto::HandoffOrder& order, const Object& root,
                              std::span<const ObjectId> members) const;

  SessionContext& context_;
  PartitionId partition_;
  const PartitionWriter& writer_;
  const ObjectStore& store_ = writer_.get_store();
  InputProcessor& inputs_;
  const ScriptSystem& scripts_;
  Region region_;
  Rectangle own_area_ = get_own_area(context_.definition);  // The whole district.
  Region district_region_;  // The part of region_ that is in this shard's district.
  bool is_in_map_ = false;
  // Since the latest step.
  std::size_t departure_cost_ = 0;
  std::size_t departed_byte_count_ = 0;
  Instant bulk_departure_time_ = Instant::max();
  std::set<ObjectId> outside_ids_;  // May include roots that have returned or left.
  std::set<ObjectId> distant_ids_;  // Those of them that were distant at their latest check.
  // The adoption times of roots recently adopted outside the area.
  std::map<ObjectId, Instant> adoption_times_;
  std::map<ObjectId, PendingOrder> orders_;  // By HandoffOrder.object.
};

}  // namespace nimbara::simulation
