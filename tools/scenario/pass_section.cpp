// The table `pass`.
#include <limits>

#include "tools/scenario/sections.h"

namespace nimbara::bench {
namespace {

constexpr std::string_view metric_names[] = {"burst_outcome_mismatch_count",
                                             "client_downlink_max_bytes_per_s",
                                             "clock_rate_mean",
                                             "clock_rate_min",
                                             "cross_owner_coupling_count",
                                             "cross_owner_transaction_count",
                                             "backup_cpu_cores_mean",
                                             "backup_memory_peak_mib",
                                             "history_cpu_cores_mean",
                                             "history_memory_peak_mib",
                                             "data_directory_peak_mib",
                                             "false_takeover_count",
                                             "leader_change_count",
                                             "gateway_memory_growth_mib",
                                             "generator_cpu_cores_mean",
                                             "generator_decode_lag_p99_ms",
                                             "generator_lag_p99_ms",
                                             "generator_memory_peak_mib",
                                             "generator_send_lag_p99_ms",
                                             "generator_stamp_lag_p99_ms",
                                             "group_handoff_count",
                                             "scripted_trade_count",
                                             "received_event_count",
                                             "district_crossing_count",
                                             "district_crossing_p99_ms",
                                             "writing_node_count_min",
                                             "handoffs_per_player_per_s",
                                             "issued_transaction_count",
                                             "log_bytes_per_movement_event",
                                             "login_latency_p99_ms",
                                             "lost_acknowledged_transaction_count",
                                             "move_latency_p99_ms",
                                             "object_recovery_max_ms",
                                             "observer_excess_latency_p99_ms",
                                             "observer_latency_p99_ms",
                                             "owned_object_count_at_kill",
                                             "partition_count_ratio",
                                             "peak_group_member_count",
                                             "peak_planned_handoffs_per_s",
                                             "peak_zone_player_count",
                                             "recovery_growth_ms",
                                             "replica_memory_peak_mib",
                                             "replica_rebuild_s",
                                             "saved_state_changes_per_s",
                                             "speed_ratio_max",
                                             "stall_max_ms",
                                             "steering_step_fraction",
                                             "system_cpu_cores_mean",
                                             "system_cpu_us_per_player_second",
                                             "gateway_cpu_us_per_player_second",
                                             "replica_cpu_us_per_player_second",
                                             "simulation_cpu_us_per_player_second",
                                             "generator_cpu_us_per_player_second",
                                             "system_memory_growth_mib",
                                             "system_memory_peak_mib",
                                             "transaction_latency_p99_ms",
                                             "unjustified_rejection_fraction",
                                             "view_age_max_ms",
                                             "view_completeness"};

void read_filters(const TableReader& table, Criterion& criterion, const Scenario& scenario) {
  table.read("scope", criterion.scope);
  table.read("per_action_class", criterion.per_action_class);
  read_reference(table, "network_profile", criterion.network_profile, scenario.network_profiles,
                 "network_profiles");
  criterion.cohorts = read_cohort_references(table, scenario);
  table.read("faults", criterion.faults);
  for (const std::string& name : criterion.faults) {
    check_reference(table, "faults", name, scenario.faults, "faults");
  }
  table.read("window_s", criterion.window_s);
  table.read("baseline_window_s", criterion.baseline_window_s);
  read_zone_reference(table, "zone", criterion.zone, scenario);
  read_reference(table, "group", criterion.group, scenario.coupled_groups, "coupled_groups");
  table.read("excluded_causes", criterion.excluded_causes);
}

Criterion read_criterion(const TableReader& table, bool is_validity, const Scenario& scenario) {
  table.require_keys({"metric"});
  Criterion criterion{.level = CriterionLevel::validity};
  table.read("level", criterion.level);
  if (is_validity && table.has_key("level")) table.fail("level", "a validity entry has no level");
  if (!is_validity && criterion.level == CriterionLevel::validity) {
    table.fail("level", "expected one of: required, target, advisory");
  }
  table.read("metric", criterion.metric);
  if (std::ranges::find(metric_names, criterion.metric) == std::end(metric_names)) {
    table.fail("metric", fmt::format("unknown metric \"{}\"", criterion.metric));
  }
  constexpr double largest_limit = std::numeric_limits<double>::max();
  table.read("min", criterion.min, {-largest_limit, largest_limit});
  table.read("max", criterion.max, {criterion.min.value_or(-largest_limit), largest_limit});
  if (!criterion.min && !criterion.max) table.fail("metric", "expected min, max or both");
  read_filters(table, criterion, scenario);
  return criterion;
}

std::vector<Criterion> read_criteria(const TableReader& pass, std::string_view key,
                                     const Scenario& scenario) {
  std::vector<Criterion> criteria;
  for (const TableReader& table :
       pass.get_tables(key, {"metric", "min", "max", "level", "scope", "per_action_class",
                             "network_profile", "cohorts", "faults", "window_s",
                             "baseline_window_s", "zone", "group", "excluded_causes"})) {
    criteria.push_back(read_criterion(table, key == "validity", scenario));
  }
  return criteria;
}

}  // namespace

void read_pass_conditions(const TableReader& root, Scenario& scenario) {
  const TableReader table =
      root.get_table("pass", {"promises", "validity", "criteria", "reference_counts"});
  std::string promises;
  table.read("promises", promises);
  if (promises != "all") table.fail("promises", "is \"" + promises + "\", expected \"all\"");
  scenario.pass.validity = read_criteria(table, "validity", scenario);
  scenario.pass.criteria = read_criteria(table, "criteria", scenario);
  for (const TableReader& entry : table.get_tables("reference_counts", {"action_class", "count"})) {
    entry.require_keys({"action_class", "count"});
    std::string name;
    entry.read("action_class", name);
    entry.read("count", scenario.pass.reference_counts[name]);
  }
}

}  // namespace nimbara::bench
