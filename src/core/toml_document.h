// TOML parsing with a bounded depth. toml++ recurses once per part of a dotted key, without a
// limit.
#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <string_view>

#include "core/non_ascii_character.h"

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

inline toml::source_position locate_toml_line(std::string_view text, std::size_t index) {
  return {static_cast<toml::source_index>(std::ranges::count(text.substr(0, index), '\n') + 1), 1};
}

// toml++ does not name the character at `non_ascii_index`, which is outside strings and comments.
inline toml::table parse_checked_toml(std::string_view text, std::size_t non_ascii_index) try {
  return toml::parse(text);
} catch (const toml::parse_error& error) {
  if (non_ascii_index >= text.size()) throw;
  const toml::source_position position = locate_toml_line(text, non_ascii_index);
  const std::string description = describe_non_ascii_character(
      text.substr(non_ascii_index), "a text, or a key with such a character, needs ASCII quotes");
  if (position.line != error.source().begin.line || description.empty()) throw;
  throw toml::parse_error(description.c_str(), position);
}

// Throws toml::parse_error.
inline toml::table parse_toml_document(std::string_view text) {
  constexpr int max_depth = 32;
  int key_part_count = 1;
  int bracket_depth = 0;
  std::size_t non_ascii_index = text.size();
  for (std::size_t index = text.starts_with("\xEF\xBB\xBF") ? 3 : 0; index < text.size(); ++index) {
    const char character = text[index];
    if (static_cast<unsigned char>(character) >= 0x80)
      non_ascii_index = std::min(non_ascii_index, index);
    if (character == '"' || character == '\'') index = find_toml_string_end(text, index);
    if (character == '#') index = std::min(text.find('\n', index), text.size()) - 1;
    if (character == '=' || character == ',' || character == '\n') key_part_count = 1;
    if (character == '.') ++key_part_count;
    if (character == '[' || character == '{') ++bracket_depth;
    if (character == ']' || character == '}') --bracket_depth;
    if (std::max(key_part_count, bracket_depth) <= max_depth) continue;
    throw toml::parse_error(key_part_count > max_depth ? "a key has more than 32 parts"
                                                       : "a value has more than 32 levels",
                            locate_toml_line(text, index));
  }
  return parse_checked_toml(text, non_ascii_index);
}

}  // namespace nimbara
