#include "simulation/input/action_wait_tracker.h"

#include "game/transaction/objects.h"

namespace nimbara::simulation {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration save_interval = 2s;
// The handoff that takes an actor to its target usually follows sooner, and needs no transaction.
constexpr Duration min_saved_duration = 25ms;
// By then a probe has found a target that has passed through the stopped shard.
constexpr Duration unreachable_target_timeout = 1s;
// Each attempt of a request renews the report.
constexpr Duration unreachable_report_lifetime = 2 * poll_interval;
// Running shards answer a read within a failover.
constexpr Duration blocking_read_timeout = 5s;

}  // namespace

void ActionWaitTracker::start_wait(ObjectId actor, std::uint64_t sequence) {
  if (context_.definition.districts().empty()) return;
  const Instant now = context_.environment.get_time();
  const auto [wait, is_new] = waits_[actor].try_emplace(sequence, Wait{now, now});
  if (!is_new || sequence != get_next_sequence(actor)) return;
  const proto::ServerState state = game::get_server_state(*writer_.get_store().get(actor).data);
  if (state.waiting_action_sequence() == sequence)
    wait->second.start_time -= 1ms * state.action_wait_ms();
}

void ActionWaitTracker::finish_wait(ObjectId actor, std::uint64_t sequence) {
  const auto entry = waits_.find(actor);
  if (entry == waits_.end()) return;
  entry->second.erase(sequence);
  if (entry->second.empty()) waits_.erase(entry);
}

void ActionWaitTracker::erase_later_waits(ObjectId actor) {
  const auto entry = waits_.find(actor);
  if (entry == waits_.end()) return;
  entry->second.erase(entry->second.upper_bound(get_next_sequence(actor)), entry->second.end());
  if (entry->second.empty()) waits_.erase(entry);
}

void ActionWaitTracker::record_operation(ObjectId actor, std::uint64_t sequence) {
  std::uint64_t& highest_sequence = operation_sequences_[actor];
  highest_sequence = std::max(highest_sequence, sequence);
}

void ActionWaitTracker::record_unreachable_target(ObjectId target) {
  if (waits_.empty()) return report_series_.clear();
  const Instant now = context_.environment.get_time();
  ReportSeries& series = report_series_[target];
  if (now >= series.end_time) series.start_time = now;
  series.end_time = now + unreachable_target_timeout;
  if (now - series.start_time < unreachable_target_timeout) return;
  for (const auto& [actor, sequence] : operation_sequences_) {
    Wait* wait = find_blocking_wait(actor);
    if (wait != nullptr && get_dependency_(actor).target == target)
      wait->unreachable_end_time = now + unreachable_report_lifetime;
  }
}

bool ActionWaitTracker::has_timed_out(ObjectId actor) {
  const Wait* wait = find_next_wait(actor);
  if (wait == nullptr) return false;
  const Instant now = context_.environment.get_time();
  if (context_.has_stopped_shard && wait->read_start_time <= now - blocking_read_timeout)
    return true;
  return now - wait->start_time >=
         (now < wait->unreachable_end_time ? unreachable_target_timeout : party_timeout);
}

void ActionWaitTracker::save_wait(ObjectId actor) { save_if_due(actor, min_saved_duration); }

std::vector<ObjectId> ActionWaitTracker::poll() {
  std::vector<ObjectId> actors;
  if (waits_.empty() || context_.environment.get_time() < poll_time_) return actors;
  const Instant now = context_.environment.get_time();
  poll_time_ = now + poll_interval;
  std::erase_if(report_series_, [&](const auto& entry) { return now >= entry.second.end_time; });
  for (const auto& [actor, waits] : waits_) {
    if (Wait* wait = find_blocking_wait(actor)) {
      wait->read_start_time =
          get_dependency_(actor).is_read ? std::min(wait->read_start_time, now) : Instant::max();
    }
    if (has_timed_out(actor)) {
      actors.push_back(actor);
    } else {
      save_if_due(actor, save_interval);
    }
  }
  return actors;
}

std::uint64_t ActionWaitTracker::get_next_sequence(ObjectId actor) const {
  return writer_.get_store().get(actor).data->input().last_action_sequence() + 1;
}

ActionWaitTracker::Wait* ActionWaitTracker::find_next_wait(ObjectId actor) {
  const auto entry = waits_.find(actor);
  // A sealed root has no session, and is no longer this partition's to change.
  if (entry == waits_.end() || writer_.get_store().get(actor).session == SessionId{})
    return nullptr;
  const auto wait = entry->second.find(get_next_sequence(actor));
  return wait == entry->second.end() ? nullptr : &wait->second;
}

ActionWaitTracker::Wait* ActionWaitTracker::find_blocking_wait(ObjectId actor) {
  const auto operation = operation_sequences_.find(actor);
  Wait* wait = operation == operation_sequences_.end() ? nullptr : find_next_wait(actor);
  return wait != nullptr && operation->second > get_next_sequence(actor) ? wait : nullptr;
}

void ActionWaitTracker::save_if_due(ObjectId actor, Duration min_unsaved_duration) {
  Wait* wait = find_next_wait(actor);
  if (wait == nullptr) return;
  const Instant now = context_.environment.get_time();
  if (now - wait->save_time < min_unsaved_duration) return;
  wait->save_time = now;
  writer_.run_transaction(actor, "action_wait", [&](game::Transaction& transaction) {
    proto::ServerState state = game::get_server_state(*transaction.get_actor().data);
    state.set_waiting_action_sequence(get_next_sequence(actor));
    state.set_action_wait_ms(static_cast<std::uint32_t>((now - wait->start_time) / 1ms));
    transaction.set_state(actor, state);
  });
}

void clear_saved_wait(game::Transaction& transaction) {
  proto::ServerState state = game::get_server_state(*transaction.get_actor().data);
  if (state.waiting_action_sequence() == 0) return;
  state.clear_waiting_action_sequence();
  state.clear_action_wait_ms();
  transaction.set_state(transaction.get_actor_id(), state);
}

}  // namespace nimbara::simulation
