// Runs on_timer, and saves the adjustments that TimerQueue has made to the timers.
#pragma once

#include "simulation/scripts/handler_source.h"
#include "simulation/scripts/timer_queue.h"

namespace nimbara::simulation {

class TimerSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
  void release_root(ObjectId id) override { timers_.remove_root(id); }
  void start_step(Slot slot) override;

  [[nodiscard]] bool has_timers(ObjectId id) const { return timers_.has_timers(id); }
  // Call it in every poll, with the decrease of the partition's covered slot.
  void follow_clock(Duration slot_regression) {
    timers_.follow_clock(context_.get_world_time(), slot_regression);
  }
  void finish_step(Duration skipped_time);
  // Returns the most skipped time that a saved timer lacks, or 0 if that is negligible.
  [[nodiscard]] Duration get_unsaved_postponement() const;
  // Call it after the adoption of a root whose failed partition had that unsaved postponement.
  void recover_postponement(const Object& root, Duration postponement);
  // Call it before the handoff of a root.
  void save_timers(ObjectId id);

 private:
  void index_timers(ObjectId id, const proto::ScriptState& state);

  TimerQueue timers_;
  Duration unsaved_skipped_time_{};      // Since postponed_ids_ was last filled.
  Duration earlier_skipped_time_{};      // What their timers lacked by then.
  std::vector<ObjectId> postponed_ids_;  // The roots whose timers are to be saved next.
};

}  // namespace nimbara::simulation
