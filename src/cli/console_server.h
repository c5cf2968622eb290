// The HTTP side of `nimbara console`.
#pragma once

#include "cli/commands.h"
#include "operations/console/server.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace nimbara::cli {

struct ConsoleServerArguments {
  std::string listen_address;  // Empty: console_address of cluster.toml, or a free loopback port.
  net::ServerCertificate certificate;
  bool allows_plaintext = false;
  std::vector<std::string> gateway_addresses;  // Empty: those of cluster.toml.
};

void add_console_server_options(CLI::App& parser, ConsoleServerArguments& arguments);
// Throws std::runtime_error for an address that would carry tokens unencrypted.
[[nodiscard]] console::ServerOptions make_server_options(const AdministratorAccess& cluster,
                                                         const ConsoleServerArguments& arguments);

// Returns the lines that tell an operator where the console is and how to log in, or no value until
// it listens.
[[nodiscard]] std::optional<std::string> describe_console_login(
    const std::filesystem::path& cluster_directory);

}  // namespace nimbara::cli
