// Checks a transaction's effects against the rules of its action.
#pragma once

#include "tools/checker/replay/obstacle_checker.h"
#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class ActionChecker {
 public:
  ActionChecker(ReplayState& state, ObstacleChecker& obstacles)
      : state_(state), obstacles_(obstacles) {}

  [[nodiscard]] bool is_modelled(const proto::Transaction& transaction) const;
  void check_action(const proto::Transaction& transaction, const Effects& effects);

 private:
  // Returns a lower bound of the node's world clock for the transactions of the current batch.
  [[nodiscard]] std::int64_t get_min_node_time_us() const;
  [[nodiscard]] bool has_outdated_position(ObjectId id) const;
  [[nodiscard]] Ruling make_ruling(ObjectId actor, const proto::Action& action,
                                   bool has_succeeded) const;

  ReplayState& state_;
  ObstacleChecker& obstacles_;
  std::uint64_t action_count_ = 0;
  OfferStates offer_states_;
};

}  // namespace nimbara::bench
