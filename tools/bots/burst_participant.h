// One player's part in one entry of `bursts`.
#pragma once

#include "tools/bots/background_actions.h"

namespace nimbara::bench {

// Before each repetition the participant stops and becomes eligible: it ends its couplings,
// teleports into range, creates an item if it has none, and inspects the target.
class BurstParticipant final : public Behavior {
 public:
  // `participant_index` is the player's index in plan.player_indexes.
  BurstParticipant(BotContext& context, const BurstPlan& plan, std::size_t participant_index,
                   CouplingReleaser& releaser);

  [[nodiscard]] double send_due_inputs(double time_s, Instant now) override;
  void react_to_view(double time_s, Instant scheduled_time) override;
  void skip_inputs_before(double time_s) override;

 private:
  [[nodiscard]] bool is_sender() const { return participant_index_ < plan_.sender_count; }
  void schedule_repetition(int repetition_index);
  [[nodiscard]] std::optional<proto::Action> get_preparation() const;
  [[nodiscard]] std::optional<Point> get_meeting_point() const;
  // `input_index` is 1 for the second input of double_spend, else 0.
  [[nodiscard]] ObjectId get_target(std::size_t input_index) const;
  [[nodiscard]] std::vector<proto::Action> make_inputs() const;
  void send_inputs(double time_s);

  BotContext& context_;
  const BurstPlan& plan_;
  const Burst& burst_;
  CouplingReleaser& releaser_;
  RandomStream random_;
  std::size_t participant_index_;
  std::size_t contested_index_;
  // Participants that target each other form a ring of consecutive indexes.
  std::size_t ring_start_ = 0;
  std::size_t ring_size_ = 0;
  int repetition_index_ = 0;
  double start_time_s_ = never_s;
  double send_time_s_ = never_s;
  double inspection_retry_time_s_ = -never_s;
  double disconnect_time_s_ = never_s;
  std::optional<std::vector<proto::Action>> inputs_;
};

}  // namespace nimbara::bench
