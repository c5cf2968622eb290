#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <iostream>

#include "cli/administrator_access.h"
#include "cli/history_commands.h"
#include "cli/restored_files.h"
#include "cli/termination_signals.h"
#include "cli/text_table.h"
#include "net/openssl.h"
#include "operations/backup/backup_set.h"
#include "operations/backup/backup_settings.h"
#include "operations/backup/restore.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/configuration.h"
#include "storage/posix_file_system.h"

namespace nimbara::cli {
namespace {

void print_restored_members(const backup::RestoreResult& result,
                            const std::filesystem::path& directory) {
  for (const std::string& name : result.later_member_changes.revoked_names) {
    std::cout << fmt::format("Kept the later revocation of the member {}\n", make_printable(name));
  }
  for (const std::string& name : result.later_member_changes.narrowed_names) {
    std::cout << fmt::format("Kept the later narrowing of the scope of {}\n", make_printable(name));
  }
  if (result.members.empty()) return;
  std::cout
      << "Every staff token is invalid. For each member that should still have access, run:\n";
  for (const console::Member& member : result.members) {
    std::cout << fmt::format("  nimbara staff reissue {} {}  # {}\n", make_printable(member.name),
                             directory.string(), console::get_role_name(member.role));
  }
}

void print_losses(const backup::RestoreLosses& losses) {
  for (std::size_t shard = 0; shard < losses.end_times_us.size(); ++shard) {
    std::cout << fmt::format("The new city lacks any change in shard {} after {}\n", shard,
                             history::format_time(losses.end_times_us[shard]));
  }
  if (losses.cut_time_us) {
    std::cout << fmt::format("The new city may lack any change after {}, in every district\n",
                             history::format_time(*losses.cut_time_us));
  } else if (losses.gaps.empty() && losses.repairs.empty()) {
    std::cout << "The new city lacks the history. The replicas form a consistent cut.\n";
  } else {
    std::cout << "The new city lacks the history. These gaps may have lost or duplicated money and "
                 "the units of stacks:\n";
  }
  for (const std::string& gap : losses.gaps) std::cout << "  " << gap << '\n';
  if (!losses.repairs.empty()) std::cout << "The repair has these effects:\n";
  for (const std::string& repair : losses.repairs)
    std::cout << "  " << make_printable(repair) << '\n';
  std::cout << std::flush;
}

std::filesystem::path get_adjacent_erasure_file(const std::filesystem::path& source) {
  return history::get_erasure_file(std::filesystem::is_directory(source) ? source
                                                                         : source.parent_path());
}

// No backup knows the erasures that follow it. `option_list` has the lines of --erasures, which
// may be a pipe that can be read only once.
history::ErasureList read_erasures(const RestoreArguments& arguments,
                                   history::ErasureList& option_list) {
  const std::filesystem::path file = get_adjacent_erasure_file(arguments.source);
  if (!arguments.is_from_replicas && !std::filesystem::exists(file) &&
      arguments.erasure_file.empty() && !arguments.omits_erasures) {
    throw std::runtime_error(
        fmt::format("{} does not exist, so the restore would bring back the data of any user who "
                    "was erased after the "
                    "backup. Pass the cluster directory's list with --erasures, or confirm with "
                    "--without-erasures",
                    file.string()));
  }
  history::ErasureList list = history::read_erasure_list(file);
  if (std::filesystem::is_regular_file(arguments.erasure_file))
    option_list = history::read_erasure_list(arguments.erasure_file);
  list.insert(option_list.begin(), option_list.end());
  return list;
}

// `path` need not exist yet.
dev_t read_volume_id(std::filesystem::path path) {
  struct stat status {};
  path = std::filesystem::absolute(path);
  while (::stat(path.c_str(), &status) != 0 && path.has_relative_path()) path = path.parent_path();
  return status.st_dev;
}

void set_destination(const BackupArguments& arguments, backup::BackupOptions& options) {
  const std::filesystem::path& root = arguments.cluster.directory;
  const bool is_cluster_directory =
      std::filesystem::exists(ClusterDirectory(root).get_configuration_file());
  if (is_cluster_directory) options.cluster_directory = root;
  if (arguments.output.empty()) {
    const backup::BackupSettings settings = backup::load_backup_settings(root);
    options.output = settings.directory;
    options.continuous = settings.options;
    options.cluster_directory = root;
    options.uses_bucket = true;
  } else if (arguments.is_continuous) {
    options.continuous = arguments.continuous;
    if (is_cluster_directory && read_volume_id(root) == read_volume_id(arguments.output))
      options.continuous->space.min_free_byte_count =
          backup::load_backup_settings(root).options.space.min_free_byte_count;
  }
}

void check_source_options(const std::filesystem::path& source, const BucketArguments& arguments) {
  if (bucket::is_bucket_url(source.native()) ||
      (arguments.endpoint.empty() && arguments.key_file.empty() && arguments.run_id.empty())) {
    return;
  }
  throw std::runtime_error(fmt::format(
      "--endpoint, --key-file and --run need a bucket, but {} is a local path", source.string()));
}

void verify_local_backup(const std::filesystem::path& source, bool has_damaged_object) {
  storage::PosixFileSystem file_system;
  const backup::Verification verification = backup::verify_backup(file_system, source);
  if (verification.has_errors || has_damaged_object) {
    throw std::runtime_error("the backup is incomplete. It can restore:\n" +
                             verification.description);
  }
  const std::filesystem::path erasure_file = get_adjacent_erasure_file(source);
  std::ignore = history::read_erasure_list(erasure_file);
  if (!std::filesystem::exists(erasure_file)) {
    std::cerr << fmt::format(
        "warning: {} does not exist, so a restore needs --erasures or --without-erasures\n",
        erasure_file.string());
  }
  std::cout << fmt::format("The checksums are correct. The backup can restore:\n{}\n",
                           verification.description);
}

void restore_local_source(const RestoreArguments& arguments, RestoredFiles& files,
                          const backup::InterruptionCheck& check_interruption) {
  history::ErasureList option_list = history::read_erasure_list(arguments.erasure_file);
  const auto restore =
      arguments.is_from_replicas ? backup::restore_from_replicas : backup::restore_cluster;
  const backup::RestoreResult result =
      restore({arguments.source, arguments.directory, arguments.time_us,
               [&](std::size_t shard_count) {
                 DeploymentArguments deployment = arguments;
                 deployment.deployment.shard_count = arguments.shard_count.value_or(shard_count);
                 return files.make_deployment(deployment);
               },
               arguments.lifts_later_bans, arguments.shard_count, check_interruption, print_losses,
               [&] { return read_erasures(arguments, option_list); },
               [&](backup::CityFiles received) { files.files = std::move(received); },
               [&](const ClusterDirectory& directory) { files.write_files(directory); }});
  std::cout << fmt::format("Restored the city as of {}\n", history::format_time(result.time_us));
  for (std::size_t shard = 0; shard < result.indexes.size(); ++shard) {
    std::cout << fmt::format("  shard {}: log index {}{}\n", shard,
                             to_number(result.indexes[shard]),
                             result.districts.empty() ? "" : ", " + result.districts[shard]);
  }
  if (result.latest_time_us - result.time_us > to_microseconds(1s)) {
    std::cout << fmt::format("That is the last record of one shard; another is restored up to {}\n",
                             history::format_time(result.latest_time_us));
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
  if (!arguments.is_from_replicas && arguments.erasure_file.empty()) {
    std::cout << fmt::format(
        "Erased characters: {}. Erasures after the last backup to this directory are known only "
        "with --erasures.\n",
        result.erased_character_count);
  }
  std::cout << files.describe_files(arguments.directory);
  print_restored_members(result, arguments.directory);
  if (result.history_gap_count != 0) {
    std::cout << "The history is incomplete; `nimbara history` shows its gaps.\n";
  }
  std::cout << fmt::format(
      "The cluster has new credentials, so earlier player and join tokens are invalid. Start it "
      "with: nimbara up {}\n",
      arguments.directory.string());
}

}  // namespace

void run_backup(const BackupArguments& arguments) {
  if (arguments.output.empty() && !arguments.is_continuous)
    throw std::runtime_error("a single backup needs --output, the name of its new file");
  backup::BackupOptions options{.replica_addresses = get_first_shard_addresses(arguments.cluster),
                                .credentials = load_credentials(arguments.cluster),
                                .output = arguments.output,
                                .timeout = from_seconds(arguments.timeout_s)};
  options.history_database =
      history::get_database_file(history::get_history_directory(arguments.cluster.directory));
  if (const auto file = history::get_erasure_file(arguments.cluster.directory);
      std::filesystem::exists(file) || arguments.cluster.access.replica_addresses.empty() ||
      arguments.output.empty()) {
    options.erasure_file = file;
  }
  options.is_for_restore = true;
  options.omits_history = arguments.omits_history;
  set_destination(arguments, options);
  const std::int64_t time_us = backup::run_backup(options);
  std::cout << fmt::format("Backed up to {}, as of {}\n", options.output.string(),
                           history::format_time(time_us));
}

void restore_history(const std::filesystem::path& source,
                     const std::filesystem::path& cluster_directory,
                     const std::filesystem::path& history_directory,
                     const std::function<bool()>& is_interrupted) {
  const auto check_interruption = [&] {
    if (is_interrupted()) throw backup::Interruption();
  };
  std::optional<DownloadDirectory> copy;
  if (bucket::is_bucket_url(source.native())) {
    std::optional<bucket::BucketSettings> settings = bucket::load_settings(cluster_directory);
    if (!settings) {
      throw std::runtime_error(
          fmt::format("{} needs {}; copy it with its key, or run `nimbara backup-bucket`",
                      source.string(), bucket::get_settings_file(cluster_directory).string()));
    }
    settings->url = source;
    copy.emplace(cluster_directory / ".nimbara-download");
    std::ignore = backup::download_backup(
        {.settings = *settings, .check_interruption = check_interruption}, copy->get_path());
  }
  const std::filesystem::path& path = copy ? copy->get_path() : source;
  const std::filesystem::path erasure_file = history::get_erasure_file(cluster_directory);
  history::extend_erasure_list(erasure_file,
                               history::read_erasure_list(get_adjacent_erasure_file(path)));
  backup::restore_history(path, history_directory, history::read_erasure_list(erasure_file),
                          check_interruption);
  spdlog::info("restored the history from {}", source.string());
}

void run_verify_backup(const VerifyBackupArguments& arguments) {
  check_source_options(arguments.source, arguments.bucket);
  if (!bucket::is_bucket_url(arguments.source.native()))
    return verify_local_backup(arguments.source, /*has_damaged_object=*/false);
  const TerminationSignals signals;
  const backup::DownloadOptions options{
      .settings = make_bucket_settings(arguments.source, arguments.bucket),
      .run_id = arguments.bucket.run_id,
      .includes_all_files = true,
      .check_interruption = [&] {
        if (signals.wait_for_signal(0s)) throw backup::Interruption();
      }};
  const DownloadDirectory copy(std::filesystem::temp_directory_path() /
                               ("nimbara-download-" + net::draw_random_hex(8)));
  const backup::Download download = backup::download_backup(options, copy.get_path());
  verify_local_backup(copy.get_path(), download.has_damage);
}

void run_restore(const RestoreArguments& arguments) {
  check_source_options(arguments.source, arguments.bucket);
  const TerminationSignals signals;
  const auto check_interruption = [&] {
    if (signals.wait_for_signal(0s)) throw backup::Interruption();
  };
  RestoredFiles files{.uses_configuration = arguments.uses_configuration};
  if (arguments.is_from_replicas || !bucket::is_bucket_url(arguments.source.native()))
    return restore_local_source(arguments, files, check_interruption);

  files.bucket = make_bucket_settings(arguments.source, arguments.bucket);
  const ClusterDirectory directory(arguments.directory);
  if (std::filesystem::exists(directory.get_configuration_file())) {  // Before a long download.
    throw std::runtime_error(fmt::format("{} is a cluster directory already; nothing was changed",
                                         arguments.directory.string()));
  }
  const std::filesystem::path root = (directory.get_root() / "").lexically_normal().parent_path();
  const DownloadDirectory copy(root.parent_path() /
                               fmt::format(".{}.nimbara-download", root.filename().string()));
  backup::Download download = backup::download_backup({.settings = *files.bucket,
                                                       .run_id = arguments.bucket.run_id,
                                                       .time_us = arguments.time_us,
                                                       .check_interruption = check_interruption},
                                                      copy.get_path());
  files.secret_files = std::move(download.secret_files);
  if (const auto& file = download.concurrent_file; file && arguments.bucket.run_id.empty()) {
    std::cerr << fmt::format(
        "warning: another machine's backup has written to the bucket too, up to {}. If the new "
        "city lacks world files or secrets, copy them from a further restore with --run {}\n",
        history::format_time(file->end_time_us), file->run.format_id());
  }
  RestoreArguments local_arguments = arguments;
  local_arguments.source = copy.get_path();
  restore_local_source(local_arguments, files, check_interruption);
}

}  // namespace nimbara::cli
