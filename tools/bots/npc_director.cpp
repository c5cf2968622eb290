#include "tools/bots/npc_director.h"

#include <utility>

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "tools/bots/actions.h"
#include "tools/bots/movement_planner.h"
#include "tools/scenario/object_counts.h"
#include "tools/world/generated_level.h"
#include "tools/world/npc_routes.h"

namespace nimbara::bench {
namespace {

constexpr int max_waypoint_count = game::max_waypoint_count;

}  // namespace

NpcDirector::NpcDirector(BotContext& context, std::size_t operator_count)
    : context_(context), random_(context.make_random_stream("routes")) {
  const GeneratedWorld& world = context.workload.get_world();
  for (const auto& [name, objects] : world.named_placements) {
    if (!is_directed_placement(context.get_scenario(), name)) continue;
    const bool is_vehicle =
        world.get_object(objects.front()).data().kind() == proto::KIND_NPC_VEHICLE;
    const double max_speed_mps =
        (is_vehicle ? game::max_driving_speed_mm_per_s : game::max_walking_speed_mm_per_s) /
        1'000.0;
    for (std::size_t index = context.get_identity().index_in_cohort; index < objects.size();
         index += operator_count) {
      npcs_.push_back({objects[index], &name, index, max_speed_mps});
    }
  }
}

// One action at a time: each may wait for a handoff, and a queue would count as input latency.
void NpcDirector::react_to_view(double time_s, Instant scheduled_time) {
  if (context_.player.has_pending_actions()) return;
  for (std::size_t count = 0; count < npcs_.size() && actions_.empty(); ++count) {
    update_npc(npcs_[next_npc_index_++ % npcs_.size()], time_s);
  }
  if (actions_.empty()) return;
  context_.player.send_action(actions_.front(), scheduled_time);
  actions_.pop_front();
}

void NpcDirector::update_npc(Npc& npc, double time_s) {
  const MovementPhase* phase = find_movement_phase(context_.get_scenario(), *npc.placement, time_s);
  if (std::exchange(npc.phase, phase) != phase) start_phase(npc, time_s);
  const bool needs_route = time_s >= npc.route_time_s;
  const bool changes_rest = time_s >= npc.rest_change_time_s;
  if (needs_route) plan_route(npc, time_s);
  if (changes_rest) {
    npc.is_resting = !npc.is_resting;
    npc.rest_change_time_s = time_s + draw_rest_change_delay_s(*phase, npc.is_resting, random_);
  }
  if (needs_route || changes_rest) queue_route(npc);
}

void NpcDirector::start_phase(Npc& npc, double time_s) {
  npc.route_time_s = npc.rest_change_time_s = never_s;
  npc.teleport_count = 0;
  const bool was_resting = std::exchange(npc.is_resting, false);
  if (npc.phase == nullptr) {
    if (was_resting) queue_route(npc);
    return;
  }
  const MovementPhase& phase = *npc.phase;
  const double spread_s = uses_teleport(phase.pattern) ? phase.spread_s : 0;
  npc.route_time_s = phase.window_s.min + random_.draw_uniform({0, spread_s});
  const bool wanders =
      phase.pattern == MovementPattern::wander || phase.pattern == MovementPattern::stroll ||
      phase.pattern == MovementPattern::travel || phase.pattern == MovementPattern::teleport ||
      phase.pattern == MovementPattern::alternate_teleport;
  if (!wanders || phase.idle_fraction == 0) return;
  npc.is_resting = random_.draw_boolean(phase.idle_fraction);
  npc.rest_change_time_s =
      std::max(time_s, npc.route_time_s) +
      draw_rest_change_delay_s(phase, npc.is_resting, random_) * random_.draw_uniform({0, 1});
}

// Sets the route and the time of the next one.
void NpcDirector::plan_route(Npc& npc, double time_s) {
  const MovementPhase& phase = *npc.phase;
  npc.route.Clear();
  npc.route_time_s = never_s;
  switch (phase.pattern) {
    case MovementPattern::idle:
      return;
    case MovementPattern::follow_path:
      plan_path(npc, time_s);
      break;
    case MovementPattern::disperse:
      plan_dispersal(npc, time_s);
      break;
    case MovementPattern::oscillate_at_boundary:
      plan_oscillation(npc, time_s);
      break;
    case MovementPattern::alternate_teleport:
      plan_wandering(npc, phase.zones[npc.teleport_count % phase.zones.size()], time_s);
      npc.route_time_s = time_s + random_.draw_uniform(phase.dwell_s);
      break;
    default:
      plan_wandering(npc, phase.zone, time_s);
      npc.route_time_s = time_s + phase.retarget_period_s.value_or(never_s);
  }
  npc.route.set_weave_degrees(context_.get_scenario().weave_degrees);
  npc.route.set_speed_mm_per_s(
      std::min<std::uint32_t>(npc.route.speed_mm_per_s(), std::lround(npc.max_speed_mps * 1'000)));
}

void NpcDirector::plan_wandering(Npc& npc, const std::string& zone, double time_s) {
  const ZoneMap& zones = context_.workload.get_zones();
  const Area area = zones.draw_area(zone, time_s, random_);
  npc.route = make_wandering_route(area, npc.phase->speed_mps, random_);
  if (npc.phase->pattern == MovementPattern::alternate_teleport ||
      (npc.phase->pattern == MovementPattern::teleport && npc.teleport_count == 0)) {
    ++npc.teleport_count;
    queue_teleport(npc, zones.draw_point(area, random_));
  }
}

void NpcDirector::plan_path(Npc& npc, double time_s) {
  const MovementPhase& phase = *npc.phase;
  if (phase.final_zone.empty()) {
    npc.route.set_speed_mm_per_s(std::lround(random_.draw_uniform(phase.speed_mps) * 1'000));
  } else {
    plan_wandering(npc, phase.final_zone, time_s);
  }
  const Path& path = *find_by_name(context_.get_scenario().paths, phase.path);
  const double offset_m = random_.draw_uniform({-0.5, 0.5}) * phase.lateral_spread_m;
  for (std::size_t index = find_next_path_index(path, context_.workload.get_npc_position(npc.id));
       (path.loop || index < path.points_m.size()) &&
       npc.route.waypoints_size() < max_waypoint_count;
       ++index) {
    add_waypoint(npc, get_path_point(path, index % path.points_m.size(), offset_m));
  }
}

void NpcDirector::plan_dispersal(Npc& npc, double time_s) {
  const Workload& workload = context_.workload;
  const Point position = workload.get_npc_position(npc.id);
  const Point direction = get_direction(position - workload.get_npc_centroid(*npc.placement));
  const double speed_mps = random_.draw_uniform(npc.phase->speed_mps);
  const double distance_m = speed_mps * (npc.phase->window_s.max - time_s);
  npc.route.set_speed_mm_per_s(std::lround(speed_mps * 1'000));
  add_waypoint(npc, workload.get_zones().clip_segment(position, position + direction * distance_m));
}

// A route holds a limited number of crossings; the NPC then starts again at a boundary.
void NpcDirector::plan_oscillation(Npc& npc, double time_s) {
  const MovementPhase& phase = *npc.phase;
  const Boundary boundary =
      find_boundary(context_.workload, phase, *npc.placement, npc.index_in_placement / 2);
  queue_teleport(npc, boundary.point);
  npc.route.set_speed_mm_per_s(std::lround(4 * phase.amplitude_m / phase.period_s * 1'000));
  double end_time_s = time_s;
  for (int index = 0; index < max_waypoint_count && end_time_s < phase.window_s.max; ++index) {
    const double sign = (index + npc.index_in_placement) % 2 == 0 ? 1 : -1;
    add_waypoint(npc, boundary.point + boundary.normal * (sign * phase.amplitude_m));
    end_time_s += phase.period_s / 2;
  }
  npc.route_time_s = end_time_s;
}

void NpcDirector::add_waypoint(Npc& npc, Point point) const {
  *npc.route.add_waypoints() = to_proto(find_ground_position(
      context_.get_scenario().city, context_.workload.get_zones().clamp_to_city(point)));
}

void NpcDirector::queue_teleport(const Npc& npc, Point destination) {
  actions_.emplace_back(make_teleport(context_.get_scenario(), destination))
      .set_target(to_number(npc.id));
}

void NpcDirector::queue_route(const Npc& npc) {
  *actions_.emplace_back(make_targeted_action(npc.id)).mutable_set_route() =
      npc.is_resting ? proto::Route{} : npc.route;
}

}  // namespace nimbara::bench
