// A parsed scenario file. docs/internals/scenarios.md defines the keys; the fields have their
// names. Times are seconds from the end of setup. An empty string means that an optional key is
// absent.
#pragma once

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/game.pb.h"
#include "tools/scenario/fault_action.h"

namespace nimbara::bench {

// A uniform distribution or a time window, written [min, max].
struct Range {
  double min = 0;
  double max = 0;
  [[nodiscard]] bool contains(double value) const { return value >= min && value < max; }
};

// A horizontal position in meters. The city spans (0, 0) to (width_m, height_m).
struct Point {
  double x = 0;
  double y = 0;
};

struct RunSettings {
  double setup_timeout_s = 60;
  double duration_s = 0;
  double drain_s = 0;
  bool has_light_bots = false;  // The bots outside the sample skip NPCs and other players.
};

struct Deployment {
  int simulation_node_count = 0;
  int log_replica_count = 0;
  int gateway_count = 0;
  int shard_count = 1;
  bool has_player_tls = true;
  std::optional<int> system_core_count;
  std::optional<int> generator_core_count;
  std::optional<int> cores_per_simulation_node;
};

struct City {
  double width_m = 0;
  double height_m = 0;
  int tick_hz = 20;
  double interaction_radius_m = 10;
  int level_triangle_count = 0;
};

struct DistrictArea {
  Point min_m;
  Point max_m;
};

struct ViewSettings {
  double near_radius_m = 30;
  int near_object_count = 64;
  double mid_radius_m = 100;
  int mid_interval_ticks = 4;
  double far_radius_m = 300;
  int far_interval_ticks = 10;
};

struct Inventory {
  double shop_fraction = 0;
  double player_fraction = 0;
  double container_fraction = 0;
  double holder_zipf_exponent = 0;
  std::int64_t initial_cash = 10'000;
  Range price_range{1, 100};
  int attack_interval_ms = 0;  // Of every item, if a mix has attacks; 0 is the game's default.
};

// Dormant characters, in addition to Scenario::objects, that nothing in the run wakes.
struct OfflineCharacters {
  int character_count = 0;
  int items_per_character = 0;
  int record_count = 0;  // Only a local run of one shard has them; see harness/offline_records.h.
};

// The name of the implicit zone that covers the whole city. It is not in Scenario::zones.
inline constexpr const char* city_zone_name = "city";

// One circle, or generated_count > 0 seeded circles. scenario/zones.h resolves both.
struct Zone {
  std::string name;
  Point center_m;
  double radius_m = 0;
  bool excludes_players = false;
  int generated_count = 0;
  Range radius_range_m;
  double zipf_exponent = 0;
  std::vector<double> rerank_at_s;
};

struct Path {
  std::string name;
  std::vector<Point> points_m;
  bool loop = false;
};

struct Placement {
  proto::Kind kind = proto::KIND_UNKNOWN;
  std::string zone;
  int count = 0;
  std::string name;
  std::optional<int> item_count;  // Per placed object.
  std::optional<int> seat_count;
};

struct NetworkProfile {
  std::string name;
  double player_percent = 0;  // Of each cohort that names no profile.
  double round_trip_ms = 0;
  double jitter_ms = 0;
  double loss_percent = 0;
  double loss_burst_length = 1;
  double reorder_percent = 0;
  double duplicate_input_percent = 0;
  Range duplicate_delay_ms;
  double outage_period_s = 0;
  double outage_duration_s = 0;
  double downlink_limit_bytes_per_s = 0;  // 0 is unlimited.
  double read_limit_bytes_per_s = 0;      // 0 is unlimited.
  double read_pause_period_s = 0;
  double read_pause_duration_s = 0;
  double send_batch_interval_ms = 0;
  std::optional<double> impairment_end_s;

  [[nodiscard]] bool limits_downlink() const {
    return downlink_limit_bytes_per_s > 0 || read_limit_bytes_per_s > 0 ||
           read_pause_duration_s > 0;
  }
};

struct ParetoDistribution {
  double minimum_s = 0;
  double shape = 0;
};

struct Cohort {
  std::string name;
  int player_count = 0;
  std::string spawn_zone;  // Exactly one of spawn_zone and spawn_path is present.
  std::string spawn_path;
  std::string network_profile;
  double move_input_hz = 20;
  std::optional<Range> login_window_s;  // Absent: the players log in during setup.
  std::optional<ParetoDistribution> session_pareto;
  Range offline_s;
  double concurrent_login_percent = 0;
  double posture_rate_hz = 0;
  int interior_count = 0;  // The players start in the instances from 1 to this, in turn.
  int channel_size = 0;    // Consecutive players share a channel.
};

enum class MovementPattern : std::uint8_t {
  idle,
  wander,
  travel,
  travel_repeatedly,
  follow_path,
  disperse,
  teleport,
  alternate_teleport,
  oscillate_at_boundary,
  stroll,
};

struct MovementPhase {
  std::vector<std::string> cohorts;  // Cohorts, or named placements of NPCs.
  Range window_s;
  MovementPattern pattern = MovementPattern::idle;
  std::string zone = city_zone_name;
  std::vector<std::string> zones;
  std::string final_zone;
  std::string path;
  Range speed_mps{1.4, 1.4};
  double idle_fraction = 0;
  double lateral_spread_m = 0;
  double spread_s = 0;
  Range dwell_s{5, 5};
  double amplitude_m = 5;
  double period_s = 4;
  std::optional<double> retarget_period_s;
};

enum class ActionKind : std::uint8_t {
  buy,
  sell,
  trade,
  give,
  take,
  store,
  consume,
  toggle_door,
  mount,
  grapple,
  remote_pay,
  remote_give,
  chat,
  attack,
  channel_chat,
};

struct ActionPhase {
  std::vector<std::string> cohorts;
  Range window_s;
  double rate_per_player_hz = 0;
  std::map<ActionKind, double> mix;  // Weights; at least one is positive.
  double target_zipf_exponent = 0;
  double item_zipf_exponent = 0;
  double invalid_input_percent = 0;
  std::optional<int> chat_byte_count;
};

// A nearby player is the action's target. Any other player is its argument, and is not fetched.
enum class ScriptPartner : std::uint8_t { none, nearby_player, any_player };

struct ScriptCall {
  std::string name;
  double weight = 1;
  ScriptPartner partner = ScriptPartner::none;
  std::optional<Range> argument;  // An integer; both bounds are inclusive.
};

struct ScriptActionPhase {
  std::vector<std::string> cohorts;
  Range window_s;
  double rate_per_player_hz = 0;
  std::vector<ScriptCall> calls;  // Not empty.
};

enum class BurstPattern : std::uint8_t {
  independent,
  race,
  double_spend,
  cycle,
  disconnect_after_send,
};

struct Burst {
  std::string name;
  double at_s = 0;
  std::vector<std::string> cohorts;
  BurstPattern pattern = BurstPattern::independent;
  ActionKind action = ActionKind::give;
  int player_count = 0;
  double spread_ms = 0;
  std::string target;  // A named placement.
  int contested_object_count = 1;
  std::optional<int> expected_success_count;
  double repeat_period_s = 0;
  int repeat_count = 1;
  int cycle_length = 2;
  Range disconnect_delay_ms;
  Range login_delay_s;
};

enum class GroupPattern : std::uint8_t {
  vehicle,
  vehicle_with_container,
  nested_carrier,
  vehicle_chain,
};

struct CoupledGroups {
  std::string name;
  GroupPattern pattern = GroupPattern::vehicle;
  std::string cohort;
  int group_count = 0;
  int riders_per_vehicle = 0;
  Range window_s;
  double remount_rate_per_group_hz = 0;
  int vehicle_count = 1;  // Per group, the root included.
  double extent_m = 0;
  std::optional<double> detach_at_s;
  int detach_index = 1;
};

struct ObjectChurn {
  proto::Kind kind = proto::KIND_UNKNOWN;
  Range window_s;
  double create_rate_hz = 0;
  double delete_rate_hz = 0;
};

struct ScriptCost {
  std::string group;  // A name in coupled_groups.
  Range window_s;
  int cpu_us_per_member_tick = 0;
};

enum class TargetSelector : std::uint8_t {
  random_simulation_node,
  simulation_node_with_most_moving_objects,
  owner_of_zone,
  owner_of_cohort,
  owner_of_object,
  handoff_source,
  handoff_destination,
  log_leader,
  log_leader_of_object,
  log_follower_of_object,
  random_log_follower,
  coordinator_leader,
  gateway_with_most_sessions,
  target_of_fault,
  all_log_replicas_and_simulation_nodes,
  log_leader_of_zone,
  log_leader_of_shard,
  all_log_replicas_of_shard,
  process,
};

struct FaultTarget {
  TargetSelector selector = TargetSelector::random_simulation_node;
  std::string name;  // The NAME of "selector:NAME".
  int shard = 0;     // NAME, if the selector takes a shard.
};

enum class TriggerKind : std::uint8_t { handoff_in_zone, checkpoint_in_progress };

struct FaultTrigger {
  TriggerKind kind = TriggerKind::checkpoint_in_progress;
  std::string zone;
};

enum class PartitionPeers : std::uint8_t { all, gateways, log_replicas };
enum class PartitionDirection : std::uint8_t { both, inbound, outbound };

struct Fault {
  std::string name;
  double at_s = 0;
  FaultAction action = FaultAction::kill;
  std::optional<FaultTarget> target;  // Absent only for add_simulation_nodes.
  int target_count = 1;
  std::optional<double> duration_s;
  std::vector<double> durations_s;  // One injection each, repeat_period_s apart.
  double repeat_period_s = 0;
  std::optional<double> restart_after_s;
  double notice_s = 0;
  double kill_after_s = 0;
  PartitionPeers peers = PartitionPeers::all;
  PartitionDirection direction = PartitionDirection::both;
  std::optional<FaultTrigger> trigger;
  double trigger_timeout_s = 10;
  bool requires_replicas_in_sync = false;  // precondition = "replicas_in_sync"
  bool exceeds_single_failure = false;
  double delay_ms = 0;
  double jitter_ms = 0;
  double loss_percent = 0;
  double fsync_delay_ms = 0;
  double quota_percent = 100;
  double period_ms = 100;
  std::optional<Range> stop_ms;
  double offset_s = 0;
  int error_number = EIO;  // The value of the key `error`.
  int additional_simulation_node_count = 0;
  int additional_log_follower_count = 0;
};

enum class CriterionLevel : std::uint8_t { validity, required, target, advisory };
enum class Scope : std::uint8_t { all, steady, handoff, same_owner, cross_owner };

// An entry of pass.validity (level validity) or pass.criteria. At least one limit is present.
struct Criterion {
  CriterionLevel level = CriterionLevel::required;
  std::string metric;  // One of the format's metric names.
  std::optional<double> min;
  std::optional<double> max;
  Scope scope = Scope::all;
  bool per_action_class = false;
  std::string network_profile;
  std::vector<std::string> cohorts;
  std::vector<std::string> faults;
  std::optional<Range> window_s;
  std::optional<Range> baseline_window_s;
  std::string zone;
  std::string group;
  std::vector<std::string> excluded_causes;
};

struct PassConditions {
  std::vector<Criterion> validity;
  std::vector<Criterion> criteria;
  // By action class: the input_count of a run whose bots did not lag.
  std::map<std::string, std::int64_t> reference_counts;
};

struct Operations {
  bool has_history = false;
  std::optional<double> backup_interval_s;
};

struct Scenario {
  std::string name;
  std::string description;
  std::uint64_t seed = 0;
  std::optional<std::int64_t> world_seed;  // Replaces `seed` for the generated objects.
  RunSettings run;
  Deployment deployment;
  Operations operations;
  City city;
  std::vector<DistrictArea> districts;  // By shard; empty for equal areas.
  ViewSettings view;
  std::map<proto::Kind, int> objects;  // Initial counts; an absent kind has none.
  Inventory inventory;
  OfflineCharacters offline;
  std::string world_directory;        // Supplies types, zones and scripts; empty for none.
  bool uses_scripted_trades = false;  // See scripted_trade.h.
  int weave_degrees = 0;              // Applies to every NPC and player; see proto::Route.
  std::vector<Zone> zones;
  std::vector<Path> paths;
  std::vector<Placement> placements;
  std::vector<NetworkProfile> network_profiles;
  std::vector<Cohort> cohorts;
  std::vector<MovementPhase> movement_phases;
  std::vector<ActionPhase> actions;
  std::vector<ScriptActionPhase> script_actions;
  std::vector<Burst> bursts;
  std::vector<CoupledGroups> coupled_groups;
  std::vector<ObjectChurn> object_churn;
  std::vector<ScriptCost> script_costs;
  std::vector<Fault> faults;
  PassConditions pass;
};

// Returns the element of `entries` whose `name` field equals `name`, or nullptr.
template <typename Entry>
[[nodiscard]] const Entry* find_by_name(const std::vector<Entry>& entries,
                                        const std::string& name) {
  for (const Entry& entry : entries) {
    if (entry.name == name) return &entry;
  }
  return nullptr;
}

[[nodiscard]] inline bool has_fault_action(const Scenario& scenario, FaultAction action) {
  return std::ranges::count(scenario.faults, action, &Fault::action) > 0;
}

[[nodiscard]] inline bool has_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace nimbara::bench
