#include "tools/checker/checks/run_context.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

// The harness's timer may fire this much before a reclaim's deadline.
constexpr Duration reclaim_timer_tolerance = 20ms;

bool uses_faulted_gateway(const ClientHistory& client, const FaultSpan& span,
                          const Period& window) {
  bool is_faulted = false;
  for (const ConnectionEvent& event : client.connection_events) {
    if (event.time > window.end) break;
    if (event.type != ConnectionEventType::logged_in &&
        event.type != ConnectionEventType::gateway_switched) {
      continue;
    }
    if (event.time < window.start) is_faulted = false;
    is_faulted = is_faulted || span.has_gateway(event.gateway_index);
  }
  return is_faulted;
}

bool uses_faulted_owner(const ObjectTimeline& object, const FaultSpan& span) {
  return span.has_session(object.get_owner(span.window.start)) ||
         std::ranges::any_of(object.grants, [&](const SavedGrant& grant) {
           return span.window.contains(grant.time) && span.has_session(grant.session);
         });
}

bool uses_stopped_shard(const ObjectTimeline& object, const FaultSpan& span) {
  if (span.stopped_shards.empty()) return false;
  const std::vector<ShardId> shards = object.list_shards(span.window);
  return std::ranges::find_first_of(shards, span.stopped_shards) != shards.end();
}

bool targets_replica_majority(const InjectedFault& fault, const RunContext& context) {
  std::map<ShardId, std::size_t> replica_counts;
  return std::ranges::any_of(fault.targets, [&](const ProcessIdentity& target) {
    return target.role == Role::replica &&
           ++replica_counts[context.get_replica_shard(target)] > context.shard_replica_count / 2;
  });
}

bool has_fault_window(const InjectedFault& fault, const RunContext& context) {
  if (fault.type == FaultAction::reclaim) {
    // A majority of replicas has no successor to drain to, so its reclaim is an outage.
    return targets_replica_majority(fault, context) ||
           fault.end_time - fault.start_time < fault.notice - reclaim_timer_tolerance;
  }
  return fault.type != FaultAction::add_simulation_nodes &&
         fault.type != FaultAction::step_wall_clock;
}

// Recovery from a multiple failure can't begin before its targets restart.
Period get_waived_period(const InjectedFault& fault) {
  const Instant end_time = std::max(fault.end_time, fault.restart_time.value_or(fault.end_time));
  return {fault.start_time, end_time + max_failover_delay};
}

FaultSpan make_fault_span(const InjectedFault& fault, const RunContext& context) {
  FaultSpan span{.fault = &fault, .is_fault_window = has_fault_window(fault, context)};
  const Period active{fault.start_time, span.is_crash() ? fault.start_time : fault.end_time};
  span.window = fault.exceeds_single_failure
                    ? get_waived_period(fault)
                    : Period{active.start, active.end + max_failover_delay};
  for (const auto& [id, session] : context.timeline.sessions) {
    for (const ProcessIdentity& target : fault.targets) {
      if (target.role == Role::simulation && target.name == session.node_name &&
          session.period.overlaps(active)) {
        span.sessions.push_back(id);
      }
    }
  }
  return span;
}

// Returns the fault and, for a multiple failure, the earlier or simultaneous faults of the same
// roles whose targets have not recovered.
std::vector<const FaultSpan*> list_joint_faults(const FaultSpan& span, const RunContext& context) {
  if (!span.fault->exceeds_single_failure) return {&span};
  std::vector<const FaultSpan*> joint_faults;
  for (const FaultSpan& other : context.faults) {
    const InjectedFault& fault = *other.fault;
    Period period = get_waived_period(fault);
    if (other.is_crash() && !fault.restart_time) period.end = Instant::max();
    period.end = std::max(period.end, fault.rebuilt_time.value_or(period.end));
    if (other.is_fault_window &&
        period.overlaps({span.window.start, span.window.start + max_fault_onset_delay}) &&
        std::ranges::any_of(fault.targets, [&](const ProcessIdentity& target) {
          return span.has_target(target.role);
        })) {
      joint_faults.push_back(&other);
    }
  }
  return joint_faults;
}

bool stops_replicas(const std::vector<const FaultSpan*>& faults, ShardId shard,
                    bool may_lose_majority, const RunContext& context) {
  HashSet<std::uint32_t> replica_indexes;
  for (const FaultSpan* span : faults) {
    for (const ProcessIdentity& target : span->fault->targets) {
      if (target.role != Role::replica || context.get_replica_shard(target) != shard) continue;
      if (span->fault->includes_log_leader) return true;
      replica_indexes.insert(target.index);
    }
  }
  return may_lose_majority && replica_indexes.size() > (context.shard_replica_count - 1) / 2;
}

bool stops_all_nodes(const std::vector<const FaultSpan*>& faults, ShardId shard, Instant time,
                     const Timeline& timeline) {
  bool has_node = false;
  for (const auto& entry : timeline.sessions) {
    if (get_session_shard(entry.first) != shard || !entry.second.period.contains(time)) continue;
    has_node = true;
    if (std::ranges::none_of(faults,
                             [&](const FaultSpan* span) { return span->has_session(entry.first); }))
      return false;
  }
  return has_node;
}

void mark_affected_objects(FaultSpan& span, const RunContext& context) {
  const Timeline& timeline = context.timeline;
  const std::vector<const FaultSpan*> faults = list_joint_faults(span, context);
  const bool is_multiple = span.fault->exceeds_single_failure;
  for (ShardId shard{}; to_number(shard) < timeline.get_shard_count();
       shard = get_successor(shard)) {
    if (stops_replicas(faults, shard, is_multiple, context) ||
        (is_multiple && stops_all_nodes(faults, shard, span.window.start, timeline))) {
      span.stopped_shards.push_back(shard);
    }
  }
  for (const ObjectTimeline& object : timeline.objects) {
    span.is_object_affected.push_back(uses_stopped_shard(object, span) ||
                                      uses_faulted_owner(object, span));
  }
  for (const ClientFacts& client : context.clients) {
    if (client.character != no_object && std::ranges::any_of(faults, [&](const FaultSpan* fault) {
          return uses_faulted_gateway(*client.history, *fault, span.window);
        })) {
      span.is_object_affected[client.character] = true;
    }
  }
}

void mark_overloaded_batches(const OverloadRecord& overload, RunContext& context) {
  const Timeline& timeline = context.timeline;
  const Instant end_time = overload.end_time + max_failover_delay;
  std::map<SessionId, Instant> last_overload_times;
  for (BatchNumber number = timeline.find_batch(overload.start_time);
       number < timeline.batches.size() && timeline.batches[number].time <= end_time; ++number) {
    const SavedBatch& batch = timeline.batches[number];
    if (std::ranges::any_of(overload.members, [&](ObjectId id) {
          const ObjectNumber member = timeline.find_object(id);
          return member != no_object &&
                 timeline.objects[member].get_owner(batch.time) == batch.session;
        })) {
      last_overload_times[batch.session] = batch.time;
    }
    const auto last_time = last_overload_times.find(batch.session);
    if (last_time != last_overload_times.end() &&
        batch.time - last_time->second <= max_failover_delay) {
      context.is_batch_overloaded[number] = true;
    }
  }
}

}  // namespace

void Dependencies::add_lookup(const Timeline& timeline, ObjectId id, Instant end_time) {
  const ObjectNumber number = objects.emplace_back(timeline.find_object(id));
  shards.push_back(get_allocating_shard(id));
  if (number == no_object) return;
  std::ranges::copy(timeline.objects[number].list_shards({Instant::min(), end_time}),
                    std::back_inserter(shards));
}

bool FaultSpan::has_session(SessionId session) const {
  return std::ranges::find(sessions, session) != sessions.end();
}

bool FaultSpan::has_target(Role role) const {
  return std::ranges::find(fault->targets, role, &ProcessIdentity::role) != fault->targets.end();
}

bool FaultSpan::has_gateway(std::uint32_t index) const {
  return std::ranges::any_of(fault->targets, [&](const ProcessIdentity& target) {
    return target.role == Role::gateway && target.index == index;
  });
}

bool FaultSpan::is_crash() const {
  return fault->type == FaultAction::kill || fault->type == FaultAction::wipe_disk ||
         fault->type == FaultAction::power_loss;
}

RunContext::RunContext(const History& history, const Timeline& timeline,
                       std::size_t shard_replica_count, Findings& findings, CheckScope scope)
    : history(history),
      harness(history.harness),
      timeline(timeline),
      shard_replica_count(shard_replica_count),
      findings(findings),
      scope(std::move(scope)),
      load{harness.load_start_time, harness.load_end_time},
      is_batch_overloaded(timeline.batches.size()) {
  for (const ClientHistory& client : history.clients) {
    const ObjectNumber character = timeline.find_object(client.character);
    if (character != no_object) client_indexes[character] = clients.size();
    clients.emplace_back(client, character, harness);
  }
  for (const InjectedFault& fault : harness.faults) {
    if (!fault.is_skipped) faults.push_back(make_fault_span(fault, *this));
  }
  for (FaultSpan& span : faults) {
    mark_affected_objects(span, *this);
    if (span.fault->exceeds_single_failure) multiple_failures.push_back(&span);
  }
  std::ranges::sort(multiple_failures, {},
                    [](const FaultSpan* span) { return span->window.start; });
  for (const OverloadRecord& overload : harness.overloads) mark_overloaded_batches(overload, *this);
}

double RunContext::get_run_time_s(Instant time) const { return to_seconds(time - load.start); }

Instant RunContext::get_instant(double run_time_s) const {
  return load.start + from_seconds(run_time_s);
}

bool RunContext::overlaps_fault_window(const Period& period) const {
  return std::ranges::any_of(faults, [&](const FaultSpan& span) {
    return span.is_fault_window && span.window.overlaps(period);
  });
}

Instant RunContext::get_deadline(Instant start_time, const Dependencies& dependencies) const {
  Instant time = start_time;
  Duration counted_duration{};  // The counted part of the wait until `time`.
  for (const FaultSpan* span : multiple_failures) {
    const Instant end_time = span->window.end - max_failover_delay;
    const Duration prior_duration =
        counted_duration + std::max(span->window.start - time, Duration{});
    if (prior_duration > max_failover_delay) break;
    const bool is_dependent =
        std::ranges::find_first_of(dependencies.shards, span->stopped_shards) !=
            dependencies.shards.end() ||
        std::ranges::any_of(dependencies.stays,
                            [&](const ShardStay& stay) {
                              return stay.period.overlaps({span->window.start, end_time}) &&
                                     std::ranges::count(span->stopped_shards, stay.shard) > 0;
                            }) ||
        std::ranges::any_of(dependencies.objects, [&](ObjectNumber object) {
          return object != no_object && span->is_object_affected[object];
        });
    if (!is_dependent || end_time < time) continue;
    counted_duration = prior_duration <= max_fault_onset_delay ? Duration{} : prior_duration;
    time = end_time;
  }
  return time + max_failover_delay - counted_duration;
}

bool RunContext::is_in_multiple_failure(ObjectNumber object, Instant time) const {
  return std::ranges::any_of(multiple_failures, [&](const FaultSpan* span) {
    return span->window.contains(time) && span->is_object_affected[object];
  });
}

bool RunContext::is_affected(ObjectNumber object, const Period& period) const {
  return object != no_object && std::ranges::any_of(faults, [&](const FaultSpan& span) {
           return span.window.overlaps(period) && span.is_fault_window &&
                  span.is_object_affected[object];
         });
}

Instant RunContext::find_fault_time(ObjectNumber object, Instant start_time) const {
  Instant time = Instant::max();
  for (const FaultSpan& span : faults) {
    if (object != no_object && span.is_fault_window && span.window.end >= start_time &&
        span.is_object_affected[object]) {
      time = std::min(time, span.window.start);
    }
  }
  return time;
}

Instant RunContext::skip_fault_windows(Instant time,
                                       std::initializer_list<ObjectNumber> objects) const {
  const auto contains_time = [&](const FaultSpan& span) {
    return span.is_fault_window && span.window.start <= time && time < span.window.end &&
           std::ranges::any_of(
               objects, [&](ObjectNumber object) { return span.is_object_affected[object]; });
  };
  for (auto span = std::ranges::find_if(faults, contains_time); span != faults.end();
       span = std::ranges::find_if(faults, contains_time)) {
    time = span->window.end;
  }
  return time;
}

const ClientFacts* RunContext::find_client(ObjectNumber object) const {
  const auto entry = client_indexes.find(object);
  return entry == client_indexes.end() ? nullptr : &clients[entry->second];
}

}  // namespace nimbara::bench
