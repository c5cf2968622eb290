#include "tools/bots/workload.h"

#include <span>

#include "protocol/codec/conversions.h"
#include "tools/scenario/object_counts.h"

namespace nimbara::bench {

proto::Kind get_target_kind(ActionKind action) {
  switch (action) {
    case ActionKind::buy:
    case ActionKind::sell:
      return proto::KIND_SHOP;
    case ActionKind::take:
    case ActionKind::store:
      return proto::KIND_CONTAINER;
    case ActionKind::toggle_door:
      return proto::KIND_DOOR;
    case ActionKind::mount:
      return proto::KIND_PLAYER_VEHICLE;
    case ActionKind::consume:
    case ActionKind::chat:
    case ActionKind::channel_chat:
      return proto::KIND_UNKNOWN;
    default:
      return proto::KIND_PLAYER_CHARACTER;
  }
}

std::vector<ObjectId> list_members(const GeneratedWorld& world, const GeneratedGroup& group) {
  std::vector<ObjectId> members;
  for (const GeneratedGroup::Vehicle& vehicle : group.vehicles) {
    members.push_back(vehicle.id);
    for (const std::size_t index : vehicle.rider_indexes) {
      members.push_back(world.players[index].character);
    }
  }
  if (group.container != ObjectId{}) members.push_back(group.container);
  return members;
}

Workload::Workload(Scenario scenario)
    : scenario_(std::move(scenario)),
      world_(generate_world(scenario_)),
      zones_(scenario_),
      targets_(world_),
      objects_by_kind_(proto::Kind_ARRAYSIZE),
      positions_(world_.players.size()),
      instances_(world_.players.size()),
      statuses_(world_.players.size()),
      vehicles_(world_.players.size()) {
  start_time_[0] = Instant::max();
  for (const proto::Object& object : world_.world.objects()) {
    objects_by_kind_[object.data().kind()].push_back(ObjectId{object.id()});
  }
  for (const ObjectId door : get_objects(proto::KIND_DOOR)) {
    doors_.add_door(get_initial_position(door));
  }
  for (std::size_t index = 0; index < world_.players.size(); ++index) {
    const GeneratedPlayer& player = world_.players[index];
    publish_position(index, player.spawn_position_m);
    publish_instance(index, player.spawn_instance);
    local_players_.push_back(index);
    if (!player.is_operator()) player_characters_.insert(player.character);
  }
  for (const GeneratedGroup& group : world_.groups) {
    for (const ObjectId member : list_members(world_, group)) {
      if (member != group.container) reserved_objects_.insert(member);
    }
  }
  for (const Burst& burst : scenario_.bursts) plan_burst(burst);
  for (const auto& [name, ids] : world_.named_placements) {
    if (!is_directed_placement(scenario_, name)) continue;
    for (const ObjectId id : ids) npc_positions_[id] = get_initial_position(id);
    npc_centroids_[name] = {};
  }
  update_npc_centroids();
}

void Workload::plan_burst(const Burst& burst) {
  BurstPlan plan{.burst = &burst, .first_burst_number = 1};
  for (const BurstPlan& earlier : burst_plans_) plan.first_burst_number += earlier.repetition_count;
  while (plan.repetition_count < burst.repeat_count &&
         burst.at_s + plan.repetition_count * burst.repeat_period_s < scenario_.run.duration_s) {
    ++plan.repetition_count;
  }
  add_burst_players(plan, burst.player_count, true);
  plan.sender_count = plan.player_indexes.size();
  const proto::Kind kind = get_target_kind(burst.action);
  if (kind == proto::KIND_PLAYER_CHARACTER && burst.pattern == BurstPattern::race &&
      burst.target.empty()) {
    add_contested_players(plan);
  }
  for (const std::size_t index : plan.player_indexes) {
    reserved_objects_.insert(world_.players[index].character);
  }
  if (!burst.target.empty()) {
    plan.targets = world_.named_placements.at(burst.target);
  } else if (kind != proto::KIND_PLAYER_CHARACTER) {
    const bool is_race = burst.pattern == BurstPattern::race;
    for (const ObjectId id : get_objects(kind)) {
      if (std::ssize(plan.targets) == (is_race ? burst.contested_object_count : burst.player_count))
        break;
      plan.targets.push_back(id);
    }
  }
  reserved_objects_.insert(plan.targets.begin(), plan.targets.end());
  burst_plans_.push_back(std::move(plan));
}

// Players that no group or earlier burst uses come first.
void Workload::add_burst_players(BurstPlan& plan, std::size_t total_count,
                                 bool requires_cohort) const {
  const HashSet<std::size_t> earlier_indexes(plan.player_indexes.begin(),
                                             plan.player_indexes.end());
  for (const bool accepts_reserved : {false, true}) {
    for (std::size_t index = 0; index < world_.players.size(); ++index) {
      const GeneratedPlayer& player = world_.players[index];
      if (plan.player_indexes.size() < total_count && !earlier_indexes.contains(index) &&
          (requires_cohort ? has_name(plan.burst->cohorts, player.cohort)
                           : !player.is_operator()) &&
          is_reserved(player.character) == accepts_reserved) {
        plan.player_indexes.push_back(index);
      }
    }
  }
}

// If the city has too few other players, the last participants become targets.
void Workload::add_contested_players(BurstPlan& plan) const {
  const std::size_t contested_count = plan.burst->contested_object_count;
  for (const bool requires_cohort : {true, false}) {
    add_burst_players(plan, plan.sender_count + contested_count, requires_cohort);
  }
  const std::size_t total_count = plan.player_indexes.size();
  plan.sender_count = total_count - std::min(contested_count, total_count - 1);
  for (const std::size_t index : std::span(plan.player_indexes).subspan(plan.sender_count)) {
    plan.targets.push_back(world_.players[index].character);
  }
}

const std::vector<ObjectId>& Workload::get_objects(proto::Kind kind) const {
  return objects_by_kind_[kind];
}

Point Workload::get_initial_position(ObjectId id) const {
  return to_point(from_proto(world_.get_object(id).pose().position()));
}

double Workload::to_scenario_time(Instant time) const {
  const Instant start_time = start_time_[0];
  return start_time == Instant::max() ? -never_s : to_seconds(time - start_time);
}

Instant Workload::to_instant(double time_s) const {
  constexpr double max_time_s = 2e9;
  const Instant start_time = start_time_[0];
  if (start_time == Instant::max() || time_s > max_time_s) return Instant::max();
  // Rounds up, so that the scenario time of the result is not below time_s.
  return start_time + from_seconds(std::max(time_s, -max_time_s)) + 1us;
}

void Workload::publish_position(std::size_t player_index, Point position) {
  positions_[player_index].store(position);
}

Point Workload::get_position(std::size_t player_index) const {
  return positions_[player_index].load();
}

// A store of the same value would invalidate the cache line for the other threads.
void Workload::publish_status(std::size_t player_index, PlayerStatus status) {
  if (statuses_[player_index] != status) statuses_[player_index] = status;
}

void Workload::publish_instance(std::size_t player_index, InstanceId instance) {
  if (instances_[player_index] != instance) instances_[player_index] = instance;
}

void Workload::publish_vehicle(std::size_t player_index, ObjectId vehicle) {
  if (vehicles_[player_index] == vehicle) return;
  targets_.add_riders(vehicles_[player_index].exchange(vehicle), -1);
  targets_.add_riders(vehicle, 1);
}

std::vector<Target> Workload::list_online_players(InstanceId instance, Point center,
                                                  double radius_m) const {
  std::vector<Target> players;
  for (std::size_t index = 0; index < positions_.size(); ++index) {
    if (!positions_[index].is_within(center, radius_m) || get_instance(index) != instance) continue;
    const PlayerStatus status = get_status(index);
    if (status == PlayerStatus::offline) continue;
    players.push_back({.id = world_.players[index].character,
                       .kind = proto::KIND_PLAYER_CHARACTER,
                       .position = get_position(index),
                       .is_coupled = status == PlayerStatus::coupled});
  }
  return players;
}

Point Workload::get_centroid(const std::string& cohort) const {
  Point sum;
  double player_count = 0;
  for (const std::size_t index : local_players_) {
    if (world_.players[index].cohort != cohort) continue;
    sum = sum + get_position(index);
    ++player_count;
  }
  return sum * (1 / player_count);
}

bool Workload::needs_npc_positions(Range window_s) const {
  return std::ranges::any_of(scenario_.movement_phases, [&](const MovementPhase& phase) {
    return window_s.contains(phase.window_s.min) &&
           (phase.pattern == MovementPattern::disperse ||
            phase.pattern == MovementPattern::follow_path) &&
           std::ranges::any_of(phase.cohorts, [&](const std::string& name) {
             return is_directed_placement(scenario_, name);
           });
  });
}

void Workload::publish_npc_positions(const proto::Status::Objects& objects) {
  const std::scoped_lock lock(status_mutex_);
  for (int index = 0; index < objects.ids_size(); ++index) {
    const auto entry = npc_positions_.find(ObjectId{objects.ids(index)});
    if (entry != npc_positions_.end())
      entry->second = to_point({objects.x(index), objects.y(index)});
  }
  update_npc_centroids();
}

void Workload::update_npc_centroids() {
  for (auto& [name, centroid] : npc_centroids_) {
    const std::vector<ObjectId>& ids = world_.named_placements.at(name);
    Point sum;
    for (const ObjectId id : ids) sum = sum + npc_positions_.at(id);
    centroid = sum * (1 / static_cast<double>(ids.size()));
  }
}

Point Workload::get_npc_position(ObjectId id) const {
  const std::scoped_lock lock(status_mutex_);
  return npc_positions_.at(id);
}

Point Workload::get_npc_centroid(const std::string& placement) const {
  const std::scoped_lock lock(status_mutex_);
  return npc_centroids_.at(placement);
}

void Workload::publish_partitions(const proto::PartitionMap& map) {
  const std::scoped_lock lock(status_mutex_);
  partitions_ = map;
}

proto::PartitionMap Workload::get_partitions() const {
  const std::scoped_lock lock(status_mutex_);
  return partitions_;
}

HarnessRecord Workload::make_harness_record() const {
  HarnessRecord record{.initial_world = world_.world};
  describe_load(record);
  return record;
}

void Workload::describe_load(HarnessRecord& record) const {
  const RunSettings& run = scenario_.run;
  record.load_start_time = start_time_[0];
  record.load_end_time = to_instant(run.duration_s);
  record.drain_end_time = to_instant(run.duration_s + run.drain_s);
  for (const Zone& zone : scenario_.zones) {
    for (const Circle& circle : make_circles(zone, scenario_)) {
      record.zones[zone.name].push_back({to_position(circle.center), to_quanta(circle.radius_m)});
    }
  }
  for (const GeneratedGroup& group : world_.groups) {
    record.groups[group.name].push_back(group.vehicles.front().id);
  }
  for (const BurstPlan& plan : burst_plans_) {
    record.bursts.insert(record.bursts.end(), plan.repetition_count,
                         {plan.burst->name, plan.burst->expected_success_count});
  }
  for (const ScriptCost& cost : scenario_.script_costs) {
    // No input removes a cost whose window reaches the end of the load.
    const bool is_removed = cost.window_s.max < run.duration_s;
    OverloadRecord overload{to_instant(cost.window_s.min),
                            is_removed ? to_instant(cost.window_s.max) : record.drain_end_time};
    for (const GeneratedGroup& group : world_.groups) {
      if (group.name != cost.group) continue;
      std::ranges::copy(list_members(world_, group), std::back_inserter(overload.members));
    }
    record.overloads.push_back(std::move(overload));
  }
}

}  // namespace nimbara::bench
