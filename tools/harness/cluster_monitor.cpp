#include "tools/harness/cluster_monitor.h"

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "net/wall_clock_offset.h"
#include "tools/harness/interruption.h"
#include "tools/harness/progress.h"

namespace nimbara::bench {
namespace {

constexpr Duration setup_poll_interval = 100ms;
constexpr Duration setup_progress_interval = 5s;
constexpr Duration status_timeout = 500ms;
constexpr Duration final_read_timeout = 30s;
// A world may be too small to give every node an area. The setup then continues once the map has
// been unchanged for this long.
constexpr Duration map_stability_duration = 3s;
// The connections are stable once at most a hundredth of the bots change one in this period.
constexpr Duration connection_stability_duration = 2s;
constexpr std::size_t bots_per_stable_connection_change = 100;
constexpr Duration max_connection_wait = 30s;

std::size_t count_owners(const proto::Status& status) {
  return std::ranges::count_if(status.nodes(), [](const proto::Status::Node& node) {
    return !node.is_closed() && node.object_count() > 0;
  });
}

proto::PartitionMap get_partition_map(const proto::Status& status) {
  proto::PartitionMap map;
  for (const auto& entry : status.partitions()) *map.add_partitions() = entry.partition();
  return map;
}

// A bot dials its standby and the advised gateways after its login. Thousands of those TLS
// handshakes would delay the sends of the first seconds of the load.
void wait_for_stable_connections(const std::function<FleetStatus()>& get_fleet_status) {
  const Instant deadline = Instant::clock::now() + max_connection_wait;
  const std::size_t max_change_count =
      get_fleet_status().bot_count / bots_per_stable_connection_change;
  while (Instant::clock::now() < deadline) {
    const std::size_t previous_count = get_fleet_status().connection_change_count;
    std::this_thread::sleep_for(connection_stability_duration);
    throw_if_interrupted();
    if (get_fleet_status().connection_change_count - previous_count <= max_change_count) return;
  }
  print_progress("warning", fmt::format("the bots still change their connections after {} s",
                                        to_seconds(max_connection_wait)));
}

}  // namespace

ClockSample sample_clocks() {
  const Duration offset = net::measure_wall_clock_offset();
  const std::int64_t wall_time_us = to_microseconds(WallTime::clock::now().time_since_epoch());
  return {Instant(std::chrono::microseconds(wall_time_us) - offset), wall_time_us};
}

ClusterMonitor::ClusterMonitor(Workload& workload, const ShardAddresses& shard_addresses,
                               const net::Credentials& administrator_credentials,
                               std::function<void()> check_setup)
    : workload_(workload),
      check_setup_(std::move(check_setup)),
      status_client_(shard_addresses, administrator_credentials),
      setup_deadline_(Instant::clock::now() +
                      from_seconds(workload.get_scenario().run.setup_timeout_s)) {}

std::optional<proto::Status> ClusterMonitor::fetch_shard_status(ShardId shard) {
  return status_client_.get_client(shard).fetch_status({}, status_timeout);
}

std::size_t ClusterMonitor::refresh_status() {
  CityStatus statuses = status_client_.fetch_statuses({}, status_timeout);
  std::size_t silent_count = 0;
  for (std::optional<proto::Status>& status : statuses) {
    silent_count += status ? 0 : 1;
    if (status) *status->mutable_definition() = workload_.get_world().world.definition();
  }
  if (std::optional<proto::Status> status = merge_statuses(std::move(statuses))) {
    status_ = std::move(*status);
    workload_.publish_partitions(get_partition_map(status_));
  }
  return silent_count;
}

void ClusterMonitor::print_load_progress(const FleetStatus& fleet) {
  const bool is_draining =
      workload_.to_scenario_time(Instant::clock::now()) >= workload_.get_scenario().run.duration_s;
  const std::size_t silent_count = refresh_status();
  const std::string cluster =
      silent_count == 0
          ? fmt::format("{} partitions on {} nodes, log index {}", status_.partitions_size(),
                        count_owners(status_), status_.applied_index())
          : fmt::format("no status from {} of {} log leaders within {} ms", silent_count,
                        workload_.get_scenario().deployment.shard_count,
                        to_milliseconds(status_timeout));
  print_progress(workload_, fmt::format("{}: {} players online, {}", is_draining ? "drain" : "load",
                                        fleet.online_count, cluster));
}

void ClusterMonitor::prepare_phases(Range window_s) {
  if (!workload_.needs_npc_positions(window_s)) return;
  proto::StatusRequest request;
  request.set_includes_objects(true);
  if (const auto status = merge_statuses(status_client_.fetch_statuses(request, status_timeout))) {
    workload_.publish_npc_positions(status->objects());
  }
}

void ClusterMonitor::record_final_reads(HarnessRecord& record) {
  proto::StatusRequest request;
  request.set_includes_objects(true);
  for (auto& status : status_client_.fetch_statuses(request, final_read_timeout)) {
    if (status) status->mutable_objects();  // Also present if the district is empty.
    if (!status) record.unread_shards.push_back(static_cast<ShardId>(record.final_reads.size()));
    record.final_reads.push_back(std::move(status).value_or(proto::Status{}));
  }
}

void ClusterMonitor::wait_during_setup(const std::function<std::string()>& get_obstacle) {
  Instant progress_time = Instant::clock::now() + setup_progress_interval;
  for (std::string obstacle = get_obstacle(); !obstacle.empty(); obstacle = get_obstacle()) {
    throw_if_interrupted();
    check_setup_();
    if (Instant::clock::now() > setup_deadline_) {
      throw std::runtime_error(fmt::format("setup exceeded setup_timeout_s = {}: {}",
                                           workload_.get_scenario().run.setup_timeout_s, obstacle));
    }
    if (Instant::clock::now() >= progress_time) {
      progress_time += setup_progress_interval;
      print_progress("setup", obstacle);
    }
    std::this_thread::sleep_for(setup_poll_interval);
  }
}

void ClusterMonitor::wait_for_nodes() {
  const std::size_t node_count = workload_.get_scenario().deployment.simulation_node_count;
  std::string last_map;
  Instant change_time = Instant::clock::now();
  wait_during_setup([&]() -> std::string {
    refresh_status();
    const std::string map = get_partition_map(status_).SerializeAsString();
    if (std::exchange(last_map, map) != map) change_time = Instant::clock::now();
    const std::size_t session_count =
        std::ranges::count(status_.nodes(), false, &proto::Status::Node::is_closed);
    if (session_count < node_count) {
      return fmt::format("{} of {} simulation nodes are attached", session_count, node_count);
    }
    const bool is_stable =
        !map.empty() && Instant::clock::now() - change_time > map_stability_duration;
    if (count_owners(status_) >= node_count || is_stable) return "";
    return fmt::format("{} of {} simulation nodes own objects", count_owners(status_), node_count);
  });
  print_progress("setup", fmt::format("{} of {} simulation nodes own {} objects",
                                      count_owners(status_), node_count, status_.object_count()));
}

void ClusterMonitor::wait_for_bots(const std::function<FleetStatus()>& get_fleet_status) {
  wait_during_setup([&]() -> std::string {
    const FleetStatus fleet = get_fleet_status();
    if (fleet.ready_count == fleet.bot_count) return "";
    return fmt::format(
        "of {} bots, {} are online and {} are ready, with their group boarded; {} connections have "
        "opened or closed",
        fleet.bot_count, fleet.online_count, fleet.ready_count, fleet.connection_change_count);
  });
  if (workload_.get_scenario().run.has_light_bots) wait_for_stable_connections(get_fleet_status);
  refresh_status();
  const FleetStatus fleet = get_fleet_status();
  print_progress("setup", fmt::format("{} bots are ready; {} connections have opened or closed",
                                      fleet.bot_count, fleet.connection_change_count));
}

}  // namespace nimbara::bench
