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

#include "tools/checker/checks/client_checks.h"
#include "tools/checker/checks/event_check.h"
#include "tools/checker/checks/refusal_check.h"
#include "tools/checker/driver/audits.h"
#include "tools/checker/driver/criteria.h"
#include "tools/checker/driver/log_merge.h"
#include "tools/checker/driver/measurements.h"

namespace nimbara::bench {
namespace {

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

}  // namespace

Report check_run(const Scenario& scenario, const History& history, std::vector<DumpStream> dumps,
                 const ProgressCallback& report_progress) {
  Findings findings;
  const std::size_t dump_count = dumps.size();
  const Timeline timeline =
      replay_logs(history.harness, std::move(dumps), scenario.uses_scripted_trades, findings,
                  std::launch::async, report_progress);
  const RunContext context(history, timeline, dump_count / timeline.get_shard_count(), findings);
  audit_rejections(context);
  StageRunner runner(report_progress);
  audit_views(context, audit_clients(scenario, context, runner), runner);
  return make_report(scenario, context,
                     summarize_measurements(context, list_queries(scenario, context),
                                            audit_world(context, runner), runner));
}

Report check_safety(const History& history, std::vector<DumpStream> dumps, bool is_drained) {
  Findings findings;
  const Timeline timeline =
      replay_logs(history.harness, std::move(dumps), /*uses_scripted_trades=*/false, findings,
                  std::launch::deferred, {});
  for (const SavedRejection& rejection : timeline.rejections)
    findings.add_violation({Promise::complete_log}, "{}", rejection.description);
  check_shared_outcomes(history, timeline, {}, findings);
  const EventCheck event_check(history, timeline, findings);
  for (const ClientHistory& client : history.clients) {
    check_client(client, timeline, is_drained, findings);
    check_view_log(client, timeline, findings);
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
