#include "simulation/scripts/job_runner.h"

#include <algorithm>

namespace nimbara::simulation {
namespace {

constexpr Duration max_burst_duration = 50ms;
// A handler restarts with a new priority whenever its root is fetched by another, so the handlers
// of a contended root would always be the youngest. They count as older by this much, which still
// lets a request that has waited longer win.
constexpr Duration handler_priority_advance = 1s;
constexpr Duration account_priority_advance = 2s;

}  // namespace

JobResult JobRunner::run_action(ObjectId actor, const Handler& handler,
                                std::vector<ObjectId> parties, Duration priority_advance) {
  return run_player_job(
      JobType::action, start_job(JobType::action, actor, priority_advance), handler,
      [&](const auto& rule) { return writer_.run_transaction(actor, "", rule); },
      std::move(parties));
}

JobResult JobRunner::run_background_handler(ObjectId root, const RetryKey& call,
                                            const Handler& handler, const Committer& commit) {
  ScriptJob& job = background_jobs_.start_job(
      root, call,
      writer_.get_store().get(root).has_pose ? handler_priority_advance : account_priority_advance);
  const std::uint32_t previous_counter = context_.last_counter;
  const auto run_handler = [&](game::Transaction& transaction, script::Host& host) {
    script::Outcome outcome = handler(transaction, host);
    // The older calls wait for an on_create.
    if (!transaction.get_store().contains(root) && call.type != RetryKey::Type::creation)
      outcome.must_rerun = background_jobs_.await_older_jobs(root, call);
    return outcome;
  };
  const JobResult result = run_job(job, run_handler, commit, {});
  background_id_count_ += context_.last_counter - previous_counter;
  result == JobResult::waiting ? background_jobs_.suspend_job(root, call)
                               : background_jobs_.erase_job(root, call);
  return result;
}

JobResult JobRunner::run_login(ObjectId character, const char* name, const Handler& handler) {
  return run_player_job(
      JobType::login, start_job(JobType::login, character, Duration{}), handler,
      [&](const auto& rule) { return writer_.run_transaction(character, name, rule); }, {});
}

void JobRunner::delay_action(ObjectId actor, ScriptJob::Condition condition) {
  ScriptJob& job = start_job(JobType::action, actor, Duration{});
  job.request_condition(std::move(condition));
  job.start_waiting({actor});
}

void JobRunner::await_event_barrier(ObjectId actor) {
  ScriptJob& job = start_job(JobType::action, actor, Duration{});
  job.request_event_barrier();
  job.start_waiting({actor});
}

const ScriptJob* JobRunner::find_job(JobType type, ObjectId root) const {
  const Jobs& jobs = jobs_[static_cast<std::size_t>(type)];
  const auto job = jobs.find(root);
  return job == jobs.end() ? nullptr : &job->second;
}

bool JobRunner::is_blocked(JobType type, ObjectId root) {
  const auto job = get_jobs(type).find(root);
  return job != get_jobs(type).end() && !job->second.poll();
}

void JobRunner::release_root(ObjectId root) {
  for (Jobs& jobs : jobs_) jobs.erase(root);
  background_jobs_.release_root(root);
  maintained_ids_.erase(root);
  costs_.remove_root(root);
}

bool JobRunner::handle_target_reply(const proto::TargetReply& reply) {
  return background_jobs_.handle_target_reply(reply) || std::ranges::any_of(jobs_, [&](Jobs& jobs) {
           const auto job = jobs.find(ObjectId{reply.actor()});
           return job != jobs.end() && job->second.handle_target_reply(reply);
         });
}

std::vector<ObjectId> JobRunner::poll_jobs() {
  has_new_answer_ = false;
  background_jobs_.poll();
  std::vector<ObjectId> actors;
  for (auto& [id, job] : get_jobs(JobType::action)) {
    if (job.poll() || job.has_timed_out()) actors.push_back(id);
  }
  return actors;
}

Instant JobRunner::get_poll_time() const {
  if (has_new_answer_) return {};
  Instant time = background_jobs_.get_poll_time();
  for (const Jobs& jobs : jobs_) {
    for (const auto& [id, job] : jobs) time = std::min(time, job.get_poll_time());
  }
  return time;
}

bool JobRunner::is_pinned(std::span<const ObjectId> members,
                          const proto::HandoffOrder* order) const {
  return parties_.has_pin(members, [&](const PartyPin& pin) {
    return pin.is_pinning(writer_, members, order, context_.environment.get_time());
  });
}

void JobRunner::append_pins(std::span<const ObjectId> parties, std::vector<PartyPin*>& pins) {
  std::ignore = parties_.has_pin(parties, [&](PartyPin& pin) {
    pins.push_back(&pin);
    return false;
  });
}

Duration JobRunner::get_remaining_burst_time() const { return max_burst_duration - burst_time_; }

Duration JobRunner::record_spent_time(Instant start_time) {
  const Duration duration = context_.environment.get_time() - start_time;
  spent_time_ += duration;
  burst_time_ += duration;
  return duration;
}

Duration JobRunner::finish_step() {
  costs_.finish_step();
  background_id_count_ = 0;
  return std::exchange(spent_time_, {});
}

ScriptJob& JobRunner::start_job(JobType type, ObjectId root, Duration priority_advance) {
  ScriptJob::Options options{root, priority_advance, ReservationTable::WriterType::player,
                             /*has_remote_cause=*/false, [this] { has_new_answer_ = true; }};
  return get_jobs(type)
      .try_emplace(root, context_, writer_, parties_, std::move(options))
      .first->second;
}

JobResult JobRunner::run_player_job(JobType type, ScriptJob& job, const Handler& handler,
                                    const Committer& commit, std::vector<ObjectId> parties) {
  const ObjectId root = job.get_pin().root;
  const JobResult result = run_job(job, handler, commit, std::move(parties));
  result == JobResult::waiting ? job.send_request() : erase_job(type, root);
  return result;
}

JobResult JobRunner::run_job(ScriptJob& job, const Handler& handler, const Committer& commit,
                             std::vector<ObjectId> parties) {
  const Instant start_time = context_.environment.get_time();
  const ObjectId root = job.get_pin().root;
  std::ranges::copy(job.get_pin().parties, std::back_inserter(parties));
  script::Outcome outcome;
  std::string handler_name;
  ReservationTable& reservations = parties_.get_reservations();
  WriteSet writes;
  const auto rule = [&](game::Transaction& transaction) {
    job.start_run(transaction);
    outcome = handler(transaction, job);
    handler_name = transaction.get_record().handler();
    if (!outcome.must_rerun && !reservations.is_empty()) writes = WriteSet::collect(transaction);
    request_prerequisites(job, transaction, writes, outcome);
    if (outcome.must_rerun || outcome.is_postponed) throw game::Refusal{};
  };
  const auto run_rule = [&] {
    if (writer_.run_with_loans(parties, [&] { return commit(rule); }))
      return outcome.has_failed() ? JobResult::failed : JobResult::completed;
    if (outcome.must_rerun) return JobResult::waiting;
    return outcome.is_postponed ? JobResult::postponed : JobResult::refused;
  };
  JobResult result = run_rule();
  if (result == JobResult::refused && job.is_background()) {
    // The writer has added operations past a limit, which also undid the removal of the cause.
    job.record_failed_commit();
    parties.clear();
    result = run_rule();
  }
  if (result == JobResult::completed) reservations.mark_outdated_scopes(writes);
  for (const ObjectId party : outcome.parties) {
    if (party != root) end_maintenance(party);
  }
  if (result == JobResult::waiting) job.start_waiting(std::move(outcome.parties));
  if (result == JobResult::failed && outcome.kept_call)
    retries_.record_failure(root, make_retry_key(*outcome.kept_call));
  if (outcome.has_met_kept_create_call) {
    retries_.end_delay(root, {RetryKey::Type::creation});
    due_ids_.insert(root);
  }
  if (!outcome.get_failure_message().empty())
    context_.scripts.report_error(outcome.get_failure_message(), start_time);
  context_.environment.record_script_instructions(outcome.instruction_count);
  const Duration duration = record_spent_time(start_time);
  costs_.add_duration(root, duration);
  if (!handler_name.empty()) context_.profiler.record_run(handler_name, duration, outcome);
  return result;
}

void JobRunner::request_prerequisites(ScriptJob& job, const game::Transaction& transaction,
                                      const WriteSet& writes, script::Outcome& outcome) {
  // Queued migrations have their own budgets, so the handler may succeed after them.
  if (const auto count =
          outcome.has_failed() ? fields_.find_final_count(outcome.migrated_ids) : std::nullopt) {
    job.request_condition([this, count] { return fields_.get_dequeued_count() >= *count; });
    outcome.must_rerun = true;
    outcome.error.clear();
    outcome.exceeded_limit.clear();
  }
  if (outcome.must_rerun) return;
  // The barrier's round runs during a wait for reservations too.
  if (transaction.lacks_barrier_indexes()) job.request_event_barrier();
  if (!outcome.has_failed() && job.await_reservations(writes)) {
    job.reserve_members(transaction.get_member_ids());
    outcome.must_rerun = true;
    return;
  }
  std::set<ObjectId> root_ids = writer_.collect_roots_to_stop(transaction);
  if (!root_ids.empty()) {
    job.request_stopped_loans(std::move(root_ids));
    outcome.must_rerun = true;
  } else if (transaction.lacks_barrier_indexes()) {
    job.reserve_members(transaction.get_member_ids());
    outcome.must_rerun = true;
  }
}

}  // namespace nimbara::simulation
