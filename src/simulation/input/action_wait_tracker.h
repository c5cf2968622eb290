// Measures for how long actions have waited in a city with districts, where the shard that has a
// party, or the actor's loan, may be down. The time is saved in the actor for its next owner.
#pragma once

#include <map>

#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

inline constexpr Duration party_timeout = 20s;
// An action that needs only running shards has its parties by then.
inline constexpr Duration blocking_action_timeout = 1s;

class ActionWaitTracker {
 public:
  ActionWaitTracker(SessionContext& context, PartitionWriter& writer)
      : context_(context), writer_(writer) {}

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
  // While a shard is stopped, those therefore time out after blocking_action_timeout.
  void record_operation(ObjectId actor, std::uint64_t sequence);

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
  };

  [[nodiscard]] std::uint64_t get_next_sequence(ObjectId actor) const;
  [[nodiscard]] Wait* find_next_wait(ObjectId actor);
  void save_if_due(ObjectId actor, Duration min_unsaved_duration);

  SessionContext& context_;
  PartitionWriter& writer_;
  std::map<ObjectId, std::map<std::uint64_t, Wait>> waits_;  // By actor and sequence.
  std::map<ObjectId, std::uint64_t> operation_sequences_;    // The highest of each actor.
  Instant poll_time_;
};

// The next login reuses the sequences of the actions that this transaction discards.
void clear_saved_wait(game::Transaction& transaction);

}  // namespace nimbara::simulation
