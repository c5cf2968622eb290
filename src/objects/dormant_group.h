// The packed form of a dormant group: one Zstandard frame, with its content size, of a serialized
// ShardState that has only `objects`. They are the members and their contents, ascending by id.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "objects/object.h"

namespace nimbara {

// Returns no value for a group whose encoding exceeds 64 MiB.
[[nodiscard]] std::optional<std::string> pack_group(std::vector<Object> objects);

// Throws Rejection if `bytes` is malformed, or has an object that is owned or visible.
[[nodiscard]] std::vector<Object> unpack_group(std::string_view bytes);

}  // namespace nimbara
