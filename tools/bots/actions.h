// Constructors of proto::Action.
#pragma once

#include "core/ids.h"
#include "tools/scenario/points.h"

namespace nimbara::bench {

// Returns the first input of `kind`. It ignores the arguments that the kind does not have. `amount`
// is the payment of remote_pay, or the cash that a trade requests for `item`.
[[nodiscard]] proto::Action make_action(ActionKind kind, ObjectId target, ObjectId item = {},
                                        std::int64_t amount = 0);
// The same, but a trade is scripted if `scenario` says so.
[[nodiscard]] proto::Action make_action(const Scenario& scenario, ActionKind kind, ObjectId target,
                                        ObjectId item, std::int64_t amount);
[[nodiscard]] bool needs_target(ActionKind kind);
// Returns whether the action takes an item from the actor's inventory.
[[nodiscard]] bool needs_own_item(ActionKind kind);
// Returns whether the action takes an item from its target, which the actor must inspect first.
[[nodiscard]] bool needs_inspection(ActionKind kind);
[[nodiscard]] bool is_remote(ActionKind kind);
[[nodiscard]] bool is_coupling(ActionKind kind);
// Returns the item of the actor that `action` would move or delete, or 0.
[[nodiscard]] ObjectId get_spent_item(const proto::Action& action);

[[nodiscard]] proto::Action make_teleport(const Scenario& scenario, Point destination);
[[nodiscard]] proto::Action make_dismount();
[[nodiscard]] proto::Action make_release();
// Returns an action without a type.
[[nodiscard]] proto::Action make_targeted_action(ObjectId target);
[[nodiscard]] proto::Action make_item_creation(std::int64_t price);

}  // namespace nimbara::bench
