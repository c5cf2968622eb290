#include "simulation/scripts/timer_source.h"

#include "script/bindings/timers.h"

namespace nimbara::simulation {
namespace {

constexpr Duration max_unsaved_postponement = 250ms;
constexpr std::size_t max_step_timer_byte_count = std::size_t{128} << 10U;

RetryKey make_call_key(const TimerQueue::DueTimer& due) {
  return {RetryKey::Type::timer, std::to_string(due.call_number)};
}

bool has_removed_timer(const game::Transaction& transaction,
                       std::span<const script::Timer> timers) {
  const Object* root = transaction.get_store().find(transaction.get_actor_id());
  if (timers.empty() || root == nullptr) return false;
  const proto::ScriptState state = script::get_script_state(*root);
  return std::ranges::any_of(timers, [&](const script::Timer& timer) {
    return std::ranges::none_of(state.timers(), [&](const script::Timer& saved) {
      return saved.name() == timer.name() && saved.key() == timer.key() &&
             saved.due_time_us() == timer.due_time_us();
    });
  });
}

}  // namespace

void TimerSource::refresh_root(const Object& root, const RootScriptState& state) {
  if (get_runtime() == nullptr) return timers_.remove_root(root.id);
  const proto::ScriptState& saved = state.saved.script();
  index_timers(root.id, saved);
  for (const script::Timer& timer : saved.timers()) {
    if (script::needs_retry(timer, context_.scripts.get_definition_version()))
      due_ids_.insert(root.id);
  }
}

Progress TimerSource::run_next_handler(const RootScriptState& state) {
  const proto::ScriptState& saved = state.saved.script();
  // An earlier handler may have changed the timers since refresh_root.
  index_timers(state.id, saved);
  if (!state.is_up_to_date) return Progress::idle;
  if (jobs_.is_in_maintenance(state.id)) return Progress::idle;
  timers_.follow_wall_clock(context_.environment.get_wall_time());
  std::vector<script::Timer> waiting_timers;
  const std::optional<TimerQueue::DueTimer> due =
      timers_.find_due_timer(state.id, saved, context_.scripts.get_definition_version(),
                             [&](const TimerQueue::DueTimer& candidate) {
                               if (!is_waiting(state.id, make_call_key(candidate))) return false;
                               waiting_timers.push_back(candidate.timer);
                               return true;
                             });
  if (!due) return Progress::idle;
  const TimerQueue::DueTimer& due_timer = *due;
  const RetryKey call = make_call_key(due_timer);
  const auto handler = [&](game::Transaction& transaction, script::Host& host) {
    script::Outcome outcome =
        get_runtime()->run_timer(transaction, host, due_timer.timer, due_timer.due_time_us);
    // A timer may overtake one that was due earlier, but may not cancel or replace it.
    if (!outcome.must_rerun && has_removed_timer(transaction, waiting_timers))
      outcome.must_rerun = jobs_.get_background_jobs().await_older_jobs(state.id, call);
    return outcome;
  };
  const Progress progress = run_once(state.id, "script_timer", call, handler);
  if (progress == Progress::advanced) timers_.mark_fired(state.id, due_timer.timer);
  return progress;
}

void TimerSource::start_step(Slot slot) {
  const Duration world_time = context_.step_duration * static_cast<std::int64_t>(to_number(slot));
  Environment& environment = context_.environment;
  const Instant now = environment.get_time();
  for (const ObjectId id : timers_.advance(world_time, environment.get_wall_time(), now))
    due_ids_.insert(id);
}

// Roots take turns, so that a step of an overloaded partition has bounded work.
void TimerSource::finish_step(Duration skipped_time) {
  timers_.postpone_game_timers(skipped_time);
  unsaved_skipped_time_ += skipped_time;
  if (postponed_ids_.empty() && unsaved_skipped_time_ >= max_unsaved_postponement) {
    postponed_ids_ = timers_.collect_game_timer_roots();
    earlier_skipped_time_ = std::exchange(unsaved_skipped_time_, {});
  }
  for (std::size_t byte_count = 0;
       !postponed_ids_.empty() && byte_count < max_step_timer_byte_count;
       postponed_ids_.pop_back()) {
    const Object* root = writer_.get_store().find(postponed_ids_.back());
    if (root == nullptr || writer_.is_locked(*root)) continue;
    byte_count += root->data->server_state().size();
    save_timers(root->id);
  }
}

Duration TimerSource::get_unsaved_postponement() const {
  const Duration time =
      unsaved_skipped_time_ + (postponed_ids_.empty() ? Duration{} : earlier_skipped_time_);
  return time < max_unsaved_postponement ? Duration{} : time;
}

void TimerSource::recover_postponement(const Object& root, Duration postponement) {
  if (!timers_.has_timers(root.id)) return;
  timers_.postpone_since_save(root.id, script::get_script_state(root), postponement,
                              context_.get_world_time());
  unsaved_skipped_time_ = std::max(unsaved_skipped_time_, postponement);
}

void TimerSource::save_timers(ObjectId id) {
  if (!timers_.has_timers(id)) return;
  proto::ScriptState state = script::get_script_state(writer_.get_store().get(id));
  index_timers(id, state);
  if (timers_.apply_adjustments(id, state) &&
      writer_.run_transaction(id, "script_timer_delay", [&](game::Transaction& transaction) {
        script::set_script_state(transaction, id, state);
      })) {
    timers_.mark_saved(id);
  }
}

void TimerSource::index_timers(ObjectId id, const proto::ScriptState& state) {
  timers_.refresh_root(id, state, context_.get_world_time(), context_.environment.get_time());
}

}  // namespace nimbara::simulation
