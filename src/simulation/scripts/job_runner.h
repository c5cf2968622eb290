// Runs handlers, keeps those that wait for an object, a key or ghosts, and measures their cost.
#pragma once

#include <array>

#include "simulation/scripts/background_jobs.h"
#include "simulation/scripts/handler_costs.h"
#include "simulation/writer/field_updater.h"

namespace nimbara::simulation {

// A root has at most one job of each type, besides its BackgroundJobs.
enum class JobType : std::uint8_t { action, login };

enum class JobResult : std::uint8_t {
  completed,  // The handler has returned, or the script has refused.
  failed,     // The transaction has only the record of the failure.
  waiting,    // Nothing is saved, and the job continues.
  postponed,  // Nothing is saved, and the cause is to be retried after a delay.
  refused,    // Nothing is saved, because even the record of a failure exceeds a limit.
};

class JobRunner {
 public:
  using Handler = std::function<script::Outcome(game::Transaction&, script::Host&)>;
  using Committer = std::function<bool(const PartitionWriter::Rule&)>;

  // It adds to `due_ids` the roots whose background handlers can proceed.
  JobRunner(SessionContext& context, PartitionWriter& writer, FieldUpdater& fields,
            RetrySchedule& retries, std::set<ObjectId>& due_ids)
      : context_(context), writer_(writer), fields_(fields), retries_(retries), due_ids_(due_ids) {}

  JobResult run_action(ObjectId actor, const Handler& handler, std::vector<ObjectId> parties,
                       Duration priority_advance);
  JobResult run_background_handler(ObjectId root, const RetryKey& call, const Handler& handler,
                                   const Committer& commit);
  // `name` is that of the transaction. The caller polls a waiting job, through is_blocked.
  JobResult run_login(ObjectId character, const char* name, const Handler& handler);
  // Starts an action job that waits until `condition` holds.
  void delay_action(ObjectId actor, ScriptJob::Condition condition);
  // Likewise for a built-in action that lacks barrier indexes.
  void await_event_barrier(ObjectId actor);

  [[nodiscard]] const ScriptJob* find_job(JobType type, ObjectId root) const;
  // Returns whether `root` has a job whose next run would get no further.
  [[nodiscard]] bool is_blocked(JobType type, ObjectId root);
  void erase_job(JobType type, ObjectId root) { get_jobs(type).erase(root); }
  void release_root(ObjectId root);
  [[nodiscard]] BackgroundJobs& get_background_jobs() { return background_jobs_; }
  [[nodiscard]] const BackgroundJobs& get_background_jobs() const { return background_jobs_; }

  // Returns whether a handler waited for the reply.
  bool handle_target_reply(const proto::TargetReply& reply);
  // Repeats requests. Returns the actors whose action can rerun.
  [[nodiscard]] std::vector<ObjectId> poll_jobs();
  [[nodiscard]] Instant get_poll_time() const;
  // Without an order, returns whether a waiting handler needs one of `members`.
  [[nodiscard]] bool is_pinned(std::span<const ObjectId> members,
                               const proto::HandoffOrder* order = nullptr) const;
  // Appends the pins with one of `parties`, some of them repeatedly.
  void append_pins(std::span<const ObjectId> parties, std::vector<PartyPin*>& pins);
  // Returns whether a built-in change of `roots` must wait for a handler's query. `job_count` is
  // SessionContext::job_count at the start of that wait, so later handlers don't prolong it.
  [[nodiscard]] bool is_reserved(std::span<const ObjectId> roots, std::uint64_t job_count) {
    ReservationTable& reservations = parties_.get_reservations();
    return !reservations.is_empty() &&
           reservations.blocks_write({{roots.begin(), roots.end()}},
                                     {job_count + 1, ReservationTable::WriterType::player},
                                     context_.environment.get_time());
  }

  // An offline character that may have woken only for its migration or its on_create. Its timers
  // wait until end_maintenance, which any other handler that reads it calls.
  void start_maintenance(ObjectId character) { maintained_ids_.insert(character); }
  void end_maintenance(ObjectId id) {
    if (maintained_ids_.erase(id) > 0) due_ids_.insert(id);
  }
  [[nodiscard]] bool is_in_maintenance(ObjectId id) const { return maintained_ids_.contains(id); }

  // After a burst of slow handlers, further ones wait for the next poll. The node would otherwise
  // miss its heartbeats, and its successor would run the same unsaved handlers.
  [[nodiscard]] bool must_yield() const { return get_remaining_burst_time() <= Duration{}; }
  [[nodiscard]] Duration get_remaining_burst_time() const;
  void start_poll() { burst_time_ = {}; }
  // Counts the time since `start_time` as spent in handlers, and returns it.
  Duration record_spent_time(Instant start_time);
  // Both count from the last finish_step.
  [[nodiscard]] Duration get_spent_time() const { return spent_time_; }
  [[nodiscard]] std::uint32_t get_background_id_count() const { return background_id_count_; }
  // Returns get_spent_time.
  [[nodiscard]] Duration finish_step();
  [[nodiscard]] const HandlerCosts& get_costs() const { return costs_; }

 private:
  using Jobs = std::map<ObjectId, ScriptJob>;  // By root.

  [[nodiscard]] Jobs& get_jobs(JobType type) { return jobs_[static_cast<std::size_t>(type)]; }
  ScriptJob& start_job(JobType type, ObjectId root, Duration priority_advance);
  JobResult run_player_job(JobType type, ScriptJob& job, const Handler& handler,
                           const Committer& commit, std::vector<ObjectId> parties);
  // The caller erases the job unless it waits.
  JobResult run_job(ScriptJob& job, const Handler& handler, const Committer& commit,
                    std::vector<ObjectId> parties);
  // Sets outcome.must_rerun if the run depends on queued migrations or on the poses of a loan, or
  // changes a reserved part of the state.
  void request_prerequisites(ScriptJob& job, const game::Transaction& transaction,
                             const WriteSet& writes, script::Outcome& outcome);

  SessionContext& context_;
  PartitionWriter& writer_;
  FieldUpdater& fields_;
  RetrySchedule& retries_;
  std::set<ObjectId>& due_ids_;
  HashSet<ObjectId> maintained_ids_;
  PartyIndex parties_;
  std::array<Jobs, 2> jobs_;  // By JobType.
  BackgroundJobs background_jobs_{context_, writer_, parties_, due_ids_};
  bool has_new_answer_ = false;  // For one of jobs_, since the last poll_jobs.
  Duration burst_time_{};        // Spent in handlers since start_poll.
  Duration spent_time_{};
  std::uint32_t background_id_count_ = 0;  // The objects and messages that those jobs have created.
  HandlerCosts costs_;
};

}  // namespace nimbara::simulation
