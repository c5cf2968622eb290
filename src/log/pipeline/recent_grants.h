// The latest grants of each session. Followers record them too, so that a new leader finds the
// groups that a node has not adopted without a scan of the store.
#pragma once

#include <deque>
#include <map>

#include "authority/apply/authority.h"

namespace nimbara::shard {

inline constexpr std::size_t max_recent_grant_count = 4'096;  // Roots per session.

class RecentGrants {
 public:
  using Position = std::pair<LogIndex, ObjectId>;  // A root's grant_index and id.

  explicit RecentGrants(const Authority& authority) : store_(authority.get_store()) {
    handle_state_replaced();
  }

  void handle_applied(const ApplyResult& result);
  void handle_state_replaced();
  // Returns the positions above `position` of the roots that `session` owns, in descending order.
  [[nodiscard]] std::vector<Position> collect_roots_after(SessionId session,
                                                          Position position) const;

 private:
  struct SessionGrants {
    std::deque<Position> positions;  // Ascending by index. A root may have left since.
    Position dropped_position;       // The highest of those that `positions` lacks.
  };

  // Returns nullptr for a dormant root too.
  [[nodiscard]] const Object* find_owned_root(ObjectId id) const;

  const ObjectStore& store_;
  std::map<SessionId, SessionGrants> sessions_;
};

}  // namespace nimbara::shard
