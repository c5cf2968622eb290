// TOML parsing with a bounded depth. toml++ recurses once per part of a dotted key, without a
// limit.
#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <string_view>

namespace nimbara {

// Returns the index of the last character of the TOML string that opens at `start`.
inline std::size_t find_toml_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const std::string triple_quote(3, quote);
  const bool is_multiline = text.substr(start).starts_with(triple_quote);
  for (std::size_t index = start + (is_multiline ? 3 : 1); index < text.size(); ++index) {
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (!is_multiline && (text[index] == quote || text[index] == '\n')) {
      return index;
    } else if (text.substr(index).starts_with(triple_quote)) {
      return std::min(text.find_first_not_of(quote, index), text.size()) - 1;
    }
  }
  return text.size();
}

// Throws toml::parse_error.
inline toml::table parse_toml_document(std::string_view text) {
  constexpr int max_depth = 32;
  int key_part_count = 1;
  int bracket_depth = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') index = find_toml_string_end(text, index);
    if (character == '#') index = std::min(text.find('\n', index), text.size()) - 1;
    if (character == '=' || character == ',' || character == '\n') key_part_count = 1;
    if (character == '.') ++key_part_count;
    if (character == '[' || character == '{') ++bracket_depth;
    if (character == ']' || character == '}') --bracket_depth;
    if (std::max(key_part_count, bracket_depth) <= max_depth) continue;
    const auto line = std::ranges::count(text.substr(0, index), '\n') + 1;
    throw toml::parse_error(key_part_count > max_depth ? "a key has more than 32 parts"
                                                       : "a value has more than 32 levels",
                            toml::source_position{static_cast<toml::source_index>(line), 1});
  }
  return toml::parse(text);
}

}  // namespace nimbara
