#include "simulation/scripts/timer_queue.h"

#include <algorithm>

#include "script/bindings/timers.h"

namespace nimbara::simulation {
namespace {

// Up to this difference the wall clock decides, so that a handler reads no time before its due
// time.
constexpr Duration regression_tolerance = 100ms;

}  // namespace

void TimerQueue::refresh_root(ObjectId id, const proto::ScriptState& state, Duration world_time,
                              Instant now) {
  std::vector<Entry> previous_entries;
  if (const auto previous = entries_.find(id); previous != entries_.end()) {
    previous_entries = std::move(previous->second);
    entries_.erase(previous);
  }
  for (Entry& entry : previous_entries) unschedule_timer(id, entry);
  for (const script::Timer& timer : state.timers()) {
    Entry entry{timer.name(), timer.key(), timer.is_wall_time(), timer.due_time_us(),
                timer.due_time_us() - (timer.is_wall_time() ? 0 : skipped_us_)};
    if (!entry.is_wall_time) entry.arrival_time_us = to_microseconds(world_time);
    if (timer.is_wall_time() && timer.has_max_remaining_us())
      entry.deadline_us = to_microseconds(now.time_since_epoch()) + timer.max_remaining_us();
    for (const Entry& previous : previous_entries) {
      if (previous.saved_time_us == entry.saved_time_us && previous.name == entry.name &&
          previous.key == entry.key && !previous.has_fired) {
        entry.clock_time_us = previous.clock_time_us;
        entry.arrival_time_us = previous.arrival_time_us;
        entry.deadline_us = previous.deadline_us;
        entry.call_number = previous.call_number;
      }
    }
    if (entry.call_number == 0) entry.call_number = ++last_call_number_;
    if (entry.arrival_time_us) {
      arrived_ids_.insert(id);
      max_arrival_time_us_ = std::max(max_arrival_time_us_, *entry.arrival_time_us);
    }
    schedule_timer(id, entry);
    entries_[id].push_back(std::move(entry));
  }
}

void TimerQueue::postpone_game_timers(Duration duration) {
  const std::int64_t start_time_us = game_clock_.time_us + skipped_us_;
  const std::int64_t duration_us = to_microseconds(duration);
  skipped_us_ += duration_us;
  for (const ObjectId id : std::exchange(arrived_ids_, {})) {
    const auto root = entries_.find(id);
    if (root == entries_.end()) continue;
    for (Entry& entry : root->second) {
      const std::optional<std::int64_t> arrival_time_us = std::exchange(entry.arrival_time_us, {});
      if (!arrival_time_us) continue;
      shift_game_timer(id, entry,
                       -std::clamp<std::int64_t>(*arrival_time_us - start_time_us, 0, duration_us));
    }
  }
}

void TimerQueue::postpone_since_save(ObjectId id, const proto::ScriptState& state,
                                     Duration max_duration, Duration world_time) {
  for (int index = 0; index < state.timers_size(); ++index) {
    const script::Timer& timer = state.timers(index);
    if (timer.is_wall_time()) continue;
    const std::int64_t save_time_us =
        timer.has_max_remaining_us() ? timer.due_time_us() - timer.max_remaining_us() : 0;
    shift_game_timer(id, entries_.at(id)[index],
                     std::clamp<std::int64_t>(to_microseconds(world_time) - save_time_us, 0,
                                              to_microseconds(max_duration)));
  }
}

void TimerQueue::follow_clock(Duration world_time, Duration slot_regression) {
  const std::int64_t time_us = to_microseconds(world_time);
  const std::int64_t regression_us = to_microseconds(slot_regression);
  if (regression_us == 0 && max_arrival_time_us_ <= time_us) return;
  skipped_us_ -= regression_us;
  max_arrival_time_us_ = time_us;
  // No step has counted for these timers, so each keeps the delay that it had at its arrival.
  for (const ObjectId id : arrived_ids_) {
    const auto root = entries_.find(id);
    if (root == entries_.end()) continue;
    for (Entry& entry : root->second) {
      if (!entry.arrival_time_us) continue;
      const std::int64_t excess_us = std::max<std::int64_t>(*entry.arrival_time_us - time_us, 0);
      *entry.arrival_time_us -= excess_us;
      shift_game_timer(id, entry, regression_us - excess_us);
    }
  }
}

void TimerQueue::schedule_timer(ObjectId id, Entry& entry) {
  entry.is_scheduled = true;
  get_clock(entry).timers.emplace(entry.clock_time_us, id);
  if (entry.deadline_us) monotonic_clock_.timers.emplace(*entry.deadline_us, id);
}

void TimerQueue::unschedule_timer(ObjectId id, Entry& entry) {
  if (!entry.is_scheduled) return;
  entry.is_scheduled = false;
  get_clock(entry).timers.extract({entry.clock_time_us, id});
  if (entry.deadline_us) monotonic_clock_.timers.extract({*entry.deadline_us, id});
}

void TimerQueue::shift_game_timer(ObjectId id, Entry& entry, std::int64_t offset_us) {
  unschedule_timer(id, entry);
  entry.clock_time_us += offset_us;
  schedule_timer(id, entry);
}

std::vector<ObjectId> TimerQueue::advance(Duration world_time, WallTime wall_time, Instant now) {
  monotonic_clock_.time_us = to_microseconds(now.time_since_epoch());
  game_clock_.time_us = to_microseconds(world_time) - skipped_us_;
  wall_clock_.time_us = to_microseconds(wall_time.time_since_epoch());
  std::vector<ObjectId> ids;
  for (const Clock* clock : {&game_clock_, &wall_clock_, &monotonic_clock_}) {
    for (const auto& [time_us, id] : clock->timers) {
      if (time_us > clock->time_us) break;
      ids.push_back(id);
    }
  }
  return ids;
}

std::int64_t TimerQueue::get_remaining_us(const Entry& entry) const {
  const std::int64_t remaining_us =
      entry.clock_time_us - (entry.is_wall_time ? wall_clock_ : game_clock_).time_us;
  if (!entry.deadline_us) return remaining_us;
  const std::int64_t max_remaining_us = *entry.deadline_us - monotonic_clock_.time_us;
  return remaining_us - max_remaining_us > to_microseconds(regression_tolerance) ? max_remaining_us
                                                                                 : remaining_us;
}

std::optional<TimerQueue::DueTimer> TimerQueue::find_due_timer(
    ObjectId id, const proto::ScriptState& state, std::uint64_t definition_version,
    const std::function<bool(const DueTimer&)>& is_waiting) {
  std::optional<DueTimer> earliest;
  std::int64_t min_remaining_us = 1;
  for (int index = 0; index < state.timers_size(); ++index) {
    Entry& entry = entries_.at(id)[index];
    const script::Timer& timer = state.timers(index);
    const bool is_retry = script::needs_retry(timer, definition_version);
    const std::int64_t remaining_us = get_remaining_us(entry);
    if (!is_retry && remaining_us > 0) continue;
    DueTimer due{timer, is_retry ? timer.due_time_us() : get_due_time_us(entry), entry.call_number};
    if (is_waiting(due)) {
      unschedule_timer(id, entry);
    } else if (is_retry) {
      return due;
    } else if (remaining_us < min_remaining_us) {
      min_remaining_us = remaining_us;
      earliest = std::move(due);
    }
  }
  return earliest;
}

bool TimerQueue::apply_adjustments(ObjectId id, proto::ScriptState& state) const {
  bool has_changed = false;
  for (int index = 0; index < state.timers_size(); ++index) {
    const Entry& entry = entries_.at(id)[index];
    has_changed = has_changed || get_due_time_us(entry) != entry.saved_time_us;
    script::Timer& timer = *state.mutable_timers(index);
    timer.set_due_time_us(get_due_time_us(entry));
    if (!entry.is_wall_time) {
      timer.set_max_remaining_us(get_remaining_us(entry));
      continue;
    }
    const std::int64_t remaining_us = std::max<std::int64_t>(get_remaining_us(entry), 0);
    if (remaining_us <
        std::min(timer.max_remaining_us(), timer.due_time_us() - wall_clock_.time_us)) {
      timer.set_max_remaining_us(remaining_us);
      has_changed = true;
    }
  }
  return has_changed;
}

void TimerQueue::mark_saved(ObjectId id) {
  for (Entry& entry : entries_.at(id)) entry.saved_time_us = get_due_time_us(entry);
}

void TimerQueue::mark_fired(ObjectId id, const script::Timer& timer) {
  // The handler's transaction may have sealed the root, which refreshes it.
  if (!has_timers(id)) return;
  for (Entry& entry : entries_.at(id)) {
    if (entry.is_wall_time && entry.name == timer.name() && entry.key == timer.key())
      entry.has_fired = true;
  }
}

std::vector<ObjectId> TimerQueue::collect_game_timer_roots() const {
  std::vector<ObjectId> ids;
  for (const auto& [id, entries] : entries_) {
    if (!std::ranges::all_of(entries, &Entry::is_wall_time)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace nimbara::simulation
