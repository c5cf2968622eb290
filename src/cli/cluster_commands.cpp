#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <future>
#include <iostream>

#include "auth/token.h"
#include "cli/bench_launcher.h"
#include "cli/cluster_preparation.h"
#include "cli/commands.h"
#include "cli/console_server.h"
#include "cli/demo_city.h"
#include "cli/login_commands.h"
#include "cli/termination_signals.h"
#include "cli/world_watcher.h"
#include "net/address.h"
#include "operations/backup/backup_settings.h"
#include "operations/console/database.h"
#include "operations/history/service/configuration.h"
#include "operations/launcher/local_cluster.h"
#include "operations/map/game_page.h"
#include "operations/map/live_map.h"
#include "world/saved_file.h"

namespace nimbara::cli {
namespace {

constexpr Duration supervision_interval = 100ms;
constexpr Duration restart_delay = 1s;
constexpr Duration console_error_restart_delay = 5s;  // Its cause usually needs an operator.
constexpr Duration start_warning_delay = 15s;
constexpr Duration guest_token_lifetime = 10min;

void print_line(const std::string& line) { std::cout << line << '\n' << std::flush; }

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

std::string describe_exit(const LocalCluster& cluster, const ProcessExit& exit) {
  const std::string name = get_process_name(exit.id);
  if (exit.signal_number != 0)
    return fmt::format("{} ended by signal {}", name, exit.signal_number);
  if (exit.exit_code == 0) return name + " stopped";
  return fmt::format("{} exited with code {} ({})", name, exit.exit_code,
                     read_last_line(cluster.get_directory().get_log_file(name)));
}

// Restarts crashed processes. One that stopped cleanly was told to, and stays stopped.
class Supervisor {
 public:
  explicit Supervisor(LocalCluster& cluster) : cluster_(cluster) {}

  // Before the cluster serves, an error exit is a configuration error and is thrown. That of the
  // console, the backup or a voice server is not, because the game runs without them.
  void supervise_processes(bool is_serving) {
    const Instant now = Instant::clock::now();
    for (const ProcessExit& exit : cluster_.take_exits()) {
      const std::string description = describe_exit(cluster_, exit);
      const bool is_console = exit.id == console_process;
      const bool has_failed = exit.exit_code != 0;
      if (!is_serving && has_failed && !is_console && exit.id != backup_process &&
          exit.id.role != Role::voice)
        throw std::runtime_error(description);
      has_console_exited_ |= is_console;
      const bool has_crashed = exit.signal_number != 0 || has_failed;
      print_line(description + (has_crashed ? "; restarting it" : ""));
      if (!has_crashed) continue;
      restart_times_[exit.id] =
          now + (exit.id.role == console_process.role && has_failed ? console_error_restart_delay
                                                                    : restart_delay);
    }
    restart_due_processes(now);
  }

  [[nodiscard]] bool has_console_exited() const { return has_console_exited_; }

 private:
  void restart_due_processes(Instant now) {
    for (auto& [id, restart_time] : restart_times_) {
      try {
        if (restart_time <= now) cluster_.start_process(id);
      } catch (const std::runtime_error& error) {
        print_line(fmt::format("{}: {}; retrying", get_process_name(id), error.what()));
        restart_time = now + restart_delay;
      }
    }
    std::erase_if(restart_times_, [&](const auto& entry) { return entry.second <= now; });
  }

  LocalCluster& cluster_;
  std::map<ProcessId, Instant> restart_times_;
  bool has_console_exited_ = false;
};

void request_certificate_reload(LocalCluster& cluster) {
  for (const Role role : {Role::gateway, Role::voice, console_process.role}) {
    for (const ProcessId id : cluster.get_process_ids(role)) cluster.send_signal(id, SIGHUP);
  }
  print_line("Forwarded SIGHUP, which reloads the certificates. The logs have the outcome.");
}

// A poll may wait for the log, which may need the restart of a replica.
void poll_watcher(WorldWatcher& watcher, Supervisor& supervisor, bool is_serving) {
  std::future<void> completion = std::async(std::launch::async, [&] { watcher.poll(); });
  while (completion.wait_for(supervision_interval) != std::future_status::ready) {
    supervisor.supervise_processes(is_serving);
  }
  completion.get();
}

// Returns false if a signal arrives first.
bool wait_until_serving(const LocalCluster& cluster, const net::Credentials& credentials,
                        Supervisor& supervisor, const TerminationSignals& signals) {
  const Deployment deployment = cluster.get_deployment();
  CityStatusClient client(deployment.list_shard_addresses(), credentials);
  Instant warning_time = Instant::clock::now() + start_warning_delay;
  while (!signals.wait_for_signal(supervision_interval)) {
    const CityStatus statuses = client.fetch_statuses({}, supervision_interval);
    supervisor.supervise_processes(/*is_serving=*/false);
    const bool has_leaders =
        std::ranges::all_of(statuses, [](const auto& status) { return status.has_value(); });
    const auto has_partition = [](const auto& status) { return status->partitions_size() > 0; };
    if (has_leaders && (deployment.simulation_node_count < deployment.shard_count ||
                        std::ranges::all_of(statuses, has_partition))) {
      return true;
    }
    if (Instant::clock::now() > warning_time) {
      print_line(
          fmt::format("Still waiting for {}.", has_leaders ? "a simulation node" : "a log leader"));
      warning_time += start_warning_delay;
    }
  }
  return false;
}

// Omits the addresses that a player who reaches the gateways can't dial.
std::vector<std::string> list_page_voice_addresses(const Deployment& deployment) {
  const auto is_loopback = [](const std::string& address) {
    return net::is_loopback(net::parse_address(address));
  };
  const bool is_city_local = std::ranges::all_of(deployment.gateway_addresses, is_loopback);
  std::vector<std::string> addresses = deployment.voice_addresses;
  std::erase_if(addresses, [&](const std::string& address) {
    return net::is_wildcard(net::parse_address(address)) ||
           (is_loopback(address) && !is_city_local);
  });
  return addresses;
}

// The supervisor restarts a killed node.
LocalDemo make_local_demo(LocalCluster& cluster) {
  return {.gateway_addresses = cluster.get_deployment().gateway_addresses,
          .issue_token =
              [&cluster](const std::string& account) {
                const std::string secret = net::load_token_secret(
                    cluster.get_directory().get_credentials_directory(Role::administrator));
                return sign_token({account, WallTime::clock::now() + guest_token_lifetime}, secret);
              },
          .kill_node =
              [&cluster](const std::string& node_name) {
                const std::vector<ProcessId> ids = cluster.get_process_ids(Role::simulation);
                const auto id = std::ranges::find(ids, node_name, get_process_name);
                if (id != ids.end()) cluster.send_signal(*id, SIGKILL);
                return id != ids.end();
              },
          .voice_addresses = list_page_voice_addresses(cluster.get_deployment())};
}

void serve_until_signal(LocalCluster& cluster, std::size_t bot_count, bool has_login,
                        const TerminationSignals& signals) {
  const Deployment deployment = cluster.get_deployment();
  if (bot_count > 0 && deployment.gateway_addresses.empty()) {
    throw std::runtime_error("--bots needs a gateway, and gateway_addresses is empty");
  }
  if (bot_count > 0) std::ignore = find_bench_executable();  // Fails before any server starts.
  const auto credentials = cluster.get_directory().load_credentials(Role::administrator);
  std::optional<LiveMap> map;
  if (!deployment.map_address.empty()) {
    try {
      map.emplace(deployment.map_address, deployment.list_shard_addresses(), credentials,
                  make_local_demo(cluster));
    } catch (const std::runtime_error& error) {
      print_line(fmt::format("Warning: running without the live map: {}", error.what()));
    }
  }
  if (deployment.simulation_node_count > 0 &&
      deployment.simulation_node_count < deployment.shard_count) {
    print_line(
        fmt::format("Warning: simulation_node_count is {}, so some of the {} districts run only "
                    "once further nodes join.",
                    deployment.simulation_node_count, deployment.shard_count));
  }
  print_line(fmt::format("Starting {} log replicas, {} simulation nodes and {} gateways. Logs: {}",
                         deployment.replica_addresses.size(), deployment.simulation_node_count,
                         deployment.gateway_addresses.size(),
                         (cluster.get_directory().get_root() / "logs").string()));
  WorldWatcher watcher(cluster, credentials);
  const std::filesystem::path& root = cluster.get_directory().get_root();
  const bool runs_console =
      std::ranges::count(cluster.get_process_ids(console_process.role), console_process) > 0;
  // A console that was killed has left its former address there.
  if (runs_console) {
    std::error_code ignored_error;  // The console reports a directory that it can't write.
    std::filesystem::remove(console::get_local_access_file(console::get_console_directory(root)),
                            ignored_error);
  }
  cluster.start_all();
  Supervisor supervisor(cluster);
  if (!wait_until_serving(cluster, credentials, supervisor, signals)) return;
  poll_watcher(watcher, supervisor, /*is_serving=*/false);
  std::optional<std::string> console_login;
  while (runs_console && !supervisor.has_console_exited() &&
         !(console_login = describe_console_login(root))) {
    if (signals.wait_for_signal(supervision_interval)) return;
    supervisor.supervise_processes(/*is_serving=*/false);
  }

  const std::filesystem::path bot_log_file = cluster.get_directory().get_log_file("bots");
  std::optional<BotProcess> bots;
  if (bot_count > 0) bots.emplace(root, bot_count, bot_log_file);
  print_line(fmt::format("Gateways: {}", fmt::join(deployment.gateway_addresses, " ")));
  if (const auto addresses = list_page_voice_addresses(deployment); !addresses.empty()) {
    print_line(fmt::format("Voice servers: {}", fmt::join(addresses, " ")));
  } else if (!deployment.voice_addresses.empty()) {
    print_line("The game page has no voice, because remote players can't dial voice_addresses.");
  }
  if (map) print_line("Live map: " + map->get_url());
  const bool has_guest_page = map && map->has_play_page();
  if (has_guest_page) print_line("Play: " + map->get_url() + "play/");
  if ((has_login || !has_guest_page) && !deployment.gateway_addresses.empty())
    print_line("Game page: " + get_game_page_url(deployment.gateway_addresses.front()));
  if (console_login) print_line(*console_login);
  print_line("Press Ctrl-C to stop.");
  while (!signals.wait_for_signal(supervision_interval)) {
    supervisor.supervise_processes(/*is_serving=*/true);
    if (bots && bots->take_exit())
      print_line("The bots have exited. Log: " + bot_log_file.string());
    if (runs_console && !console_login) {
      console_login = describe_console_login(root);
      if (console_login) print_line(*console_login);
    }
    poll_watcher(watcher, supervisor, /*is_serving=*/true);
  }
}

void create_demo_city(const std::filesystem::path& directory, const Deployment& deployment,
                      std::uint64_t seed) {
  const proto::CreateWorld world = generate_demo_city(seed);
  initialize_cluster(directory, deployment, world, {history::log_reader_name});
  print_line(fmt::format("Created a city of {} objects and {} buildings in {}",
                         world.objects_size(), world.definition().buildings_size(),
                         directory.string()));
}

// The first `up` or `apply` creates the placements, so that they can be edited until then.
void create_starter_world(const std::filesystem::path& directory, const Deployment& deployment) {
  const world::SourceFiles files = world::get_starter_files();
  proto::CreateWorld world;
  *world.mutable_definition() = world::parse_world(files).make_initial_definition();
  initialize_cluster(directory, deployment, world, {history::log_reader_name});
  world::write_source_files(directory, files);
  print_line(
      fmt::format("Created a world in {0}. Start with {1}, and run it with `nimbara up {0}`.",
                  directory.string(), world::main_file_name));
}

}  // namespace

Deployment make_deployment(const DeploymentArguments& arguments) {
  const Deployment& requested = arguments.deployment;
  Deployment deployment =
      make_loopback_deployment(arguments.replica_count, requested.simulation_node_count,
                               arguments.gateway_count, requested.shard_count);
  if (!arguments.has_node_count)
    deployment.simulation_node_count =
        std::max(requested.simulation_node_count, requested.shard_count);
  if (!requested.replica_addresses.empty()) {
    deployment.replica_addresses = requested.replica_addresses;
  }
  if (!requested.gateway_addresses.empty()) {
    deployment.gateway_addresses = requested.gateway_addresses;
    deployment.gateway_listen_addresses = requested.gateway_listen_addresses;
  }
  deployment.voice_addresses = requested.voice_addresses;
  deployment.voice_listen_addresses = requested.voice_listen_addresses;
  if (requested.voice_addresses.empty() && requested.gateway_addresses.empty() &&
      arguments.gateway_count > 0) {
    std::generate_n(std::back_inserter(deployment.voice_addresses), arguments.voice_count,
                    [] { return make_loopback_address(Role::voice); });
  }
  if (!requested.map_address.empty()) deployment.map_address = requested.map_address;
  return deployment;
}

void run_init(const InitArguments& arguments) {
  const Deployment deployment = make_deployment(arguments);
  if (arguments.is_demo || arguments.seed) {
    create_demo_city(arguments.directory, deployment, arguments.seed.value_or(1));
  } else if (world::has_world_files(arguments.directory) &&
             !std::filesystem::exists(
                 ClusterDirectory(arguments.directory).get_configuration_file())) {
    create_missing_cluster_files(arguments.directory, deployment);
  } else {
    create_starter_world(arguments.directory, deployment);
  }
}

void run_validate(const ValidateArguments& arguments) {
  world::World world = world::load_world(arguments.directory);
  world::LevelBuilder levels = make_level_builder(arguments.directory);
  world::retry_until_saved([&] { std::ignore = levels.add_assets(world); });
  print_line(fmt::format(
      "The world files are valid. Types: {}, buildings: {}, zones: {}, placements: {}, scripts: "
      "{}.",
      world.content.types_size(), world.definition.buildings_size(), world.content.zones_size(),
      world.placements.size(), world.content.scripts_size()));
}

void run_up(const UpArguments& arguments) {
  ::unsetenv("NIMBARA_JOIN_TOKEN");  // Its processes get --credentials, which excludes a token.
  std::optional<LocalCluster> cluster;
  const TerminationSignals signals([&] { request_certificate_reload(*cluster); });
  if (world::has_world_files(arguments.directory)) {
    create_missing_cluster_files(arguments.directory);
  }
  const std::optional<std::string> login_url = prepare_login_service(arguments.directory);
  if (!arguments.omits_backup) std::ignore = backup::load_backup_settings(arguments.directory);
  std::vector<std::string> page_gateways;
  const auto get_process_options = [&](ProcessId id) {
    ProcessOptions options;
    if (arguments.allows_plaintext && (id.role == Role::gateway || id.role == Role::voice ||
                                       id == console_process || id == login_process))
      options.extra_arguments.emplace_back("--allow-plaintext");
    if (id.role == Role::gateway && login_url)
      options.extra_arguments.push_back("--login-url=" + *login_url);
    if (id.role == Role::gateway && !page_gateways.empty()) {
      options.extra_arguments.push_back(
          fmt::format("--page-gateways={}", fmt::join(page_gateways, ",")));
    }
    if (const auto addresses = list_page_voice_addresses(cluster->get_deployment());
        id.role == Role::gateway && !addresses.empty()) {
      options.extra_arguments.push_back(fmt::format("--page-voice={}", fmt::join(addresses, ",")));
    }
    return options;
  };
  cluster.emplace(arguments.directory,
                  LocalClusterOptions{.is_archiving = arguments.is_archiving,
                                      .runs_console = !arguments.omits_console,
                                      .runs_login = login_url.has_value(),
                                      .runs_backup = !arguments.omits_backup,
                                      .advertises_gateways = true,
                                      .get_process_options = get_process_options});
  page_gateways = cluster->get_deployment().gateway_addresses;
  std::erase_if(page_gateways, [](const std::string& address) {
    return net::is_wildcard(net::parse_address(address));
  });
  serve_until_signal(*cluster, arguments.bot_count, login_url.has_value(), signals);
  cluster->stop_for_restart();
  print_line("Stopped. The world is saved in " + arguments.directory.string());
}

}  // namespace nimbara::cli
