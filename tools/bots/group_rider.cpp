// A group forms 3 s before its window, or during setup. The root vehicle's first rider steers. At
// the end of the window the riders of a `vehicle` dismount, and the other patterns release the
// links to their vehicles and container. A remount leaves the vehicle for 1 s; a rider who is then
// out of range teleports to it.
#include "tools/bots/group_rider.h"

#include "tools/bots/actions.h"
#include "tools/bots/target_lookup.h"

namespace nimbara::bench {
namespace {

// A group forms this long before its window; during setup if that is before time 0.
constexpr double formation_lead_s = 3;
constexpr double remount_gap_s = 1;

bool forms_during_setup(const CoupledGroups& groups) {
  return groups.window_s.min <= formation_lead_s;
}

}  // namespace

std::optional<GroupSeat> find_group_seat(const GeneratedWorld& world, std::size_t player_index) {
  for (const GeneratedGroup& group : world.groups) {
    for (std::size_t vehicle_index = 0; vehicle_index < group.vehicles.size(); ++vehicle_index) {
      const std::vector<std::size_t>& riders = group.vehicles[vehicle_index].rider_indexes;
      const auto rider = std::ranges::find(riders, player_index);
      if (rider == riders.end()) continue;
      return GroupSeat{&group, vehicle_index, static_cast<std::size_t>(rider - riders.begin())};
    }
  }
  return std::nullopt;
}

bool needs_privilege(const Scenario& scenario, const GroupSeat& seat) {
  const CoupledGroups& groups = *find_by_name(scenario.coupled_groups, seat.group->name);
  if (!forms_during_setup(groups)) return true;
  if (!seat.is_driver()) return groups.remount_rate_per_group_hz > 0;
  return groups.pattern != GroupPattern::vehicle ||
         std::ranges::count(scenario.script_costs, groups.name, &ScriptCost::group) > 0;
}

GroupRider::GroupRider(BotContext& context, const GroupSeat& seat)
    : context_(context),
      seat_(seat),
      settings_(*find_by_name(context.get_scenario().coupled_groups, seat.group->name)),
      vehicle_(seat.group->vehicles[seat.vehicle_index]),
      random_(context.make_random_stream("remounts")),
      formation_time_s_(forms_during_setup(settings_) ? -never_s
                                                      : settings_.window_s.min - formation_lead_s),
      // In the other patterns the outermost links are those between vehicles.
      dismount_time_s_(settings_.pattern == GroupPattern::vehicle ? settings_.window_s.max
                                                                  : never_s) {
  if (seat.is_driver()) {
    plan_driver_actions();
    return;
  }
  const int passenger_count = settings_.vehicle_count * settings_.riders_per_vehicle - 1;
  remount_rate_hz_ = settings_.remount_rate_per_group_hz / passenger_count;
  remount_time_s_ = settings_.window_s.min + random_.draw_interval(remount_rate_hz_);
}

bool GroupRider::is_ready() const {
  if (!forms_during_setup(settings_)) return true;
  const Player& player = context_.player;
  return player.get_parent() == vehicle_.id && !player.is_pending(last_sequence_) &&
         !driver_actions_.contains(formation_time_s_);
}

std::optional<Point> GroupRider::get_velocity_override(double time_s) const {
  if (time_s < formation_time_s_ || time_s >= dismount_time_s_) return std::nullopt;
  if (time_s < settings_.window_s.min) return Point{};
  if (context_.player.get_parent() != vehicle_.id) {
    return find_target(context_, vehicle_.id) ? vehicle_velocity_mps_ : Point{};
  }
  const Client& client = context_.player.get_client();
  const ViewObject* vehicle = client.find_object(vehicle_.id);
  if (vehicle == nullptr) return Point{};
  const proto::PublicState& state = vehicle->details->public_state;
  const bool is_steering = state.parent() == 0 && !state.riders().empty() &&
                           ObjectId{state.riders(0)} == client.get_character();
  if (is_steering) return std::nullopt;
  return vehicle_velocity_mps_;
}

void GroupRider::react_to_view(double time_s, Instant scheduled_time) {
  Player& player = context_.player;
  track_vehicle();
  while (!driver_actions_.empty() && driver_actions_.begin()->first <= time_s) {
    const auto entry = driver_actions_.extract(driver_actions_.begin());
    last_sequence_ = player.send_action(entry.mapped(), scheduled_time);
  }
  if (time_s < formation_time_s_ || player.is_pending(last_sequence_)) return;
  const bool is_mounted = player.get_parent() == vehicle_.id;
  if (should_be_mounted(time_s) == is_mounted) return;
  const std::optional<proto::Action> action = is_mounted ? make_dismount() : get_boarding_action();
  if (action) last_sequence_ = player.send_action(*action, scheduled_time);
}

void GroupRider::plan_driver_actions() {
  const GeneratedGroup& group = *seat_.group;
  for (int index = 1; index < std::ssize(group.vehicles); ++index) {
    plan_link_actions(group.vehicles[index].id, group.vehicles[index].parent,
                      index == settings_.detach_index ? settings_.detach_at_s : std::nullopt);
  }
  if (group.container != ObjectId{}) plan_link_actions(group.container, vehicle_.id, std::nullopt);
  // Removals come first, so that a window which starts as another ends keeps its cost.
  for (const bool is_removal : {true, false}) {
    for (const ScriptCost& cost : context_.get_scenario().script_costs) {
      if (cost.group != group.name) continue;
      for (const ObjectId member : list_members(context_.workload.get_world(), group)) {
        proto::Action action = make_targeted_action(member);
        action.mutable_set_script_cost()->set_cost_us(is_removal ? 0 : cost.cpu_us_per_member_tick);
        driver_actions_.emplace(is_removal ? cost.window_s.max : cost.window_s.min, action);
      }
    }
  }
}

void GroupRider::plan_link_actions(ObjectId object, ObjectId parent,
                                   std::optional<double> detach_time_s) {
  proto::Action action = make_targeted_action(object);
  action.mutable_attach_object()->set_parent(to_number(parent));
  driver_actions_.emplace(formation_time_s_, action);
  action.mutable_detach_object();
  driver_actions_.emplace(detach_time_s.value_or(settings_.window_s.max), action);
}

// A passenger's inputs carry the vehicle's velocity, which it then keeps during a remount.
void GroupRider::track_vehicle() {
  TargetIndex& targets = context_.workload.get_targets();
  if (context_.get_scenario().run.has_light_bots && context_.player.get_parent() != vehicle_.id) {
    vehicle_velocity_mps_ = targets.get_velocity(vehicle_.id);
    last_vehicle_state_.reset();
    return;
  }
  const ViewObject* vehicle = context_.player.get_client().find_object(vehicle_.id);
  if (vehicle == nullptr) return;
  if (last_vehicle_state_ && vehicle->tick > last_vehicle_state_->tick) {
    const auto tick_count = to_number(vehicle->tick) - to_number(last_vehicle_state_->tick);
    vehicle_velocity_mps_ =
        to_point(vehicle->position - last_vehicle_state_->position) *
        (context_.get_scenario().city.tick_hz / static_cast<double>(tick_count));
    targets.publish_velocity(vehicle_.id, vehicle_velocity_mps_);
  }
  last_vehicle_state_ = static_cast<const ObjectState&>(*vehicle);
}

bool GroupRider::should_be_mounted(double time_s) {
  if (time_s >= remount_time_s_ + remount_gap_s) {
    remount_time_s_ = time_s + random_.draw_interval(remount_rate_hz_);
  }
  const bool is_remounting = time_s >= remount_time_s_ && remount_time_s_ < settings_.window_s.max;
  return time_s < dismount_time_s_ && !is_remounting;
}

std::optional<proto::Action> GroupRider::get_boarding_action() const {
  const Player& player = context_.player;
  if (player.is_coupled()) return player.is_mounted() ? make_dismount() : make_release();
  const Workload& workload = context_.workload;
  const std::optional<Target> vehicle = find_target(context_, vehicle_.id);
  Point position = workload.get_initial_position(vehicle_.id);
  if (vehicle) {
    position = vehicle->position;
  } else if (get_length(vehicle_velocity_mps_) > 0) {
    position = workload.get_position(seat_.group->vehicles.front().rider_indexes.front());
  }
  if (get_length(position - player.get_position()) >
          context_.get_scenario().city.interaction_radius_m ||
      workload.get_doors().has_door_between(player.get_position(), position)) {
    if (!needs_privilege(context_.get_scenario(), seat_)) return std::nullopt;
    return make_teleport(context_.get_scenario(), position);
  }
  // The first rider to board steers.
  if (!vehicle || (vehicle->rider_count == 0 && seat_.seat_index > 0)) return std::nullopt;
  return make_action(ActionKind::mount, vehicle_.id);
}

}  // namespace nimbara::bench
