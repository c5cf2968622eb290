#include "cli/console_server.h"

#include <fmt/format.h>

#include "cli/administrator_access.h"
#include "cli/history_commands.h"
#include "cli/options.h"
#include "net/address.h"
#include "operations/console/api_client.h"
#include "operations/console/members.h"

namespace nimbara::cli {
namespace {

namespace fs = std::filesystem;

net::ServerCertificate find_certificate(const AdministratorAccess& cluster,
                                        const ConsoleServerArguments& arguments) {
  if (!arguments.certificate.chain_file.empty()) return arguments.certificate;
  fs::path directory = cluster.access.credentials_directory;
  if (directory.empty()) {
    directory = ClusterDirectory(cluster.directory).get_credentials_directory(Role::administrator);
  }
  const net::ServerCertificate files = net::get_default_certificate(directory);
  return fs::exists(files.chain_file.parent_path()) ? files : net::ServerCertificate();
}

}  // namespace

void add_console_server_options(CLI::App& parser, ConsoleServerArguments& arguments) {
  add_address_option(parser, "--listen", arguments.listen_address,
                     "Serve the console and its API here. Default: console_address");
  add_tls_options(parser, arguments.certificate, arguments.allows_plaintext);
  add_list_option(parser, "--gateways", arguments.gateway_addresses,
                  "Where the console logs in to send commands")
      ->type_name("ws[s]://HOST[:PORT][/PATH]");
}

console::ServerOptions make_server_options(const AdministratorAccess& cluster,
                                           const ConsoleServerArguments& arguments) {
  const ClusterDirectory directory(cluster.directory);
  const Deployment deployment =
      fs::exists(directory.get_configuration_file()) ? directory.load_deployment() : Deployment();
  console::ServerOptions options{console::get_console_directory(directory.get_root()),
                                 arguments.listen_address,
                                 find_certificate(cluster, arguments),
                                 arguments.gateway_addresses,
                                 load_credentials(cluster),
                                 [cluster] { return load_credentials(cluster).token_secret; }};
  if (options.listen_address.empty()) options.listen_address = deployment.console_address;
  if (options.listen_address.empty()) options.listen_address = "127.0.0.1:0";
  if (options.certificate.chain_file.empty() && !arguments.allows_plaintext &&
      !net::is_loopback(net::parse_address(options.listen_address))) {
    throw std::runtime_error(fmt::format(
        "{} would carry staff tokens unencrypted; pass --tls-certificate and --tls-key, or "
        "--allow-plaintext behind a TLS proxy or on a private network",
        options.listen_address));
  }
  if (options.gateway_addresses.empty()) options.gateway_addresses = deployment.gateway_addresses;
  for (const std::string& address : options.gateway_addresses) {
    if (net::parse_address(address).is_websocket) continue;
    throw std::runtime_error(fmt::format("gateway \"{}\" is not ws[s]://HOST:PORT", address));
  }
  return options;
}

std::optional<std::string> describe_console_login(const fs::path& cluster_directory) try {
  const fs::path directory = console::get_console_directory(cluster_directory);
  const std::optional<console::ApiAccess> access = console::load_local_access(directory);
  if (!access) return std::nullopt;
  std::string text = "Console: " + access->url;
  if (console::MemberTable(directory).list_members().empty()) {
    text += fmt::format(
        "\n  For a login link, run: nimbara staff add YOUR_NAME {} --role administrator",
        cluster_directory.string());
  }
  return text;
} catch (const std::exception& error) {
  return fmt::format("Warning: cannot read the console's files: {}", error.what());
}

}  // namespace nimbara::cli
