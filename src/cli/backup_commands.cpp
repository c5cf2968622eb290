#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>

#include "backup/backup_set.h"
#include "backup/restore.h"
#include "cli/administrator_access.h"
#include "cli/history_commands.h"
#include "cli/text_table.h"
#include "console/database.h"
#include "history/configuration.h"
#include "history/time_text.h"
#include "storage/posix_file_system.h"

namespace nimbara::cli {

void run_backup(const BackupArguments& arguments) {
  backup::BackupOptions options{.replica_addresses = get_first_shard_addresses(arguments.cluster),
                                .credentials = load_credentials(arguments.cluster),
                                .output = arguments.output,
                                .timeout = from_seconds(arguments.timeout_s)};
  options.console_database =
      console::get_database_file(console::get_console_directory(arguments.cluster.directory));
  if (!std::filesystem::exists(options.console_database)) {
    spdlog::warn("{} does not exist, so the backup has no staff members or idempotency keys",
                 options.console_database.string());
  }
  if (!arguments.omits_history) {
    options.history_database =
        history::get_database_file(history::get_history_directory(arguments.cluster.directory));
  }
  if (arguments.is_continuous) options.continuous = arguments.continuous;
  const proto::BackupManifest manifest = backup::run_backup(options);
  std::cout << fmt::format("Backed up to {}, as of {}\n", arguments.output.string(),
                           history::format_time(manifest.end_time_us()));
}

void run_verify_backup(const VerifyBackupArguments& arguments) {
  storage::PosixFileSystem file_system;
  const auto chains = backup::list_chains(file_system, arguments.source);
  for (const backup::BackupChain& chain : chains) {
    for (const backup::BackupReader& file : chain.files) file.read_blocks([](const auto&) {});
    if (!chain.error.empty()) {
      throw std::runtime_error("the backup is incomplete. It can restore:\n" +
                               backup::describe_restorable_times(chains));
    }
  }
  std::cout << fmt::format("The checksums are correct. The backup can restore:\n{}\n",
                           backup::describe_restorable_times(chains));
}

void run_restore(const RestoreArguments& arguments) {
  const backup::RestoreResult result =
      backup::restore_cluster({arguments.source, arguments.directory, arguments.time_us,
                               [&](std::size_t shard_count) {
                                 DeploymentArguments deployment = arguments;
                                 deployment.deployment.shard_count = shard_count;
                                 return make_deployment(deployment);
                               },
                               arguments.lifts_later_bans});
  std::cout << fmt::format("Restored the city as of {}\n", history::format_time(result.time_us));
  for (std::size_t shard = 0; shard < result.indexes.size(); ++shard) {
    std::cout << fmt::format("  shard {}: log index {}\n", shard, to_number(result.indexes[shard]));
  }
  const char* verb = arguments.lifts_later_bans ? "Lifted" : "Kept";
  for (const auto& [key, restriction] : result.later_restrictions) {
    if (restriction.ban_expiry_us != 0) {
      std::cout << make_printable(fmt::format("{} the later ban of {} until {}: {}", verb, key,
                                              history::format_time(restriction.ban_expiry_us),
                                              restriction.ban_reason))
                << '\n';
    }
    if (restriction.revokes_allowlisting) {
      std::cout << fmt::format("{} the later removal of {} from the allowlist\n", verb,
                               make_printable(key));
    }
  }
  if (result.history_gap_count != 0) {
    std::cout << "The history is incomplete; `nimbara history` shows its gaps.\n";
  }
  std::cout << fmt::format(
      "The cluster has new credentials, so earlier player and join tokens are invalid. Start it "
      "with: nimbara up {}\n",
      arguments.directory.string());
}

}  // namespace nimbara::cli
