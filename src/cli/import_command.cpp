// The subcommand "import".
#include <fstream>
#include <random>

#include "cli/administrator_access.h"
#include "cli/options.h"
#include "cli/progress_bar.h"
#include "operations/import/importer.h"
#include "operations/import/row_reader.h"
#include "operations/launcher/status_client.h"
#include "protocol/codec/districts.h"

namespace nimbara::cli {
namespace {

struct ImportArguments {
  AdministratorAccess cluster;
  std::vector<std::string> files;
  data_import::ImportOptions options;
  bool runs_on_create = false;
  double timeout_s = 30;
};

data_import::RowSet read_files(const ImportArguments& arguments,
                               const proto::WorldDefinition& definition, ProgressBar& progress) {
  constexpr std::size_t progress_interval_row_count = 256;
  data_import::RowReader reader(definition, arguments.runs_on_create);
  for (const std::string& file : arguments.files) {
    std::ifstream stream(file, std::ios::binary);
    if (!stream) throw std::system_error(errno, std::generic_category(), "can't read " + file);
    std::error_code size_error;  // A pipe has no size.
    const std::uintmax_t byte_count = std::filesystem::file_size(file, size_error);
    std::size_t row_count = 0;
    reader.read_file(file, stream, [&] {
      if (++row_count % progress_interval_row_count == 0 && !size_error)
        progress.show_progress("Reading " + file, stream.tellg(), byte_count);
    });
  }
  return std::move(reader).take_rows();
}

data_import::ImportTotals import_files(const ImportArguments& arguments) {
  const std::vector<std::string> addresses =
      find_shard_addresses(arguments.cluster, arguments.timeout_s).front();
  StatusClient client(addresses, load_credentials(arguments.cluster), directory_shard);
  const data_import::RequestSender send_request = [&](proto::ToReplica request) {
    auto reply = client.send_request(std::move(request), from_seconds(arguments.timeout_s));
    if (reply) return std::move(*reply);
    throw MissingLeader(describe_missing_leader(addresses, arguments.timeout_s) +
                        "; repeat the command once the city runs");
  };
  const proto::WorldDefinition definition = data_import::fetch_definition(send_request);
  ProgressBar progress;
  data_import::ImportOptions options = arguments.options;
  options.handle_progress = std::bind_front(&ProgressBar::show_progress, &progress);
  std::random_device random;
  options.import_id = std::uniform_int_distribution<std::uint64_t>()(random);
  return import_rows(read_files(arguments, definition, progress), definition, options,
                     send_request);
}

void run_import(const ImportArguments& arguments) {
  const data_import::ImportTotals totals = import_files(arguments);
  std::cout << fmt::format(
      "{} {}.\n",
      arguments.options.is_dry_run ? "The files are valid. An import would create" : "Created",
      data_import::format_totals(totals));
  if (totals.skipped_row_count > 0) {
    std::cout << fmt::format(
        "Rows that an earlier import has created, and whose objects stay as they are: {}.\n",
        totals.skipped_row_count);
  }
}

}  // namespace

void add_import_command(CLI::App& app) {
  auto [parser, arguments] = add_command<ImportArguments>(
      app, "import", "Create characters, items, vehicles and records in a running city",
      run_import);
  add_administrator_options(parser, arguments.cluster);
  parser.get_option("directory")->required()->default_str("");
  parser.add_option("files", arguments.files, "JSON Lines or CSV files")
      ->required()
      ->check(CLI::ExistingFile);
  add_replicas_option(parser, arguments.cluster.access);
  parser.add_flag("--dry-run", arguments.options.is_dry_run,
                  "Check the files against the city, and change nothing");
  parser.add_flag("--run-on-create", arguments.runs_on_create,
                  "Let the on_create handlers run for the imported objects");
  parser.add_flag("--extend-accounts", arguments.options.extends_accounts,
                  "Add characters to accounts that exist already");
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.01, 3'600,
                    "Seconds to wait for a leader");
}

}  // namespace nimbara::cli
