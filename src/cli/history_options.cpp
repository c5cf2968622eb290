// The command lines of history_commands.h.
#include "cli/history_commands.h"
#include "cli/options.h"
#include "operations/backup/backup_settings.h"
#include "operations/history/database/queries.h"
#include "operations/history/database/time_text.h"
#include "protocol/codec/districts.h"

namespace nimbara::cli {
namespace {

// `set_value` throws std::invalid_argument for a text that it can't parse.
CLI::Option* add_parsed_option(CLI::App& parser, const std::string& name,
                               const std::function<void(const std::string&)>& set_value,
                               const std::string& description) {
  return parser.add_option_function<std::string>(
      name,
      [name, set_value](const std::string& text) {
        try {
          set_value(text);
        } catch (const std::invalid_argument& error) {
          throw CLI::ValidationError(name, error.what());
        }
      },
      description);
}

template <typename Time>
void add_time_option(CLI::App& parser, const std::string& name, Time& time_us,
                     const std::string& description) {
  add_parsed_option(
      parser, name,
      [&time_us](const auto& text) { time_us = history::parse_time(text, WallTime::clock::now()); },
      description + ", like 2027-01-07T21:30Z, or an age, like 15m")
      ->type_name("TIME");
}

CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& duration,
                                 const std::string& description) {
  const auto set_duration = [&duration](const std::string& text) {
    duration = backup::parse_backup_duration(text);
  };
  return add_parsed_option(parser, name, set_duration, description)->type_name("DURATION");
}

std::string check_backup_source(const std::string& text) {
  return bucket::is_bucket_url(text) ? "" : CLI::ExistingPath(text);
}

void add_console_command(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "console", "Serve the console, record the history and deliver the webhooks",
                  run_console);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  parser
      .add_option("--configuration", arguments.configuration_file,
                  "A file with the [history] and [[webhooks]] tables. Default: cluster.toml")
      ->check(CLI::ExistingFile);
  parser
      .add_option("--history-from", arguments.history_backup,
                  "A backup of this city, from which a console without a history continues it")
      ->check(check_backup_source);
  add_metrics_options(parser, arguments.cluster.access);
  add_console_server_options(parser, arguments.server);
}

void add_history_command(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "history", "Print the transfers and events of an object", run_history);
  parser.add_option("item_or_player", arguments.object, "An account name, a unique key or an id")
      ->required();
  add_directory_argument(parser, arguments.directory);
  add_time_option(parser, "--since", arguments.since_us, "The earliest time");
  add_number_option(parser, "--limit", arguments.limit, 1, history::max_query_entry_count - 1,
                    "Print at most this many of the latest entries");
  parser.add_flag("--json", arguments.is_json, "Print JSON instead of a table");
}

void add_backup_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "backup", "Back up a running city", run_backup);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  const auto check_output = [](const std::string& text) {
    return check_local_path(text) +
           (bucket::is_bucket_url(text) ? ". `nimbara backup-bucket` sets up a bucket" : "");
  };
  auto* output = parser
                     .add_option("-o,--output", arguments.output,
                                 "A new file, or a directory with --continuous. Without it, "
                                 "--continuous follows the [backup] table of cluster.toml")
                     ->check(check_output);
  auto* continuous = parser.add_flag("--continuous", arguments.is_continuous,
                                     "Keep running, so that any retained time can be restored");
  add_duration_option(parser, "--interval", arguments.continuous.increment_interval,
                      "Between two files of new records. Default: 10s")
      ->needs(continuous, output);
  add_duration_option(parser, "--full-interval", arguments.continuous.full_interval,
                      "Between two full files. Default: 24h")
      ->needs(continuous, output);
  add_duration_option(parser, "--keep", arguments.continuous.retention,
                      "How far back a restore can go. Default: 7d")
      ->needs(continuous, output);
  parser
      .add_option("--max-size", arguments.continuous.space.max_byte_count,
                  "Remove the oldest files beyond this size. Default: no limit")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description("SIZE"))
      ->needs(continuous, output);
  parser.add_flag("--no-history", arguments.omits_history, "Leave out the history database");
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.01, 86'400,
                    "Seconds to wait for the shards' states, and for their leaders");
}

void add_backup_argument(CLI::App& parser, std::filesystem::path& source, BucketArguments& bucket) {
  parser
      .add_option("backup", source,
                  "A backup file, the directory of a continuous backup, or s3://BUCKET[/PREFIX]")
      ->required()
      ->check(check_backup_source);
  add_bucket_options(parser, bucket);
  parser.add_option("--run", bucket.run_id, "Which of a bucket's backups, if it has several");
}

void add_verify_backup_command(CLI::App& app) {
  auto [parser, arguments] = add_command(
      app, "verify-backup", "Check a backup, and print the times that it has", run_verify_backup);
  add_backup_argument(parser, arguments.source, arguments.bucket);
}

void add_restore_command(CLI::App& app) {
  auto [parser, arguments] = add_command(
      app, "restore", "Create a new cluster directory from a backup or from stopped replicas",
      run_restore);
  add_backup_argument(parser, arguments.source, arguments.bucket);
  add_path_option(parser, "directory", arguments.directory, "The new cluster directory")
      ->required();
  add_time_option(parser, "--at", arguments.time_us, "A time in a continuous backup");
  parser
      .add_option("--shard-count", arguments.shard_count,
                  "Divide the city into this many districts, with borders that follow its load")
      ->check(CLI::Range(std::size_t{1}, max_shard_count));
  parser
      .add_flag("--lift-later-bans", arguments.lifts_later_bans,
                "Also undo the bans and allowlist removals after that time")
      ->needs("--at");
  parser
      .add_flag("--from-replicas", arguments.is_from_replicas,
                "Read the stopped replicas of a cluster directory instead of a backup")
      ->excludes("--at");
  parser
      .add_option("--erasures", arguments.erasure_file,
                  "A newer erasures.txt than the one beside the backup")
      ->check(CLI::ExistingFile);
  parser.add_flag("--without-erasures", arguments.omits_erasures,
                  "Restore although the backup has no erasures.txt beside it");
  add_deployment_options(parser, arguments);
  parser
      .add_flag("--with-configuration", arguments.uses_configuration,
                "Replace the former city: use its addresses, webhooks, login service and bucket")
      ->excludes("--from-replicas", "--replica-count", "--gateway-count", "--voice-count");
}

}  // namespace

void add_history_commands(CLI::App& app) {
  add_console_command(app);
  add_history_command(app);
  add_backup_command(app);
  add_backup_bucket_command(app);
  add_verify_backup_command(app);
  add_restore_command(app);
}

}  // namespace nimbara::cli
