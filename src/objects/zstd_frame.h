// Zstandard frames that state their content size.
#pragma once

#include <string>
#include <string_view>

namespace nimbara {

[[nodiscard]] std::string compress_frame(std::string_view content);
// Throws Rejection, which names `subject`, unless `frame` has at most `max_byte_count` of content.
[[nodiscard]] std::string decompress_frame(std::string_view frame, std::size_t max_byte_count,
                                           std::string_view subject);

}  // namespace nimbara
