// The Poisson actions of one entry of `actions`, and the inputs that complete them.
#pragma once

#include <set>

#include "tools/bots/action_chooser.h"

namespace nimbara::bench {

// Ends a mount after 5 to 20 s and a grapple after 1 to 4 s.
class CouplingReleaser final : public Behavior {
 public:
  explicit CouplingReleaser(BotContext& context);

  // `kind` is mount or grapple; `sequence` is that of its input, scheduled at `time_s`.
  void schedule_release(ActionKind kind, std::uint64_t sequence, double time_s);
  [[nodiscard]] double send_due_inputs(double time_s, Instant now) override;
  void skip_inputs_before(double time_s) override;

 private:
  BotContext& context_;
  RandomStream random_;
  std::uint64_t coupling_sequence_ = 0;
  double release_time_s_ = never_s;
};

// Sends one acceptance for each received offer, built-in or scripted.
class TradeAcceptor {
 public:
  explicit TradeAcceptor(BotContext& context) : context_(context) {}

  void accept_new_offers(Instant scheduled_time);

 private:
  BotContext& context_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> answered_offers_;  // (offerer, offer_sequence)
  std::vector<std::int64_t> answered_scripted_offers_;
};

class BackgroundActions final : public Behavior {
 public:
  BackgroundActions(BotContext& context, std::size_t phase_index, CouplingReleaser& releaser);

  [[nodiscard]] double send_due_inputs(double time_s, Instant now) override;
  void skip_inputs_before(double time_s) override;

 private:
  void prepare_action();
  void send_action();
  void schedule_action(double previous_time_s);

  BotContext& context_;
  const ActionPhase& phase_;
  CouplingReleaser& releaser_;
  RandomStream arrival_random_;  // Separate, so that the schedule does not depend on the view.
  RandomStream choice_random_;
  ActionChooser chooser_;
  double action_time_s_ = never_s;
  std::vector<ActionKind> kinds_;  // Empty until the next action is prepared.
  bool is_inspecting_ = false;
};

}  // namespace nimbara::bench
