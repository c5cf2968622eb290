// The self-signed certificate with which a benchmark's gateways serve wss://.
#pragma once

#include <filesystem>

#include "operations/launcher/deployment.h"

namespace nimbara::bench {

// Writes the gateways' default certificate, for the hosts of the deployment's wss:// addresses.
// Writes nothing if there is no such address.
void write_gateway_certificate(const ClusterDirectory& directory);

// Returns the file that the gateways' clients trust, or an empty path for the system's authorities.
[[nodiscard]] std::filesystem::path find_gateway_authority_file(const ClusterDirectory& directory);

}  // namespace nimbara::bench
