#include "script/bindings/source_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "core/non_ascii_character.h"

namespace nimbara::script {
namespace {

struct Token {
  std::string_view text;  // A name, a number, a string with its delimiters, "==", ".." or one byte.
  int line = 0;
};

bool is_ascii(char byte) { return static_cast<unsigned char>(byte) < 0x80; }

bool is_name_byte(char byte) { return is_ascii(byte) && (std::isalnum(byte) != 0 || byte == '_'); }

// Returns the size of the [[...]] or [=[...]=] that starts `text`, or 0 if none does.
std::size_t measure_long_bracket(std::string_view text) {
  if (!text.starts_with('[')) return 0;
  const std::size_t second_bracket = text.find_first_not_of('=', 1);
  if (second_bracket == std::string_view::npos || text[second_bracket] != '[') return 0;
  const std::string terminator = fmt::format("]{}]", text.substr(1, second_bracket - 1));
  const std::size_t end = text.find(terminator, second_bracket);
  return end == std::string_view::npos ? text.size() : end + terminator.size();
}

// Returns the size of the token, comment or white space that starts `text`. It may exceed `text`.
std::size_t measure_lexeme(std::string_view text) {
  if (text.starts_with("--")) {
    const std::size_t size = measure_long_bracket(text.substr(2));
    return size > 0 ? size + 2 : text.find_first_of("\r\n");
  }
  if (text[0] == '"' || text[0] == '\'') {
    std::size_t end = 1;
    while (end < text.size() && text[end] != text[0]) end += text[end] == '\\' ? 2 : 1;
    return end + 1;
  }
  if (is_name_byte(text[0])) return std::ranges::find_if_not(text, is_name_byte) - text.begin();
  if (text.starts_with("==") || text.starts_with("..")) return 2;
  return std::max<std::size_t>(measure_long_bracket(text), 1);
}

std::vector<Token> split_tokens(std::string_view source) {
  std::vector<Token> tokens;
  int line = 1;
  for (char previous_byte = 0; !source.empty();) {
    const std::string_view text = source.substr(0, measure_lexeme(source));
    if (!text.starts_with("--") && text.find_first_of(" \t\r\n\f\v") != 0)
      tokens.push_back({text, line});
    for (const char byte : text) {
      if (byte == '\r' || (byte == '\n' && previous_byte != '\r')) ++line;
      previous_byte = byte;
    }
    source.remove_prefix(text.size());
  }
  return tokens;
}

}  // namespace

std::string describe_unexpected_character(std::string_view source, std::string_view lua_message) {
  const std::vector<Token> tokens = split_tokens(source);
  const auto token =
      std::ranges::find_if(tokens, [](const Token& other) { return !is_ascii(other.text[0]); });
  if (token == tokens.end()) return "";
  const unsigned first_byte = static_cast<unsigned char>(token->text[0]);
  if (!lua_message.ends_with(fmt::format("near '<\\{}>'", first_byte))) return "";
  return describe_non_ascii_character(source.substr(token->text.data() - source.data()),
                                      "Lua's names and operators are ASCII");
}

std::vector<LoadError> find_renamed_properties(const proto::Content& content) {
  std::vector<LoadError> errors;
  for (const proto::Script& script : content.scripts()) {
    if (script.source().find("exists") == std::string::npos) continue;
    std::vector<Token> tokens = split_tokens(script.source());
    tokens.emplace_back();
    for (std::size_t index = 2; index + 1 < tokens.size(); ++index) {
      if (tokens[index].text != "exists") continue;
      const std::string_view previous = tokens[index - 1].text;
      const std::string_view next = tokens[index + 1].text;
      if (next == "(" || (previous == "." && tokens[index - 2].text == "fields")) continue;
      if (next == "=" && (previous == "." || previous == "{" || previous == ",")) return {};
      if (previous != ".") continue;
      errors.push_back(
          {script.name(), tokens[index].line,
           fmt::format("{}; for a key of a table, write [\"exists\"]", renamed_property_message)});
    }
  }
  return errors;
}

}  // namespace nimbara::script
