// The crowd logs in to a whole city, and talks through its voice servers over TLS.
#include <fmt/core.h>

#include <csignal>
#include <deque>
#include <future>
#include <numeric>

#include "auth/token.h"
#include "bench/voice_benchmark/crowd.h"
#include "bench/voice_benchmark/lossy_link.h"
#include "bench/voice_benchmark/talker.h"
#include "client.h"
#include "net/event_loop.h"
#include "operations/launcher/local_cluster.h"
#include "operations/launcher/status_client.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/voice_limits.h"
#include "tools/harness/run_directory.h"
#include "voice/server/round.h"
#include "world/world.h"

namespace nimbara::bench {
namespace {

// Runs the processes that were started on `loop`, until its destruction.
class LoopThread {
 public:
  explicit LoopThread(net::EventLoop& loop)
      : loop_(loop), result_(std::async(std::launch::async, [&loop] { loop.run(); })) {}
  ~LoopThread() { loop_.stop(); }

 private:
  net::EventLoop& loop_;
  std::future<void> result_;
};

struct Player final : ClientObserver {
  Player(Environment& environment, ClientOptions options)
      : client(environment, std::move(options), *this) {}

  void handle_frame(const ViewFrame& /*frame*/) override {
    if (is_logged_in) return;
    character = client.get_character();
    login_nonce = client.get_login_nonce();
    position = client.get_private_state().pose.position;
    is_logged_in = true;
  }

  Client client;
  std::atomic<bool> is_logged_in = false;  // The following are then constant.
  ObjectId character{};
  std::uint64_t login_nonce = 0;
  Vector3 position;
};

void create_city(const std::filesystem::path& root, const VoiceOptions& options, bool has_link) {
  proto::CreateWorld world;
  proto::WorldDefinition& definition = *world.mutable_definition() =
      world::parse_world(world::get_starter_files()).make_initial_definition();
  definition.clear_buildings();
  definition.clear_spawn_points();
  definition.mutable_bounds()->Clear();
  definition.mutable_bounds()->set_max_x(to_quanta(options.side_m + 1));
  definition.mutable_bounds()->set_max_y(to_quanta(options.side_m + 1));
  for (const Vector3& position : draw_positions(options))
    *definition.add_spawn_points() = to_proto(Pose{.position = position});

  Deployment deployment = make_loopback_deployment(3, 2, 2);
  const std::string public_host = has_link ? LossyLink::remote_host : "127.0.0.1";
  for (std::size_t index = 0; index < options.server_count; ++index) {
    const auto port = find_free_port();
    deployment.voice_addresses.push_back(fmt::format("wss://{}:{}", public_host, port));
    if (has_link)
      deployment.voice_listen_addresses.push_back(
          fmt::format("wss://{}:{}", LossyLink::local_host, port));
  }
  initialize_cluster(root, deployment, world);
  net::write_self_signed_certificate(
      net::get_default_certificate(ClusterDirectory(root).get_credentials_directory(Role::gateway)),
      {public_host});
}

void inject_fault(LocalCluster& cluster, const std::string& fault) {
  if (fault == "kill-voice") cluster.kill_process({Role::voice, 0});
  if (fault == "pause-voice") cluster.send_signal({Role::voice, 0}, SIGSTOP);
  if (fault == "kill-gateway") cluster.kill_process({Role::gateway, 0});
  if (fault == "kill-node") cluster.kill_process({Role::simulation, 0});
  if (fault != "kill-leader") return;
  const auto status =
      fetch_status(cluster.get_deployment().replica_addresses,
                   cluster.get_directory().load_credentials(Role::administrator), {}, 5s);
  if (!status) throw std::runtime_error("no log leader answers");
  const auto leader = std::ranges::find(status->replicas(), true, &proto::ReplicaStatus::is_leader);
  for (const ProcessId id : cluster.get_process_ids(Role::replica)) {
    if (cluster.get_address(id) == leader->address()) cluster.kill_process(id);
  }
}

// The first speaker_count players speak. Positions at a voice server are up to 2 cm off.
nlohmann::json check_frames(const std::deque<Player>& players, const std::deque<Talker>& talkers,
                            const VoiceOptions& options) {
  constexpr double tolerance_m = 0.05;
  constexpr double range_m = default_talk_range_mm / 1e3;
  const auto frames_per_speaker =
      static_cast<std::uint64_t>(1s * options.duration_s / voice_frame_duration);
  std::uint64_t due_count = 0;
  std::uint64_t invalid_count = 0;
  std::uint64_t out_of_range_count = 0;
  std::uint64_t wrong_selection_count = 0;
  std::uint64_t disconnect_count = 0;
  Duration longest_gap{};
  std::vector<std::uint64_t> latency_counts(latency_bucket_count);
  for (std::size_t index = 0; index < players.size(); ++index) {
    const Talker& talker = talkers[index];
    std::size_t audible_count = 0;
    std::size_t known_stream_count = 0;
    double farthest_heard_m = 0;
    double nearest_unheard_m = range_m;
    for (std::size_t speaker = 0; speaker < options.speaker_count; ++speaker) {
      if (speaker == index) continue;
      const double distance_m =
          to_meters(get_distance(players[index].position, players[speaker].position));
      const auto stream = talker.streams.find(players[speaker].character);
      const bool is_heard = stream != talker.streams.end();
      audible_count += distance_m < range_m + (is_heard ? tolerance_m : -tolerance_m) ? 1 : 0;
      if (!is_heard) {
        nearest_unheard_m = std::min(nearest_unheard_m, distance_m);
        continue;
      }
      ++known_stream_count;
      farthest_heard_m = std::max(farthest_heard_m, distance_m);
      if (distance_m > range_m + tolerance_m) out_of_range_count += stream->second.frame_count;
      longest_gap = std::max(longest_gap, stream->second.longest_gap);
    }
    due_count += std::min(audible_count, voice::max_nearby_speaker_count) * frames_per_speaker;
    wrong_selection_count +=
        nearest_unheard_m + tolerance_m < voice::replacement_distance_ratio * farthest_heard_m ? 1
                                                                                               : 0;
    invalid_count += talker.invalid_frame_count + talker.streams.size() - known_stream_count;
    disconnect_count += talker.disconnect_count;
    std::ranges::transform(latency_counts, talker.latency_counts, latency_counts.begin(),
                           std::plus{});
  }
  std::partial_sum(latency_counts.begin(), latency_counts.end(), latency_counts.begin());
  const auto get_share = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(due_count);
  };
  const auto get_percentile_ms = [&](std::uint64_t percent) {
    return 1 + std::ranges::lower_bound(latency_counts, latency_counts.back() * percent / 100) -
           latency_counts.begin();
  };
  return {{"due_frames_per_s", due_count / options.duration_s},
          {"delivered_share", get_share(latency_counts.back())},
          {"share_within_200_ms", get_share(latency_counts[199])},
          {"p50_ms", get_percentile_ms(50)},
          {"p99_ms", get_percentile_ms(99)},
          {"longest_gap_ms", longest_gap / 1ms},
          {"disconnects", disconnect_count},
          {"invalid_frames", invalid_count},
          {"frames_out_of_range", out_of_range_count},
          {"listeners_with_wrong_speakers", wrong_selection_count}};
}

}  // namespace

nlohmann::json run_nimbara_voice(const VoiceOptions& options) {
  std::optional<LossyLink> link;
  if (options.round_trip_ms > 0 || options.loss_percent > 0)
    link.emplace(from_seconds(options.round_trip_ms / 1e3), options.loss_percent / 100,
                 options.congestion_control);
  const RunDirectory directory;
  create_city(directory.get_path() / "cluster", options, link.has_value());
  const auto get_process_options = [&](ProcessId id) {
    const std::vector<int>& cpus = options.server_cpus;
    if (id.role != Role::voice) return ProcessOptions{.cpus = options.city_cpus};
    return ProcessOptions{
        .extra_arguments = {fmt::format("--max-connections={}", 2 * options.player_count)},
        .cpus = cpus.empty() ? cpus : std::vector{cpus[id.index % cpus.size()]}};
  };
  LocalCluster cluster(
      directory.get_path() / "cluster",
      {.executable = options.executable, .get_process_options = get_process_options});
  cluster.start_all();
  const Deployment deployment = cluster.get_deployment();
  const std::filesystem::path credentials =
      cluster.get_directory().get_credentials_directory(Role::gateway);
  const std::string secret = net::load_token_secret(credentials);

  net::EventLoop game_loop;
  std::deque<Player> players;
  for (std::size_t index = 0; index < options.player_count; ++index) {
    net::Host& host = game_loop.add_host();
    const std::string token =
        sign_token({fmt::format("player-{}", index), WallTime::clock::now() + 1h}, secret);
    host.start(
        players
            .emplace_back(host, ClientOptions{.gateway_addresses = deployment.gateway_addresses,
                                              .token = token,
                                              .silence_timeout = 5s,
                                              .decodes_only_own_group = true})
            .client);
  }
  const LoopThread game_thread(game_loop);
  wait_until("the logins", [&] {
    return std::ranges::all_of(players,
                               [](const Player& player) { return player.is_logged_in.load(); });
  });

  MeasuredPeriod period;
  std::deque<net::EventLoop> loops;
  while (loops.size() < options.thread_count)
    loops.emplace_back(net::LoopOptions{.player_read_interval = 1ms});
  std::deque<Talker> talkers;
  for (const Player& player : players) {
    net::Host& host = loops[talkers.size() % loops.size()].add_host(
        {.gateway_authority_file = net::get_default_certificate(credentials).chain_file});
    const bool is_speaker = talkers.size() < options.speaker_count;
    host.start(talkers.emplace_back(
        host, VoiceClientOptions{deployment.voice_addresses, player.character, player.login_nonce},
        is_speaker, period));
  }
  std::deque<LoopThread> threads(loops.begin(), loops.end());
  wait_until("the voice connections", [&] {
    return std::ranges::all_of(talkers,
                               [](const Talker& talker) { return talker.is_connected.load(); });
  });
  std::this_thread::sleep_for(3s);

  const auto read_cpu_times = [&](Role role) {
    std::vector<Duration> times;
    for (const ProcessId id : cluster.get_process_ids(role))
      times.push_back(read_cpu_time(cluster.get_pid(id)));
    return times;
  };
  const std::vector<Duration> start_cpu_times = read_cpu_times(Role::voice);
  const Instant start_time = Instant::clock::now() + 1ms;
  const Duration duration = 1s * options.duration_s;
  period.end_time = start_time + duration;
  period.start_time = start_time;
  std::this_thread::sleep_until(start_time + duration / 3);
  inject_fault(cluster, options.fault);
  std::this_thread::sleep_until(start_time + duration);
  std::vector<double> cores;
  for (const Duration time : read_cpu_times(Role::voice))
    cores.push_back(
        std::max(0.0, to_seconds(time - start_cpu_times[cores.size()]) / options.duration_s));
  std::this_thread::sleep_for(2s);
  threads.clear();
  nlohmann::json result = check_frames(players, talkers, options);
  result["voice_server_cores"] = cores;
  return result;
}

}  // namespace nimbara::bench
