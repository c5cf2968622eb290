#include "cli/text_table.h"

#include <fmt/core.h>

#include <algorithm>

namespace nimbara::cli {

std::string make_printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, '?');
  // U+0080 to U+009F, in UTF-8.
  for (std::size_t index = 1; index < text.size(); ++index) {
    if (text[index - 1] == '\xC2' && static_cast<unsigned char>(text[index]) < 0xA0) {
      text[index - 1] = '?';
      text.erase(index, 1);
    }
  }
  return text;
}

std::string format_rows(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text = "\n";
  for (const Row& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:{}}  ", make_printable(row[column]), widths[column]);
    }
    text += make_printable(row.back()) + "\n";
  }
  return text;
}

}  // namespace nimbara::cli
