#include "operations/import/csv_ambiguity.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <regex>

#include "operations/import/row_source.h"

namespace nimbara::data_import {
namespace {

constexpr std::size_t max_number_byte_count = 40;  // It bounds the recursion of std::regex.
constexpr std::string_view format_advice =
    "export the rows as CSV with commas and empty cells for NULL, or as JSON Lines";

// Returns whether PostgreSQL's COPY or MySQL's INTO OUTFILE may have written a backslash of `cell`.
bool has_escape(std::string_view cell) {
  for (std::size_t index = cell.find('\\'); index != std::string_view::npos;
       index = cell.find('\\', index + 1)) {
    if (index + 1 == cell.size() ||
        std::string_view("\\bfnrtv0\"\n").find(cell[index + 1]) != std::string_view::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

void reject_rounded_identifier(const std::string& cell) {
  static const std::regex pattern(R"(\d([.,]\d+)?[Ee]\+\d{2,3})");
  if (cell.size() > max_number_byte_count || cell.find('+') == std::string::npos ||
      !std::regex_match(cell, pattern)) {
    return;
  }
  throw InvalidRow(fmt::format(
      "\"{}\" is a number that a spreadsheet has rounded; export the column as text", cell));
}

void AmbiguityDetector::add_row(std::size_t line, char delimiter, std::string_view text) {
  line_ = line;
  delimiter_ = delimiter;
  if (first_quote_ || delimiter != '\t' ||
      (!text.starts_with('"') && text.find("\t\"") == std::string_view::npos)) {
    return;
  }
  first_quote_ = {line, fmt::format("the file has tabs and \\N, like a database's text format, so "
                                    "the quotes of a cell may be a part of its text; {}",
                                    format_advice)};
}

void AmbiguityDetector::add_cell(const std::string& column, std::string_view cell) {
  has_null_escape_ = has_null_escape_ || cell == "\\N";
  if (first_escape_ || !has_escape(cell)) return;
  first_escape_ = {line_,
                   fmt::format("{}: the file has tabs or \\N, like a database's text format, "
                               "so a backslash may start an escape; {}",
                               column, format_advice)};
}

// Where commas separate the cells, a point is decimal.
void AmbiguityDetector::add_number(const std::string& column, const std::string& cell) {
  if (delimiter_ == ',' || cell.find('.') == std::string::npos) return;
  static const std::regex pattern(R"([+-]?[1-9]\d{0,2}\.\d{3})");
  NumberColumn& numbers = number_columns_[column];
  if (numbers.has_decimal_point) return;
  const std::string text = boost::trim_copy(cell);
  if (text.size() > max_number_byte_count || !std::regex_match(text, pattern)) {
    numbers.has_decimal_point = true;
  } else if (!numbers.ambiguous_number) {
    numbers.ambiguous_number = {
        line_, fmt::format("{0}: the point in \"{1}\" may separate thousands; omit it, or write "
                           "{1}0 for a fraction",
                           column, text)};
  }
}

std::optional<AmbiguityDetector::Error> AmbiguityDetector::find_error() const {
  if (first_escape_ && (has_null_escape_ || delimiter_ == '\t')) return first_escape_;
  if (first_quote_ && has_null_escape_) return first_quote_;
  for (const auto& [column, numbers] : number_columns_) {
    if (numbers.ambiguous_number && !numbers.has_decimal_point) return numbers.ambiguous_number;
  }
  return std::nullopt;
}

}  // namespace nimbara::data_import
