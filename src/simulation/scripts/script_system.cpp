#include "simulation/scripts/script_system.h"

#include <algorithm>

#include "game/actions/login.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"

namespace nimbara::simulation {
namespace {

constexpr Duration max_slice_duration = 2ms;
constexpr int max_slice_handler_count = 256;
// A message or an object costs the log more than the handler that creates it. Background handlers
// past this count wait for the next step, so that they don't queue work ahead of players' actions.
constexpr std::uint32_t max_background_id_count = 2'048;

}  // namespace

void ScriptSystem::refresh_root(const Object& root) {
  const RootScriptState state = parse_state(root);
  for (HandlerSource* source : sources_) source->refresh_root(root, state);
  // The change may have removed the cause of a job.
  if (background_jobs_.has_jobs(root.id)) due_ids_.insert(root.id);
  background_jobs_.handle_arrival(root.id);
}

void ScriptSystem::adopt_root(ObjectId id) {
  presence_.record_zone_changes({&id, 1});
  fields_.queue_with_contents(id);
  if (timers_.has_timers(id) || writer_.get_key_claims().find_claim(id)) due_ids_.insert(id);
}

void ScriptSystem::examine_wake(const Object& root) {
  if (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER || root.layers != 0 ||
      !timers_.has_timers(root.id)) {
    return;
  }
  // The log may have woken it for scripts that are still loading.
  if (context_.definition.version() > context_.scripts.get_definition_version() ||
      game::needs_migration(context_.content, root) || creations_.has_work(root.id)) {
    jobs_.start_maintenance(root.id);
  }
}

void ScriptSystem::release_root(ObjectId id) {
  due_ids_.erase(id);
  retries_.remove_root(id);
  jobs_.release_root(id);
  actions_.release_root(id);
  for (HandlerSource* source : sources_) source->release_root(id);
}

void ScriptSystem::handle_reload() {
  fields_.queue_all_objects();
  retries_.remove_all_roots();
  background_jobs_.handle_reload();
}

bool ScriptSystem::has_work(ObjectId id) const {
  if (due_ids_.contains(id) || background_jobs_.has_jobs(id) ||
      std::ranges::any_of(sources_, [&](const auto* source) { return source->has_work(id); }) ||
      jobs_.is_pinned({&id, 1})) {
    return true;
  }
  const Object& root = writer_.get_store().get(id);
  // A login wakes a character, which then retries its calls. Nothing may ever wake an account.
  if (!root.has_pose && retries_.has_root(id)) return true;
  // It has work for later scripts.
  const RootScriptState state = parse_state(root);
  return !state.is_up_to_date || (context_.scripts.get_runtime() == nullptr && !root.has_pose &&
                                  !state.saved.script().timers().empty());
}

bool ScriptSystem::prepare_login(ObjectId character) {
  jobs_.end_maintenance(character);
  // Otherwise the login would enter the zones of a deleted instance.
  if (const Object& root = writer_.get_store().get(character); evictions_.is_evictable(character) &&
                                                               !writer_.is_locked(root) &&
                                                               !context_.scripts.is_unavailable()) {
    const bool is_offline = game::is_logged_out(root);
    std::ignore = evictions_.run_next_handler(parse_state(root));
    if (is_offline && background_jobs_.is_waiting(character, {RetryKey::Type::eviction}))
      return false;
  }
  const Instant start_time = context_.environment.get_time();
  fields_.update_with_contents(character, start_time + jobs_.get_remaining_burst_time());
  jobs_.record_spent_time(start_time);
  return true;
}

bool ScriptSystem::prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed) {
  // These conditions spare most actions the parsing of the actor's state.
  if (writer_.get_store().get(actor).data->input().last_action_sequence() == 0 ||
      creations_.has_work(actor) || due_ids_.contains(actor) || background_jobs_.has_jobs(actor)) {
    actions_.await_creation(actor);
  }
  return actions_.prepare_action(actor, is_privileged, parsed);
}

void ScriptSystem::start_step(Slot slot) {
  fields_.start_step();
  for (const ObjectId id : retries_.take_due_roots()) due_ids_.insert(id);
  for (HandlerSource* source : sources_) source->start_step(slot);
}

Duration ScriptSystem::finish_step(Duration skipped_time) {
  timers_.finish_step(skipped_time);
  actions_.finish_step();
  return jobs_.finish_step();
}

// Roots take turns, so that none starves in an overload.
void ScriptSystem::run_slice() {
  const Duration spent_time_limit = jobs_.get_spent_time() + max_slice_duration;
  if (fields_.has_queued_objects()) {
    const Instant start_time = context_.environment.get_time();
    fields_.update_queued_objects(start_time + max_slice_duration / 2);
    jobs_.record_spent_time(start_time);
  }
  for (int count = 0;
       count < max_slice_handler_count &&
       (count == 0 || jobs_.get_spent_time() < spent_time_limit) && can_run_due_handler();
       ++count) {
    const auto next = due_ids_.upper_bound(last_run_id_);
    last_run_id_ = next == due_ids_.end() ? *due_ids_.begin() : *next;
    if (!run_next_handler(last_run_id_)) due_ids_.erase(last_run_id_);
  }
}

// An earlier handler may have changed or deleted the root since its refresh_root.
bool ScriptSystem::run_next_handler(ObjectId id) {
  const ObjectStore& store = writer_.get_store();
  Progress progress = Progress::idle;
  background_jobs_.start_pass();
  if (store.contains(id)) {
    if (writer_.is_locked(store.get(id))) return false;
    if (presence_.record_changes(id)) return true;
    progress = run_first_source(store.get(id));
  }
  if (progress == Progress::idle) {
    background_jobs_.erase_jobs_without_cause(id);
    if (!background_jobs_.has_jobs(id)) retries_.remove_due_entries(id);
  }
  return progress == Progress::advanced || progress == Progress::waiting;
}

bool ScriptSystem::can_run_due_handler() const {
  return !due_ids_.empty() && jobs_.get_background_id_count() < max_background_id_count;
}

RootScriptState ScriptSystem::parse_state(const Object& root) const {
  RootScriptState state{root.id, game::get_server_state(*root.data)};
  state.is_up_to_date =
      script::get_required_version(state.saved) <= context_.scripts.get_definition_version();
  return state;
}

Progress ScriptSystem::run_first_source(const Object& root) {
  if (context_.scripts.is_unavailable()) return Progress::idle;
  if (context_.scripts.get_runtime() == nullptr) {
    const Progress progress = evictions_.run_next_handler({root.id});
    return progress != Progress::idle ? progress : messages_.run_next_message(root.id);
  }
  const RootScriptState state = parse_state(root);
  for (HandlerSource* source : sources_) {
    if (const Progress progress = source->run_next_handler(state); progress != Progress::idle)
      return progress;
  }
  return Progress::idle;
}

}  // namespace nimbara::simulation
