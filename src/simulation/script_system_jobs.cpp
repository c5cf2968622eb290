// Runs handlers, and keeps those that wait for an object, a key or ghosts.
#include <algorithm>

#include "simulation/script_system.h"

namespace nimbara::simulation {
namespace {

constexpr Duration max_burst_duration = 50ms;
// A handler restarts with a new priority whenever its root is fetched by another, so the handlers
// of a contended root would always be the youngest. They count as older by this much, which still
// lets a request that has waited longer win.
constexpr Duration handler_priority_advance = 1s;
constexpr Duration account_priority_advance = 2s;
constexpr Duration refused_loan_retry_interval = 5s;

}  // namespace

bool ScriptSystem::must_yield() const { return burst_time_ >= max_burst_duration; }

void ScriptSystem::prepare_login(ObjectId character) {
  const Instant start_time = context_.environment.get_time();
  fields_.update_with_contents(character, start_time + max_burst_duration - burst_time_);
  record_spent_time(start_time);
}

void ScriptSystem::defer_first_action(ObjectId actor) {
  const Object& character = writer_.get_store().get(actor);
  const bool is_first = character.data->input().last_action_sequence() == 0;
  if (action_jobs_.contains(actor) || !(is_first || other_jobs_.contains(actor) ||
                                        new_ids_.contains(actor) || due_ids_.contains(actor)))
    return;
  const proto::ScriptState initial_state = script::get_script_state(character);
  const script::Runtime* loaded_runtime = context_.scripts.get_runtime();
  const bool awaits_scripts =
      is_first && initial_state.definition_version() > context_.scripts.get_definition_version();
  if (initial_state.is_initialized() ||
      !(awaits_scripts || (loaded_runtime != nullptr &&
                           loaded_runtime->needs_initialization(character, initial_state))))
    return;
  ScriptJob& job =
      action_jobs_.try_emplace(actor, context_, writer_, actor, Duration{}).first->second;
  job.request_condition([this, actor, awaits_scripts] {
    const Object* root = writer_.get_store().find(actor);
    if (root == nullptr) return true;
    proto::ScriptState state = script::get_script_state(*root);
    if (state.definition_version() > context_.scripts.get_definition_version()) return false;
    const script::Runtime* runtime = context_.scripts.get_runtime();
    if (runtime == nullptr) return true;
    if (runtime->needs_initialization(*root, state)) return false;
    return !awaits_scripts ||
           (state.triggers().empty() && !runtime->get_presence_rules().update_state(*root, state));
  });
  job.start_waiting({actor});
}

bool ScriptSystem::prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed) {
  const script::Runtime* runtime = context_.scripts.get_runtime();
  if (context_.scripts.is_unavailable()) parsed.refusal = proto::RESULT_SCRIPT_ERROR;
  defer_first_action(actor);
  if (const auto job = action_jobs_.find(actor); job != action_jobs_.end()) {
    if (job->second.has_timed_out()) parsed.refusal = proto::RESULT_UNAVAILABLE;
    if (job->second.is_waiting_for_condition()) return true;
  }
  if (runtime == nullptr) return false;
  runtime->prepare_action(actor, is_privileged, parsed);
  return runtime->is_scripted(parsed);
}

bool ScriptSystem::run_action(ObjectId actor, const proto::Input::Action& input,
                              const game::ParsedAction& parsed, Duration priority_advance,
                              const ResultRecorder& record_result) {
  if (const auto job = action_jobs_.find(actor); job != action_jobs_.end() && !job->second.poll())
    return false;
  const auto id_count = action_id_counts_.find(actor);
  if (id_count != action_id_counts_.end() && id_count->second >= max_action_id_count) return false;
  if (must_yield()) {
    deferred_actors_.insert(actor);
    deferral_time_ = context_.environment.get_time();
    return false;
  }
  last_actor_ = actor;
  const auto handler = [&](game::Transaction& transaction, script::Host& host) {
    transaction.get_record().set_action_sequence(input.sequence());
    script::Outcome outcome = context_.scripts.get_runtime()->run_action(transaction, host, parsed,
                                                                         input.is_privileged());
    if (!outcome.must_rerun) record_result(transaction, outcome.result);
    return outcome;
  };
  run_job(
      action_jobs_, actor, handler,
      [&](const auto& rule) { return writer_.run_transaction(actor, "", rule); }, parsed.parties,
      priority_advance);
  return !action_jobs_.contains(actor);
}

bool ScriptSystem::handle_target_reply(const proto::TargetReply& reply) {
  return std::ranges::any_of(std::array{&action_jobs_, &other_jobs_}, [&](Jobs* jobs) {
    const auto job = jobs->find(ObjectId{reply.actor()});
    return job != jobs->end() && job->second.handle_target_reply(reply);
  });
}

bool ScriptSystem::handle_key_reply(const proto::KeyReply& reply) {
  if (const std::optional<ObjectId> root = writer_.get_key_claims().handle_reply(reply)) {
    due_ids_.insert(*root);
  }
  bool is_awaited = false;
  for (Jobs* jobs : {&action_jobs_, &other_jobs_}) {
    for (auto& [id, job] : *jobs) is_awaited = job.handle_key_reply(reply) || is_awaited;
  }
  return is_awaited;
}

std::vector<ObjectId> ScriptSystem::poll_jobs() {
  for (auto& [id, job] : other_jobs_) {
    if (job.poll()) due_ids_.insert(id);
  }
  // Deferred actors take turns.
  std::vector<ObjectId> actors(deferred_actors_.begin(), deferred_actors_.end());
  std::ranges::rotate(actors, std::ranges::upper_bound(actors, last_actor_));
  deferred_actors_.clear();
  for (auto& [id, job] : action_jobs_) {
    if (job.poll() || job.has_timed_out()) actors.push_back(id);
  }
  return actors;
}

Instant ScriptSystem::get_poll_time() const {
  if (!deferred_actors_.empty()) return deferral_time_;
  Instant time = Instant::max();
  for (const Jobs* jobs : {&action_jobs_, &other_jobs_}) {
    for (const auto& [id, job] : *jobs) time = std::min(time, job.get_poll_time());
  }
  return time;
}

bool ScriptSystem::is_pinned(std::span<const ObjectId> members,
                             const proto::HandoffOrder* order) const {
  const auto is_pinning = [&](const auto& entry) {
    return entry.second.get_pin().is_pinning(writer_, members, order,
                                             context_.environment.get_time());
  };
  const auto has_unsaved_poses = [&](ObjectId id) { return unsaved_poses_.contains(id); };
  return (order == nullptr && std::ranges::any_of(members, has_unsaved_poses)) ||
         std::ranges::any_of(action_jobs_, is_pinning) ||
         std::ranges::any_of(other_jobs_, is_pinning);
}

void ScriptSystem::append_pins(std::vector<PartyPin*>& pins) {
  for (Jobs* jobs : {&action_jobs_, &other_jobs_}) {
    for (auto& [id, job] : *jobs) pins.push_back(&job.get_pin());
  }
}

bool ScriptSystem::run_job(Jobs& jobs, ObjectId id, const Handler& handler, const Committer& commit,
                           std::vector<ObjectId> parties, Duration priority_advance) {
  const Instant start_time = context_.environment.get_time();
  if (&jobs == &other_jobs_) {
    priority_advance =
        writer_.get_store().get(id).has_pose ? handler_priority_advance : account_priority_advance;
  }
  ScriptJob& job = jobs.try_emplace(id, context_, writer_, id, priority_advance).first->second;
  std::ranges::copy(job.get_pin().parties, std::back_inserter(parties));
  const std::uint32_t previous_counter = context_.last_counter;
  script::Outcome outcome;
  const auto rule = [&](game::Transaction& transaction) {
    outcome = handler(transaction, job);
    // Queued migrations have their own budgets, so the handler may succeed after them.
    if (const auto count =
            outcome.has_failed() ? fields_.find_final_count(outcome.migrated_ids) : std::nullopt) {
      job.request_condition([this, count] { return fields_.get_dequeued_count() >= *count; });
      outcome.must_rerun = true;
      outcome.error.clear();
      outcome.exceeded_limit.clear();
    }
    if (outcome.must_rerun) throw game::Refusal{};
    std::set<ObjectId> root_ids = writer_.collect_roots_to_stop(transaction);
    if (root_ids.empty()) return;
    job.request_stopped_loans(std::move(root_ids));
    outcome.must_rerun = true;
    throw game::Refusal{};
  };
  const auto run_rule = [&] {
    return writer_.run_with_loans(parties, [&] { return commit(rule); });
  };
  bool is_committed = run_rule();
  if (!is_committed && !outcome.must_rerun && &jobs == &other_jobs_) {
    // The writer has added operations past a limit, which also undid the removal of the cause.
    job.record_failed_commit();
    parties.clear();
    is_committed = run_rule();
  }
  if (outcome.must_rerun) {
    job.start_waiting(std::move(outcome.parties));
  } else {
    if (&jobs == &other_jobs_ && outcome.has_failed() && job.has_refused_loan())
      call_retry_times_.try_emplace(id, start_time + refused_loan_retry_interval);
    jobs.erase(id);
  }
  if (const std::uint32_t id_count = context_.last_counter - previous_counter; id_count != 0) {
    (&jobs == &action_jobs_ ? action_id_counts_[id] : handler_id_count_) += id_count;
  }
  if (!outcome.get_failure_message().empty())
    context_.scripts.report_error(outcome.get_failure_message(), start_time);
  context_.environment.record_script_instructions(outcome.instruction_count);
  costs_.add_duration(id, record_spent_time(start_time));
  return is_committed;
}

Duration ScriptSystem::record_spent_time(Instant start_time) {
  const Duration duration = context_.environment.get_time() - start_time;
  spent_time_ += duration;
  burst_time_ += duration;
  return duration;
}

bool ScriptSystem::run_transaction(ObjectId id, const char* name, const Handler& handler) {
  return run_job(other_jobs_, id, handler,
                 [&](const auto& rule) { return writer_.run_transaction(id, name, rule); });
}

}  // namespace nimbara::simulation
