// Checks the events that a client received against the log's; docs/guides/events.md has the rules.
#pragma once

#include "tools/checker/checks/run_context.h"

namespace nimbara::bench {

class EventCheck {
 public:
  EventCheck(const History& history, const Timeline& timeline, Findings& findings);

  // The checks that hold under any timing. An event is lost if a later one of its stream arrived,
  // or, if `is_drained`, if an action with a result emitted it and the session is still open.
  void check_client(const ClientHistory& client, bool is_drained) const;
  // An event is also lost if it takes over 5 s. Calls may run concurrently.
  void audit_client(const RunContext& context, const ClientFacts& client) const;

 private:
  class SessionCheck;

  struct EventFacts {
    std::size_t stream = 0;
    // Contains the save on the clients' clock: from the send of its action, or of an earlier one of
    // its shard, until the action's result.
    Period save_period{Instant::min(), Instant::max()};
  };

  const Timeline& timeline_;
  Findings& findings_;
  std::vector<EventFacts> facts_;  // Parallel to Timeline::events.
  HashMap<std::tuple<ShardId, std::uint64_t, std::uint32_t>, std::size_t> event_numbers_;  // By id.
};

}  // namespace nimbara::bench
