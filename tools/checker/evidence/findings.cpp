// The checks report a violation of a promise in these cases:
// - P1: A client has a result or a state that no majority has, or gets the result of an input sent
//   while a majority is stopped.
// - P2: A result or a shown state is absent from the saved log or differs from it. Two replicas
//   differ at one index and term. A session's sequence has a gap.
// - P3: A checkpoint or the final read differs from the replay. An object exceeds its speed limit
//   or jumps. An action succeeds against the rules, was never sent, is refused without a cause, or
//   has effects although refused.
// - P4: An accepted write has another session or epoch than the grant, lacks a fence, or comes from
//   a closed session. A client shows movement of a rejected batch.
// - P5: A grant doesn't raise the epoch, or two sessions write in one epoch.
// - P6: A session ends or logs in without the workload's request, or changes its login epoch in a
//   gateway switch. A client loses a connection to a healthy gateway.
// - P7: An object's tick doesn't rise in the log or in a view. An unchanged object may repeat its
//   tick on re-entry or after a switch. A shown version differs from the saved one. Two events of
//   one stream arrive out of order.
// - P8: A client waits over 5 s for a result or a login, also during setup, or an open session
//   lacks a result after the drain.
// - P9: A steady clock rate is below 0.099. With forced overload, only the steps that start or end
//   on a node with an overloaded object, or within 5 s after it had one, may be slow: the rest of
//   the interval must have 0.99.
// - P10: An object has no live owner, or a moving object no event, for 5 s. A session ends in a run
//   with overload.
// - P11: A handoff names part of a group, linked objects have different owners, members move
//   differently in one step, or a frame shows one member after a step and another before it.
// - P12: A former owner writes. A record's grants differ from those that the replay derives. An
//   object stays with a closed session for 5 s.
// - P13: A transaction's net effect is not its action's. A message is in transit for 5 s. A
//   client's inventory or balance differs from the replay at its tick or after the drain. Before
//   the drain, an inventory above 768 KiB that is flagged as incomplete may lack items.
// - P14: An action, a record or a message applies twice, or a session receives an event twice. An
//   item leaves an object that doesn't hold it. An id is reused. A race has too many winners. An
//   item's transfers contradict real time.
// - P15: One of P2 to P14 is violated in a run with a crash, pause or partition of a node.
// - P16: P3 or P8 is violated in a run with a node restart.
// - P17: A client has a state or an event that the replay doesn't produce, or an event of another
//   audience. A writer never had a grant. The log rejects an open session's record without a fault
//   of its node or leader. A batch's time is not between its input's send and result.
// - P18: `object_recovery_max_ms` of a fault exceeds 5 s.
// - P19: A moving object has a gap over 250 ms within 1 s after a checkpoint's position, outside
//   fault windows and overload.
// - P20: The steady mean is below 1M changes per second, or the move p99 grows by 1 s from the
//   first 5 s to the last.
// - P21: P4, P7, P8, P11 or P12 is violated in a run that reaches 2,000 planned handoffs in 1 s.
// - P22: A split that docs/internals/partitioning.md requires is 5 s late. So is the merge of
//   sparse neighbours that share a node, or that a crowd has left and whose merge keeps the nodes
//   balanced, except during a forced overload. One area is formed 4 times in 30 s without a fault.
// - P23: Steady completeness is below 0.999, a required object is absent for 1 s, one leaves the
//   view while in range, or one stays in it unchanged for 5 s after a change. A cross-owner action
//   is refused without a cause. An event is lost or 5 s late.
// - P24: A moving object has under 99% of its steps in a steady 5 s interval.
// - P25: A node owns objects at its full notice's deadline. One of P2 to P14 is violated in a run
//   with a reclaim.
// - P26: P2 is violated in a run with a disk wipe and then a loss of the leader.
//
// With several shards, these are violations too:
// - An import has no seal, or its group or message differs from the source's outbox (P12, P13,
//   P14).
// - An import of a new group grants nothing, or a repeated one grants again (P12; P5, P14).
// - A node writes an object that its shard has sealed (P4, P12).
// - A group or a message is released before its import (P12, P13).
// - A group is between two shards for 5 s (P12, P13).
// - A checkpoint's outbox, tombstones, message sequences or key directory differ from the replay
//   (P3).
// - While whole shards are down, a move or a moving object of another district waits 5 s (P8, P10).
#include "tools/checker/evidence/findings.h"

#include <fmt/format.h>

#include <algorithm>

namespace nimbara::bench {
namespace {

using enum Coverage;

constexpr std::size_t max_detailed_violation_count = 5;

std::string_view describe_condition(Coverage condition) {
  // clang-format off
  switch (condition) {
    case input_while_majority_stopped: return "input while a majority is stopped";
    case simulation_crash: return "simulation node crash";
    case gateway_crash: return "gateway crash";
    case leader_crash: return "log leader crash";
    case disk_wipe: return "disk wipe";
    case power_loss: return "power loss";
    case pause: return "pause";
    case partition: return "network partition";
    case long_owner_pause: return "owner paused for 10 s";
    case owner_partition: return "owner partitioned";
    case input_during_fault: return "input during a fault";
    case node_restart: return "node restart";
    case every_node_replaced: return "every node replaced";
    case large_node_failure: return "failure of a node with 6,000 objects";
    case reclaim: return "reclaim";
    case simultaneous_reclaims: return "simultaneous reclaims";
    case early_reclaim_kill: return "kill before a reclaim deadline";
    case leader_loss_after_wipe: return "leader loss after a disk wipe";
    case fault_during_handoff: return "fault during a handoff";
    case fault_during_group_handoff: return "fault during a group handoff";
    case checkpoint: return "checkpoint";
    case several_checkpoints: return "3 checkpoints under load";
    case failover: return "failover";
    case handoff: return "handoff";
    case ownership_return: return "ownership A to B to A";
    case leader_change: return "leader change";
    case stale_write_rejected: return "rejected stale write";
    case split: return "split";
    case merge: return "merge";
    case fast_split: return "2,000 planned handoffs in 1 s";
    case dense_crowd: return "partition above the split threshold";
    case deletion: return "deleted object";
    case item_transfer: return "item transfer";
    case coupling: return "coupling";
    case nested_group: return "nested group";
    case cross_owner_coupling: return "coupling across owners";
    case cross_owner_transaction_in_fault: return "cross-owner transaction during a fault";
    case disconnect_after_send: return "disconnect after send";
    case race: return "race or double spend";
    case gateway_switch: return "gateway switch";
    case sampled_view: return "sampled view";
    case npc_movement: return "NPC movement";
    case dilation: return "forced overload";
    case dilation_floor: return "overload at the floor";
    case large_moving_population: return "over 50,000 moving objects";
    case festival_population: return "1,000 players and 60,000 objects";
    case festival_node_count: return "8 to 30 nodes";
    case no_forced_overload: return "run without forced overload";
    case count: break;
  }
  // clang-format on
  return {};
}

// Element 0 is P1.
const std::array<std::vector<Coverage>, promise_count> required_coverage{{
    {input_while_majority_stopped},
    {simulation_crash, gateway_crash, leader_crash, disk_wipe, power_loss},
    {checkpoint, failover, deletion, item_transfer, coupling},
    {long_owner_pause, owner_partition, stale_write_rejected},
    {ownership_return, node_restart, leader_change, checkpoint, split, merge},
    {simulation_crash, gateway_crash, leader_crash, gateway_switch, split},
    {handoff, failover, long_owner_pause, gateway_switch},
    {input_during_fault},
    {dilation},
    {dilation_floor},
    {nested_group, cross_owner_coupling, fault_during_group_handoff},
    {fault_during_handoff},
    {cross_owner_transaction_in_fault, disconnect_after_send},
    {input_during_fault, disconnect_after_send, race},
    {simulation_crash, pause, partition, split},
    {every_node_replaced},
    {sampled_view, npc_movement, item_transfer},
    {large_node_failure},
    {several_checkpoints},
    {large_moving_population, no_forced_overload},
    {fast_split},
    {dense_crowd, split, merge},
    {sampled_view, handoff, festival_population},
    {festival_node_count, no_forced_overload},
    {simultaneous_reclaims, early_reclaim_kill},
    {leader_loss_after_wipe},
}};

// `promise` is violated if one of `causes` is, in a run that meets one of `conditions`.
struct DerivedPromise {
  Promise promise;
  std::vector<int> causes;
  std::vector<Coverage> conditions;
};

const std::vector<int> p2_to_p14{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14};
const std::array<DerivedPromise, 5> derived_promises{{
    {Promise::node_faults,
     p2_to_p14,
     {simulation_crash, gateway_crash, leader_crash, pause, partition}},
    {Promise::stateless_nodes, {3, 8}, {node_restart}},
    {Promise::handoff_rate, {4, 7, 8, 11, 12}, {fast_split}},
    {Promise::node_reclaim, p2_to_p14, {reclaim}},
    {Promise::replica_catch_up, {2}, {leader_loss_after_wipe}},
}};

}  // namespace

void Findings::add_formatted_violation(std::initializer_list<Promise> promises,
                                       fmt::string_view format, fmt::format_args arguments) {
  const std::lock_guard lock(mutex_);
  for (const Promise promise : promises) {
    PromiseResult& result = totals_.results[to_number(promise) - 1];
    if (++result.violation_count <= max_detailed_violation_count) {
      result.violations.push_back(fmt::vformat(format, arguments));
    }
  }
}

void Findings::add_coverage(Coverage condition, bool is_met) {
  if (!is_met) return;
  const std::lock_guard lock(mutex_);
  totals_.coverage[to_number(condition)] = true;
}

void Findings::add_totals(const Totals& other) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < other.results.size(); ++index) {
    PromiseResult& result = totals_.results.at(index);
    result.violation_count += other.results[index].violation_count;
    std::ranges::copy(other.results[index].violations, std::back_inserter(result.violations));
    result.violations.resize(std::min(result.violations.size(), max_detailed_violation_count));
  }
  std::ranges::transform(totals_.coverage, other.coverage, totals_.coverage.begin(),
                         std::logical_or{});
}

Findings::Totals Findings::get_totals() const {
  const std::lock_guard lock(mutex_);
  return totals_;
}

bool Findings::is_covered(Coverage condition) const {
  return totals_.coverage[to_number(condition)];
}

void Findings::add_derived_violations(std::array<PromiseResult, promise_count>& results) const {
  for (const DerivedPromise& derived : derived_promises) {
    const auto met_condition = std::ranges::find_if(
        derived.conditions, [&](Coverage condition) { return is_covered(condition); });
    if (met_condition == derived.conditions.end()) continue;
    PromiseResult& result = results[to_number(derived.promise) - 1];
    for (const int cause : derived.causes) {
      if (results[cause - 1].violation_count == 0) continue;
      ++result.violation_count;
      result.violations.push_back(fmt::format("P{} is violated in a run with: {}", cause,
                                              describe_condition(*met_condition)));
    }
  }
}

std::array<PromiseResult, promise_count> Findings::summarize_promises() const {
  const std::lock_guard lock(mutex_);
  std::array<PromiseResult, promise_count> results;
  std::ranges::copy(totals_.results, results.begin());
  add_derived_violations(results);
  for (std::size_t index = 0; index < results.size(); ++index) {
    std::vector<std::string_view> unmet_conditions;
    for (const Coverage condition : required_coverage[index]) {
      if (!is_covered(condition)) unmet_conditions.push_back(describe_condition(condition));
    }
    PromiseResult& result = results[index];
    if (result.violation_count > 0) {
      result.status = PromiseStatus::violated;
    } else if (unmet_conditions.empty()) {
      result.status = PromiseStatus::held;
    } else {
      result.unmet_coverage = fmt::format("{}", fmt::join(unmet_conditions, "; "));
    }
  }
  return results;
}

}  // namespace nimbara::bench
