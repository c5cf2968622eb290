// An index of the timers that are saved in a partition's roots.
//
// A game timer is saved with a world time. The slots that the partition skips postpone it, which is
// saved later: an overloaded partition has no time to rewrite every timer in every step. After a
// takeover, the log tells the next owner how much may be unsaved.
//
// A wall timer is due at its wall time, or when its max_remaining_us have elapsed on the monotonic
// clock, whichever is first. A wall clock that is set back therefore delays none.
#pragma once

#include <algorithm>
#include <functional>
#include <set>

#include "core/containers.h"
#include "core/time.h"
#include "script/bindings/saved_state.h"

namespace nimbara::simulation {

class TimerQueue {
 public:
  struct DueTimer {
    script::Timer timer;
    std::int64_t due_time_us = 0;   // With its postponement.
    std::uint64_t call_number = 0;  // A replacement or the next repetition has another.
  };

  void refresh_root(ObjectId id, const proto::ScriptState& state, Duration world_time, Instant now);
  void remove_root(ObjectId id) { refresh_root(id, {}, {}, {}); }
  [[nodiscard]] bool has_timers(ObjectId id) const { return entries_.contains(id); }

  // The skipped time starts at the world time of the latest advance. A timer that came later is
  // postponed only by the rest.
  void postpone_game_timers(Duration duration);
  // Postpones each game timer of the root by the time since it was saved, up to `max_duration`.
  // `state` is that of its latest refresh_root.
  void postpone_since_save(ObjectId id, const proto::ScriptState& state, Duration max_duration,
                           Duration world_time);
  // A new leader may set the world clock back, to `world_time`. Game timers then keep their
  // remaining steps. The partition's covered slot has decreased by `slot_regression`, which may be
  // 0.
  void follow_clock(Duration world_time, Duration slot_regression);
  // Call it before find_due_timer. After a regression since `advance`, a repeating timer's next due
  // time would otherwise count as past.
  void follow_wall_clock(WallTime wall_time) {
    wall_clock_.time_us =
        std::min(wall_clock_.time_us, to_microseconds(wall_time.time_since_epoch()));
  }
  // Makes the timers up to these times due, and returns their roots.
  [[nodiscard]] std::vector<ObjectId> advance(Duration world_time, WallTime wall_time, Instant now);

  // For both, `state` is that of the root's latest refresh_root.
  // The first returns the earliest due timer whose call is not waiting, but a failed one of earlier
  // scripts first. `advance` omits the waiting ones until the next refresh_root.
  [[nodiscard]] std::optional<DueTimer> find_due_timer(
      ObjectId id, const proto::ScriptState& state, std::uint64_t definition_version,
      const std::function<bool(const DueTimer&)>& is_waiting);
  // Writes what the next owner could not derive: the postponement of game timers, and the remaining
  // time of wall timers after a regression of that clock. Returns whether `state` has changed.
  bool apply_adjustments(ObjectId id, proto::ScriptState& state) const;
  // The root has saved the result of apply_adjustments.
  void mark_saved(ObjectId id);
  // The next refresh_root treats the successor of `timer` as new, even if it has the same due time.
  void mark_fired(ObjectId id, const script::Timer& timer);
  [[nodiscard]] std::vector<ObjectId> collect_game_timer_roots() const;

 private:
  // Parallel to ScriptState.timers.
  struct Entry {
    std::string name;
    std::string key;
    bool is_wall_time = false;
    std::int64_t saved_time_us = 0;
    std::int64_t clock_time_us = 0;               // Wall time, or world time less the skipped time.
    std::optional<std::int64_t> arrival_time_us;  // World time; until the next postponement.
    std::optional<std::int64_t> deadline_us;      // Monotonic time; only for a wall timer.
    bool has_fired = false;
    std::uint64_t call_number = 0;
    bool is_scheduled = false;  // It is in the clocks' timers.
  };
  struct Clock {
    std::int64_t time_us = 0;
    std::multiset<std::pair<std::int64_t, ObjectId>> timers;
  };

  void schedule_timer(ObjectId id, Entry& entry);
  void unschedule_timer(ObjectId id, Entry& entry);
  void shift_game_timer(ObjectId id, Entry& entry, std::int64_t offset_us);
  [[nodiscard]] std::int64_t get_remaining_us(const Entry& entry) const;
  [[nodiscard]] Clock& get_clock(const Entry& entry) {
    return entry.is_wall_time ? wall_clock_ : game_clock_;
  }
  [[nodiscard]] std::int64_t get_due_time_us(const Entry& entry) const {
    return entry.clock_time_us + (entry.is_wall_time ? 0 : skipped_us_);
  }

  HashMap<ObjectId, std::vector<Entry>> entries_;
  std::set<ObjectId> arrived_ids_;        // The roots of the entries with an arrival time.
  std::int64_t max_arrival_time_us_ = 0;  // No entry has a later one.
  std::int64_t skipped_us_ = 0;           // Less the slot regressions.
  std::uint64_t last_call_number_ = 0;
  Clock game_clock_;
  Clock wall_clock_;
  Clock monotonic_clock_;
};

}  // namespace nimbara::simulation
