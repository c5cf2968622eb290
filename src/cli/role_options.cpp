// The command lines of the server roles.
#include "cli/options.h"
#include "protocol/codec/districts.h"

namespace nimbara::cli {
namespace {

void add_process_options(CLI::App& parser, LogAccess& access) {
  add_address_option(parser, "--dial-override", access.dial_overrides,
                     "Reach the first address through the second")
      ->type_name("ADDRESS PROXY");
  add_metrics_options(parser, access);
  add_path_option(parser, "--timing-file", access.timing_file,
                  "Append timings for a rehearsal's report");
}

// For a role that has no durable state.
void add_access_options(CLI::App& parser, LogAccess& access) {
  CLI::Option* replicas = add_replicas_option(parser, access);
  CLI::App& group = *parser.add_option_group("Credential");
  group.require_option(1);
  add_credentials_option(group, access)->needs(replicas);
  group.add_option("--join", access.join_token, "The output of `nimbara join-token`")
      ->type_name("TOKEN")
      ->envname("NIMBARA_JOIN_TOKEN");
  add_process_options(parser, access);
}

void add_coordinator_options(CLI::App& parser, CoordinatorOptions& options) {
  add_number_option(parser, "--split-player-count", options.split_player_count, 2, 1'000'000,
                    "Split a partition with more players");
  add_number_option(parser, "--merge-player-count", options.merge_player_count, 0, 1'000'000,
                    "Merge sibling partitions with fewer players");
}

void add_log_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "log", "Run a log replica", run_log);
  ReplicaOptions& options = arguments.options;
  add_path_option(parser, "--data-directory", options.storage.data_directory, "The replica's files")
      ->required();
  add_address_option(parser, "--address", options.address, "Where others dial this replica")
      ->required();
  add_address_option(parser, "--listen", arguments.listen_address, "Default: --address");
  add_credentials_option(parser, arguments.access)->required();
  add_process_options(parser, arguments.access);
  add_replicas_option(parser, arguments.access)
      ->description("Replicas through which an empty data directory joins, separated by commas");
  add_path_option(parser, "--archive-directory", options.storage.archive_directory,
                  "Keep trimmed segments and checkpoints here");
  add_size_option(parser, "--checkpoint-interval", options.checkpoint_interval_byte_count,
                  "Bytes of records between checkpoints");
  add_size_option(parser, "--segment-size", options.storage.segment_byte_count,
                  "Bytes per segment file");
  add_size_option(parser, "--retained-log-size", options.storage.retained_log_byte_count,
                  "Bytes of log that trimming keeps");
  add_size_option(parser, "--reader-log-size", options.storage.reader_log_byte_count,
                  "Bytes of log kept for a history service or backup that lags");
  add_coordinator_options(parser, options.service.coordinator);
  parser.add_flag("--force-recovery", options.is_recovery_forced,
                  "Declare this disk current or, if it is empty, its predecessor lost. With an old "
                  "copy, saved records are lost");
}

void add_simulate_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "simulate", "Run a simulation node", run_simulate);
  add_access_options(parser, arguments.access);
  parser.add_option("--name", arguments.node_name, "Shown in the status. Default: HOST-PID");
  parser
      .add_option_function<std::uint32_t>(
          "--shard",
          [&arguments = arguments](std::uint32_t shard) {
            arguments.pinned_shard = ShardId{shard};
          },
          "Serve only this shard. Default: the node pool chooses, and may move the node")
      ->check(CLI::Range(max_shard_count - 1));
  add_number_option(parser, "--notice-batches", arguments.notice_batch_count, 0, 1'000,
                    "Extra log records per step and shard, which save actions at once");
}

void add_gateway_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "gateway", "Run a gateway", run_gateway);
  GatewayLimits& limits = arguments.limits;
  parser.add_option("--listen", arguments.listen_address, "Where players connect")
      ->type_name("wss://HOST:PORT")
      ->required();
  parser
      .add_option("--advertise", arguments.advertised_address,
                  "Where players can reach this gateway. Clients are then sent here as needed")
      ->type_name("wss://HOST[:PORT][/PATH]");
  parser
      .add_option("--page-gateways", arguments.page_gateway_addresses,
                  "The gateways that the game page dials; by default the one that has served it")
      ->type_name("wss://HOST[:PORT][/PATH],...")
      ->delimiter(',');
  parser
      .add_option("--page-voice", arguments.page_voice_addresses,
                  "The voice servers that the game page dials first; without any it has no voice")
      ->type_name("wss://HOST[:PORT][/PATH],...")
      ->delimiter(',');
  parser
      .add_option("--login-url", arguments.login_url,
                  "Where the game page sends a player who has no token")
      ->type_name("https://HOST[/PATH]");
  add_tls_options(parser, arguments.certificate, arguments.allows_plaintext);
  add_access_options(parser, arguments.access);
  parser
      .add_option("--token-keys", arguments.token_key_file,
                  "The login service's public keys. Default: CREDENTIALS/token_keys.pem")
      ->check(CLI::ExistingFile);
  add_number_option(parser, "--threads", arguments.thread_count, 0, max_gateway_worker_count,
                    "The threads that share the clients; 0 is one per two CPUs, up to 16");
  add_number_option(parser, "--max-connections", limits.max_connection_count, 1, 1'000'000,
                    "Active, standby and unauthenticated together");
  add_number_option(parser, "--max-downloads", arguments.download_limits.max_download_count, 1,
                    100'000, "Concurrent downloads of levels");
  add_number_option(parser, "--download-mbps", arguments.download_limits.megabits_per_second, 1,
                    1e6, "Megabits per second of levels and the game page together");
  add_number_option(parser, "--moves-per-second", limits.moves_per_second, 1, 1e6, "Per player");
  add_number_option(parser, "--actions-per-second", limits.actions_per_second, 1, 1e6,
                    "Per player");
}

void add_voice_command(CLI::App& app) {
  auto [parser, arguments] = add_command(app, "voice", "Run a voice server", run_voice);
  parser.add_option("--listen", arguments.listen_address, "Where players connect")
      ->type_name("wss://HOST:PORT")
      ->required();
  parser
      .add_option("--advertise", arguments.advertised_address,
                  "Where players can reach this server. Default: --listen, unless it is a wildcard")
      ->type_name("wss://HOST[:PORT][/PATH]");
  add_address_option(
      parser, "--peer-address", arguments.peer_address,
      "Where other voice servers connect. Required unless the replicas are on loopback");
  add_tls_options(parser, arguments.certificate, arguments.allows_plaintext);
  add_access_options(parser, arguments.access);
  add_number_option(parser, "--max-connections", arguments.max_connection_count, 1, 1'000'000,
                    "Further players use another voice server");
}

}  // namespace

void add_role_commands(CLI::App& app) {
  add_log_command(app);
  add_simulate_command(app);
  add_gateway_command(app);
  add_voice_command(app);
}

}  // namespace nimbara::cli
