#include "tools/scenario/names.h"

namespace nimbara::bench {

std::span<const std::string_view> get_names(proto::Kind) {
  static constexpr std::string_view names[] = {"",
                                               "player_character",
                                               "npc_pedestrian",
                                               "npc_vehicle",
                                               "player_vehicle",
                                               "door",
                                               "shop",
                                               "container",
                                               "item"};
  return names;
}

std::span<const std::string_view> get_names(MovementPattern) {
  static constexpr std::string_view names[] = {"idle",
                                               "wander",
                                               "travel",
                                               "travel_repeatedly",
                                               "follow_path",
                                               "disperse",
                                               "teleport",
                                               "alternate_teleport",
                                               "oscillate_at_boundary",
                                               "stroll"};
  return names;
}

std::span<const std::string_view> get_names(ActionKind) {
  static constexpr std::string_view names[] = {"buy",   "sell",    "trade",       "give",
                                               "take",  "store",   "consume",     "toggle_door",
                                               "mount", "grapple", "remote_pay",  "remote_give",
                                               "chat",  "attack",  "channel_chat"};
  return names;
}

std::span<const std::string_view> get_names(ScriptPartner) {
  static constexpr std::string_view names[] = {"none", "nearby_player", "any_player"};
  return names;
}

std::span<const std::string_view> get_names(BurstPattern) {
  static constexpr std::string_view names[] = {"independent", "race", "double_spend", "cycle",
                                               "disconnect_after_send"};
  return names;
}

std::span<const std::string_view> get_names(GroupPattern) {
  static constexpr std::string_view names[] = {"vehicle", "vehicle_with_container",
                                               "nested_carrier", "vehicle_chain"};
  return names;
}

std::span<const std::string_view> get_names(FaultAction) {
  static constexpr std::string_view names[] = {"kill",
                                               "pause",
                                               "partition",
                                               "reclaim",
                                               "add_simulation_nodes",
                                               "wipe_disk",
                                               "power_loss",
                                               "delay_disk",
                                               "fail_disk_writes",
                                               "limit_cpu",
                                               "step_wall_clock",
                                               "degrade_network",
                                               "steal_cpu"};
  return names;
}

std::span<const std::string_view> get_names(TargetSelector) {
  static constexpr std::string_view names[] = {"random_simulation_node",
                                               "simulation_node_with_most_moving_objects",
                                               "owner_of_zone",
                                               "owner_of_cohort",
                                               "owner_of_object",
                                               "handoff_source",
                                               "handoff_destination",
                                               "log_leader",
                                               "log_leader_of_object",
                                               "log_follower_of_object",
                                               "random_log_follower",
                                               "coordinator_leader",
                                               "gateway_with_most_sessions",
                                               "target_of_fault",
                                               "all_log_replicas_and_simulation_nodes",
                                               "log_leader_of_zone",
                                               "log_leader_of_shard",
                                               "all_log_replicas_of_shard",
                                               "process"};
  return names;
}

std::span<const std::string_view> get_names(TriggerKind) {
  static constexpr std::string_view names[] = {"handoff_in_zone", "checkpoint_in_progress"};
  return names;
}

std::span<const std::string_view> get_names(PartitionPeers) {
  static constexpr std::string_view names[] = {"all", "gateways", "log_replicas"};
  return names;
}

std::span<const std::string_view> get_names(PartitionDirection) {
  static constexpr std::string_view names[] = {"both", "inbound", "outbound"};
  return names;
}

std::span<const std::string_view> get_names(CriterionLevel) {
  static constexpr std::string_view names[] = {"validity", "required", "target", "advisory"};
  return names;
}

std::span<const std::string_view> get_names(Scope) {
  static constexpr std::string_view names[] = {"all", "steady", "handoff", "same_owner",
                                               "cross_owner"};
  return names;
}

}  // namespace nimbara::bench
