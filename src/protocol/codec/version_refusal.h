// The reason with which a replica refuses a peer of another release. Earlier releases parse it, so
// its text must not change.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>

namespace nimbara {

inline constexpr std::string_view supported_version_prefix = "; this replica supports ";

[[nodiscard]] inline std::string format_version_refusal(std::uint32_t peer_version,
                                                        std::uint32_t replica_version) {
  return "protocol_version is " + std::to_string(peer_version) +
         std::string(supported_version_prefix) + std::to_string(replica_version);
}

// Returns the replica's version, or no value for another reason.
[[nodiscard]] inline std::optional<std::uint32_t> parse_version_refusal(std::string_view reason) {
  const std::size_t position = reason.find(supported_version_prefix);
  if (position == std::string_view::npos) return std::nullopt;
  reason.remove_prefix(position + supported_version_prefix.size());
  std::uint32_t version = 0;
  if (std::from_chars(reason.begin(), reason.end(), version).ec != std::errc()) return std::nullopt;
  return version;
}

}  // namespace nimbara
