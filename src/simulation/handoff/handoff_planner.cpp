#include "simulation/handoff/handoff_planner.h"

#include <algorithm>

#include "objects/group_extent.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::simulation {
namespace {

// A hidden root, such as an account, costs 1: it is in no slice and in no cell of the feed.
constexpr std::size_t visible_root_cost = 4;
constexpr std::size_t max_departure_cost_per_step = 500 * visible_root_cost;
constexpr std::size_t max_departure_byte_count_per_step = std::size_t{4} << 20U;
// More roots leave only at this phase of the slot, when the log is done with the players' steps.
constexpr std::size_t max_first_departure_cost = 32 * visible_root_cost;
constexpr int bulk_departure_phase_percent = 24;
// A group that was pulled here for an action stays until that action, and often a reply to it, has
// run. A partition that has left the map waits only for the action.
// These count slots, not steps, so that a dilated partition does not keep its visitors for longer.
constexpr int residence_slot_count = 10;
constexpr int draining_residence_slot_count = 2;
constexpr int max_deferral_slot_count = 2;
constexpr std::int64_t pending_link_priority = 0;

// No action or handler can use such a group, so none may move it or postpone its departure: the
// other group of the link may be unable to visit it until it is in its own district.
bool has_pending_link(const PartitionWriter& writer, std::span<const ObjectId> members) {
  return std::ranges::any_of(members,
                             [&](ObjectId id) { return writer.get_joining_ids().contains(id); });
}

}  // namespace

HandoffPlanner::HandoffPlanner(SessionContext& context, PartitionId partition,
                               const PartitionWriter& writer, InputProcessor& inputs,
                               const ScriptSystem& scripts)
    : context_(context),
      partition_(partition),
      writer_(writer),
      inputs_(inputs),
      scripts_(scripts) {
  update_area();
}

void HandoffPlanner::update_area() {
  const proto::PartitionMap::Partition* partition = find_partition(context_.map, partition_);
  const Region region = partition != nullptr ? get_region(*partition) : Region{};
  is_in_map_ = partition != nullptr;
  if (region == region_) return;
  region_ = region;
  district_region_ = {intersect_rectangles(region.area, own_area_), region.instances};
  for (const Object& object : store_.get_elements()) {
    if (object.id != ObjectId{} && object.is_root()) check_position(object);
  }
}

void HandoffPlanner::adopt_root(const Object& root) {
  if (is_in_area(root)) return;
  check_position(root);
  adoption_times_[root.id] = context_.environment.get_time();
}

bool HandoffPlanner::has_distant_roots() const {
  return std::ranges::any_of(distant_ids_, [&](ObjectId id) {
    const Object* root = store_.find(id);
    return root != nullptr && is_distant(*root);
  });
}

bool HandoffPlanner::is_near_district(std::span<const ObjectId> members, ShardId shard,
                                      std::int32_t margin) const {
  const Rectangle area = get_district_area(context_.definition, shard);
  if (const Object* door = find_obstacle(store_, members))
    return area.contains(door->pose.position);
  return is_within_margin(find_visible_extent(store_, members), area, margin);
}

bool HandoffPlanner::can_postpone_departure(std::span<const ObjectId> members) const {
  const bool is_needed =
      (is_in_map_ && scripts_.get_jobs().is_pinned(members) &&
       !has_pending_link(writer_, members)) ||
      std::ranges::any_of(members, [&](ObjectId id) { return adoption_times_.contains(id); });
  return is_needed &&
         is_near_district(members, ShardId{context_.definition.shard()}, eviction_margin);
}

std::vector<PlannedHandoff> HandoffPlanner::plan_first_departures(Slot slot) {
  departure_cost_ = 0;
  departed_byte_count_ = 0;
  std::vector<PlannedHandoff> handoffs = plan_departures(max_first_departure_cost);
  if (departure_cost_ >= max_first_departure_cost) {
    bulk_departure_time_ =
        context_.get_start_time(slot) + context_.step_duration * bulk_departure_phase_percent / 100;
  }
  return handoffs;
}

std::vector<PlannedHandoff> HandoffPlanner::plan_bulk_departures() {
  bulk_departure_time_ = Instant::max();
  return plan_departures(max_departure_cost_per_step);
}

std::vector<PlannedHandoff> HandoffPlanner::plan_departures(std::size_t max_cost) {
  const Instant oldest_adoption_time =
      context_.environment.get_time() -
      context_.step_duration * (is_in_map_ ? residence_slot_count : draining_residence_slot_count);
  std::erase_if(adoption_times_,
                [&](const auto& entry) { return entry.second < oldest_adoption_time; });
  std::vector<PlannedHandoff> handoffs;
  std::vector<ObjectId> postponed_ids;
  const auto has_capacity = [&] {
    return departure_cost_ < max_cost && departed_byte_count_ < max_departure_byte_count_per_step;
  };
  const auto add_departure = [&](ObjectId id) {
    const Object* root = outside_ids_.erase(id) == 0 ? nullptr : store_.find(id);
    std::optional<PlannedHandoff> handoff = root == nullptr ? std::nullopt : plan_departure(*root);
    if (!handoff) return;
    if ((handoff->destination == PartitionId{} && !handoff->destination_shard) ||
        can_postpone_departure(handoff->members)) {
      std::ranges::copy(handoff->members, std::back_inserter(postponed_ids));
      return;
    }
    for (const ObjectId member : handoff->members) {
      departure_cost_ += store_.get(member).layers != 0 ? visible_root_cost : 1;
      departed_byte_count_ += game::measure_with_contents(store_, member);
    }
    handoffs.push_back(std::move(*handoff));
  };
  // Players leave first, and distant roots whatever the limits.
  for (const auto& [id, controller] : inputs_.get_controllers()) {
    if (outside_ids_.empty() || !has_capacity()) break;
    add_departure(id);
  }
  for (const ObjectId id : std::exchange(distant_ids_, {})) add_departure(id);
  while (!outside_ids_.empty() && has_capacity()) add_departure(*outside_ids_.begin());
  for (const ObjectId id : postponed_ids) check_position(store_.get(id));
  return handoffs;
}

std::vector<PlannedHandoff> HandoffPlanner::plan_seals(std::span<const ObjectId> root_ids) {
  std::vector<PlannedHandoff> handoffs;
  HashSet<ObjectId> planned_ids;
  for (const ObjectId id : root_ids) {
    if (planned_ids.contains(id)) continue;
    std::optional<PlannedHandoff> planned = plan_departure(store_.get(id));
    if (!planned || !planned->destination_shard) continue;
    planned_ids.insert(planned->members.begin(), planned->members.end());
    handoffs.push_back(std::move(*planned));
  }
  return handoffs;
}

void HandoffPlanner::add_order(const proto::HandoffOrder& order) {
  if (writer_.get_creation_gate().blocks_order(store_, order))
    return;  // It must not displace the order of an on_create.
  // An old request has long holds. Its order must outlast them, or younger ones would get each
  // loan.
  const Duration hold = order.borrower() != 0 ? 1ms * order.hold_ms() : 0ms;
  const PendingOrder pending{order, context_.environment.get_time() + hold +
                                        context_.step_duration * max_deferral_slot_count};
  PendingOrder& stored = orders_.try_emplace(ObjectId{order.object()}, pending).first->second;
  if (order.epoch() > stored.order.epoch() ||
      (order.epoch() == stored.order.epoch() && order.priority() <= stored.order.priority())) {
    stored = {order, order.borrower() != 0 ? pending.deadline
                                           : std::min(stored.deadline, pending.deadline)};
  }
}

std::optional<PlannedHandoff> HandoffPlanner::take_due_order() {
  for (auto entry = orders_.begin(); entry != orders_.end();) {
    const auto& [order, deadline] = entry->second;
    const PartitionId destination{order.destination()};
    const Object* root = store_.find(entry->first);
    if (root == nullptr || !root->is_root() || root->epoch != Epoch{order.epoch()} ||
        (destination == partition_ && !order.has_destination_shard()) ||
        destination == PartitionId{}) {
      entry = orders_.erase(entry);
      continue;
    }
    std::vector<ObjectId> members = store_.collect_group(*root);
    const bool is_loan = order.borrower() != 0;
    const bool is_overdue = context_.environment.get_time() >= deadline;
    // The order of a locked group waits, so that the oldest request gets the next loan.
    // A borrower would run the queued migrations within the budget of its one handler.
    const bool is_deferred =
        is_loan
            ? writer_.is_locked(*root) || scripts_.get_field_updater().has_queued_migration(members)
            : !is_overdue && inputs_.has_older_request(members, order);
    if (!can_obey(order, *root, members) || (is_deferred && is_overdue)) {
      entry = orders_.erase(entry);  // Its requester's next attempt repeats it.
      continue;
    }
    if (!is_deferred) {
      PlannedHandoff handoff{.members = std::move(members),
                             .destination = destination,
                             .borrower = ObjectId{order.borrower()},
                             .needs_stopped_loan = order.needs_stopped_loan()};
      if (order.has_destination_shard())
        handoff.destination_shard = ShardId{order.destination_shard()};
      orders_.erase(entry);
      return handoff;
    }
    ++entry;
  }
  return std::nullopt;
}

bool HandoffPlanner::can_obey(const proto::HandoffOrder& order, const Object& root,
                              std::span<const ObjectId> members) const {
  if (is_in_map_ && scripts_.get_jobs().is_pinned(members, &order)) return false;
  if (writer_.get_creation_gate().blocks_order(store_, order)) return false;
  if (order.borrower() != 0)
    return order.borrower() != root.data->borrower() && !inputs_.is_pinned(members, order);
  if (order.priority() != pending_link_priority && has_pending_link(writer_, members)) return false;
  return !order.has_destination_shard() ||
         (!inputs_.is_pinned(members, order) &&
          is_near_district(members, ShardId{order.destination_shard()}, visit_margin));
}

Instant HandoffPlanner::get_order_deadline() const {
  Instant deadline = Instant::max();
  for (const auto& [id, pending] : orders_) deadline = std::min(deadline, pending.deadline);
  return deadline;
}

std::optional<PlannedHandoff> HandoffPlanner::plan_departure(const Object& root) {
  PlannedHandoff handoff{store_.collect_group(root)};
  for (const ObjectId member : handoff.members) outside_ids_.erase(member);
  const Object* door = find_obstacle(store_, handoff.members);
  const Object& anchor = door != nullptr ? *door : store_.get_anchor(root);
  if (is_in_area(anchor)) return std::nullopt;
  const ShardId district = find_district(context_.definition, anchor.pose.position);
  if (anchor.has_pose && district != ShardId{context_.definition.shard()}) {
    handoff.destination_shard = district;
  } else if (const auto* destination = find_partition(context_.map, anchor.pose)) {
    handoff.destination = PartitionId{destination->id()};
  }
  return handoff;
}

}  // namespace nimbara::simulation
