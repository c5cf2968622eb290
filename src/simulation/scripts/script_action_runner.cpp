#include "simulation/scripts/script_action_runner.h"

#include <algorithm>

#include "core/check.h"
#include "game/transaction/objects.h"
#include "simulation/scripts/prediction_host.h"

namespace nimbara::simulation {
namespace {

// A message or an object costs the log more than the handler that creates it. An actor past this
// count waits for the next step, so that it doesn't queue work ahead of other players' actions.
constexpr std::uint32_t max_actor_id_count = 1'024;

}  // namespace

void ScriptActionRunner::await_creation(ObjectId actor) {
  if (has_waiting_action(actor)) return;
  const Object& character = writer_.get_store().get(actor);
  const proto::ScriptState state = script::get_script_state(character);
  const script::Runtime* runtime = context_.scripts.get_runtime();
  const bool awaits_scripts =
      character.data->input().last_action_sequence() == 0 && !state.is_initialized() &&
      state.definition_version() > context_.scripts.get_definition_version();
  if (awaits_scripts || (runtime != nullptr && runtime->needs_initialization(character, state))) {
    jobs_.delay_action(actor, [this, actor, awaits_scripts] {
      return has_finished_creation(actor, /*includes_login=*/awaits_scripts);
    });
  }
}

bool ScriptActionRunner::has_finished_creation(ObjectId actor, bool includes_login) const {
  const Object* character = writer_.get_store().find(actor);
  if (character == nullptr) return true;
  proto::ServerState state = game::get_server_state(*character->data);
  if (script::get_required_version(state) > context_.scripts.get_definition_version()) return false;
  const script::Runtime* runtime = context_.scripts.get_runtime();
  if (runtime == nullptr) return true;
  if (runtime->needs_initialization(*character, state.script())) return false;
  if (!includes_login) return true;
  // A handler that has failed delays no action.
  runtime->get_presence_rules().update_state(*character, state);
  return state.presence().changes().empty() || retries_.has_root(actor);
}

bool ScriptActionRunner::prepare_action(ObjectId actor, bool is_privileged,
                                        game::ParsedAction& parsed) {
  const script::Runtime* runtime = context_.scripts.get_runtime();
  if (context_.scripts.is_unavailable()) parsed.refusal = proto::RESULT_SCRIPT_ERROR;
  if (const ScriptJob* job = jobs_.find_job(JobType::action, actor)) {
    if (job->has_timed_out()) parsed.refusal = proto::RESULT_UNAVAILABLE;
    if (job->is_waiting_for_condition()) return true;
  }
  if (runtime == nullptr) return false;
  runtime->prepare_action(actor, is_privileged, parsed);
  return runtime->is_scripted(parsed);
}

bool ScriptActionRunner::run_action(ObjectId actor, const proto::Input::Action& input,
                                    const game::ParsedAction& parsed, Duration priority_advance,
                                    std::uint64_t barrier_request_number,
                                    const ResultRecorder& record_result) {
  if (jobs_.is_blocked(JobType::action, actor)) return false;
  const auto id_count = id_counts_.find(actor);
  if (id_count != id_counts_.end() && id_count->second >= max_actor_id_count) return false;
  const auto handler = [&](game::Transaction& transaction, script::Host& host) {
    transaction.get_record().set_action_sequence(input.sequence());
    supply_barrier_indexes(context_.event_barriers, barrier_request_number, transaction);
    script::Outcome outcome = context_.scripts.get_runtime()->run_action(transaction, host, parsed,
                                                                         input.is_privileged());
    if (!outcome.must_rerun) record_result(transaction, outcome.result);
    return outcome;
  };
  const std::uint32_t previous_counter = context_.last_counter;
  const JobResult result = jobs_.run_action(actor, handler, parsed.parties, priority_advance);
  if (context_.last_counter != previous_counter)
    id_counts_[actor] += context_.last_counter - previous_counter;
  return result != JobResult::waiting;
}

bool ScriptActionRunner::is_awaiting_party(ObjectId actor) const {
  const ScriptJob* job = jobs_.find_job(JobType::action, actor);
  NIMBARA_CHECK(job != nullptr, "actor {} has no waiting action", to_number(actor));
  return job->get_awaited_object() != ObjectId{};
}

std::vector<ObjectId> ScriptActionRunner::predict_parties(ObjectId actor, game::ParsedAction parsed,
                                                          bool is_privileged,
                                                          std::span<const ObjectId> parties) {
  // A reload may have removed the handler.
  if (!prepare_action(actor, is_privileged, parsed) || parsed.refusal != proto::RESULT_OK ||
      (has_waiting_action(actor) && !is_awaiting_party(actor))) {
    return {};
  }
  const Instant start_time = context_.environment.get_time();
  PredictionHost host(context_, writer_, actor);
  script::Outcome outcome;
  writer_.run_with_loans(parties, [&] {
    return writer_.run_transaction(actor, "", [&](game::Transaction& transaction) {
      outcome =
          context_.scripts.get_runtime()->run_action(transaction, host, parsed, is_privileged);
      throw game::Refusal{};
    });
  });
  context_.environment.record_script_instructions(outcome.instruction_count);
  context_.fair_queue.charge_player(actor, jobs_.record_spent_time(start_time));
  return std::move(outcome.parties);
}

void ScriptActionRunner::finish_action(ObjectId actor) {
  jobs_.erase_job(JobType::action, actor);
  resumed_actors_.erase(actor);
}

void ScriptActionRunner::release_root(ObjectId id) {
  finish_action(id);
  id_counts_.erase(id);
}

std::vector<ObjectId> ScriptActionRunner::poll_jobs() {
  std::vector<ObjectId> actors = jobs_.poll_jobs();
  std::ranges::copy(std::exchange(resumed_actors_, {}), std::back_inserter(actors));
  return actors;
}

Instant ScriptActionRunner::get_poll_time() const {
  return resumed_actors_.empty() ? jobs_.get_poll_time() : Instant{};
}

void ScriptActionRunner::finish_step() {
  for (const auto& [actor, id_count] : std::exchange(id_counts_, {})) {
    if (id_count >= max_actor_id_count) resumed_actors_.insert(actor);
  }
}

}  // namespace nimbara::simulation
