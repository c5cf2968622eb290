#include "tools/checker/driver/audits.h"

#include "tools/checker/checks/client_checks.h"
#include "tools/checker/checks/event_check.h"
#include "tools/checker/checks/load_samples.h"
#include "tools/checker/checks/motion_audit.h"
#include "tools/checker/checks/partition_audit.h"
#include "tools/checker/checks/view_audit.h"
#include "tools/checker/checks/world_samples.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {
namespace {

bool has_causing_fault(const RunContext& context, const SavedRejection& rejection) {
  return std::ranges::any_of(context.faults, [&](const FaultSpan& span) {
    return span.is_fault_window && span.window.contains(rejection.time) &&
           (span.has_session(rejection.session) ||
            std::ranges::count(span.stopped_shards, get_session_shard(rejection.session)) > 0);
  });
}

}  // namespace

void audit_rejections(const RunContext& context) {
  for (const SavedRejection& rejection : context.timeline.rejections) {
    if (context.scope.has_shard(get_session_shard(rejection.session)) &&
        !has_causing_fault(context, rejection)) {
      context.findings.add_violation({Promise::complete_log}, "{}", rejection.description);
    }
  }
}

ObservableInputs audit_clients(const Scenario& scenario, const RunContext& context,
                               StageRunner& runner) {
  const std::vector<ClientFacts>& clients = context.clients;
  check_shared_outcomes(context.history, context.timeline, context.scope, context.findings);
  ObservableInputs inputs(clients.size());
  const EventCheck event_check(context.history, context.timeline, context.findings);
  runner.run_stage("clients", clients.size(), [&](std::size_t index, SampleSet& samples) {
    const ClientFacts& client = clients[index];
    if (!context.scope.has_object(client.history->character)) return;
    check_client(*client.history, context.timeline, true, context.findings);
    event_check.audit_client(context, client);
    collect_generator_lags(context, client, samples);
    const Cohort* cohort = find_by_name(scenario.cohorts, client.history->cohort);
    collect_late_inputs(context, client, cohort == nullptr ? 0 : cohort->move_input_hz, samples);
    inputs[index] = audit_inputs(context, client, samples);
  });
  return inputs;
}

std::vector<FaultMeasurements> audit_world(const RunContext& context, StageRunner& runner) {
  const Timeline& timeline = context.timeline;
  const MotionAudit motion_audit(context);
  runner.run_stage("objects", timeline.objects.size(), [&](std::size_t object, SampleSet& samples) {
    if (!context.scope.has_object(timeline.objects[object].id)) return;
    motion_audit.audit_object(object, samples);
    collect_object_samples(context, object, samples);
    collect_steering_steps(context, object, samples);
  });
  runner.run_stage("partitions", timeline.get_shard_count(), [&](std::size_t shard, SampleSet&) {
    if (context.scope.has_shard(static_cast<ShardId>(shard))) audit_partitions(context, shard);
  });
  if (context.scope.has_city()) collect_world_samples(context, runner.get_samples());
  return audit_faults(context, runner.get_samples());
}

ProximityIndex index_objects(const RunContext& context, const HashSet<ObjectNumber>& observers,
                             StageRunner& runner) {
  const Timeline& timeline = context.timeline;
  ProximityIndex index(timeline, context.load);
  runner.run_stage("positions", timeline.objects.size(), [&](std::size_t object, SampleSet&) {
    if (context.scope.has_object(timeline.objects[object].id) || observers.contains(object))
      index.index_object(object);
  });
  runner.run_stage(
      "blocks", index.get_end_block() - index.get_first_block(),
      [&](std::size_t offset, SampleSet&) { index.sort_block(index.get_first_block() + offset); });
  return index;
}

void audit_views(const RunContext& context, const ObservableInputs& inputs, StageRunner& runner) {
  const ProximityIndex proximity_index = index_objects(context, {}, runner);
  runner.run_stage("views", context.clients.size(), [&](std::size_t index, SampleSet& samples) {
    check_view_log(*context.clients[index].history, context.timeline, context.findings);
    audit_view(context, proximity_index, inputs, context.clients[index], samples);
  });
}

}  // namespace nimbara::bench
