// The latest grants of each session. Followers record them too, so that a new leader finds the
// groups that a node has not adopted without a scan of the store, and knows the steps that they
// have taken.
#pragma once

#include <deque>
#include <map>

#include "authority/apply/authority.h"
#include "log/pipeline/step_tracker.h"

namespace nimbara::shard {

inline constexpr std::size_t max_recent_grant_count = 4'096;  // Roots per session.

class RecentGrants {
 public:
  using Position = std::pair<LogIndex, ObjectId>;  // A root's grant_index and id.

  explicit RecentGrants(const Authority& authority) : authority_(authority) {
    handle_state_replaced();
  }

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_state_replaced();
  // Returns the positions above `position` of the roots that `session` owns, in descending order.
  [[nodiscard]] std::vector<Position> collect_roots_after(SessionId session,
                                                          Position position) const;
  // Returns the step coverage of the grants of the latest record.
  [[nodiscard]] const StepTracker::Coverage& get_latest_coverage() const {
    return latest_coverage_;
  }
  [[nodiscard]] const StepTracker& get_step_tracker() const { return steps_; }

 private:
  struct SessionGrants {
    std::deque<Position> positions;  // Ascending by index. A root may have left since.
    Position dropped_position;       // The highest of those that `positions` lacks.
  };

  void track_steps(const proto::Record& record, const ApplyResult& result);
  // Returns nullptr for a dormant root too.
  [[nodiscard]] const Object* find_owned_root(ObjectId id) const;

  const Authority& authority_;
  const ObjectStore& store_ = authority_.get_store();
  StepTracker steps_{store_};
  StepTracker::Coverage latest_coverage_;
  std::map<SessionId, SessionGrants> sessions_;
};

}  // namespace nimbara::shard
