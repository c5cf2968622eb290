// Runs the command line of a program. Exit codes: 0 success, 1 failure, 2 invalid command line.
#pragma once

#include <CLI/CLI.hpp>

#include "monitoring/logging.h"

namespace nimbara::cli {

// `add_commands` describes the program and adds its subcommands, whose callbacks do the work.
inline int run_command_line(void (*add_commands)(CLI::App&), int argument_count, char** arguments) {
  constexpr int failure_exit_code = 1;
  constexpr int usage_exit_code = 2;
  try {
    configure_logging();
    CLI::App app("", "nimbara");
    app.set_version_flag("--version", "nimbara " NIMBARA_VERSION);
    app.require_subcommand(0, 1);
    add_commands(app);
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
  } catch (const std::exception& error) {
    log_fatal_error(error.what());
    return failure_exit_code;
  }
}

}  // namespace nimbara::cli
