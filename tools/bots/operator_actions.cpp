#include "tools/bots/operator_actions.h"

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "tools/bots/actions.h"
#include "tools/world/generated_level.h"
#include "tools/world/npc_routes.h"

namespace nimbara::bench {

ChurnActions::ChurnActions(BotContext& context, std::size_t operator_count)
    : context_(context), random_(context.make_random_stream("churn")) {
  const auto share = 1 / static_cast<double>(operator_count);
  for (const ObjectChurn& churn : context.get_scenario().object_churn) {
    schedule_input({&churn, true, churn.create_rate_hz * share}, churn.window_s.min);
    schedule_input({&churn, false, churn.delete_rate_hz * share}, churn.window_s.min);
  }
}

double ChurnActions::send_due_inputs(double time_s, Instant /*now*/) {
  Player& player = context_.player;
  for (const auto& [kind, id] : player.take_created_objects()) created_objects_[kind].push_back(id);
  while (!streams_.empty() && streams_.begin()->first <= time_s) {
    const auto entry = streams_.extract(streams_.begin());
    if (const std::optional<proto::Action> action = make_input(entry.mapped())) {
      player.send_action(*action, context_.workload.to_instant(entry.key()));
    } else {
      player.record_skipped_action();
    }
    schedule_input(entry.mapped(), entry.key());
  }
  return streams_.empty() ? never_s : streams_.begin()->first;
}

void ChurnActions::schedule_input(const Stream& stream, double previous_time_s) {
  const double time_s = previous_time_s + random_.draw_interval(stream.rate_hz);
  if (time_s < stream.churn->window_s.max) streams_.emplace(time_s, stream);
}

std::optional<proto::Action> ChurnActions::make_input(const Stream& stream) {
  const proto::Kind kind = stream.churn->kind;
  if (!stream.is_creation) {
    std::deque<ObjectId>& objects = created_objects_[kind];
    if (objects.empty()) return std::nullopt;
    const ObjectId id = objects.front();
    objects.pop_front();
    if (kind == proto::KIND_ITEM) return make_action(ActionKind::consume, {}, id);
    proto::Action action = make_targeted_action(id);
    action.mutable_delete_object();
    return action;
  }
  if (kind == proto::KIND_ITEM) {
    const Range prices = context_.get_scenario().inventory.price_range;
    return make_item_creation(std::llround(random_.draw_uniform(prices)));
  }
  proto::Action action;
  proto::Action::CreateObject& creation = *action.mutable_create_object();
  creation.set_kind(kind);
  const Point position = context_.workload.get_zones().draw_point(std::nullopt, random_);
  *creation.mutable_pose() =
      to_proto(Pose{.position = find_ground_position(context_.get_scenario().city, position)});
  if (game::is_npc(kind)) {
    *creation.mutable_route() =
        make_wandering_route(std::nullopt, get_default_speed_mps(kind), random_);
  } else if (kind == proto::KIND_PLAYER_VEHICLE) {
    creation.mutable_public_state()->set_seat_count(game::default_seat_count);
  }
  return action;
}

}  // namespace nimbara::bench
