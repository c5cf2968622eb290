#include "core/non_ascii_character.h"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace nimbara {
namespace {

std::string_view suggest_replacement(char32_t code_point, std::string_view default_advice) {
  const auto is_among = [&](std::u32string_view characters) {
    return characters.find(code_point) != std::u32string_view::npos;
  };
  if (is_among(U"\u00AB\u00B4\u00BB\u2018\u2019\u201A\u201C\u201D\u201E"))
    return "use the ASCII quote \" or '";
  if (is_among(U"\u00A0\u2002\u2003\u2009\u200B\u202F\u3000\uFEFF")) return "use an ASCII space";
  if (is_among(U"\u2010\u2011\u2013\u2014\u2212")) return "use the ASCII hyphen -";
  return default_advice;
}

}  // namespace

std::string describe_non_ascii_character(std::string_view text, std::string_view default_advice) {
  std::string_view::iterator end = text.begin();
  const std::uint32_t code_point = boost::locale::utf::utf_traits<char>::decode(end, text.end());
  if (!boost::locale::utf::is_valid_codepoint(code_point)) return "";
  return fmt::format("unexpected character '{}' (U+{:04X}) outside a string or a comment; {}",
                     std::string_view(text.begin(), end), code_point,
                     suggest_replacement(code_point, default_advice));
}

}  // namespace nimbara
