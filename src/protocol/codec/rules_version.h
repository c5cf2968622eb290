// The versions of the rules by which replicas apply records, and of the servers' protocol.
#pragma once

#include <cstdint>

namespace nimbara {

// Version 2 has districts, world content, scripts, events, staff commands and proposals. Replicas
// replay stored records under the version that was active for them. A leader activates the newest
// version before it proposes anything else, so every other role implements only that one.
inline constexpr std::uint32_t newest_rules_version = 7;

// A replica refuses any peer with another version. Raise it together with newest_rules_version.
inline constexpr std::uint32_t peer_protocol_version = 6;

}  // namespace nimbara
