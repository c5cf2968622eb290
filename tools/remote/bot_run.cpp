// With several shares, the riders of a group have one share. In a scenario with bursts, all riders
// and participants are in share 0. `disperse` uses the centroid of the cohort's players in the same
// share. Share 0 also samples the leaders' status, from which the check learns whether a target was
// the leader and when a replica had caught up.
#include "tools/remote/bot_run.h"

#include <fmt/core.h>

#include <charconv>
#include <thread>

#include "tools/harness/cluster_monitor.h"
#include "tools/harness/interruption.h"
#include "tools/harness/progress.h"
#include "tools/harness/target_resolver.h"
#include "tools/remote/clock_alignment.h"
#include "tools/remote/position_exchange.h"
#include "tools/remote/shared_file.h"

namespace nimbara::bench {
namespace {

// Not a divisor or multiple of the tick, so that some requests find the leader idle.
constexpr Duration sample_interval = 233ms;
// A status scans the shard's objects on the leader's thread, so many shares must not all poll.
constexpr Duration alignment_sample_interval = 2s;
constexpr Duration progress_interval = 5s;

std::optional<LeaderSample> sample_leader(ClusterMonitor& monitor, ShardId shard,
                                          const std::vector<std::string>& replica_addresses) {
  LeaderSample sample{.request_time = Instant::clock::now(), .shard = shard};
  const std::optional<proto::Status> answer = monitor.fetch_shard_status(shard);
  if (!answer || !answer->is_leader()) return std::nullopt;
  sample.reply_time = Instant::clock::now();
  const proto::Status& status = *answer;
  sample.leader_wall_time_us = status.wall_time_us();
  sample.term = status.term();
  for (const ProcessId leader :
       list_log_leaders({.status = status, .replica_addresses = replica_addresses})) {
    sample.leader_index = leader.index;
  }
  for (std::uint32_t index = 0; index < replica_addresses.size(); ++index) {
    if (is_in_sync(status, replica_addresses[index])) {
      sample.in_sync_replica_indexes.push_back(index);
    }
  }
  return sample;
}

// Returns the contents of the file that ends the wait.
std::string wait_at_barrier(const ShareOptions& share, std::string_view barrier) {
  publish_file(fmt::format("{}.{}.reached", share.barrier_prefix, barrier), "");
  return wait_for_file(fmt::format("{}.{}.passed", share.barrier_prefix, barrier));
}

double parse_start_time(std::string_view text) {
  double time_s = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), time_s).ec != std::errc{} ||
      !(time_s >= 0 && time_s < 9e9)) {
    throw std::runtime_error(
        fmt::format("the file of the barrier \"load\" has \"{}\", expected a Unix time", text));
  }
  return time_s;
}

Instant choose_start_time(const ShareOptions& share) {
  const std::optional<double> start_unix_time_s =
      share.barrier_prefix.empty() ? share.start_unix_time_s
                                   : parse_start_time(wait_at_barrier(share, "load"));
  const ClockSample now = sample_clocks();
  const Instant earliest_time = now.time + load_start_delay;
  const Instant start_time =
      start_unix_time_s ? convert_wall_time(now, *start_unix_time_s) : earliest_time;
  if (start_time < earliest_time) {
    throw std::runtime_error(fmt::format("the setup ended {:.1f} s too late for the start time",
                                         to_seconds(earliest_time - start_time)));
  }
  print_progress("setup", fmt::format("the load starts at Unix time {:.3f}",
                                      to_seconds(std::chrono::microseconds(now.wall_time_us) +
                                                 (start_time - now.time))));
  return start_time;
}

void monitor_load(ClusterMonitor& monitor, const BotFleet& fleet,
                  const nimbara::Deployment& deployment, bool is_first_share,
                  bool follows_partitions, HarnessRecord& record) {
  record.clock_samples.push_back(sample_clocks());
  Instant progress_time = record.load_start_time;
  Instant sample_time;
  for (Instant time = Instant::clock::now(); time < record.drain_end_time;
       time = Instant::clock::now()) {
    throw_if_interrupted();
    std::size_t sampled_shard_count = deployment.shard_count;
    if (!is_first_share) {
      sampled_shard_count = time >= sample_time ? 1 : 0;
      if (time >= sample_time) sample_time = time + alignment_sample_interval;
    }
    for (std::uint32_t shard = 0; shard < sampled_shard_count; ++shard) {
      if (auto sample = sample_leader(monitor, ShardId{shard}, deployment.replica_addresses)) {
        record.leader_samples.push_back(std::move(*sample));
      }
    }
    const double time_s = to_seconds(time - record.load_start_time);
    monitor.prepare_phases({time_s, time_s + 2 * to_seconds(sample_interval)});
    if (time >= progress_time) {
      progress_time += progress_interval;
      record.clock_samples.push_back(sample_clocks());
      if (is_first_share || follows_partitions) monitor.print_load_progress(fleet.get_status());
    }
    std::this_thread::sleep_until(std::min(time + sample_interval, record.drain_end_time));
  }
}

// Returns each player's share. Bots that read each other's positions from memory have the same one.
std::vector<std::size_t> assign_shares(const Workload& workload, std::size_t share_count) {
  const GeneratedWorld& world = workload.get_world();
  std::vector<std::size_t> shares(world.players.size());
  for (std::size_t index = 0; index < shares.size(); ++index) {
    shares[index] = workload.is_reserved(world.players[index].character) ? 0 : index % share_count;
  }
  if (!workload.get_scenario().bursts.empty()) return shares;  // A rider may participate in one.
  for (std::size_t group_index = 0; group_index < world.groups.size(); ++group_index) {
    for (const GeneratedGroup::Vehicle& vehicle : world.groups[group_index].vehicles) {
      for (const std::size_t index : vehicle.rider_indexes) {
        shares[index] = group_index % share_count;
      }
    }
  }
  return shares;
}

}  // namespace

std::vector<std::size_t> select_players(const Workload& workload, std::size_t share_index,
                                        std::size_t share_count) {
  if (share_index >= share_count) {
    throw std::runtime_error(fmt::format("--share-index is {}, expected less than --share-count {}",
                                         share_index, share_count));
  }
  const std::vector<std::size_t> shares = assign_shares(workload, share_count);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < shares.size(); ++index) {
    if (shares[index] == share_index) indexes.push_back(index);
  }
  return indexes;
}

History run_bots(Workload& workload, const ClusterDirectory& directory, const ShareOptions& share) {
  const Scenario& scenario = workload.get_scenario();
  const bool is_first_share = share.index == 0;
  workload.set_local_players(select_players(workload, share.index, share.count));
  const std::vector<std::size_t>& player_indexes = workload.get_local_players();
  const auto deployment = directory.load_deployment();
  ClusterMonitor monitor(workload, deployment.list_shard_addresses(),
                         directory.load_credentials(Role::administrator));
  if (is_first_share || share.barrier_prefix.empty()) monitor.wait_for_nodes();
  if (!share.barrier_prefix.empty()) wait_at_barrier(share, "login");
  const std::vector<int> cpus = get_available_cpus();
  FleetOptions options = make_fleet_options(directory, player_indexes, cpus);
  options.has_packet_loss = share.has_packet_loss;
  const ScopedAffinity affinity(divide_generator_cpus(cpus, player_indexes.size()).harness_cpus);
  std::optional<PositionExchange> exchange;
  if (scenario.run.has_light_bots && share.addresses.size() > 1 && !player_indexes.empty()) {
    exchange.emplace(workload, share.addresses, share.index);
  }
  // Copying the world takes seconds, so it must not follow the choice of the start time.
  History history{.harness = {.initial_world = workload.get_world().world}};
  BotFleet fleet(workload, options);
  monitor.wait_for_bots([&] { return fleet.get_status(); });
  workload.start_load(choose_start_time(share));
  workload.describe_load(history.harness);
  monitor_load(monitor, fleet, deployment, is_first_share,
               std::ranges::count(scenario.movement_phases, MovementPattern::oscillate_at_boundary,
                                  &MovementPhase::pattern) > 0,
               history.harness);
  fleet.stop_bots();
  if (is_first_share) monitor.record_final_reads(history.harness);
  history.clients = fleet.take_histories();
  return history;
}

}  // namespace nimbara::bench
