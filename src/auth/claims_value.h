// A token's claims as scripts see them.
#pragma once

#include <string>

#include "protocol/value.pb.h"

namespace nimbara {

// `json` is TokenClaims::json. The result is a table; what nests deeper than `max_depth` is nil.
[[nodiscard]] proto::Value parse_claims(const std::string& json, int max_depth);
// Returns an empty object unless `claims` is a table.
[[nodiscard]] std::string format_claims(const proto::Value& claims);

}  // namespace nimbara
