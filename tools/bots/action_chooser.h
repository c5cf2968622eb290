// Draws actions that are valid in a player's view, and invalid ones.
#pragma once

#include "tools/bots/behavior.h"

namespace nimbara::bench {

class ActionChooser {
 public:
  ActionChooser(const BotContext& context, const ActionPhase& phase, RandomStream& random)
      : context_(context), phase_(phase), random_(random) {}

  // Returns the kinds of the mix in the order of drawing without replacement.
  [[nodiscard]] std::vector<ActionKind> draw_kinds();
  // Returns 0 if no object in range is a valid target.
  [[nodiscard]] ObjectId draw_target(ActionKind kind);
  // Returns nothing if `kind` is impossible now. For buy and take it uses the current inspection.
  [[nodiscard]] std::optional<proto::Action> draw_action(ActionKind kind);
  // Returns an action with an unknown target, a target out of range or an item that is not held.
  [[nodiscard]] proto::Action draw_invalid_action();

 private:
  [[nodiscard]] bool is_valid_target(ActionKind kind, const Target& target) const;
  [[nodiscard]] ObjectId draw_remote_target();
  [[nodiscard]] std::optional<proto::Action> draw_acquisition(ActionKind kind);
  [[nodiscard]] std::optional<proto::Action> draw_chat(ActionKind kind);
  [[nodiscard]] const HeldItem* draw_item(const std::vector<const HeldItem*>& items);
  [[nodiscard]] ObjectId draw_initial_object(proto::Kind kind);

  const BotContext& context_;
  const ActionPhase& phase_;
  RandomStream& random_;
};

}  // namespace nimbara::bench
