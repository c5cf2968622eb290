#include "tests/simulator/peak_city.h"

#include <numeric>

namespace nimbara {
namespace {

constexpr double side_m = 8'000;
constexpr std::size_t moves_per_payment = 25;

std::size_t count_players(const PeakOptions& options) {
  return options.gateway_count * options.thread_count * options.sessions_per_thread;
}

// The positions are a sequence of low discrepancy, so no area is empty by chance.
proto::CreateWorld make_world(const PeakOptions& options) {
  WorldBuilder builder(side_m);
  for (std::size_t index = 0; index < count_players(options); ++index) {
    const double x = std::fmod(0.5 + 0.7548776662 * static_cast<double>(index), 1);
    const double y = std::fmod(0.5 + 0.5698402910 * static_cast<double>(index), 1);
    const Vector3 position = index % 5 == 0
                                 ? PeakCity::plaza.position + make_pose(80 * x, 80 * y).position
                                 : make_pose(side_m * x, side_m * y).position;
    builder.add_character({.position = position}, 1'000);
  }
  return builder.get_world();
}

}  // namespace

PeakCity::PeakCity(const PeakOptions& options)
    : ScriptedCity(options.seed, make_world(options), {},
                   CityOptions{.node_count = options.node_count,
                               .gateway_count = options.gateway_count,
                               .are_gateways_advertised = options.are_gateways_advertised,
                               .gateway_worker_count = options.thread_count}),
      options_(options),
      pending_moves_(count_players(options)) {
  cluster.run_for(3s);
  const proto::CreateWorld world = make_world(options);
  for (const proto::Object& character : world.objects()) {
    const std::size_t index = players.size();
    add_player(ObjectId{character.id()}, /*is_privileged=*/false).get_process().observe_frame =
        [this, index](const ViewFrame&, const Client& client) { record_frame(index, client); };
  }
  cluster.run_for(3s);
  for (const Player& player : players) {
    wait_until("a standby",
               [&] { return !player.get_process().get_client().get_standby_address().empty(); });
  }
}

void PeakCity::calibrate_gateways(double cpu_share) {
  constexpr Duration trial_cost = 200us;
  constexpr Duration trial_duration = 1s;
  const auto sum_cpu_times = [&] {
    Duration sum{};
    for (SimulatedHost* gateway : gateways) {
      for (SimulatedHost* thread : list_threads(*gateway)) sum += thread->get_cpu_time();
    }
    return sum;
  };
  for (SimulatedHost* gateway : gateways) gateway->send_duration = trial_cost;
  const Duration start_cpu_time = sum_cpu_times();
  run_load(trial_duration);
  const double trial_share = to_seconds(sum_cpu_times() - start_cpu_time) /
                             to_seconds(trial_duration) /
                             static_cast<double>(gateways.size() * options_.thread_count);
  for (SimulatedHost* gateway : gateways)
    gateway->send_duration = from_seconds(to_seconds(trial_cost) * cpu_share / trial_share);
}

PeakCity::Report PeakCity::run_load(Duration duration,
                                    const std::function<void()>& start_interval) {
  const Scheduler& scheduler = cluster.get_scheduler();
  for (const Player& player : players) player.get_process().switch_counts.clear();
  latencies_.clear();
  for (Duration elapsed{}; elapsed < duration; elapsed += move_interval) {
    if (start_interval) start_interval();
    for (std::size_t index = 0; index < players.size(); ++index) {
      players[index].host->post([this, &scheduler, index] {
        SimulatedPlayer& player = players[index].get_process();
        ASSERT_TRUE(player.is_active()) << player.get_last_connection_event().detail;
        const bool is_eastward = scheduler.get_elapsed_time() / 5s % 2 == 0;
        pending_moves_[index].push_back(
            {player.send_move({is_eastward ? 1'000 : -1'000, 0, 0}), scheduler.get_time()});
        if (pending_moves_[index].back().sequence % moves_per_payment ==
            index % moves_per_payment) {
          player.send_action(make_action(players[(index + 1) % players.size()].character,
                                         "remote_pay { amount: 1 }"));
        }
      });
      cluster.run_for(move_interval / players.size());
    }
  }

  Report report;
  for (const Player& player : players) {
    for (const auto& [cause, count] : player.get_process().switch_counts) {
      report.switch_counts[cause] += count;
      report.switch_count += count;
    }
  }
  for (const std::deque<PendingMove>& moves : pending_moves_) {
    for (const PendingMove& move : moves)
      latencies_.push_back(scheduler.get_time() - move.send_time);
  }
  std::ranges::sort(latencies_);
  report.mean_latency = std::reduce(latencies_.begin(), latencies_.end()) / latencies_.size();
  report.p99_latency = latencies_[latencies_.size() * 99 / 100];
  report.max_latency = latencies_.back();
  return report;
}

std::size_t PeakCity::count_sessions(const SimulatedHost& gateway) const {
  return std::ranges::count(players, "ws://" + gateway.get_address(), [](const Player& player) {
    return player.get_process().get_client().get_active_address();
  });
}

std::vector<SimulatedHost*> PeakCity::list_threads(SimulatedHost& gateway) const {
  if (options_.thread_count == 1) return {&gateway};
  std::vector<SimulatedHost*> threads;
  while (threads.size() < options_.thread_count)
    threads.push_back(&gateway.get_stage(fmt::format("clients{}", threads.size())));
  return threads;
}

void PeakCity::record_frame(std::size_t player_index, const Client& client) {
  const ViewObject* character = client.find_object(client.get_character());
  for (std::deque<PendingMove>& moves = pending_moves_[player_index];
       !moves.empty() && character != nullptr &&
       moves.front().sequence <= character->last_move_sequence;
       moves.pop_front()) {
    latencies_.push_back(cluster.get_scheduler().get_time() - moves.front().send_time);
  }
}

}  // namespace nimbara
