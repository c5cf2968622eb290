// The tables that describe the players and their input.
#include "core/limits.h"
#include "game/transaction/constants.h"
#include "tools/scenario/object_counts.h"
#include "tools/scenario/sections.h"

namespace nimbara::bench {
namespace {

constexpr Bounds player_count_bounds{1, 1'000'000};

void read_network_profiles(const TableReader& root, Scenario& scenario) {
  double total_player_percent = 0;
  for (const TableReader& table : root.get_tables(
           "network_profiles",
           {"name", "player_percent", "round_trip_ms", "jitter_ms", "loss_percent",
            "loss_burst_length", "reorder_percent", "duplicate_input_percent", "duplicate_delay_ms",
            "outage_period_s", "outage_duration_s", "downlink_limit_bytes_per_s",
            "read_limit_bytes_per_s", "read_pause_period_s", "read_pause_duration_s",
            "send_batch_interval_ms", "impairment_end_s"})) {
    NetworkProfile profile{.name = read_unique_name(table, scenario.network_profiles)};
    table.read("player_percent", profile.player_percent, {0, 100 - total_player_percent});
    total_player_percent += profile.player_percent;
    table.read("round_trip_ms", profile.round_trip_ms);
    table.read("jitter_ms", profile.jitter_ms);
    table.read("loss_percent", profile.loss_percent, percent_bounds);
    table.read("loss_burst_length", profile.loss_burst_length, {1, 1e6});
    table.read("reorder_percent", profile.reorder_percent, percent_bounds);
    table.read("duplicate_input_percent", profile.duplicate_input_percent, percent_bounds);
    table.read("duplicate_delay_ms", profile.duplicate_delay_ms);
    table.read("outage_period_s", profile.outage_period_s);
    table.read("outage_duration_s", profile.outage_duration_s);
    table.read("downlink_limit_bytes_per_s", profile.downlink_limit_bytes_per_s);
    table.read("read_limit_bytes_per_s", profile.read_limit_bytes_per_s);
    table.read("read_pause_period_s", profile.read_pause_period_s);
    table.read("read_pause_duration_s", profile.read_pause_duration_s);
    table.read("send_batch_interval_ms", profile.send_batch_interval_ms);
    table.read("impairment_end_s", profile.impairment_end_s);
    scenario.network_profiles.push_back(profile);
  }
}

void read_session_settings(const TableReader& table, Cohort& cohort) {
  table.read("login_window_s", cohort.login_window_s);
  table.read("offline_s", cohort.offline_s);
  table.read("concurrent_login_percent", cohort.concurrent_login_percent, percent_bounds);
  if (!table.has_key("session_pareto")) return;
  const TableReader pareto = table.get_table("session_pareto", {"minimum_s", "shape"});
  pareto.require_keys({"minimum_s", "shape"});
  ParetoDistribution& distribution = cohort.session_pareto.emplace();
  pareto.read("minimum_s", distribution.minimum_s, positive_bounds);
  pareto.read("shape", distribution.shape, positive_bounds);
}

void read_cohorts(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table :
       root.get_tables("cohorts", {"name", "player_count", "spawn_zone", "spawn_path",
                                   "network_profile", "move_input_hz", "login_window_s",
                                   "session_pareto", "offline_s", "concurrent_login_percent",
                                   "posture_rate_hz", "interior_count", "channel_size"})) {
    table.require_keys({"player_count"});
    Cohort cohort{.name = read_unique_name(table, scenario.cohorts)};
    table.read("player_count", cohort.player_count, player_count_bounds);
    if (table.has_key("spawn_zone") == table.has_key("spawn_path")) {
      table.fail("spawn_zone", "expected exactly one of spawn_zone and spawn_path");
    }
    read_zone_reference(table, "spawn_zone", cohort.spawn_zone, scenario);
    read_reference(table, "spawn_path", cohort.spawn_path, scenario.paths, "paths");
    read_reference(table, "network_profile", cohort.network_profile, scenario.network_profiles,
                   "network_profiles");
    table.read("move_input_hz", cohort.move_input_hz, rate_bounds);
    table.read("posture_rate_hz", cohort.posture_rate_hz, rate_bounds);
    table.read("interior_count", cohort.interior_count, player_count_bounds);
    table.read("channel_size", cohort.channel_size, player_count_bounds);
    read_session_settings(table, cohort);
    scenario.cohorts.push_back(cohort);
    check_object_counts(table, "player_count", scenario);
  }
}

void read_moving_cohorts(const TableReader& table, MovementPhase& phase, const Scenario& scenario) {
  table.read("cohorts", phase.cohorts);
  for (const std::string& name : phase.cohorts) {
    const Placement* placement = name.empty() ? nullptr : find_by_name(scenario.placements, name);
    if (placement == nullptr || (placement->kind != proto::KIND_NPC_PEDESTRIAN &&
                                 placement->kind != proto::KIND_NPC_VEHICLE)) {
      check_reference(table, "cohorts", name, scenario.cohorts, "cohorts or placements of NPCs");
    }
  }
}

void read_movement_phases(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables(
           "movement_phases", {"cohorts", "window_s", "pattern", "zone", "zones", "final_zone",
                               "path", "speed_mps", "idle_fraction", "lateral_spread_m", "spread_s",
                               "dwell_s", "amplitude_m", "period_s", "retarget_period_s"})) {
    table.require_keys({"cohorts", "window_s", "pattern"});
    MovementPhase phase;
    read_moving_cohorts(table, phase, scenario);
    table.read("window_s", phase.window_s);
    table.read("pattern", phase.pattern);
    read_zone_reference(table, "zone", phase.zone, scenario);
    read_zone_reference(table, "final_zone", phase.final_zone, scenario);
    table.read("zones", phase.zones);
    for (const std::string& zone : phase.zones)
      check_zone_reference(table, "zones", zone, scenario);
    read_reference(table, "path", phase.path, scenario.paths, "paths");
    table.read("speed_mps", phase.speed_mps, {0, game::max_driving_speed_mm_per_s / 1'000.0});
    table.read("idle_fraction", phase.idle_fraction, fraction_bounds);
    table.read("lateral_spread_m", phase.lateral_spread_m);
    table.read("spread_s", phase.spread_s);
    table.read("dwell_s", phase.dwell_s, positive_bounds);
    table.read("amplitude_m", phase.amplitude_m, positive_bounds);
    table.read("period_s", phase.period_s, positive_bounds);
    table.read("retarget_period_s", phase.retarget_period_s, positive_bounds);
    if (phase.pattern == MovementPattern::follow_path) table.require_keys({"path"});
    if (phase.pattern == MovementPattern::alternate_teleport && phase.zones.empty()) {
      table.fail("zones", "alternate_teleport needs at least one zone");
    }
    scenario.movement_phases.push_back(phase);
  }
}

std::map<ActionKind, double> read_mix(const TableReader& table) {
  const TableReader weights = table.get_table(
      "mix", {"buy", "sell", "trade", "give", "take", "store", "consume", "toggle_door", "mount",
              "grapple", "remote_pay", "remote_give", "chat", "attack", "channel_chat"});
  std::map<ActionKind, double> mix;
  for (const std::string_view name : get_names(ActionKind{})) {
    double weight = 0;
    weights.read(name, weight);
    if (weight > 0) mix[weights.parse_name<ActionKind>(name, name)] = weight;
  }
  if (mix.empty()) table.fail("mix", "expected at least one positive weight");
  return mix;
}

void read_actions(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables(
           "actions", {"cohorts", "window_s", "rate_per_player_hz", "mix", "target_zipf_exponent",
                       "item_zipf_exponent", "invalid_input_percent", "chat_byte_count"})) {
    table.require_keys({"cohorts", "window_s", "rate_per_player_hz", "mix"});
    ActionPhase phase{.cohorts = read_cohort_references(table, scenario), .mix = read_mix(table)};
    table.read("window_s", phase.window_s);
    table.read("rate_per_player_hz", phase.rate_per_player_hz, rate_bounds);
    table.read("target_zipf_exponent", phase.target_zipf_exponent, exponent_bounds);
    table.read("item_zipf_exponent", phase.item_zipf_exponent, exponent_bounds);
    table.read("invalid_input_percent", phase.invalid_input_percent, percent_bounds);
    table.read("chat_byte_count", phase.chat_byte_count, {1, 512});
    scenario.actions.push_back(phase);
  }
}

ScriptCall read_script_call(const TableReader& table) {
  table.require_keys({"name"});
  ScriptCall call;
  table.read("name", call.name);
  table.read("weight", call.weight, positive_bounds);
  table.read("partner", call.partner);
  table.read("argument", call.argument);
  if (call.argument && call.partner == ScriptPartner::any_player) {
    table.fail("argument", "the partner any_player is the argument");
  }
  return call;
}

void read_script_actions(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table :
       root.get_tables("script_actions", {"cohorts", "window_s", "rate_per_player_hz", "calls"})) {
    table.require_keys({"cohorts", "window_s", "rate_per_player_hz", "calls"});
    if (scenario.world_directory.empty()) table.fail("calls", "expected a world_directory");
    ScriptActionPhase phase{.cohorts = read_cohort_references(table, scenario)};
    table.read("window_s", phase.window_s);
    table.read("rate_per_player_hz", phase.rate_per_player_hz, rate_bounds);
    for (const TableReader& call :
         table.get_tables("calls", {"name", "weight", "partner", "argument"})) {
      phase.calls.push_back(read_script_call(call));
    }
    if (phase.calls.empty()) table.fail("calls", "expected at least one call");
    scenario.script_actions.push_back(phase);
  }
}

void read_bursts(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table :
       root.get_tables("bursts", {"name", "at_s", "cohorts", "pattern", "action", "player_count",
                                  "spread_ms", "target", "contested_object_count",
                                  "expected_success_count", "repeat_period_s", "repeat_count",
                                  "cycle_length", "disconnect_delay_ms", "login_delay_s"})) {
    table.require_keys({"at_s", "cohorts", "pattern", "action", "player_count"});
    Burst burst{.name = read_unique_name(table, scenario.bursts),
                .cohorts = read_cohort_references(table, scenario)};
    double available_player_count = 0;
    for (const Cohort& cohort : scenario.cohorts) {
      if (has_name(burst.cohorts, cohort.name)) available_player_count += cohort.player_count;
    }
    table.read("at_s", burst.at_s, {0, scenario.run.duration_s});
    table.read("pattern", burst.pattern);
    table.read("action", burst.action);
    table.read("player_count", burst.player_count, {1, available_player_count});
    table.read("spread_ms", burst.spread_ms);
    read_reference(table, "target", burst.target, scenario.placements, "placements");
    table.read("contested_object_count", burst.contested_object_count, player_count_bounds);
    table.read("expected_success_count", burst.expected_success_count);
    table.read("repeat_period_s", burst.repeat_period_s, positive_bounds);
    table.read("repeat_count", burst.repeat_count, {1, 100'000});
    if (burst.repeat_count > 1) table.require_keys({"repeat_period_s"});
    table.read("cycle_length", burst.cycle_length, {2, player_count_bounds.max});
    table.read("disconnect_delay_ms", burst.disconnect_delay_ms);
    table.read("login_delay_s", burst.login_delay_s);
    scenario.bursts.push_back(burst);
  }
}

void check_group_sizes(const TableReader& table, const CoupledGroups& groups,
                       const Scenario& scenario) {
  const int member_count = groups.vehicle_count * (groups.riders_per_vehicle + 1);
  if (member_count > static_cast<int>(max_group_member_count)) {
    table.fail("vehicle_count", fmt::format("a group has {} members; the limit is {}", member_count,
                                            max_group_member_count));
  }
  const std::int64_t rider_count = count_riders(scenario, groups.cohort);
  const int player_count = find_by_name(scenario.cohorts, groups.cohort)->player_count;
  if (rider_count > player_count) {
    table.fail("group_count",
               fmt::format("this and earlier entries need {} riders, but cohort \"{}\" has {}",
                           rider_count, groups.cohort, player_count));
  }
  check_object_counts(table, "group_count", scenario);
}

void read_coupled_groups(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.get_tables(
           "coupled_groups", {"name", "pattern", "cohort", "group_count", "riders_per_vehicle",
                              "window_s", "remount_rate_per_group_hz", "vehicle_count", "extent_m",
                              "detach_at_s", "detach_index"})) {
    table.require_keys({"pattern", "cohort", "group_count", "riders_per_vehicle", "window_s"});
    CoupledGroups groups{.name = read_unique_name(table, scenario.coupled_groups)};
    table.read("pattern", groups.pattern);
    read_reference(table, "cohort", groups.cohort, scenario.cohorts, "cohorts");
    table.read("group_count", groups.group_count, player_count_bounds);
    table.read("riders_per_vehicle", groups.riders_per_vehicle, {1, game::max_seat_count});
    table.read("window_s", groups.window_s);
    table.read("remount_rate_per_group_hz", groups.remount_rate_per_group_hz, rate_bounds);
    if (find_by_name(scenario.cohorts, groups.cohort)->interior_count > 0) {
      table.fail("cohort", "expected a cohort without an interior_count");
    }
    const bool has_several_vehicles = groups.pattern == GroupPattern::nested_carrier ||
                                      groups.pattern == GroupPattern::vehicle_chain;
    if (has_several_vehicles) groups.vehicle_count = 2;
    table.read("vehicle_count", groups.vehicle_count,
               {1, has_several_vehicles ? max_group_member_count : 1.0});
    table.read("extent_m", groups.extent_m);
    table.read("detach_at_s", groups.detach_at_s);
    table.read("detach_index", groups.detach_index, {1, groups.vehicle_count - 1.0});
    if (groups.detach_at_s && groups.vehicle_count < 2) {
      table.fail("detach_at_s", "requires a vehicle_count of at least 2");
    }
    scenario.coupled_groups.push_back(groups);
    check_group_sizes(table, groups, scenario);
  }
}

void read_object_churn(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table :
       root.get_tables("object_churn", {"kind", "window_s", "create_rate_hz", "delete_rate_hz"})) {
    table.require_keys({"kind", "window_s", "create_rate_hz", "delete_rate_hz"});
    ObjectChurn churn;
    table.read("kind", churn.kind);
    if (churn.kind == proto::KIND_PLAYER_CHARACTER) {
      table.fail("kind", "only a login creates a player_character, and nothing deletes one");
    }
    table.read("window_s", churn.window_s);
    table.read("create_rate_hz", churn.create_rate_hz, rate_bounds);
    table.read("delete_rate_hz", churn.delete_rate_hz, rate_bounds);
    scenario.object_churn.push_back(churn);
  }
}

void read_script_costs(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table :
       root.get_tables("script_costs", {"group", "window_s", "cpu_us_per_member_tick"})) {
    table.require_keys({"group", "window_s", "cpu_us_per_member_tick"});
    ScriptCost cost;
    read_reference(table, "group", cost.group, scenario.coupled_groups, "coupled_groups");
    table.read("window_s", cost.window_s);
    table.read("cpu_us_per_member_tick", cost.cpu_us_per_member_tick,
               {0, game::max_script_cost_us});
    scenario.script_costs.push_back(cost);
  }
}

}  // namespace

void read_workload_sections(const TableReader& root, Scenario& scenario) {
  read_network_profiles(root, scenario);
  read_cohorts(root, scenario);
  read_movement_phases(root, scenario);
  read_actions(root, scenario);
  read_script_actions(root, scenario);
  read_bursts(root, scenario);
  read_coupled_groups(root, scenario);
  read_object_churn(root, scenario);
  read_script_costs(root, scenario);
}

}  // namespace nimbara::bench
