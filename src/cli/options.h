// The building blocks of the subcommands' parsers.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/commands.h"

namespace nimbara::cli {

// Each adds a group of subcommands.
void add_cluster_commands(CLI::App& app);
void add_role_commands(CLI::App& app);
void add_administrator_commands(CLI::App& app);
void add_machine_commands(CLI::App& app);
void add_history_commands(CLI::App& app);
void add_login_commands(CLI::App& app);
void add_staff_commands(CLI::App& app);
void add_bench_commands(CLI::App& app);
void add_level_command(CLI::App& app);
void add_test_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_profile_command(CLI::App& app);

template <typename Arguments>
struct Command {
  CLI::App& parser;
  Arguments& arguments;
};

// The subcommand's callback owns the arguments that its options fill in.
template <typename Arguments>
Command<Arguments> add_command(CLI::App& app, const std::string& name,
                               const std::string& description, void (*run)(const Arguments&)) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* parser = app.add_subcommand(name, description);
  parser->callback([arguments, run] { run(*arguments); });
  return {*parser, *arguments};
}

// Returns the error, or an empty string for a valid "HOST:PORT".
[[nodiscard]] std::string check_peer_address(const std::string& text);

template <typename Value>
CLI::Option* add_address_option(CLI::App& parser, const std::string& name, Value& value,
                                const std::string& description) {
  return parser.add_option(name, value, description)
      ->type_name("HOST:PORT")
      ->check(check_peer_address);
}

// Returns an error for a URL, which would otherwise name a new local directory such as "s3:".
[[nodiscard]] std::string check_local_path(const std::string& text);

// For a file or a directory that the command may create.
inline CLI::Option* add_path_option(CLI::App& parser, const std::string& name,
                                    std::filesystem::path& path, const std::string& description) {
  return parser.add_option(name, path, description)->check(check_local_path);
}

template <typename Number>
CLI::Option* add_number_option(CLI::App& parser, const std::string& name, Number& value,
                               std::type_identity_t<Number> minimum,
                               std::type_identity_t<Number> maximum,
                               const std::string& description) {
  return parser.add_option(name, value, description)
      ->capture_default_str()
      ->check(CLI::Range(minimum, maximum));
}

template <typename Value>
CLI::Option* add_list_option(CLI::App& parser, const std::string& name, std::vector<Value>& values,
                             const std::string& description) {
  return parser.add_option(name, values, description + ", separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_size_option(CLI::App& parser, const std::string& name, std::uint64_t& byte_count,
                     const std::string& description);
void add_directory_argument(CLI::App& parser, std::filesystem::path& directory);
CLI::Option* add_replicas_option(CLI::App& parser, LogAccess& access);
CLI::Option* add_credentials_option(CLI::App& parser, LogAccess& access);
// Adds --tls-certificate, --tls-key and --allow-plaintext.
void add_tls_options(CLI::App& parser, net::ServerCertificate& certificate, bool& allows_plaintext);
// Adds --metrics, which refuses an address beyond loopback without one of the flags
// --allow-plaintext-metrics and, if the command has it, --allow-plaintext.
void add_metrics_options(CLI::App& parser, LogAccess& access);
void add_deployment_options(CLI::App& parser, DeploymentArguments& arguments);
void add_administrator_options(CLI::App& parser, AdministratorAccess& cluster);

}  // namespace nimbara::cli
