#include "tools/bots/script_actions.h"

namespace nimbara::bench {

ScriptActions::ScriptActions(BotContext& context, std::size_t phase_index)
    : context_(context),
      phase_(context.get_scenario().script_actions[phase_index]),
      arrival_random_(context.make_random_stream("script arrivals" + std::to_string(phase_index))),
      choice_random_(context.make_random_stream("script choices" + std::to_string(phase_index))),
      chooser_(context, uniform_choices_, choice_random_) {
  schedule_action(phase_.window_s.min);
}

double ScriptActions::send_due_inputs(double time_s, Instant /*now*/) {
  for (; time_s >= action_time_s_; schedule_action(action_time_s_)) send_action();
  return action_time_s_;
}

void ScriptActions::skip_inputs_before(double time_s) {
  while (action_time_s_ < time_s) schedule_action(action_time_s_);
}

std::optional<proto::Action> ScriptActions::draw_action(const ScriptCall& call) {
  proto::Action action;
  action.mutable_script()->set_name(call.name);
  if (call.argument) {
    const double number = choice_random_.draw_uniform({call.argument->min, call.argument->max + 1});
    action.mutable_script()->mutable_arguments()->set_integer(static_cast<std::int64_t>(number));
  }
  if (call.partner == ScriptPartner::none) return action;
  const bool is_nearby = call.partner == ScriptPartner::nearby_player;
  const ObjectId partner =
      chooser_.draw_target(is_nearby ? ActionKind::give : ActionKind::remote_pay);
  if (partner == ObjectId{}) return std::nullopt;
  if (is_nearby) {
    action.set_target(to_number(partner));
  } else {
    action.mutable_script()->mutable_arguments()->set_object(to_number(partner));
  }
  return action;
}

void ScriptActions::send_action() {
  std::vector<double> weights;
  weights.reserve(phase_.calls.size());
  for (const ScriptCall& call : phase_.calls) weights.push_back(call.weight);
  for (std::size_t draw_count = 0; draw_count < weights.size(); ++draw_count) {
    const std::size_t index = choice_random_.draw_weighted_index(weights);
    if (const std::optional<proto::Action> action = draw_action(phase_.calls[index])) {
      context_.player.send_action(*action, context_.workload.to_instant(action_time_s_));
      return;
    }
    weights[index] = 0;
  }
  context_.player.record_skipped_action();
}

void ScriptActions::schedule_action(double previous_time_s) {
  action_time_s_ = previous_time_s + arrival_random_.draw_interval(phase_.rate_per_player_hz);
  if (action_time_s_ >= phase_.window_s.max) action_time_s_ = never_s;
}

}  // namespace nimbara::bench
