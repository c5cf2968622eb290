// Finds the cells that another program's reading of a CSV file would give another value.
#pragma once

#include <map>
#include <optional>
#include <string>

namespace nimbara::data_import {

// Throws InvalidRow for a text that is a spreadsheet's rounded form of a long number, such as a
// Steam or Discord id.
void reject_rounded_identifier(const std::string& cell);

// The rest of a file decides whether a cell is ambiguous, so call find_error at its end.
class AmbiguityDetector {
 public:
  struct Error {
    std::size_t line = 0;
    std::string cause;
  };

  // `text` is the row's first line.
  void add_row(std::size_t line, char delimiter, std::string_view text);
  // These two are for the latest row.
  void add_cell(const std::string& column, std::string_view cell);
  void add_number(const std::string& column, const std::string& cell);

  [[nodiscard]] std::optional<Error> find_error() const;

 private:
  struct NumberColumn {
    std::optional<Error> ambiguous_number;  // The first that may have a thousands separator.
    bool has_decimal_point = false;
  };

  std::size_t line_ = 0;
  char delimiter_ = ',';
  bool has_null_escape_ = false;  // Only a database's text format has `\N`.
  std::optional<Error> first_escape_;
  std::optional<Error> first_quote_;
  std::map<std::string, NumberColumn> number_columns_;
};

}  // namespace nimbara::data_import
