// The executable `nimbara-bench`, which `nimbara` starts for `bench`, `rehearse` and `up --bots`.
#include "cli/command_line.h"
#include "cli/options.h"
#include "cli/termination_signals.h"
#include "tools/harness/bench_command.h"
#include "tools/harness/demo_bots.h"
#include "tools/remote/check_commands.h"
#include "tools/remote/rehearsal_commands.h"
#include "tools/world/demo_scenario.h"

namespace nimbara::cli {
namespace {

void add_scenario_options(CLI::App& parser, std::filesystem::path& file,
                          std::optional<std::uint64_t>& seed) {
  parser.add_option("scenario", file, "The scenario's TOML file")
      ->required()
      ->check(CLI::ExistingFile);
  parser.add_option("--seed", seed, "Replaces the scenario's seed");
}

void run_bench(const bench::BenchOptions& options) {
  if (const int exit_code = bench::run_bench(options)) throw CLI::RuntimeError(exit_code);
}

void add_bench_command(CLI::App& app) {
  auto [parser, options] = add_command(app, "bench", "Run a scenario and check it", run_bench);
  options.executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("nimbara");
  app.add_option("--executable", options.executable, "The nimbara binary that `bench` starts");
  add_scenario_options(parser, options.scenario_file, options.seed);
  parser.add_option("--report", options.report_file, "Write the JSON report to this file");
  parser.add_option("--output-directory", options.output_directory,
                    "Keep the cluster's data and logs here");
  parser
      .add_option("--initial-executable", options.initial_executable,
                  "Start the servers with this nimbara binary; a restart upgrades them")
      ->check(CLI::ExistingFile);
}

template <typename Options>
Command<Options> add_rehearsal_step(CLI::App& app, const std::string& name,
                                    const std::string& description, void (*run)(const Options&)) {
  auto [parser, options] = add_command(app, name, description, run);
  add_scenario_options(parser, options.scenario.file, options.scenario.seed);
  if constexpr (requires(Options value) { value.cluster_directory; }) {
    parser.add_option("directory", options.cluster_directory, "The cluster directory")->required();
  }
  return {parser, options};
}

void add_prepare_step(CLI::App& app) {
  auto [parser, options] =
      add_rehearsal_step(app, "prepare", "Create a cluster directory with the scenario's city",
                         bench::prepare_rehearsal);
  add_list_option(parser, "--replicas", options.replica_addresses, "Log replicas, shard by shard")
      ->type_name("HOST:PORT")
      ->required();
  add_list_option(parser, "--gateways", options.gateway_addresses, "Gateways")
      ->type_name("ws://HOST:PORT")
      ->required();
  parser.add_flag("--without-data", options.omits_data,
                  "Leave the replicas' data to `format` on their machines");
}

void add_format_step(CLI::App& app) {
  auto [parser, options] =
      add_rehearsal_step(app, "format", "Generate replicas' data after `prepare --without-data`",
                         bench::format_rehearsal);
  add_list_option(parser, "--replica-indexes", options.replica_indexes, "This machine's replicas")
      ->required();
}

void add_bots_step(CLI::App& app) {
  auto [parser, options] = add_rehearsal_step(
      app, "bots", "Run the scenario's bots and save their history", bench::record_rehearsal);
  parser.add_option("--history", options.history_file, "The file to write")->required();
  bench::ShareOptions& share = options.share;
  auto* start_time = parser
                         .add_option("--start-time", share.start_unix_time_s,
                                     "Unix time of the load's start. Default: the end of the setup")
                         ->check(CLI::Range(0.0, 9e9));
  parser
      .add_option("--barrier-prefix", share.barrier_prefix,
                  "Create PREFIX.login.reached and wait for PREFIX.login.passed. Once the bots are "
                  "ready, do the same for PREFIX.load, whose second file has the start time")
      ->type_name("PREFIX")
      ->excludes(start_time);
  add_number_option(parser, "--share-count", share.count, 1, 1'000, "Load machines");
  add_number_option(parser, "--share-index", share.index, 0, 999,
                    "This machine's share of the players");
  add_list_option(parser, "--share-addresses", share.addresses,
                  "Each share's UDP address, at which light bots learn of the others' players")
      ->type_name("HOST:PORT");
  parser.add_flag("--packet-loss", share.has_packet_loss,
                  "The network loses packets, so a frame's time is that of its read");
}

void print_fault_targets(const bench::TargetOptions& options) {
  for (const std::string& name : bench::find_fault_targets(options)) std::cout << name << '\n';
}

void add_target_step(CLI::App& app) {
  auto [parser, options] = add_rehearsal_step(
      app, "target", "Print the processes that a fault would target now", print_fault_targets);
  parser.add_option("--fault", options.fault_name, "A name in the scenario's faults")->required();
}

void check_rehearsal(const bench::CheckOptions& options) {
  if (const int exit_code = bench::check_rehearsal(options)) throw CLI::RuntimeError(exit_code);
}

void add_log_options(CLI::App& parser, bench::CheckOptions& options) {
  add_list_option(parser, "--dumps", options.dump_files,
                  "One binary dump per replica, in their order")
      ->required();
  add_list_option(parser, "--timings", options.timing_files, "The servers' timing files")
      ->check(CLI::ExistingFile);
  parser.add_option("--report", options.report_file, "Write the JSON report to this file");
}

void add_faults_option(CLI::App& parser, bench::CheckOptions& options) {
  parser.add_option("--faults", options.fault_file, "The TOML file of the injected faults");
}

void add_check_step(CLI::App& app) {
  auto [parser, options] = add_rehearsal_step(
      app, "check", "Check histories and dumps, and print the report", check_rehearsal);
  add_list_option(parser, "--histories", options.history_files, "The bots' files")->required();
  add_log_options(parser, options);
  add_faults_option(parser, options);
}

void add_part_options(CLI::App& parser, bench::PartCheckOptions& options) {
  add_scenario_options(parser, options.evidence.scenario.file, options.evidence.scenario.seed);
  add_number_option(parser, "--share-count", options.share_count, 1, 1'000, "Load machines");
  parser
      .add_option("--exchange-directory", options.exchange_directory,
                  "Where the parts' messages appear, as RECIPIENT.SENDER.TOPIC")
      ->required();
}

void check_rehearsal_shard(const bench::PartCheckOptions& options) {
  if (const int exit_code = bench::check_rehearsal_shard(options))
    throw CLI::RuntimeError(exit_code);
}

void add_part_check_steps(CLI::App& app) {
  auto [shard_parser, shard] =
      add_command(app, "check-shard",
                  "Check one shard's dumps, with the other parts; shard 0 prints the report",
                  check_rehearsal_shard);
  add_part_options(shard_parser, shard);
  shard_parser.add_option("--shard", shard.index, "The shard's number")->required();
  add_log_options(shard_parser, shard.evidence);

  auto [share_parser, share] = add_command(
      app, "check-share", "Check one share's history, with the other parts; share 0 has the faults",
      bench::check_rehearsal_share);
  add_part_options(share_parser, share);
  share_parser.add_option("--share-index", share.index, "The share's number")->required();
  share_parser.add_option("--history", share.evidence.history_files, "The bots' file")
      ->required()
      ->expected(1)
      ->allow_extra_args(false);
  add_faults_option(share_parser, share.evidence);
}

void add_rehearse_command(CLI::App& app) {
  CLI::App& parser =
      *app.add_subcommand("rehearse", "Run and check a scenario on several machines, step by step");
  parser.require_subcommand(1);
  for (const auto add : {add_prepare_step, add_format_step, add_bots_step, add_target_step,
                         add_check_step, add_part_check_steps})
    add(parser);
}

void run_demo_bots(const bench::DemoBotOptions& options) {
  const TerminationSignals signals;
  bench::run_demo_bots(options, [&] {
    while (!signals.wait_for_signal(1h)) {
    }
  });
}

void add_demo_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "demo-bots", "Run the players of a demo city until SIGTERM", run_demo_bots);
  parser.add_option("directory", options.cluster_directory, "The cluster directory")->required();
  add_number_option(parser, "--count", options.bot_count, 1, bench::max_demo_bot_count, "Players");
}

void add_commands(CLI::App& app) {
  app.description("The load generator and the checker of Nimbara");
  add_bench_command(app);
  add_rehearse_command(app);
  add_demo_command(app);
}

}  // namespace
}  // namespace nimbara::cli

int main(int argument_count, char** arguments) {
  return nimbara::cli::run_command_line(nimbara::cli::add_commands, argument_count, arguments);
}
