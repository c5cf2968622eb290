// Where the system keeps its trusted certificates. The packages bundle Debian's OpenSSL and
// libcurl, whose built-in paths don't exist on every distribution.
#pragma once

#include <filesystem>

namespace nimbara::net {

// Returns the file that SSL_CERT_FILE names, or else the distribution's file under `root`. Returns
// an empty path if there is none.
[[nodiscard]] std::filesystem::path find_system_authority_file(
    const std::filesystem::path& root = "/");

}  // namespace nimbara::net
