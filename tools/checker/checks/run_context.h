// What the timed checks share: fault windows, sessions of clients, and forced overload.
#pragma once

#include "tools/checker/checks/client_facts.h"
#include "tools/checker/evidence/check_scope.h"
#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/history/history.h"

namespace nimbara::bench {

inline constexpr Duration max_failover_delay = 5s;
// A fault that starts later than this after a wait does not explain the wait.
inline constexpr Duration max_fault_onset_delay = 1s;
inline constexpr Duration clock_mapping_tolerance =
    20ms;  // Between the log's and a client's times.
// A checkpoint counts as in progress for this long after its log position.
inline constexpr Duration checkpoint_duration = 1s;

struct FaultSpan {
  const InjectedFault* fault = nullptr;
  Period window;
  // False for a fault that may disturb nothing; `window` then only selects samples for its report.
  bool is_fault_window = false;
  std::vector<SessionId> sessions;  // The sessions of the targeted simulation nodes.
  // Those that lose their leader or, in a multiple failure, their majority or all their nodes.
  std::vector<ShardId> stopped_shards;
  std::vector<bool> is_object_affected;

  [[nodiscard]] bool has_session(SessionId session) const;
  [[nodiscard]] bool has_target(Role role) const;
  [[nodiscard]] bool has_gateway(std::uint32_t index) const;
  [[nodiscard]] bool is_crash() const;
};

// What a wait needs in order to end.
struct Dependencies {
  std::vector<ObjectNumber> objects;  // no_object is ignored.
  std::vector<ShardId> shards;
  std::vector<ShardStay> stays;  // Shards that it needs only during a period.

  // Adds the object, and the shards whose tombstones lead to it until `end_time`.
  void add_lookup(const Timeline& timeline, ObjectId id, Instant end_time);
};

struct RunContext {
  RunContext(const History& history, const Timeline& timeline, std::size_t shard_replica_count,
             Findings& findings, CheckScope scope = {});

  // Returns seconds since the start of the load.
  [[nodiscard]] double get_run_time_s(Instant time) const;
  [[nodiscard]] Instant get_instant(double run_time_s) const;
  [[nodiscard]] bool overlaps_fault_window(const Period& period) const;
  // Returns when a wait must end: 5 s after `start_time`, unless a multiple failure affects one of
  // its dependencies. The 5 s start again after a failure that begins in the wait's first second.
  // A later failure only adds its own duration.
  [[nodiscard]] Instant get_deadline(Instant start_time, const Dependencies& dependencies) const;
  // Returns whether `time` is in the window of a multiple failure that affects the object.
  [[nodiscard]] bool is_in_multiple_failure(ObjectNumber object, Instant time) const;
  [[nodiscard]] ShardId get_replica_shard(const ProcessIdentity& replica) const {
    return ShardId{static_cast<std::uint32_t>(replica.index / shard_replica_count)};
  }
  // Returns whether, in a fault window that overlaps `period`, the object used a faulted process as
  // its owner, gateway or log leader. False for no_object.
  [[nodiscard]] bool is_affected(ObjectNumber object, const Period& period) const;
  // Returns the earliest end of a period from `start_time` for which is_affected, or
  // Instant::max().
  [[nodiscard]] Instant find_fault_time(ObjectNumber object, Instant start_time) const;
  // Returns the end of the contiguous fault windows that affect one of `objects` from `time` on, or
  // `time` if there is none.
  [[nodiscard]] Instant skip_fault_windows(Instant time,
                                           std::initializer_list<ObjectNumber> objects) const;
  // Returns nullptr unless the object is a client's character.
  [[nodiscard]] const ClientFacts* find_client(ObjectNumber object) const;

  const History& history;
  const HarnessRecord& harness;
  const Timeline& timeline;
  std::size_t shard_replica_count;
  Findings& findings;
  CheckScope scope;
  Period load;
  std::vector<FaultSpan> faults;                    // Without the skipped ones.
  std::vector<const FaultSpan*> multiple_failures;  // In the order of their starts.
  std::vector<ClientFacts> clients;
  HashMap<ObjectNumber, std::size_t> client_indexes;
  // Per batch: its session has a forced overload, or had one within max_failover_delay.
  std::vector<bool> is_batch_overloaded;
};

}  // namespace nimbara::bench
