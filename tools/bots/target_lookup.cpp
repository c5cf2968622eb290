#include "tools/bots/target_lookup.h"

namespace nimbara::bench {
namespace {

Target make_target(const ViewObject& object) {
  const proto::PublicState& state = object.details->public_state;
  return {
      .id = object.id,
      .kind = object.kind,
      .position = to_point(object.position),
      .is_coupled = object.kind == proto::KIND_PLAYER_CHARACTER && !object.details->links.empty(),
      .rider_count = state.riders_size(),
      .seat_count = static_cast<int>(state.seat_count())};
}

}  // namespace

std::optional<Target> find_target(const BotContext& context, ObjectId id) {
  if (context.get_scenario().run.has_light_bots) {
    return context.workload.get_targets().find_target(id);
  }
  const ViewObject* object = context.player.get_client().find_object(id);
  if (object == nullptr) return std::nullopt;
  return make_target(*object);
}

std::vector<Target> list_targets_in_range(const BotContext& context, proto::Kind kind) {
  const Point center = context.player.get_position();
  const double radius_m = context.get_scenario().city.interaction_radius_m;
  if (context.get_scenario().run.has_light_bots) {
    const InstanceId instance = context.player.get_instance();
    if (kind == proto::KIND_PLAYER_CHARACTER) {
      return context.workload.list_online_players(instance, center, radius_m);
    }
    if (instance != InstanceId{}) return {};  // An interior has only players.
    return context.workload.get_targets().list_targets(kind, center, radius_m);
  }
  std::vector<Target> targets;
  for (const ViewObject& object : context.player.get_client().get_view()) {
    if (object.kind == kind && get_length(to_point(object.position) - center) <= radius_m) {
      targets.push_back(make_target(object));
    }
  }
  return targets;
}

}  // namespace nimbara::bench
