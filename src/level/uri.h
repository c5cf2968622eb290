// The URIs of glTF buffers and images. The functions throw std::runtime_error for an invalid one.
#pragma once

#include "level/json_element.h"

namespace nimbara::level {

// Returns the bytes of a data URI, or nothing for any other URI.
[[nodiscard]] std::optional<std::string> decode_data_uri(const JsonElement& uri);

// Returns the normalized relative path. Refuses a URI with a scheme or an absolute path.
[[nodiscard]] std::string decode_relative_uri(const JsonElement& uri);

}  // namespace nimbara::level
