// The rows of an import file, as tables with the keys of a placement.
#pragma once

#include <istream>

#include "game/transaction/content.h"
#include "world/section.h"

namespace nimbara::data_import {

inline constexpr std::size_t max_row_byte_count = 4U << 20U;

// Its message lacks the file and the line.
class InvalidRow : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

class RowSource {
 public:
  virtual ~RowSource() = default;

  // Returns nothing at the end. Throws InvalidRow; the next call continues after that row.
  [[nodiscard]] virtual std::optional<toml::table> read_row() = 0;
  // Returns the line, from 1, on which the latest row starts.
  [[nodiscard]] std::size_t get_row_line() const { return row_line_; }

 protected:
  explicit RowSource(std::istream& stream) : stream_(stream) {}

  // Returns the next line without its LF, CRLF or CR, or nothing at the end. Throws InvalidRow for
  // a line that is too long or not UTF-8, which ends the file.
  [[nodiscard]] std::optional<std::string> read_line(bool starts_row);
  // Throws InvalidRow, after which the file has no further line. `line` replaces the row's.
  [[noreturn]] void abandon_file(const std::string& cause, std::optional<std::size_t> line = {});

 private:
  std::istream& stream_;
  std::size_t line_ = 0;
  std::size_t row_line_ = 0;
  bool is_abandoned_ = false;
};

[[nodiscard]] std::unique_ptr<RowSource> make_json_lines_source(std::istream& stream);
// `content` decides the types of the cells.
[[nodiscard]] std::unique_ptr<RowSource> make_csv_source(std::istream& stream,
                                                         const game::Content& content);

// Returns an array with the value of `text`; it is empty for null. Omits the members of objects
// that are null. Throws InvalidRow.
[[nodiscard]] toml::array parse_json(std::string_view text);

}  // namespace nimbara::data_import
