// The table `faults`.
#include <cstring>

#include "tools/scenario/sections.h"

namespace nimbara::bench {
namespace {

// Splits the value of `key`, "KEYWORD" or "KEYWORD:NAME", at its first colon.
std::pair<std::string, std::string> read_qualified_name(const TableReader& table,
                                                        std::string_view key) {
  std::string value;
  table.read(key, value);
  const std::size_t colon = value.find(':');
  if (colon == std::string::npos) return {value, ""};
  return {value.substr(0, colon), value.substr(colon + 1)};
}

int parse_shard(const TableReader& table, const std::string& name, int shard_count) {
  for (int shard = 0; shard < shard_count; ++shard) {
    if (name == std::to_string(shard)) return shard;
  }
  table.fail("target",
             fmt::format("expected a shard from 0 to {}, not \"{}\"", shard_count - 1, name));
}

void check_process_name(const TableReader& table, const std::string& name,
                        const Deployment& deployment) {
  for (const auto& [role, count] :
       {std::pair{"replica", deployment.log_replica_count * deployment.shard_count},
        {"simulation", deployment.simulation_node_count},
        {"gateway", deployment.gateway_count}}) {
    for (int index = 0; index < count; ++index) {
      if (name == fmt::format("{}-{}", role, index)) return;
    }
  }
  table.fail(
      "target",
      fmt::format(
          "the deployment has no process \"{}\"; expected replica-N, simulation-N or gateway-N",
          name));
}

FaultTarget read_target(const TableReader& table, const Scenario& scenario) {
  const auto [keyword, name] = read_qualified_name(table, "target");
  const auto selector = table.parse_name<TargetSelector>("target", keyword);
  switch (selector) {
    case TargetSelector::log_leader_of_shard:
    case TargetSelector::all_log_replicas_of_shard:
      return {selector, name, parse_shard(table, name, scenario.deployment.shard_count)};
    case TargetSelector::owner_of_zone:
    case TargetSelector::log_leader_of_zone:
      check_zone_reference(table, "target", name, scenario);
      break;
    case TargetSelector::owner_of_cohort:
      check_reference(table, "target", name, scenario.cohorts, "cohorts");
      break;
    case TargetSelector::owner_of_object:
    case TargetSelector::log_leader_of_object:
    case TargetSelector::log_follower_of_object:
      if (find_by_name(scenario.coupled_groups, name) == nullptr) {
        check_reference(table, "target", name, scenario.placements, "placements or coupled_groups");
      }
      break;
    case TargetSelector::process:
      check_process_name(table, name, scenario.deployment);
      break;
    case TargetSelector::target_of_fault:
      check_reference(table, "target", name, scenario.faults, "earlier faults");
      break;
    default:
      if (!name.empty()) table.fail("target", fmt::format("{} takes no \":NAME\"", keyword));
  }
  return {selector, name};
}

void read_conditions(const TableReader& table, Fault& fault, const Scenario& scenario) {
  if (table.has_key("trigger")) {
    const auto [keyword, zone] = read_qualified_name(table, "trigger");
    const auto kind = table.parse_name<TriggerKind>("trigger", keyword);
    if (kind == TriggerKind::handoff_in_zone)
      check_zone_reference(table, "trigger", zone, scenario);
    fault.trigger = {kind, zone};
  }
  table.read("trigger_timeout_s", fault.trigger_timeout_s);
  std::string precondition;
  table.read("precondition", precondition);
  fault.requires_replicas_in_sync = precondition == "replicas_in_sync";
  if (table.has_key("precondition") && !fault.requires_replicas_in_sync) {
    table.fail("precondition",
               fmt::format("unknown value \"{}\"; expected replicas_in_sync", precondition));
  }
}

int read_error_number(const TableReader& table) {
  std::string name;
  table.read("error", name);
  for (int number = 1; number <= EHWPOISON; ++number) {
    const char* known_name = ::strerrorname_np(number);
    if (known_name != nullptr && ::strcasecmp(known_name, name.c_str()) == 0) return number;
  }
  table.fail("error", fmt::format("\"{}\" is not an errno name such as EIO or ENOSPC", name));
}

void read_parameters(const TableReader& table, Fault& fault) {
  constexpr Bounds process_count_bounds{0, 1'024};
  table.read("target_count", fault.target_count, {1, process_count_bounds.max});
  table.read("duration_s", fault.duration_s);
  table.read("durations_s", fault.durations_s);
  table.read("repeat_period_s", fault.repeat_period_s, positive_bounds);
  table.read("restart_after_s", fault.restart_after_s);
  table.read("notice_s", fault.notice_s);
  fault.kill_after_s = fault.notice_s;
  table.read("kill_after_s", fault.kill_after_s);
  table.read("peers", fault.peers);
  table.read("direction", fault.direction);
  constexpr Bounds delay_bounds_ms{0, 60'000};
  table.read("delay_ms", fault.delay_ms, delay_bounds_ms);
  table.read("jitter_ms", fault.jitter_ms, delay_bounds_ms);
  table.read("loss_percent", fault.loss_percent, percent_bounds);
  table.read("fsync_delay_ms", fault.fsync_delay_ms);
  if (table.has_key("error")) fault.error_number = read_error_number(table);
  table.read("quota_percent", fault.quota_percent, percent_bounds);
  table.read("period_ms", fault.period_ms, positive_bounds);
  table.read("stop_ms", fault.stop_ms, delay_bounds_ms);
  table.read("offset_s", fault.offset_s, {-1e9, 1e9});
  table.read("additional_simulation_node_count", fault.additional_simulation_node_count,
             process_count_bounds);
  table.read("additional_log_follower_count", fault.additional_log_follower_count,
             process_count_bounds);
  table.read("exceeds_single_failure", fault.exceeds_single_failure);
}

void check_required_parameters(const TableReader& table, const Fault& fault) {
  if (fault.action != FaultAction::add_simulation_nodes) table.require_keys({"target"});
  if (fault.action == FaultAction::reclaim) table.require_keys({"notice_s"});
  if (fault.action == FaultAction::delay_disk) table.require_keys({"fsync_delay_ms"});
  if (fault.action == FaultAction::step_wall_clock) table.require_keys({"offset_s"});
  if (fault.action == FaultAction::steal_cpu && !fault.stop_ms)
    table.require_keys({"quota_percent"});
  if (fault.stop_ms && (fault.action != FaultAction::steal_cpu || table.has_key("quota_percent")))
    table.fail("stop_ms", "requires action = \"steal_cpu\" without quota_percent");
  if (fault.action == FaultAction::degrade_network &&
      fault.delay_ms + fault.jitter_ms + fault.loss_percent == 0) {
    table.fail("action", "degrade_network needs a positive delay_ms, jitter_ms or loss_percent");
  }
  if (!fault.durations_s.empty()) table.require_keys({"repeat_period_s"});
  const bool needs_duration =
      fault.action == FaultAction::pause || fault.action == FaultAction::partition;
  if (needs_duration && fault.durations_s.empty()) table.require_keys({"duration_s"});
  const bool needs_handoff =
      fault.target && (fault.target->selector == TargetSelector::handoff_source ||
                       fault.target->selector == TargetSelector::handoff_destination);
  if (needs_handoff && !(fault.trigger && fault.trigger->kind == TriggerKind::handoff_in_zone)) {
    table.fail("target", "requires trigger = \"handoff_in_zone:NAME\"");
  }
}

}  // namespace

void read_faults(const TableReader& root, Scenario& scenario) {
  // clang-format off
  const std::vector<TableReader> tables = root.get_tables("faults", {
      "name", "at_s", "action", "target", "target_count", "duration_s", "durations_s",
      "repeat_period_s", "restart_after_s", "notice_s", "kill_after_s", "peers", "direction",
      "trigger", "trigger_timeout_s", "precondition", "fsync_delay_ms", "error", "quota_percent",
      "period_ms", "offset_s", "additional_simulation_node_count", "additional_log_follower_count",
      "exceeds_single_failure", "delay_ms", "jitter_ms", "loss_percent", "stop_ms"});
  // clang-format on
  for (const TableReader& table : tables) {
    table.require_keys({"at_s", "action"});
    Fault fault{.name = read_unique_name(table, scenario.faults)};
    table.read("at_s", fault.at_s, {0, scenario.run.duration_s});
    table.read("action", fault.action);
    if (table.has_key("target")) fault.target = read_target(table, scenario);
    read_conditions(table, fault, scenario);
    read_parameters(table, fault);
    check_required_parameters(table, fault);
    scenario.faults.push_back(fault);
  }
}

}  // namespace nimbara::bench
