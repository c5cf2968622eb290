#include "tools/harness/gateway_certificate.h"

#include "net/address.h"

namespace nimbara::bench {
namespace {

net::ServerCertificate get_certificate_files(const ClusterDirectory& directory) {
  return net::get_default_certificate(directory.get_credentials_directory(Role::gateway));
}

}  // namespace

void write_gateway_certificate(const ClusterDirectory& directory) {
  std::set<std::string> hosts;
  for (const std::string& text : directory.load_deployment().gateway_addresses) {
    const net::Address address = net::parse_address(text);
    if (address.is_secure_websocket) hosts.insert(address.host);
  }
  if (!hosts.empty()) net::write_self_signed_certificate(get_certificate_files(directory), hosts);
}

std::filesystem::path find_gateway_authority_file(const ClusterDirectory& directory) {
  const std::filesystem::path file = get_certificate_files(directory).chain_file;
  return std::filesystem::exists(file) ? file : std::filesystem::path();
}

}  // namespace nimbara::bench
