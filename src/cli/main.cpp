// Parses the command line. Exit codes: 0 success, 1 failure, 2 invalid command line.
#include "cli/options.h"
#include "monitoring/logging.h"

namespace nimbara::cli {
namespace {

constexpr int failure_exit_code = 1;
constexpr int usage_exit_code = 2;

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("The crash-safe backbone of a roleplay city", "nimbara");
  app.set_version_flag("--version", "nimbara " NIMBARA_VERSION);
  app.require_subcommand(0, 1);
  add_cluster_commands(app);
  add_level_command(app);
  add_role_commands(app);
  add_administrator_commands(app);
  add_machine_commands(app);
  add_history_commands(app);
  add_staff_commands(app);
  add_bench_commands(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : usage_exit_code;
  }
  if (app.get_subcommands().empty()) {
    std::cerr << "A subcommand is required.\n" << app.help();
    return usage_exit_code;
  }
  if (!std::cout.flush()) throw std::runtime_error("cannot write to standard output");
  return 0;
}

}  // namespace
}  // namespace nimbara::cli

int main(int argument_count, char** arguments) {
  try {
    nimbara::configure_logging();
    return nimbara::cli::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    nimbara::log_fatal_error(error.what());
    return nimbara::cli::failure_exit_code;
  }
}
