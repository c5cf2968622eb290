// Decides when the handlers of players' actions run.
#pragma once

#include "simulation/scripts/job_runner.h"

namespace nimbara::simulation {

class ScriptActionRunner {
 public:
  using ResultRecorder = std::function<void(game::Transaction&, proto::ActionResult)>;

  ScriptActionRunner(SessionContext& context, PartitionWriter& writer, JobRunner& jobs,
                     const RetrySchedule& retries)
      : context_(context), writer_(writer), jobs_(jobs), retries_(retries) {}

  // Makes the actions of `actor` wait for its first on_create. If later scripts have yet to run
  // that, its first action also waits for their on_login.
  void await_creation(ObjectId actor);
  // Sets the refusal and the parties of an action. Returns whether it needs run_action.
  [[nodiscard]] bool prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed);
  // Returns false if the handler waits. Otherwise `record_result` has completed the transaction.
  bool run_action(ObjectId actor, const proto::Input::Action& input,
                  const game::ParsedAction& parsed, Duration priority_advance,
                  std::uint64_t barrier_request_number, const ResultRecorder& record_result);
  [[nodiscard]] bool has_waiting_action(ObjectId actor) const {
    return jobs_.find_job(JobType::action, actor) != nullptr;
  }
  // Returns whether the actor's waiting action was undone for reading an absent object.
  [[nodiscard]] bool is_awaiting_party(ObjectId actor) const;
  // A prediction spends CPU time to save a round trip, so it yields to every queued action.
  [[nodiscard]] bool can_predict_parties() const {
    return !jobs_.must_yield() && context_.fair_queue.is_empty();
  }
  // Runs a queued action with the loans of `parties`, and undoes it. Returns the roots that it has
  // read, up to the first absent one.
  [[nodiscard]] std::vector<ObjectId> predict_parties(ObjectId actor, game::ParsedAction parsed,
                                                      bool is_privileged,
                                                      std::span<const ObjectId> parties);
  // Call it when the actor's first action has its result, or is discarded.
  void finish_action(ObjectId actor);
  void release_root(ObjectId id);

  // Repeats the requests of all jobs. Returns the actors whose action can rerun.
  [[nodiscard]] std::vector<ObjectId> poll_jobs();
  [[nodiscard]] Instant get_poll_time() const;
  void finish_step();

 private:
  [[nodiscard]] bool has_finished_creation(ObjectId actor, bool includes_login) const;

  SessionContext& context_;
  PartitionWriter& writer_;
  JobRunner& jobs_;
  const RetrySchedule& retries_;
  std::set<ObjectId> resumed_actors_;  // A step has renewed their budget of ids.
  // By actor: the objects and messages that its actions have created since the last step.
  std::map<ObjectId, std::uint32_t> id_counts_;
};

}  // namespace nimbara::simulation
