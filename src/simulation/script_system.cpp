// What is due. script_system_jobs.cpp runs it.
#include "simulation/script_system.h"

#include "game/objects.h"
#include "script/limits.h"

namespace nimbara::simulation {
namespace {

constexpr Duration max_slice_duration = 2ms;
constexpr int max_slice_handler_count = 256;
constexpr Duration max_unsaved_postponement = 250ms;
constexpr std::size_t max_step_timer_byte_count = std::size_t{128} << 10U;

MessageKey get_key(const proto::Message& message) {
  return {MessageId{message.id()}, message.is_returned()};
}

proto::MessagePayload parse_payload(const proto::Message& message) {
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) payload.Clear();
  return payload;
}

}  // namespace

void ScriptSystem::refresh_root(const Object& root) {
  const script::Runtime* runtime = context_.scripts.get_runtime();
  if (messages_.contains(root.id)) due_ids_.insert(root.id);
  proto::ScriptState state = script::get_script_state(root);
  const std::uint64_t version = context_.scripts.get_definition_version();
  if (state.definition_version() > version || script::is_overflow_account(state) ||
      (runtime == nullptr && !root.has_pose && !state.timers().empty())) {
    reload_waiting_ids_.insert(root.id);
  } else {
    reload_waiting_ids_.erase(root.id);
  }
  if (runtime == nullptr) {
    timers_.remove_root(root.id);
    zone_watches_.erase(root.id);
    unsaved_poses_.erase(root.id);
    return;
  }
  timers_.refresh_root(root.id, state, context_.get_world_time());
  if (runtime->needs_initialization(root, state)) new_ids_.insert(root.id);
  if (update_presence(root, state) || !state.triggers().empty()) due_ids_.insert(root.id);
  if (script::find_call_to_retry(state, version) ||
      script::find_timer_to_retry(state, version) != nullptr)
    due_ids_.insert(root.id);
}

void ScriptSystem::adopt_root(ObjectId id) {
  if (unsaved_poses_.contains(id) || zone_watches_.contains(id)) save_presence(id);
  fields_.queue_with_contents(id);
  if (timers_.has_timers(id)) due_ids_.insert(id);
}

void ScriptSystem::release_root(ObjectId id) {
  finish_action(id);
  other_jobs_.erase(id);
  due_ids_.erase(id);
  action_id_counts_.erase(id);
  new_ids_.erase(id);
  reload_waiting_ids_.erase(id);
  call_retry_times_.erase(id);
  costs_.remove_root(id);
  timers_.remove_root(id);
  zone_watches_.erase(id);
  unsaved_poses_.erase(id);
  // The log delivers them to the next owner.
  if (const auto entry = messages_.find(id); entry != messages_.end()) {
    for (const proto::Message& message : entry->second) message_keys_.erase(get_key(message));
    messages_.erase(entry);
  }
}

void ScriptSystem::retry_kept_calls(ObjectId id) {
  const Object* root = writer_.get_store().find(id);
  if (root != nullptr && writer_.is_locked(*root)) return;
  call_retry_times_.erase(id);
  if (root == nullptr) return;
  writer_.run_transaction(id, "script_retry", [&](game::Transaction& transaction) {
    script::make_kept_calls_due(transaction, id);
    if (transaction.get_record().operations().empty()) throw game::Refusal{};
  });
  fields_.queue_with_contents(id);
  due_ids_.insert(id);
}

void ScriptSystem::save_timers(ObjectId id) {
  if (call_retry_times_.contains(id)) retry_kept_calls(id);
  if (!timers_.has_timers(id)) return;
  proto::ScriptState state = script::get_script_state(writer_.get_store().get(id));
  timers_.refresh_root(id, state, context_.get_world_time());
  if (timers_.apply_postponement(id, state) && save_state(id, "script_timer_delay", state))
    timers_.mark_saved(id);
}

// Roots take turns, so that a step of an overloaded partition has bounded work.
void ScriptSystem::save_postponed_timers(Duration skipped_time) {
  unsaved_skipped_time_ += skipped_time;
  if (postponed_ids_.empty() && unsaved_skipped_time_ >= max_unsaved_postponement) {
    postponed_ids_ = timers_.collect_game_timer_roots();
    unsaved_skipped_time_ = {};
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

bool ScriptSystem::queue_message(const proto::Message& message) {
  const MessageKey key = get_key(message);
  if (message_keys_.contains(key)) return true;
  if (message.is_recovered() || !parse_payload(message).has_script()) return false;
  if (context_.outbox.is_consumed(key)) return true;
  message_keys_.insert(key);
  messages_[ObjectId{message.target()}].push_back(message);
  due_ids_.insert(ObjectId{message.target()});
  return true;
}

bool ScriptSystem::has_work(ObjectId id) const {
  return due_ids_.contains(id) || new_ids_.contains(id) || other_jobs_.contains(id) ||
         messages_.contains(id) || reload_waiting_ids_.contains(id) ||
         call_retry_times_.contains(id) || writer_.get_key_claims().find_claim(id) ||
         is_pinned({&id, 1});
}

void ScriptSystem::start_step(Slot slot) {
  for (const auto& [id, retry_time] : std::map(call_retry_times_)) {
    if (context_.environment.get_time() >= retry_time) retry_kept_calls(id);
  }
  fields_.start_step();
  retry_item_ids_ = fields_.collect_items_to_retry();
  for (const auto& [root, item] : retry_item_ids_) due_ids_.insert(root);
  due_ids_.merge(std::exchange(new_ids_, {}));
  for (const ObjectId id : writer_.get_key_claims().poll_claims(context_.outbox))
    due_ids_.insert(id);
  const Duration world_time = context_.step_duration * static_cast<std::int64_t>(to_number(slot));
  for (const ObjectId id : timers_.advance(world_time, context_.environment.get_wall_time()))
    due_ids_.insert(id);
}

Duration ScriptSystem::finish_step(Duration skipped_time) {
  timers_.postpone_game_timers(skipped_time);
  save_postponed_timers(skipped_time);
  costs_.finish_step();
  handler_id_count_ = 0;
  for (const auto& [actor, id_count] : std::exchange(action_id_counts_, {})) {
    if (id_count < max_action_id_count) continue;
    deferred_actors_.insert(actor);
    deferral_time_ = context_.environment.get_time();
  }
  return std::exchange(spent_time_, {});
}

bool ScriptSystem::can_run_due_handler() const {
  return !due_ids_.empty() && handler_id_count_ < max_handler_id_count;
}

// Roots take turns, so that none starves in an overload.
void ScriptSystem::run_slice() {
  const Duration spent_time_limit = spent_time_ + max_slice_duration;
  if (fields_.has_queued_objects()) {
    const Instant start_time = context_.environment.get_time();
    fields_.update_queued_objects(start_time + max_slice_duration / 2);
    record_spent_time(start_time);
  }
  for (int count = 0; count < max_slice_handler_count &&
                      (count == 0 || spent_time_ < spent_time_limit) && can_run_due_handler();
       ++count) {
    const auto next = due_ids_.upper_bound(last_run_id_);
    last_run_id_ = next == due_ids_.end() ? *due_ids_.begin() : *next;
    if (!run_next_handler(last_run_id_)) due_ids_.erase(last_run_id_);
  }
}

// An earlier handler may have changed or deleted the root since its refresh_root.
bool ScriptSystem::run_next_handler(ObjectId id) {
  const Object* root = writer_.get_store().find(id);
  if (root != nullptr && writer_.is_locked(*root)) return false;
  const auto job = other_jobs_.find(id);
  const bool is_waiting = job != other_jobs_.end() && !job->second.poll();
  script::Runtime* runtime = context_.scripts.get_runtime();
  if (root != nullptr && runtime != nullptr) {
    proto::ScriptState state = script::get_script_state(*root);
    timers_.refresh_root(id, state, context_.get_world_time());
    if (save_presence(id)) return true;
    if (is_waiting) return false;
    const std::uint64_t version = context_.scripts.get_definition_version();
    const bool is_up_to_date = state.definition_version() <= version;
    if (runtime->needs_initialization(*root, state)) {
      return is_up_to_date && !context_.has_partial_edit() &&
             run_transaction(id, "script_create",
                             std::bind_front(&script::Runtime::run_initialization, runtime));
    }
    const auto retry_call = [&](ObjectId subject) {
      return run_transaction(id, "script_retry",
                             [&](game::Transaction& transaction, script::Host& host) {
                               return runtime->retry_call(transaction, host, subject);
                             });
    };
    if (script::find_call_to_retry(state, version)) {
      const bool is_committed = retry_call(id);
      // The completion of on_create makes the kept calls of the root's items due.
      if (is_committed && script::has_kept_create_call(state) && writer_.get_store().contains(id))
        fields_.queue_with_contents(id);
      return is_committed;
    }
    const ObjectStore& store = writer_.get_store();
    for (auto [entry, end] = retry_item_ids_.equal_range(id); entry != end;
         entry = retry_item_ids_.erase(entry)) {
      const ObjectId item = entry->second;
      if (fields_.needs_retry(item) && store.get_root(store.get(item)).id == id)
        return retry_call(item);
    }
    if (!state.triggers().empty() && state.triggers(0).definition_version() <= version) {
      return run_transaction(id, "script_trigger",
                             std::bind_front(&script::Runtime::run_trigger, runtime));
    }
    if (const auto claim = writer_.get_key_claims().find_claim(id);
        is_up_to_date && claim && claim->is_granted.has_value() &&
        script::get_script_state(writer_.get_store().get(claim->claimant)).definition_version() <=
            version) {
      return run_transaction(id, "script_trigger",
                             [&](game::Transaction& transaction, script::Host& host) {
                               return runtime->run_claim_outcome(transaction, host, claim->claimant,
                                                                 *claim->is_granted);
                             });
    }
    std::optional<TimerQueue::DueTimer> due = timers_.find_due_timer(id, state);
    if (const script::Timer* failed = script::find_timer_to_retry(state, version))
      due = {*failed, failed->due_time_us()};
    if (is_up_to_date && due) {
      return run_transaction(
          id, "script_timer", [&](game::Transaction& transaction, script::Host& host) {
            return runtime->run_timer(transaction, host, due->timer, due->due_time_us);
          });
    }
  }
  if (root != nullptr && messages_.contains(id) && !context_.scripts.is_unavailable())
    return run_message(id);
  other_jobs_.erase(id);
  return false;
}

bool ScriptSystem::run_message(ObjectId id) {
  std::deque<proto::Message>& queue = messages_.at(id);
  const auto entry = std::ranges::find_if(queue, [&](const proto::Message& queued) {
    return parse_payload(queued).script().definition_version() <=
           context_.scripts.get_definition_version();
  });
  if (entry == queue.end()) {
    other_jobs_.erase(id);
    return false;
  }
  const proto::Message& message = *entry;
  const auto index = entry - queue.begin();
  if (script::Runtime* runtime = context_.scripts.get_runtime()) {
    const auto handler = [&](game::Transaction& transaction, script::Host& host) {
      return runtime->run_message(transaction, host, message, parse_payload(message).script());
    };
    if (!run_job(other_jobs_, id, handler,
                 [&](const auto& rule) { return writer_.consume_message(message, rule); })) {
      if (other_jobs_.contains(id)) return false;
      writer_.refuse_message(message);
    }
  } else {
    writer_.receive_message(message);
  }
  message_keys_.erase(get_key(message));
  queue.erase(queue.begin() + index);
  if (queue.empty()) messages_.erase(id);
  return true;
}

bool ScriptSystem::save_state(ObjectId id, const char* name, const proto::ScriptState& state) {
  return writer_.run_transaction(id, name, [&](game::Transaction& transaction) {
    script::set_script_state(transaction, id, state);
  });
}

}  // namespace nimbara::simulation
