// The command lines of the administrator's tools.
#include "cli/options.h"

namespace nimbara::cli {
namespace {

void add_status_command(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "status", "Print the replicas, nodes and partitions", run_status);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  parser.add_flag("--json", arguments.is_json, "Print JSON instead of tables");
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.01, 3'600,
                    "Seconds to wait for a leader");
}

void add_remove_replica_command(CLI::App& app) {
  auto [parser, arguments] = add_command(
      app, "remove-replica", "Take a replica out of the log's membership", run_remove_replica);
  add_address_option(parser, "address", arguments.address, "As `status` shows it")->required();
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.01, 3'600,
                    "Seconds to wait for the change to commit");
}

void add_map_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "map", "Serve the live map", run_map);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  add_address_option(parser, "--listen", arguments.listen_address, "Default: a free loopback port");
}

void add_token_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "token", "Print a signed player token", run_token);
  add_administrator_options(parser, arguments.cluster);
  parser.add_option("--account", arguments.account, "The player's account")->required();
  parser.add_flag("--privileged", arguments.is_privileged, "Permit privileged actions");
  parser.add_option("--claims", arguments.claims,
                    "Further claims as a JSON object, such as the queue's `priority`");
  add_number_option(parser, "--lifetime", arguments.lifetime_s, 2, 1'000'000'000,
                    "Seconds until the token expires");
}

void add_dump_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "dump", "Print a replica's records", run_dump);
  parser.add_option("data_directory", arguments.source.data_directory, "The replica's files")
      ->required()
      ->check(CLI::ExistingDirectory);
  parser.add_option("--archive-directory", arguments.source.archive_directory,
                    "Also read the trimmed segments");
  parser
      .add_option_function<std::string>(
          "--format",
          [&format = arguments.format](const std::string& name) {
            format = name == "binary" ? DumpFormat::binary : DumpFormat::json_lines;
          },
          "JSON Lines, or length-prefixed DumpEntry messages")
      ->check(CLI::IsMember({"jsonl", "binary"}))
      ->default_str("jsonl");
}

}  // namespace

void add_administrator_commands(CLI::App& app) {
  add_status_command(app);
  add_remove_replica_command(app);
  add_map_command(app);
  add_token_command(app);
  add_dump_command(app);
}

}  // namespace nimbara::cli
