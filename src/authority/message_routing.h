// The routing rules that a leader shares with the state machine; see authority_messages.cpp.
#pragma once

#include "authority/authority.h"

namespace nimbara {

// For a message whose target is not a root of this shard. Returns whether it can be neither
// forwarded nor returned.
[[nodiscard]] bool is_undeliverable(const Authority& authority, const proto::Message& message);

}  // namespace nimbara
