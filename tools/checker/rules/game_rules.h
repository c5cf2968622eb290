// The checker's own statement of the built-in game's rules: docs/reference/game.md and
// docs/guides/roleplay.md.
#pragma once

#include "protocol/content.pb.h"
#include "tools/checker/rules/line_of_sight.h"
#include "tools/checker/rules/offered_goods.h"

namespace nimbara::bench {

inline constexpr double walking_speed_limit_mps = 8;
inline constexpr double driving_speed_limit_mps = 60;

// The state in which an action runs.
struct RuleContext {
  const proto::WorldDefinition& definition;
  const proto::Content& content;
  const std::optional<TradeLedger>& scripted_trades;
  SnapshotLookup find_snapshot;
  // The bounds of the node's world clock, whose reading the log does not have.
  std::int64_t min_world_time_us = 0;
  std::int64_t max_world_time_us = 0;
  // These are absent if only the target's visibility and distance are judged.
  const OfferStates* offer_states = nullptr;
  std::function<Obstruction(ObjectId actor, ObjectId target, bool pulls_body)> find_obstruction;
  std::function<bool(InstanceId instance, Vector3 start, Vector3 end)> may_obstruct_body;
  std::function<bool(InstanceId instance)> is_deleted_instance;
};

// How much of Ruling::effects a successful action must have.
enum class EffectScope : std::uint8_t {
  everything,
  without_stacks,  // The units may join any stack with their state.
  total_cash,      // The saved effects only have to conserve cash.
  nothing,
};

struct Ruling {
  std::string_view unmet_precondition;    // Not empty if the action must be refused.
  std::set<std::uint32_t> refusal_codes;  // The proto::ResultCode values that have a cause.
  bool permits_any_refusal = false;
  Effects effects;  // The effects of a success.
  EffectScope effect_scope = EffectScope::everything;
  std::vector<Vector3> optional_destinations;  // The actor may move to one of them, or stay.

  [[nodiscard]] bool permits_refusal(std::uint32_t code) const {
    return permits_any_refusal || refusal_codes.contains(code);
  }
  [[nodiscard]] bool permits_effects(Effects saved) const;
};

[[nodiscard]] bool is_privileged(const proto::Action& action);
[[nodiscard]] std::string_view get_action_name(proto::Action::TypeCase type);

// `action` is not privileged, and no script has a handler before or after it.
[[nodiscard]] Ruling verify_action(ObjectId actor, const proto::Action& action,
                                   const RuleContext& context);

// Without the momentum of a character that has dismounted.
[[nodiscard]] double get_speed_limit_mps(const SavedDetails& details);

}  // namespace nimbara::bench
