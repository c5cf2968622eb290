#include "cli/login_commands.h"

#include <spdlog/spdlog.h>

#include <iostream>
#include <list>

#include "cli/options.h"
#include "cli/termination_signals.h"
#include "net/address.h"
#include "operations/login/login_site.h"
#include "operations/login/role_monitor.h"
#include "operations/map/game_page.h"

namespace nimbara::cli {
namespace {

constexpr Duration signing_key_read_interval = 250ms;
// A callback occupies its worker for up to four requests to the provider.
constexpr std::size_t login_worker_count = 64;

struct LoginArguments {
  std::filesystem::path directory = default_cluster_directory;
  std::string listen_address;          // Empty: that of login.toml.
  net::ServerCertificate certificate;  // Empty: in the credentials directory, if it has one.
  bool allows_plaintext = false;
};

struct LoginKeyArguments {
  std::filesystem::path directory = default_cluster_directory;
};

login::Configuration load_login_configuration(const std::filesystem::path& root) {
  login::Configuration configuration = login::load_configuration(root);
  const ClusterDirectory directory(root);
  if (configuration.page_urls.empty() &&
      std::filesystem::exists(directory.get_configuration_file())) {
    for (const std::string& address : directory.load_deployment().gateway_addresses) {
      if (!net::is_wildcard(net::parse_address(address)))
        configuration.page_urls.push_back(get_game_page_url(address));
    }
  }
  if (!configuration.page_urls.empty()) return configuration;
  throw std::runtime_error(
      fmt::format("{} needs page_urls, because no cluster.toml has a gateway's public address",
                  login::get_configuration_file(root).string()));
}

void run_login(const LoginArguments& arguments) {
  std::optional<HttpServer> server;
  const TerminationSignals signals([&] { server->reload_certificate(); });
  const login::KeyFiles keys(arguments.directory);
  login::LoginSite site(load_login_configuration(arguments.directory), keys);
  const login::Configuration& configuration = site.get_configuration();
  const std::string& address =
      arguments.listen_address.empty() ? configuration.listen_address : arguments.listen_address;
  net::ServerCertificate certificate = arguments.certificate;
  if (const net::ServerCertificate files = net::get_default_certificate(keys.get_directory());
      certificate.chain_file.empty() && std::filesystem::exists(files.chain_file.parent_path())) {
    certificate = files;
  }
  if (certificate.chain_file.empty() && !arguments.allows_plaintext &&
      !net::is_loopback(net::parse_address(address))) {
    throw std::runtime_error(fmt::format(
        "{} would carry players' tokens unencrypted; pass --tls-certificate and --tls-key, or "
        "--allow-plaintext behind a TLS proxy or on a private network",
        address));
  }
  server.emplace(address, std::bind_front(&login::LoginSite::handle_request, &site),
                 HttpServerOptions{.accepts_any_host = true,
                                   .accepts_any_origin = true,
                                   .worker_count = login_worker_count,
                                   .certificate = certificate});
  std::list<login::RoleMonitor> monitors;
  for (const auto& provider : site.get_providers()) {
    if (provider->get_settings().has_role_checks())
      monitors.emplace_back(configuration, arguments.directory, *provider);
  }
  spdlog::info("serving {} on {}", configuration.url, server->get_address());
  while (!signals.wait_for_signal(signing_key_read_interval)) site.reload_signing_key();
  server.reset();  // Its handlers use `site`.
}

void add_login_key(const LoginKeyArguments& arguments) {
  const login::KeyFiles keys(arguments.directory);
  if (!std::filesystem::exists(ClusterDirectory(arguments.directory).get_credentials_root()))
    throw std::runtime_error(arguments.directory.string() + " is not a cluster directory");
  const bool is_first = !keys.has_signing_key();
  keys.add_key();
  std::cout << fmt::format(
      "Added a key to {}. Give that file to every gateway{}.\n",
      keys.get_public_key_file().string(),
      is_first ? fmt::format(", and {} to every login service", keys.get_directory().string())
               : ", and then run `nimbara login-key activate`");
}

void activate_login_key(const LoginKeyArguments& arguments) {
  const login::KeyFiles keys(arguments.directory);
  keys.activate_key();
  std::cout << fmt::format(
      "Replaced the signing key in {}. Give it to every login service, and a minute later run "
      "`nimbara login-key prune`.\n",
      keys.get_directory().string());
}

void prune_login_keys(const LoginKeyArguments& arguments) {
  const login::KeyFiles keys(arguments.directory);
  keys.prune_public_keys();
  std::cout << fmt::format("Removed the former keys from {}. Give that file to every gateway.\n",
                           keys.get_public_key_file().string());
}

}  // namespace

std::optional<std::string> prepare_login_service(const std::filesystem::path& cluster_directory) {
  if (!std::filesystem::exists(login::get_configuration_file(cluster_directory)))
    return std::nullopt;
  std::string url = load_login_configuration(cluster_directory).url + "/";
  if (const login::KeyFiles keys(cluster_directory); !keys.has_signing_key()) keys.add_key();
  return url;
}

void add_login_commands(CLI::App& app) {
  auto [parser, arguments] =
      add_command(app, "login", "Log players in with the providers of login.toml", run_login);
  add_directory_argument(parser, arguments.directory);
  add_address_option(parser, "--listen", arguments.listen_address, "Default: listen_address");
  add_tls_options(parser, arguments.certificate, arguments.allows_plaintext);

  CLI::App& keys = *app.add_subcommand("login-key", "Create or rotate the login service's key");
  keys.require_subcommand(1);
  const auto add_key_command = [&](const char* name, const char* description,
                                   void (*run)(const LoginKeyArguments&)) {
    const auto command = add_command(keys, name, description, run);
    add_directory_argument(command.parser, command.arguments.directory);
  };
  add_key_command("add", "Create the first key or the next one, and publish it", add_login_key);
  add_key_command("activate", "Sign with the next key", activate_login_key);
  add_key_command("prune", "Stop accepting the former keys", prune_login_keys);
}

}  // namespace nimbara::cli
