#include "cli/options.h"

#include <regex>

#include "net/address.h"

namespace nimbara::cli {

std::string check_peer_address(const std::string& text) {
  try {
    return net::parse_address(text).is_websocket ? "expected HOST:PORT without ws://" : "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

void add_tls_options(CLI::App& parser, net::ServerCertificate& certificate,
                     bool& allows_plaintext) {
  auto* chain = parser.add_option("--tls-certificate", certificate.chain_file,
                                  "PEM chain. Default: CREDENTIALS/tls/fullchain.pem");
  auto* key = parser.add_option("--tls-key", certificate.key_file,
                                "Its key. Default: CREDENTIALS/tls/privkey.pem");
  chain->needs(key);
  key->needs(chain);
  parser.add_flag("--allow-plaintext", allows_plaintext,
                  "Serve without TLS beyond loopback: behind a TLS proxy or on a private network");
}

void add_metrics_options(CLI::App& parser, LogAccess& access) {
  const auto check_plaintext = [&parser](const std::string& address) -> std::string {
    const auto has_flag = [&](const char* name) {
      const CLI::Option* flag = parser.get_option_no_throw(name);
      return flag != nullptr && flag->as<bool>();
    };
    if (has_flag("--allow-plaintext-metrics") || has_flag("--allow-plaintext") ||
        net::is_loopback(net::parse_address(address))) {
      return "";
    }
    return address +
           " would serve the metrics unencrypted and without authentication; listen on "
           "loopback, or pass --allow-plaintext-metrics on a private network";
  };
  add_address_option(parser, "--metrics", access.metrics_address,
                     "Serve /metrics, /healthz and /readyz here")
      ->check(check_plaintext);
  parser.add_flag("--allow-plaintext-metrics")
      ->description("Serve those beyond loopback, without TLS: on a private network");
}

std::string check_local_path(const std::string& text) {
  static const std::regex url_start("^[A-Za-z][A-Za-z0-9+.-]*://");
  if (!std::regex_search(text, url_start)) return "";
  return text + " is a URL; expected a path in the local file system";
}

void add_size_option(CLI::App& parser, const std::string& name, std::uint64_t& byte_count,
                     const std::string& description) {
  parser.add_option(name, byte_count, description)
      ->capture_default_str()
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description("SIZE"))
      ->check(CLI::PositiveNumber.description(""));
}

void add_directory_argument(CLI::App& parser, std::filesystem::path& directory) {
  add_path_option(parser, "directory", directory, "The cluster directory")
      ->default_str(default_cluster_directory);
}

CLI::Option* add_replicas_option(CLI::App& parser, LogAccess& access) {
  return add_address_option(parser, "--replicas", access.replica_addresses,
                            "Log replicas, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
}

CLI::Option* add_credentials_option(CLI::App& parser, LogAccess& access) {
  return parser.add_option("--credentials", access.credentials_directory,
                           "This role's credentials directory");
}

void add_administrator_options(CLI::App& parser, AdministratorAccess& cluster) {
  add_directory_argument(parser, cluster.directory);
  add_credentials_option(parser, cluster.access);
}

}  // namespace nimbara::cli
