// The executable `nimbara`.
#include "cli/command_line.h"
#include "cli/options.h"

namespace nimbara::cli {
namespace {

void add_commands(CLI::App& app) {
  app.description("The crash-safe backbone of a roleplay city");
  add_cluster_commands(app);
  add_level_command(app);
  add_test_command(app);
  add_role_commands(app);
  add_login_commands(app);
  add_administrator_commands(app);
  add_profile_command(app);
  add_machine_commands(app);
  add_history_commands(app);
  add_import_command(app);
  add_export_command(app);
  add_staff_commands(app);
  add_bench_commands(app);
}

}  // namespace
}  // namespace nimbara::cli

int main(int argument_count, char** arguments) {
  return nimbara::cli::run_command_line(nimbara::cli::add_commands, argument_count, arguments);
}
