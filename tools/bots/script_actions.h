// The Poisson calls of one entry of `script_actions`.
#pragma once

#include "tools/bots/action_chooser.h"

namespace nimbara::bench {

// If a call has no target, the bot draws another one; if none is possible, the input is skipped.
class ScriptActions final : public Behavior {
 public:
  ScriptActions(BotContext& context, std::size_t phase_index);

  [[nodiscard]] double send_due_inputs(double time_s, Instant now) override;
  void skip_inputs_before(double time_s) override;

 private:
  [[nodiscard]] std::optional<proto::Action> draw_action(const ScriptCall& call);
  void send_action();
  void schedule_action(double previous_time_s);

  BotContext& context_;
  const ScriptActionPhase& phase_;
  RandomStream arrival_random_;  // Separate, so that the schedule does not depend on the view.
  RandomStream choice_random_;
  ActionPhase uniform_choices_;
  ActionChooser chooser_;
  double action_time_s_ = never_s;
};

}  // namespace nimbara::bench
