#include "tools/scenario/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "core/toml_document.h"

namespace nimbara::bench {

toml::table parse_toml(std::string_view text) {
  try {
    return parse_toml_document(text);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
}

TableReader::TableReader(const toml::table& table, std::string path,
                         std::initializer_list<std::string_view> known_keys)
    : table_(table), path_(std::move(path)) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
      fail(key.str(), fmt::format("unknown key; expected one of: {}", fmt::join(known_keys, ", ")));
    }
  }
}

void TableReader::require_keys(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!has_key(key)) fail(key, "required key is missing");
  }
}

void TableReader::fail(std::string_view key, std::string_view message) const {
  const toml::node* node = table_.get(key);
  const auto line = (node != nullptr ? node->source() : table_.source()).begin.line;
  throw std::runtime_error(
      fmt::format("line {}: {}: {}", std::max(line, 1U), get_key_path(key), message));
}

void TableReader::read(std::string_view key, bool& value) const {
  if (!has_key(key)) return;
  if (!table_[key].is_boolean()) fail(key, "expected true or false");
  value = table_[key].ref<bool>();
}

void TableReader::read(std::string_view key, std::string& value) const {
  if (!has_key(key)) return;
  if (!table_[key].is_string()) fail(key, "expected a string");
  value = table_[key].ref<std::string>();
}

void TableReader::read(std::string_view key, std::vector<std::string>& value) const {
  if (!has_key(key)) return;
  for (const toml::node& element : get_array(key, table_.at(key))) {
    if (!element.is_string()) fail(key, "expected an array of strings");
    value.push_back(element.ref<std::string>());
  }
}

void TableReader::read(std::string_view key, Point& value) const {
  if (has_key(key)) std::tie(value.x, value.y) = get_pair(key, table_.at(key), {});
}

void TableReader::read(std::string_view key, std::vector<Point>& value) const {
  if (!has_key(key)) return;
  for (const toml::node& element : get_array(key, table_.at(key))) {
    const auto [x, y] = get_pair(key, element, {});
    value.push_back({x, y});
  }
}

void TableReader::read(std::string_view key, double& value, Bounds bounds) const {
  if (has_key(key)) value = get_number(key, table_.at(key), bounds);
}

void TableReader::read(std::string_view key, std::int64_t& value, Bounds bounds) const {
  if (!has_key(key)) return;
  if (!table_[key].is_integer()) fail(key, "expected an integer");
  std::ignore = get_number(key, table_.at(key), bounds);
  value = table_[key].ref<std::int64_t>();
}

void TableReader::read(std::string_view key, int& value, Bounds bounds) const {
  std::int64_t wide_value = value;
  read(key, wide_value, bounds);
  value = static_cast<int>(wide_value);
}

void TableReader::read(std::string_view key, Range& value, Bounds bounds) const {
  if (!has_key(key)) return;
  std::tie(value.min, value.max) = get_pair(key, table_.at(key), bounds);
  if (value.min > value.max) {
    fail(key, fmt::format("minimum {} exceeds maximum {}", value.min, value.max));
  }
}

void TableReader::read(std::string_view key, std::vector<double>& value, Bounds bounds) const {
  if (!has_key(key)) return;
  for (const toml::node& element : get_array(key, table_.at(key))) {
    value.push_back(get_number(key, element, bounds));
  }
}

TableReader TableReader::get_table(std::string_view key,
                                   std::initializer_list<std::string_view> known_keys) const {
  static const toml::table empty_table;
  const toml::table* table = has_key(key) ? table_[key].as_table() : &empty_table;
  if (table == nullptr) fail(key, "expected a table");
  return {*table, get_key_path(key), known_keys};
}

std::vector<TableReader> TableReader::get_tables(
    std::string_view key, std::initializer_list<std::string_view> known_keys) const {
  std::vector<TableReader> readers;
  if (!has_key(key)) return readers;
  for (const toml::node& element : get_array(key, table_.at(key))) {
    if (!element.is_table()) fail(key, "expected an array of tables");
    readers.emplace_back(*element.as_table(),
                         fmt::format("{}[{}]", get_key_path(key), readers.size()), known_keys);
  }
  return readers;
}

std::string TableReader::get_key_path(std::string_view key) const {
  return path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key);
}

const toml::array& TableReader::get_array(std::string_view key, const toml::node& node) const {
  if (!node.is_array()) fail(key, "expected an array");
  return *node.as_array();
}

double TableReader::get_number(std::string_view key, const toml::node& node, Bounds bounds) const {
  if (!node.is_number()) fail(key, "expected a number");
  const double value =
      node.is_integer() ? static_cast<double>(node.ref<std::int64_t>()) : node.ref<double>();
  if (!(value >= bounds.min && value <= bounds.max)) {
    fail(key, fmt::format("{} is outside the range {} to {}", value, bounds.min, bounds.max));
  }
  return value;
}

std::pair<double, double> TableReader::get_pair(std::string_view key, const toml::node& node,
                                                Bounds bounds) const {
  const toml::array* array = node.as_array();
  if (array == nullptr || array->size() != 2) fail(key, "expected an array of two numbers");
  return {get_number(key, (*array)[0], bounds), get_number(key, (*array)[1], bounds)};
}

std::size_t TableReader::find_name_index(std::string_view key, std::string_view name,
                                         std::span<const std::string_view> names) const {
  const auto match = std::ranges::find(names, name);
  if (name.empty() || match == names.end()) {
    // KIND_UNKNOWN has an empty name.
    fail(key, fmt::format("unknown value \"{}\"; expected one of: {}", name,
                          fmt::join(names.subspan(names.front().empty() ? 1 : 0), ", ")));
  }
  return static_cast<std::size_t>(match - names.begin());
}

}  // namespace nimbara::bench
