#include "tools/checker/checks/fault_audit.h"

#include <algorithm>
#include <set>

namespace nimbara::bench {
namespace {

using enum Promise;

constexpr double large_node_object_count = 6000;
constexpr Duration long_pause_duration = 9900ms;  // 10 s, less the harness's timer error.
constexpr Duration max_ordinary_gap = 250ms;

bool has_type(const FaultSpan& span, FaultAction type) { return span.fault->type == type; }

bool interrupts_node(const FaultSpan& span) {
  return span.has_target(Role::simulation) &&
         (span.is_crash() || has_type(span, FaultAction::pause) ||
          has_type(span, FaultAction::partition) || has_type(span, FaultAction::reclaim));
}

Instant get_kill_time(const FaultSpan& span) {
  return has_type(span, FaultAction::reclaim) ? span.fault->end_time : span.fault->start_time;
}

// Returns the longest time without a batch of the session that starts during the fault. It has no
// end if the session never writes again. A fault that changes nothing leaves an ordinary gap.
Period find_longest_silence(const Timeline& timeline, const FaultSpan& span, SessionId session) {
  const Instant start_time = get_kill_time(span);
  if (span.is_crash() || has_type(span, FaultAction::reclaim)) return {start_time, Instant::max()};
  const Instant close_time = timeline.sessions.at(session).period.end;
  Period silence{start_time, start_time};
  Instant previous_time = start_time;
  for (BatchNumber number = timeline.find_batch(start_time) + 1;
       number < timeline.batches.size() && previous_time <= span.fault->end_time + 100ms;
       ++number) {
    const SavedBatch& batch = timeline.batches[number];
    if (batch.time > close_time) break;
    if (batch.session != session) continue;
    if (batch.time - previous_time > silence.get_duration()) silence = {previous_time, batch.time};
    previous_time = batch.time;
  }
  const bool outlasts_log = close_time == Instant::max() &&
                            timeline.batches.back().time - previous_time <= max_fault_onset_delay;
  if (previous_time < span.fault->end_time && !outlasts_log)
    silence = {previous_time, Instant::max()};
  // A node that only can't receive writes a few more steps, which no input reaches.
  if (silence.start - start_time <= max_fault_onset_delay &&
      silence.end > silence.start + max_ordinary_gap) {
    silence.start = start_time;
  }
  return silence;
}

// Returns when another session has the object and, if it is moving, has saved an event of it.
Instant find_replacement_time(const Timeline& timeline, const FaultSpan& span,
                              ObjectNumber object) {
  const std::vector<SavedGrant>& grants = timeline.objects[object].grants;
  const auto grant = std::ranges::find_if(grants, [&](const SavedGrant& candidate) {
    return candidate.time > get_kill_time(span) && !span.has_session(candidate.session);
  });
  if (grant == grants.end()) return Instant::max();
  const VersionCursor version(timeline, object, timeline.find_batch(grant->time - 1ns));
  if (!version.is_moving() || grant->session == SessionId{}) return grant->time;
  const BatchNumber next_batch = version.get_next_batch();
  return next_batch == no_batch ? Instant::max() : timeline.batches[next_batch].time;
}

void measure_recovery(const RunContext& context, const FaultSpan& span,
                      FaultMeasurements& measurements) {
  const Timeline& timeline = context.timeline;
  const Instant kill_time = get_kill_time(span);
  std::map<SessionId, Period> silences;
  for (const SessionId session : span.sessions) {
    if (context.scope.has_shard(get_session_shard(session)))
      silences[session] = find_longest_silence(timeline, span, session);
  }
  std::size_t owned_count = 0;
  std::size_t late_count = 0;
  double recovery_ms = 0;
  for (ObjectNumber object = 0; object < timeline.objects.size(); ++object) {
    const auto silence = silences.find(timeline.objects[object].get_owner(kill_time));
    if (silence == silences.end()) continue;
    ++owned_count;
    const Instant start_time = silence->second.start;
    const Instant end_time =
        std::min(silence->second.end, find_replacement_time(timeline, span, object));
    recovery_ms = std::max(recovery_ms, get_latency_ms(start_time, end_time));
    late_count += end_time > context.get_deadline(start_time, {{object}}) ? 1 : 0;
  }
  measurements.owned_object_count = owned_count;
  measurements.object_recovery_ms = recovery_ms;

  Findings& findings = context.findings;
  const InjectedFault& fault = *span.fault;
  findings.add_coverage(Coverage::large_node_failure, owned_count >= large_node_object_count);
  findings.add_coverage(Coverage::owner_partition,
                        owned_count > 0 && has_type(span, FaultAction::partition));
  findings.add_coverage(Coverage::long_owner_pause,
                        owned_count > 0 && has_type(span, FaultAction::pause) &&
                            fault.end_time - fault.start_time >= long_pause_duration);
  if (late_count > 0) {
    findings.add_violation({node_replacement},
                           "{} of {} objects took up to {:.0f} ms to recover from fault {}",
                           late_count, owned_count, recovery_ms, fault.name);
  }
  if (has_type(span, FaultAction::reclaim) && !span.is_fault_window && owned_count > 0) {
    findings.add_violation({node_reclaim}, "the node of fault {} owns {} objects at its deadline",
                           fault.name, owned_count);
  }
}

// A handoff is in progress from shortly before its record until its destination's first step.
void cover_interrupted_handoffs(const RunContext& context, const FaultSpan& span) {
  const Duration step_duration = Duration{1s} / context.timeline.definition.tick_hz();
  const Period period{span.window.start - 2 * step_duration, span.window.start + step_duration};
  for (const ObjectTimeline& object : context.timeline.objects) {
    for (std::size_t index = 0; index < object.grants.size(); ++index) {
      const SavedGrant& grant = object.grants[index];
      if (period.contains(grant.time) && object.is_planned_handoff(index) &&
          (span.has_session(grant.session) || span.has_session(object.grants[index - 1].session))) {
        context.findings.add_coverage(Coverage::fault_during_handoff);
        context.findings.add_coverage(Coverage::fault_during_group_handoff, grant.is_group_anchor);
      }
    }
  }
}

void cover_fault(const RunContext& context, const FaultSpan& span) {
  Findings& findings = context.findings;
  const InjectedFault& fault = *span.fault;
  const bool is_node_crash = span.is_crash() && span.has_target(Role::simulation);
  findings.add_coverage(Coverage::simulation_crash, is_node_crash);
  findings.add_coverage(Coverage::node_restart, is_node_crash && fault.restart_time);
  findings.add_coverage(Coverage::gateway_crash, span.is_crash() && span.has_target(Role::gateway));
  findings.add_coverage(Coverage::leader_crash, span.is_crash() && fault.includes_log_leader);
  findings.add_coverage(Coverage::disk_wipe, has_type(span, FaultAction::wipe_disk));
  findings.add_coverage(Coverage::power_loss, has_type(span, FaultAction::power_loss));
  findings.add_coverage(Coverage::pause, has_type(span, FaultAction::pause));
  findings.add_coverage(Coverage::partition, has_type(span, FaultAction::partition));
  const bool is_reclaim = has_type(span, FaultAction::reclaim);
  findings.add_coverage(Coverage::reclaim, is_reclaim);
  findings.add_coverage(Coverage::early_reclaim_kill, is_reclaim && span.is_fault_window);
  findings.add_coverage(Coverage::simultaneous_reclaims, is_reclaim && fault.targets.size() > 1);
  for (const FaultSpan& other : context.faults) {
    const InjectedFault& other_fault = *other.fault;
    findings.add_coverage(
        Coverage::simultaneous_reclaims,
        is_reclaim && &other != &span && has_type(other, FaultAction::reclaim) &&
            Period{fault.start_time, fault.end_time}.contains(other_fault.start_time));
    findings.add_coverage(Coverage::leader_loss_after_wipe,
                          has_type(span, FaultAction::wipe_disk) && fault.restart_time &&
                              other.is_crash() && other_fault.includes_log_leader &&
                              other_fault.start_time > *fault.restart_time);
  }
}

void cover_node_replacement(const RunContext& context) {
  std::set<std::string> unreplaced_names;
  for (const auto& [id, session] : context.timeline.sessions) {
    if (session.period.contains(context.load.start)) unreplaced_names.insert(session.node_name);
  }
  const std::size_t node_count = unreplaced_names.size();
  context.findings.add_coverage(Coverage::festival_node_count, node_count >= 8 && node_count <= 30);
  for (const FaultSpan& span : context.faults) {
    if (!span.is_crash() && !has_type(span, FaultAction::reclaim)) continue;
    for (const ProcessIdentity& target : span.fault->targets) unreplaced_names.erase(target.name);
  }
  context.findings.add_coverage(Coverage::every_node_replaced, unreplaced_names.empty());
}

// Returns the periods in which the replicas of `shard` that run are no majority.
std::vector<Period> find_majority_outages(const RunContext& context, ShardId shard) {
  std::vector<Period> stops;
  for (const FaultSpan& span : context.faults) {
    if (!span.is_crash() && !has_type(span, FaultAction::pause)) continue;
    const InjectedFault& fault = *span.fault;
    const Instant end_time =
        span.is_crash() ? fault.restart_time.value_or(Instant::max()) : fault.end_time;
    for (const ProcessIdentity& target : fault.targets) {
      if (target.role != Role::replica || context.get_replica_shard(target) != shard) continue;
      stops.push_back({fault.start_time + fault.start_uncertainty, end_time});
    }
  }
  std::vector<Period> outages;
  for (const Period& stop : stops) {
    std::vector<Instant> end_times;
    for (const Period& other : stops) {
      if (other.contains(stop.start)) end_times.push_back(other.end);
    }
    const std::size_t tolerated_count = (context.shard_replica_count - 1) / 2;
    if (end_times.size() <= tolerated_count) continue;
    std::ranges::sort(end_times, std::greater{});
    outages.push_back({stop.start, end_times[tolerated_count]});
  }
  return outages;
}

void check_outage(const RunContext& context, const ClientHistory& client, const Period& outage) {
  // A signal takes effect shortly after the harness reads the clock.
  const Instant start_time = outage.start + 10ms;
  const auto move = std::ranges::upper_bound(client.moves, start_time, {}, &MoveInput::send_time);
  const auto action =
      std::ranges::upper_bound(client.actions, start_time, {}, &ActionInput::send_time);
  const bool has_move = move != client.moves.end() && move->send_time < outage.end;
  const bool has_action = action != client.actions.end() && action->send_time < outage.end;
  context.findings.add_coverage(Coverage::input_while_majority_stopped, has_move || has_action);
  const auto is_early_update = [&](const OwnUpdate& update) {
    return update.time < outage.end && update.state.last_move_sequence >= move->sequence;
  };
  const auto is_early_result = [&](const ReceivedResult& result) {
    return result.time < outage.end && result.sequence >= action->sequence;
  };
  if ((has_move && std::ranges::any_of(client.own_updates, is_early_update)) ||
      (has_action && std::ranges::any_of(client.results, is_early_result))) {
    context.findings.add_violation(
        {majority_save},
        "client {} got the result of an input while a majority was stopped at {:.3f} s",
        client.character, context.get_run_time_s(outage.start));
  }
}

// Checks the clients whose character could save nothing elsewhere.
void check_outages(const RunContext& context, ShardId shard) {
  for (const Period& outage : find_majority_outages(context, shard)) {
    for (const ClientFacts& client : context.clients) {
      if (client.character != no_object && context.scope.has_object(client.history->character) &&
          context.timeline.objects[client.character].list_shards(outage) == std::vector{shard}) {
        check_outage(context, *client.history, outage);
      }
    }
  }
}

Sample make_count_sample(const RunContext& context, Instant time) {
  Sample sample = make_sample(context, {time, time}, 1);
  sample.is_steady = !context.overlaps_fault_window({time, time});
  return sample;
}

void count_false_takeovers(const RunContext& context, SampleSet& samples) {
  for (const auto& entry : context.timeline.sessions) {
    const Instant time = entry.second.period.end;
    if (entry.second.has_failed && std::ranges::none_of(context.faults, [&](const FaultSpan& span) {
          return span.has_session(entry.first) && span.window.contains(time);
        })) {
      samples.add_sample(Series::false_takeovers, make_count_sample(context, time));
    }
  }
}

// Returns whether `wait`, cut to the recorded run, misses its deadline.
bool is_unresolved(const RunContext& context, const Period& wait,
                   const Dependencies& dependencies) {
  const Period recorded{std::max(wait.start, context.load.start),
                        std::min(wait.end, context.harness.drain_end_time)};
  return recorded.end > recorded.start &&
         recorded.end > context.get_deadline(recorded.start, dependencies);
}

void check_group_transits(const RunContext& context) {
  for (const GroupTransit& transit : context.timeline.group_transits) {
    if (!is_unresolved(context, transit.period, {{transit.first_member}})) continue;
    context.findings.add_violation(
        {atomic_handoff, item_conservation},
        "the group of object {} is between shard {} and shard {} for over 5 s from {:.3f} s",
        context.timeline.objects[transit.first_member].id, transit.source, transit.destination,
        context.get_run_time_s(transit.period.start));
  }
}

// A lent root consumes no message until its loan is back.
void add_recipient(const Timeline& timeline, ObjectId id, const Period& period,
                   Dependencies& dependencies) {
  const ObjectNumber recipient = dependencies.objects.emplace_back(timeline.find_object(id));
  for (const auto& [loan_id, loan] : timeline.message_transits) {
    if (loan.is_loan && loan.period.overlaps(period) &&
        std::ranges::count(timeline.collect_group(timeline.find_object(loan.sender),
                                                  timeline.find_batch(loan.period.start)),
                           recipient) > 0) {
      std::ranges::copy(loan.stays, std::back_inserter(dependencies.stays));
      dependencies.stays.back().period.end = loan.period.end;
    }
  }
}

void check_message_transits(const RunContext& context) {
  const Timeline& timeline = context.timeline;
  for (const auto& [id, transit] : timeline.message_transits) {
    Dependencies dependencies{.stays = transit.stays};
    if (!is_unresolved(context, transit.period, dependencies)) continue;
    add_recipient(timeline, transit.target, transit.period, dependencies);
    if (transit.is_returned) add_recipient(timeline, transit.sender, transit.period, dependencies);
    if (!is_unresolved(context, transit.period, dependencies)) continue;
    context.findings.add_violation({item_conservation},
                                   "message {} is in transit for over 5 s from {:.3f} s", id,
                                   context.get_run_time_s(transit.period.start));
  }
}

void check_live_owners(const RunContext& context, ObjectNumber number) {
  const ObjectTimeline& object = context.timeline.objects[number];
  for (std::size_t index = 0; index < object.grants.size(); ++index) {
    const auto session = context.timeline.sessions.find(object.grants[index].session);
    if (session == context.timeline.sessions.end()) continue;
    const Period wait{
        std::max(session->second.period.end, object.grants[index].time),
        index + 1 < object.grants.size() ? object.grants[index + 1].time : Instant::max()};
    if (is_unresolved(context, wait, {{number}})) {
      context.findings.add_violation({overload_retention, atomic_handoff},
                                     "object {} has no live owner for over 5 s from {:.3f} s",
                                     object.id, context.get_run_time_s(wait.start));
    }
  }
}

}  // namespace

std::vector<FaultMeasurements> audit_faults(const RunContext& context, SampleSet& samples) {
  std::vector<FaultMeasurements> results;
  for (const FaultSpan& span : context.faults) {
    FaultMeasurements& measurements = results.emplace_back();
    cover_fault(context, span);
    if (interrupts_node(span)) measure_recovery(context, span, measurements);
    if (interrupts_node(span) && span.is_fault_window) cover_interrupted_handoffs(context, span);
    const InjectedFault& fault = *span.fault;
    if (span.has_target(Role::replica) && fault.restart_time) {
      measurements.replica_rebuild_s =
          get_latency_ms(*fault.restart_time, fault.rebuilt_time.value_or(Instant::max())) / 1000;
    }
  }
  cover_node_replacement(context);
  for (std::uint32_t shard = 0; shard < context.timeline.get_shard_count(); ++shard) {
    check_outages(context, ShardId{shard});
  }
  if (!context.scope.has_city()) return results;
  check_group_transits(context);
  count_false_takeovers(context, samples);
  for (const Instant time : context.timeline.leader_change_times) {
    samples.add_sample(Series::leader_changes, make_count_sample(context, time));
  }
  for (ObjectNumber object = 0; object < context.timeline.objects.size(); ++object)
    check_live_owners(context, object);
  check_message_transits(context);
  return results;
}

}  // namespace nimbara::bench
