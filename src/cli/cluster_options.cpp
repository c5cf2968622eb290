// The command lines of `init`, `up`, `validate`, `apply`, `bench` and `rehearse`.
#include "cli/bench_launcher.h"
#include "cli/options.h"
#include "protocol/codec/districts.h"
#include "tools/world/demo_scenario.h"

namespace nimbara::cli {
namespace {

void add_init_command(CLI::App& app) {
  auto [parser, arguments] = add_command(
      app, "init", "Create a cluster directory with the files of a starter world", run_init);
  add_directory_argument(parser, arguments.directory);
  parser.add_flag("--demo", arguments.is_demo, "Generate the 2 km city of `up --bots` instead");
  parser.add_option("--seed", arguments.seed, "Seed of the generated city; implies --demo")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  add_number_option(parser, "--shard-count", arguments.deployment.shard_count, 1, max_shard_count,
                    "Districts, each with its own replicas");
  add_deployment_options(parser, arguments);
}

void add_up_command(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "up", "Run every process of a cluster directory on this machine", run_up);
  add_directory_argument(parser, arguments.directory);
  add_number_option(parser, "--bots", arguments.bot_count, 0, bench::max_demo_bot_count,
                    "Demo players");
  parser.add_flag("--archive", arguments.is_archiving, "Keep trimmed segments in archive/");
  parser.add_flag("--no-console", arguments.omits_console,
                  "Don't run the console and its history service");
  parser.add_flag("--no-backup", arguments.omits_backup, "Don't run the continuous backup");
  parser.add_flag(
      "--allow-plaintext", arguments.allows_plaintext,
      "Passed to every server of players or staff: for a TLS proxy or a private network");
}

void add_validate_command(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "validate", "Check the world files of a directory", run_validate);
  add_directory_argument(parser, arguments.directory);
}

void add_apply_command(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "apply", "Apply the world files to the running world", run_apply);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.001, 3'600,
                    "Seconds to wait for each answer of the log, and then for the nodes");
  parser.add_flag("--no-wait", arguments.skips_wait,
                  "Exit once every shard has saved the files, before they are in effect");
  parser.add_flag("--skip-existing-objects", arguments.skips_existing_objects,
                  "Accept a further unnamed on_create, which only new objects of its type run");
}

}  // namespace

void add_deployment_options(CLI::App& parser, DeploymentArguments& arguments) {
  Deployment& deployment = arguments.deployment;
  auto* replica_count =
      add_number_option(parser, "--replica-count", arguments.replica_count, 1, max_replica_count,
                        "Log replicas per shard, on free loopback ports");
  auto* gateway_count = add_number_option(parser, "--gateway-count", arguments.gateway_count, 0,
                                          100, "Gateways on free loopback ports");
  add_number_option(parser, "--simulation-node-count", deployment.simulation_node_count, 0,
                    max_simulation_node_count,
                    "Simulation nodes that `up` starts; by default at least one for each shard")
      ->each([&arguments](const std::string&) { arguments.has_node_count = true; });
  add_address_option(parser, "--replicas", deployment.replica_addresses,
                     "Log replicas, shard by shard, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(replica_count);
  parser.add_option("--gateways", deployment.gateway_addresses, "Gateways, separated by commas")
      ->type_name("ws[s]://HOST[:PORT][/PATH]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(gateway_count);
  add_list_option(parser, "--gateway-listen", deployment.gateway_listen_addresses,
                  "Where each of --gateways listens instead, behind NAT or a proxy")
      ->type_name("ws[s]://HOST:PORT")
      ->needs("--gateways");
  auto* voice_count = add_number_option(parser, "--voice-count", arguments.voice_count, 0, 64,
                                        "Voice servers on free loopback ports")
                          ->excludes("--gateways");
  add_list_option(parser, "--voice", deployment.voice_addresses,
                  "Voice servers, separated by commas")
      ->type_name("ws[s]://HOST[:PORT][/PATH]")
      ->excludes(voice_count);
  add_list_option(parser, "--voice-listen", deployment.voice_listen_addresses,
                  "Where each of --voice listens instead, behind NAT or a proxy")
      ->type_name("ws[s]://HOST:PORT")
      ->needs("--voice");
  add_address_option(parser, "--map", deployment.map_address, "Where `up` serves the live map");
}

// nimbara-bench parses their arguments, --help included.
void add_bench_commands(CLI::App& app) {
  for (const auto& [name, description] :
       {std::pair{"bench", "Run a scenario and check it"},
        {"rehearse", "Run and check a scenario on several machines, step by step"}}) {
    CLI::App* parser = app.add_subcommand(name, description)->prefix_command();
    parser->set_help_flag();
    parser->callback([parser] { execute_bench_command(parser->get_name(), parser->remaining()); });
  }
}

void add_cluster_commands(CLI::App& app) {
  add_init_command(app);
  add_up_command(app);
  add_validate_command(app);
  add_apply_command(app);
}

}  // namespace nimbara::cli
