// A client's sessions, and the delays and refusals that its own behaviour explains.
#pragma once

#include "tools/checker/evidence/timeline.h"
#include "tools/history/history.h"

namespace nimbara::bench {

// Returns the periods from each login until the session ends or is asked to, or until `end_time`.
[[nodiscard]] std::vector<Period> list_sessions(const ClientHistory& client, Instant end_time);

struct ClientFacts {
  ClientFacts(const ClientHistory& history, ObjectNumber character, const HarnessRecord& harness);

  // Returns whether the workload closed a session within `period`.
  [[nodiscard]] bool is_closed_during(const Period& period) const;
  // Returns the most that the network profile adds to `wait`.
  [[nodiscard]] Duration get_round_trip_delay(const Period& wait) const;
  // Returns whether the profile can leave so many bytes unacknowledged that steps coalesce.
  [[nodiscard]] bool may_coalesce_steps() const;

  const ClientHistory* history;
  ObjectNumber character;
  std::vector<Period> sessions;  // The last one ends with the drain.
  Period impaired_period;
  // Per element of history->actions: how long it waits for the limit of 200 refusals per second.
  std::vector<Duration> rate_limit_delays;
};

}  // namespace nimbara::bench
