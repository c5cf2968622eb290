// The error for a character that a word processor or a web page has put into a source file.
#pragma once

#include <string>
#include <string_view>

namespace nimbara {

// Describes the character that starts `text`. `default_advice` is for one that resembles no ASCII
// character. Returns an empty text if it is not UTF-8.
[[nodiscard]] std::string describe_non_ascii_character(std::string_view text,
                                                       std::string_view default_advice);

}  // namespace nimbara
