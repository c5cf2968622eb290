// The part of a world definition that players may see.
#pragma once

#include "protocol/object.pb.h"

namespace nimbara {

// Keeps the geometry, and the content without scripts, placement keys and server-only fields. The
// version is left out, so that a change that clients can't see gives an equal result.
[[nodiscard]] proto::WorldDefinition make_client_definition(proto::WorldDefinition definition);

}  // namespace nimbara
