#include "operations/import/row_source.h"

#include <fmt/format.h>

namespace nimbara::data_import {

std::optional<std::string> RowSource::read_line(bool starts_row) {
  constexpr int end_of_file = std::istream::traits_type::eof();
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  std::streambuf& buffer = *stream_.rdbuf();
  if (is_abandoned_ || buffer.sgetc() == end_of_file) return std::nullopt;
  ++line_;
  if (starts_row) row_line_ = line_;
  std::string text;
  int byte = 0;
  while ((byte = buffer.sbumpc()) != end_of_file && byte != '\n' && byte != '\r') {
    if (text.size() == max_row_byte_count)
      abandon_file(fmt::format("the line exceeds {} bytes; expected one row on each line",
                               max_row_byte_count));
    text.push_back(static_cast<char>(byte));
  }
  if (byte == '\r' && buffer.sgetc() == '\n') buffer.sbumpc();
  if (!google::protobuf::internal::IsStructurallyValidUTF8(text) ||
      text.find('\0') != std::string::npos)
    abandon_file("the text is not UTF-8; save the file with that encoding");
  if (line_ == 1 && text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  return text;
}

void RowSource::abandon_file(const std::string& cause, std::optional<std::size_t> line) {
  row_line_ = line.value_or(row_line_);
  is_abandoned_ = true;
  throw InvalidRow(cause);
}

}  // namespace nimbara::data_import
