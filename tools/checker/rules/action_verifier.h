// Builds the Ruling of one action. The rule files state their preconditions through it.
#pragma once

#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {

struct ActionVerifier {
  ActionVerifier(ObjectId actor_id, const proto::Action& action, const RuleContext& context);

  // Unless `condition` holds, the action must be refused, and `code` has a cause.
  void require(bool condition, proto::ResultCode code, std::string_view failure);
  // For a limit that the checker can't decide exactly: the action may also succeed.
  void allow_refusal(bool condition, proto::ResultCode code);

  void require_unrestrained_actor();
  // The default of radius_m is the interaction radius, which also needs a line of sight.
  void require_target_in_range(std::initializer_list<proto::Kind> kinds,
                               std::optional<double> radius_m = {});
  void require_remote_target();

  [[nodiscard]] const SavedDetails& get_details(ObjectId id) const {
    return *context.find_snapshot(id).details;
  }

  const proto::Action& action;
  const RuleContext& context;
  ObjectId actor_id;
  ObjectId target_id;
  ObjectSnapshot actor;
  ObjectSnapshot target;
  Ruling ruling;
};

[[nodiscard]] bool is_incapacitated(const SavedDetails& character);

// Each returns false, and changes nothing, if the action has another type.
[[nodiscard]] bool verify_coupling_action(ActionVerifier& verifier);  // coupling_rules.cpp
[[nodiscard]] bool verify_item_action(ActionVerifier& verifier);      // item_rules.cpp
[[nodiscard]] bool verify_roleplay_action(ActionVerifier& verifier);  // roleplay_rules.cpp

// item_rules.cpp
void require_units(ActionVerifier& verifier, ObjectId item, std::int64_t unit_count,
                   ObjectId holder);
void burn_units(ActionVerifier& verifier, ObjectId item, std::int64_t unit_count);
void exchange_goods(ActionVerifier& verifier, const proto::TradeTerms& terms);

// roleplay_rules.cpp
void restore_health(ActionVerifier& verifier, ObjectId character, ObjectId item,
                    std::int64_t unit_count);

}  // namespace nimbara::bench
