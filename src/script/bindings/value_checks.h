// Checks of values that need no Lua state.
#pragma once

#include <string_view>

#include "protocol/value.pb.h"

namespace nimbara::script {

// Protobuf refuses to parse a message with any other string.
[[nodiscard]] bool is_utf8(std::string_view text);
// Returns whether a player's arguments have only finite numbers, within max_value_depth.
[[nodiscard]] bool is_acceptable(const proto::Value& value, int depth = 0);

}  // namespace nimbara::script
