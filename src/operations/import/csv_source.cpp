#include <csv.h>
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <set>

#include "operations/import/csv_ambiguity.h"
#include "operations/import/row_source.h"

namespace nimbara::data_import {
namespace {

using Field = proto::FieldDefinition;

constexpr std::string_view field_prefix = "fields.";
constexpr std::size_t max_column_count = 1'024;

// Returns the type of a column that is no custom field.
Field::Type get_property_type(std::string_view column) {
  static const std::set<std::string_view> integer_columns{
      "balance", "healing", "max_health", "price", "quantity", "seat_count", "weapon_damage"};
  static const std::set<std::string_view> table_columns{"destination", "fields", "items",
                                                        "position_m", "route"};
  if (integer_columns.contains(column) || column.ends_with("_ms")) return Field::TYPE_INTEGER;
  if (table_columns.contains(column)) return Field::TYPE_TABLE;
  if (column.ends_with("_m") || column.ends_with("_mps") || column.ends_with("_degrees"))
    return Field::TYPE_NUMBER;
  return column.starts_with("is_") || column.starts_with("can_") ? Field::TYPE_BOOLEAN
                                                                 : Field::TYPE_TEXT;
}

const Field* find_field_ignoring_case(const proto::TypeDefinition* type, std::string_view name) {
  if (type == nullptr) return nullptr;
  if (const Field* field = game::find_field(*type, name)) return field;
  const auto match = std::ranges::find_if(
      type->fields(), [&](const Field& field) { return boost::iequals(field.name(), name); });
  return match == type->fields().end() ? nullptr : &*match;
}

template <typename Number>
Number parse_number(const std::string& cell, std::string_view expectation) {
  const std::string text = boost::trim_copy(cell);
  Number number{};
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + (text.starts_with('+') ? 1 : 0), end, number);
  // Data frames and DECIMAL columns write integers so. In "1.000" the point may separate thousands.
  const std::string_view rest(result.ptr, end);
  const bool has_zero_fraction = std::is_integral_v<Number> && (rest == ".0" || rest == ".00");
  if (result.ec == std::errc{} && (rest.empty() || has_zero_fraction)) return number;
  throw InvalidRow(fmt::format("\"{:.40}\" is not {}", text, expectation));
}

bool parse_boolean(const std::string& cell) {
  const std::string text = boost::to_lower_copy(boost::trim_copy(cell));
  if (text == "true" || text == "yes" || text == "1") return true;
  if (text == "false" || text == "no" || text == "0") return false;
  throw InvalidRow(fmt::format("\"{:.40}\" is none of true, false, yes, no, 1 and 0", cell));
}

// An empty cell is absent, as are the forms in which databases write SQL's NULL.
void insert_cell(toml::table& table, std::string_view key, Field::Type type,
                 const std::string& cell) {
  if (cell.empty() || cell == "\\N" || cell == "NULL") return;
  if (table.contains(key)) throw InvalidRow("another column has this value too");
  if (type == Field::TYPE_BOOLEAN) {
    table.insert(key, parse_boolean(cell));
  } else if (type == Field::TYPE_INTEGER) {
    table.insert(key,
                 parse_number<std::int64_t>(cell, "an integer without separators, such as 1500"));
  } else if (type == Field::TYPE_NUMBER) {
    table.insert(key, parse_number<double>(cell, "a number with a decimal point, such as 1500.25"));
  } else if (type == Field::TYPE_TABLE) {
    for (toml::node& value : parse_json(cell)) table.insert(key, std::move(value));
  } else {
    reject_rounded_identifier(cell);
    table.insert(key, cell);
  }
}

// Replaces the keys x_m, y_m and z_m with position_m.
void join_coordinates(toml::table& row) {
  if (!row.contains("x_m") && !row.contains("y_m") && !row.contains("z_m")) return;
  if (!row.contains("x_m") || !row.contains("y_m") || row.contains("position_m"))
    throw InvalidRow("a position needs both x_m and y_m, or only position_m");
  toml::array position;
  for (const std::string_view key : {"x_m", "y_m", "z_m"}) {
    if (const std::optional<double> coordinate = row[key].value<double>())
      position.push_back(*coordinate);
    row.erase(key);
  }
  row.insert("position_m", std::move(position));
}

class CsvSource final : public RowSource {
 public:
  CsvSource(std::istream& stream, const game::Content& content)
      : RowSource(stream), content_(content) {
    csv_init(&parser_, CSV_STRICT | CSV_REPALL_NL);
  }
  CsvSource(const CsvSource&) = delete;
  CsvSource& operator=(const CsvSource&) = delete;
  ~CsvSource() override { csv_free(&parser_); }

  std::optional<toml::table> read_row() override {
    while (read_cells()) {
      if (std::ranges::all_of(cells_, &std::string::empty)) continue;
      if (!columns_.empty()) return convert_cells();
      read_header();
    }
    if (const auto error = std::exchange(ambiguities_, {}).find_error())
      abandon_file(error->cause, error->line);
    return std::nullopt;
  }

 private:
  // Returns false at the end of the file.
  bool read_cells() {
    const auto add_cell = [](void* text, std::size_t byte_count, void* source) {
      std::string& cell = static_cast<CsvSource*>(source)->cells_.emplace_back();
      if (byte_count > 0) cell.assign(static_cast<const char*>(text), byte_count);
    };
    const auto end_row = [](int /*terminator*/, void* source) {
      static_cast<CsvSource*>(source)->is_row_complete_ = true;
    };
    cells_.clear();
    is_row_complete_ = false;
    for (std::size_t byte_count = 0; !is_row_complete_;) {
      std::optional<std::string> line = read_line(/*starts_row=*/byte_count == 0);
      if (!line && byte_count == 0) return false;
      if (!line || byte_count > max_row_byte_count)
        abandon_file("a quoted cell has no closing quote");
      // Excel's directive; the header has the same delimiter.
      if (columns_.empty() && byte_count == 0 && line->size() == 5 && line->starts_with("sep="))
        continue;
      // No column name has one of the delimiters.
      if (const std::size_t index = line->find_first_of(",;\t");
          columns_.empty() && index != std::string::npos)
        csv_set_delim(&parser_, (*line)[index]);
      if (byte_count == 0 && !columns_.empty())
        ambiguities_.add_row(get_row_line(), static_cast<char>(csv_get_delim(&parser_)), *line);
      byte_count += line->append("\n").size();
      if (csv_parse(&parser_, line->data(), line->size(), add_cell, end_row, this) != line->size())
        abandon_file("a cell with a quote must be in quotes, and have each of its quotes doubled");
    }
    return true;
  }

  void read_header() {
    if (cells_.size() > max_column_count)
      abandon_file(fmt::format("the header has {} columns; the limit is {}", cells_.size(),
                               max_column_count));
    for (std::string& cell : cells_) {
      boost::trim(cell);
      std::string column = boost::istarts_with(cell, field_prefix)
                               ? cell.replace(0, field_prefix.size(), field_prefix)
                               : boost::to_lower_copy(cell);
      if (!column.empty() && std::ranges::count(columns_, column) > 0)
        abandon_file(fmt::format("the column \"{}\" is repeated", column));
      if (!column.empty()) min_cell_count_ = columns_.size() + 1;
      columns_.push_back(std::move(column));
    }
    type_index_ = std::ranges::find(columns_, "type") - columns_.begin();
    if (type_index_ == columns_.size()) {
      abandon_file(
          "expected a header with the column \"type\", separated by commas, semicolons or tabs");
    }
  }

  [[nodiscard]] toml::table convert_cells() {
    for (std::size_t index = 0; index < std::min(cells_.size(), columns_.size()); ++index)
      ambiguities_.add_cell(columns_[index], cells_[index]);
    if (cells_.size() < min_cell_count_) {
      throw InvalidRow(
          fmt::format("the row has {} cells; the header has {}", cells_.size(), min_cell_count_));
    }
    const proto::TypeDefinition* type = content_.find_type(cells_[type_index_]);
    toml::table row;
    toml::table fields;
    for (std::size_t index = 0; index < cells_.size(); ++index) {
      if (cells_[index].empty()) continue;
      if (index >= columns_.size() || columns_[index].empty())
        throw InvalidRow(fmt::format("cell {} has no column in the header", index + 1));
      try {
        convert_cell(index, type, row, fields);
      } catch (const InvalidRow& error) {
        throw InvalidRow(fmt::format("{}: {}", columns_[index], error.what()));
      }
    }
    if (!fields.empty() && !row.insert("fields", std::move(fields)).second)
      throw InvalidRow("a row has either the column fields or columns fields.NAME");
    join_coordinates(row);
    return row;
  }

  void convert_cell(std::size_t index, const proto::TypeDefinition* type, toml::table& row,
                    toml::table& fields) {
    const std::string& column = columns_[index];
    const bool is_field = column.starts_with(field_prefix);
    std::string_view key = std::string_view(column).substr(is_field ? field_prefix.size() : 0);
    Field::Type cell_type = is_field ? Field::TYPE_TEXT : get_property_type(column);
    if (const Field* field = is_field ? find_field_ignoring_case(type, key) : nullptr) {
      key = field->name();
      cell_type = field->type();
    }
    insert_cell(is_field ? fields : row, key, cell_type, cells_[index]);
    if (cell_type == Field::TYPE_NUMBER) ambiguities_.add_number(column, cells_[index]);
  }

  const game::Content& content_;
  csv_parser parser_{};
  std::vector<std::string> columns_;
  std::size_t min_cell_count_ = 0;  // Up to the last column with a name.
  std::size_t type_index_ = 0;
  std::vector<std::string> cells_;
  bool is_row_complete_ = false;
  AmbiguityDetector ambiguities_;
};

}  // namespace

std::unique_ptr<RowSource> make_csv_source(std::istream& stream, const game::Content& content) {
  return std::make_unique<CsvSource>(stream, content);
}

}  // namespace nimbara::data_import
