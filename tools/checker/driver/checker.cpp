// The checker has these limits:
// - Privileged actions, messages with a payload and whatever a script runs are replayed, but not
//   compared with any game rule. That includes the built-in actions if a script's source contains
//   `before_action` or `after_action`. With `uses_scripted_trades` the rules do apply. An
//   acceptance must then move exactly the item and the price of the offering action, at most once,
//   and no other handler may change cash or items.
// - The log lacks a node's clock reading, so an action that succeeds above the rate limit of chat,
//   attacks or respawns is not detected.
// - An action may have seen any state that a door had in the last 20 steps; another shard's door,
//   in the last 40 steps plus 0.5 s. A door that changes shards may always have been unknown, as
//   may another shard's in a run on several machines.
// - The view audit uses the initial view contract.
// - Headings are compared in checkpoints, not in views. Collisions with buildings are not checked.
// - On a level, the checker tests the horizontal speed, and steps of up to 0.45 m against the
//   triangles, with the servers' own ray cast. It does not test heights or lines of sight. If the
//   world has a level, P9 skips each interval in which a player's step is shorter than commanded.
//   For a hit it tests the amount and the range, but not the aim.
// - The verdict of a rejected record is not derived again; the record must only have no effect.
// - The client library keys its view by object id, so two instances of one object show up as a
//   repeated tick (P7) rather than under P14.
// - P15, P16, P21, P25 and P26 inherit a violation from anywhere in the run, not only from the time
//   of their fault.
// - P22 assumes the default split and merge thresholds.
//
// Reports add 10,000,000 times the shard to session and partition numbers. `checker_benchmark`
// (bench/micro) prints the time and memory of each stage for synthetic evidence.
#include "tools/checker/driver/checker.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "tools/checker/checks/client_checks.h"
#include "tools/checker/checks/event_check.h"
#include "tools/checker/checks/load_samples.h"
#include "tools/checker/checks/motion_audit.h"
#include "tools/checker/checks/partition_audit.h"
#include "tools/checker/checks/refusal_check.h"
#include "tools/checker/checks/view_audit.h"
#include "tools/checker/checks/world_samples.h"
#include "tools/checker/driver/criteria.h"
#include "tools/checker/driver/lag_rule.h"
#include "tools/checker/driver/log_merge.h"

namespace nimbara::bench {
namespace {

constexpr unsigned max_thread_count = 64;

// Runs one stage's jobs on several threads, and gathers their samples.
class StageRunner {
 public:
  StageRunner(SampleSet& samples, const ProgressCallback& report_progress)
      : samples_(samples), report_progress_(report_progress) {}

  void run_stage(std::string_view stage, std::size_t job_count,
                 const std::function<void(std::size_t, SampleSet&)>& run_job) {
    std::atomic<std::size_t> next_job = 0;
    std::vector<std::future<SampleSet>> workers(
        std::clamp(std::thread::hardware_concurrency(), 1U, max_thread_count));
    for (std::future<SampleSet>& worker : workers) {
      worker = std::async(std::launch::async, [&] {
        SampleSet samples;
        for (std::size_t job = next_job++; job < job_count; job = next_job++) run_job(job, samples);
        return samples;
      });
    }
    for (std::future<SampleSet>& worker : workers) {
      while (worker.wait_for(250ms) != std::future_status::ready) {
        if (!report_progress_) continue;
        report_progress_(stage, std::min(1.0, static_cast<double>(next_job) / job_count));
      }
      samples_.append_samples(worker.get());
    }
  }

 private:
  SampleSet& samples_;
  const ProgressCallback& report_progress_;
};

SampleSet collect_samples(const Scenario& scenario, const RunContext& context,
                          const ProgressCallback& report_progress) {
  SampleSet all_samples;
  StageRunner runner(all_samples, report_progress);
  const std::vector<ClientFacts>& clients = context.clients;
  std::vector<std::vector<ObservableInput>> observable_inputs(clients.size());
  const EventCheck event_check(context.history, context.timeline, context.findings);
  runner.run_stage("clients", clients.size(), [&](std::size_t index, SampleSet& samples) {
    check_client(*clients[index].history, context.timeline, true, context.findings);
    event_check.audit_client(context, clients[index]);
    collect_generator_lags(context, clients[index], samples);
    const Cohort* cohort = find_by_name(scenario.cohorts, clients[index].history->cohort);
    collect_late_inputs(context, clients[index], cohort == nullptr ? 0 : cohort->move_input_hz,
                        samples);
    observable_inputs[index] = audit_inputs(context, clients[index], samples);
  });
  const MotionAudit motion_audit(context);
  ProximityIndex proximity_index(context.timeline);
  runner.run_stage("objects", context.timeline.objects.size(),
                   [&](std::size_t object, SampleSet& samples) {
                     motion_audit.audit_object(object, samples);
                     collect_object_samples(context, object, samples);
                     collect_steering_steps(context, object, samples);
                     proximity_index.index_object(object);
                   });
  runner.run_stage("blocks", proximity_index.get_block_count(),
                   [&](std::size_t block, SampleSet&) { proximity_index.sort_block(block); });
  runner.run_stage("views", clients.size(), [&](std::size_t index, SampleSet& samples) {
    audit_view(context, proximity_index, observable_inputs, clients[index], samples);
  });
  runner.run_stage("partitions", context.timeline.get_shard_count(),
                   [&](std::size_t shard, SampleSet&) { audit_partitions(context, shard); });
  if (report_progress) report_progress("metrics", 0);
  collect_world_samples(context, all_samples);
  return all_samples;
}

// Groups cross borders until the logs end, so the latest seals may lack their import.
void check_groups_imported(const Timeline& timeline, Findings& findings) {
  for (const GroupTransit& transit : timeline.group_transits) {
    if (transit.period.end == Instant::max() &&
        timeline.batches.back().time - transit.period.start > max_failover_delay) {
      findings.add_violation(
          {Promise::atomic_handoff, Promise::item_conservation},
          "shard {} sealed the group of object {}, and shard {} never imported it", transit.source,
          timeline.objects[transit.first_member].id, transit.destination);
    }
  }
}

bool has_causing_fault(const RunContext& context, const SavedRejection& rejection) {
  return std::ranges::any_of(context.faults, [&](const FaultSpan& span) {
    return span.is_fault_window && span.window.contains(rejection.time) &&
           (span.has_session(rejection.session) ||
            std::ranges::count(span.stopped_shards, get_session_shard(rejection.session)) > 0);
  });
}

void report_rejection(const SavedRejection& rejection, Findings& findings) {
  findings.add_violation({Promise::complete_log}, "{}", rejection.description);
}

}  // namespace

Report check_run(const Scenario& scenario, const History& history, std::vector<DumpStream> dumps,
                 const ProgressCallback& report_progress) {
  Findings findings;
  const std::size_t dump_count = dumps.size();
  const Timeline timeline =
      replay_logs(history.harness, std::move(dumps), scenario.uses_scripted_trades, findings,
                  std::launch::async, report_progress);
  const RunContext context(history, timeline, dump_count / timeline.get_shard_count(), findings);
  for (const SavedRejection& rejection : timeline.rejections) {
    if (!has_causing_fault(context, rejection)) report_rejection(rejection, findings);
  }
  check_shared_outcomes(history, timeline, findings);
  SampleSet samples = collect_samples(scenario, context, report_progress);
  const Metrics metrics(context, samples, audit_faults(context, samples));
  check_measured_promises(context, metrics);

  Report report;
  report.promises = findings.summarize_promises();
  metrics.summarize_run(report);
  report.criteria = evaluate_criteria(scenario.pass, history.harness, metrics);
  apply_lag_rule(scenario.pass, history.harness.client_clock_error, report);
  report.verdict = decide_verdict(report);
  return report;
}

Report check_safety(const History& history, std::vector<DumpStream> dumps, bool is_drained) {
  Findings findings;
  const Timeline timeline =
      replay_logs(history.harness, std::move(dumps), /*uses_scripted_trades=*/false, findings,
                  std::launch::deferred, {});
  for (const SavedRejection& rejection : timeline.rejections) report_rejection(rejection, findings);
  check_shared_outcomes(history, timeline, findings);
  const EventCheck event_check(history, timeline, findings);
  for (const ClientHistory& client : history.clients) {
    check_client(client, timeline, is_drained, findings);
    check_untimed_refusals(client, timeline, findings);
    event_check.check_client(client, is_drained);
  }
  if (is_drained) check_groups_imported(timeline, findings);
  Report report;
  report.promises = findings.summarize_promises();
  report.verdict = decide_verdict(report);
  return report;
}

}  // namespace nimbara::bench
