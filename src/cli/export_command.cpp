// The subcommand "export".
#include <fmt/format.h>

#include <iostream>

#include "cli/administrator_access.h"
#include "cli/history_commands.h"
#include "cli/options.h"
#include "operations/backup/chain_replay.h"
#include "operations/export/sqlite_export.h"
#include "operations/history/database/time_text.h"
#include "storage/posix_file_system.h"

namespace nimbara::cli {
namespace {

namespace fs = std::filesystem;

struct ExportArguments {
  AdministratorAccess cluster;
  fs::path output;
  double timeout_s = 60;
};

// Only its owner can read it, since the files have balances and accounts.
class ScratchDirectory {
 public:
  explicit ScratchDirectory(const fs::path& output)
      : path_(fmt::format("{}.{}.temporary", output.string(), ::getpid())) {
    fs::create_directories(path_);
    fs::permissions(path_, fs::perms::owner_all);
  }
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory() {
    std::error_code ignored_error;
    fs::remove_all(path_, ignored_error);
  }

  [[nodiscard]] const fs::path& get_path() const { return path_; }

 private:
  fs::path path_;
};

// The end of a backup is a consistent cut.
void run_export(const ExportArguments& arguments) {
  const fs::path output = fs::absolute(arguments.output);
  if (fs::exists(output))
    throw std::runtime_error(output.string() + " exists already; nothing was changed");
  const ScratchDirectory scratch(output);
  const backup::BackupOptions options{
      .replica_addresses = find_shard_addresses(arguments.cluster, arguments.timeout_s).at(0),
      .credentials = load_credentials(arguments.cluster),
      .output = scratch.get_path() / "city.backup",
      .timeout = from_seconds(arguments.timeout_s)};
  const std::int64_t time_us = backup::run_backup(options);
  storage::PosixFileSystem file_system;
  history::CityState state;
  backup::ChainReplay(state, nullptr, {})
      .replay_files(backup::list_chains(file_system, options.output).front().files);

  const fs::path database = scratch.get_path() / "city.sqlite";
  const std::size_t object_count =
      data_export::write_database(history::CitySnapshot(state), database);
  fs::permissions(database, fs::perms::owner_read | fs::perms::owner_write);
  fs::rename(database, output);
  file_system.sync_directory(output.parent_path());
  std::cout << fmt::format("Exported {} objects to {}, as of {}\n", object_count,
                           arguments.output.string(), history::format_time(time_us));
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto [parser, arguments] = add_command<ExportArguments>(
      app, "export", "Write the objects and fields of a running city to an SQLite database",
      run_export);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  add_path_option(parser, "-o,--output", arguments.output, "The new database file")->required();
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.01, 3'600,
                    "Seconds to wait for each shard");
}

}  // namespace nimbara::cli
