#include "net/system_authorities.h"

#include <cstdlib>

namespace nimbara::net {

std::filesystem::path find_system_authority_file(const std::filesystem::path& root) {
  const char* configured_file = std::getenv("SSL_CERT_FILE");
  if (configured_file != nullptr && *configured_file != '\0') return configured_file;
  for (const char* file : {
           "etc/ssl/certs/ca-certificates.crt",                 // Debian, Ubuntu, Arch.
           "etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",  // Fedora, RHEL, Amazon Linux.
           "etc/ssl/ca-bundle.pem",                             // SUSE.
       }) {
    std::error_code error;
    if (std::filesystem::exists(root / file, error)) return root / file;
  }
  return {};
}

}  // namespace nimbara::net
