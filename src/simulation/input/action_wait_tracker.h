// Measures for how long actions have waited in a city with districts, where the shard that has a
// party, or the actor's loan, may be down. The time is saved in the actor for its next owner.
#pragma once

#include <functional>
#include <map>

#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

inline constexpr Duration party_timeout = 20s;

class ActionWaitTracker {
 public:
  // What an actor's next action waits for.
  struct Dependency {
    ObjectId target{};
    bool is_read = false;  // A query or a search, which needs only the leaders of shards.
  };
  using GetDependency = std::function<Dependency(ObjectId actor)>;

  ActionWaitTracker(SessionContext& context, PartitionWriter& writer, GetDependency get_dependency)
      : context_(context), writer_(writer), get_dependency_(std::move(get_dependency)) {}

  // Does nothing if the action with `sequence` waits already.
  void start_wait(ObjectId actor, std::uint64_t sequence);
  void finish_wait(ObjectId actor, std::uint64_t sequence);
  // Keeps only the wait of the actor's next action.
  void erase_later_waits(ObjectId actor);
  void erase_waits(ObjectId actor) {
    waits_.erase(actor);
    operation_sequences_.erase(actor);
  }
  // An operation, such as a ban, is independent of the actions before it, but applies after them.
  // So those time out early if they wait for a stopped shard.
  void record_operation(ObjectId actor, std::uint64_t sequence);
  // Call it whenever a leader has located `target` in a stopped shard.
  void record_unreachable_target(ObjectId target);

  // Both concern the actor's next action.
  [[nodiscard]] bool has_timed_out(ObjectId actor);
  // Call it before the handoff of a root.
  void save_wait(ObjectId actor);

  // Saves long waits for a takeover, and returns the actors that have timed out.
  [[nodiscard]] std::vector<ObjectId> poll();
  [[nodiscard]] Instant get_poll_time() const {
    return waits_.empty() ? Instant::max() : poll_time_;
  }

 private:
  struct Wait {
    Instant start_time;
    Instant save_time;
    Instant read_start_time = Instant::max();  // Only of an action that blocks an operation.
    Instant unreachable_end_time;              // Likewise; the expiry of the latest report.
  };
  // Reports of one target as unreachable, without a long gap.
  struct ReportSeries {
    Instant start_time;
    Instant end_time;
  };

  [[nodiscard]] std::uint64_t get_next_sequence(ObjectId actor) const;
  [[nodiscard]] Wait* find_next_wait(ObjectId actor);
  // Returns the wait of the actor's next action if an operation is queued behind that.
  [[nodiscard]] Wait* find_blocking_wait(ObjectId actor);
  void save_if_due(ObjectId actor, Duration min_unsaved_duration);

  SessionContext& context_;
  PartitionWriter& writer_;
  GetDependency get_dependency_;
  std::map<ObjectId, std::map<std::uint64_t, Wait>> waits_;  // By actor and sequence.
  std::map<ObjectId, std::uint64_t> operation_sequences_;    // The highest of each actor.
  std::map<ObjectId, ReportSeries> report_series_;           // By target.
  Instant poll_time_;
};

// The next login reuses the sequences of the actions that this transaction discards.
void clear_saved_wait(game::Transaction& transaction);

}  // namespace nimbara::simulation
