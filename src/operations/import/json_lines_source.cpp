#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "operations/import/row_source.h"

namespace nimbara::data_import {
namespace {

constexpr std::size_t max_nesting_depth = 32;

// A handler of nlohmann::json::sax_parse, which names its methods.
class TableBuilder {
 public:
  explicit TableBuilder(toml::array& result) : containers_{&result} {}

  bool null() {
    if (containers_.size() > 1 && containers_.back()->is_array())
      throw InvalidRow("an array has the element null");
    return true;
  }
  bool boolean(bool value) { return add_value(value); }
  bool number_integer(std::int64_t value) { return add_value(value); }
  bool number_unsigned(std::uint64_t value) {
    if (!std::in_range<std::int64_t>(value)) throw_large_integer(std::to_string(value));
    return add_value(static_cast<std::int64_t>(value));
  }
  bool number_float(double value, const std::string& text) {
    if (text.find_first_of(".eE") == std::string::npos) throw_large_integer(text);
    return add_value(value);
  }
  bool string(std::string& value) { return add_value(std::move(value)); }
  static bool binary(nlohmann::json::binary_t& /*value*/) { return false; }
  bool start_object(std::size_t /*size*/) { return open_container(toml::table()); }
  bool start_array(std::size_t /*size*/) { return open_container(toml::array()); }
  bool end_object() { return close_container(); }
  bool end_array() { return close_container(); }
  bool key(std::string& name) {
    key_ = name;
    return true;
  }
  static bool parse_error(std::size_t position, const std::string& /*token*/,
                          const std::exception& error) {
    const std::string_view message = error.what();
    const std::size_t start = message.find(" - ");
    const std::string_view cause = message.substr(start == std::string_view::npos ? 0 : start + 3);
    throw InvalidRow(fmt::format("invalid JSON at byte {}: {}", position,
                                 cause.substr(0, cause.find("; last read"))));
  }

 private:
  [[noreturn]] static void throw_large_integer(const std::string& text) {
    throw InvalidRow(fmt::format("the integer {:.40} exceeds 63 bits; put it in quotes", text));
  }

  template <typename Value>
  toml::node& insert_node(Value&& value) {
    if (toml::array* array = containers_.back()->as_array()) {
      array->push_back(std::forward<Value>(value));
      return array->back();
    }
    const auto [entry, is_new] =
        containers_.back()->as_table()->insert(key_, std::forward<Value>(value));
    if (!is_new) throw InvalidRow(fmt::format("the key \"{}\" is repeated", key_));
    return entry->second;
  }

  template <typename Value>
  bool add_value(Value&& value) {
    insert_node(std::forward<Value>(value));
    return true;
  }

  template <typename Container>
  bool open_container(Container container) {
    if (containers_.size() > max_nesting_depth)
      throw InvalidRow(
          fmt::format("the JSON is nested more than {} levels deep", max_nesting_depth));
    containers_.push_back(&insert_node(std::move(container)));
    return true;
  }

  bool close_container() {
    containers_.pop_back();
    return true;
  }

  std::vector<toml::node*> containers_;
  std::string key_;
};

class JsonLinesSource final : public RowSource {
 public:
  explicit JsonLinesSource(std::istream& stream) : RowSource(stream) {}

  std::optional<toml::table> read_row() override {
    while (const std::optional<std::string> line = read_line(/*starts_row=*/true)) {
      const std::size_t start = line->find_first_not_of(" \t");
      if (start == std::string::npos) continue;
      if ((*line)[start] != '{' || start == line->find_last_not_of(" \t"))
        abandon_file(
            "expected one whole JSON object on each line; `jq -c '.[]'` converts an array");
      return std::move(*parse_json(*line).front().as_table());
    }
    return std::nullopt;
  }
};

}  // namespace

toml::array parse_json(std::string_view text) {
  toml::array result;
  TableBuilder builder(result);
  nlohmann::json::sax_parse(text, &builder);
  return result;
}

std::unique_ptr<RowSource> make_json_lines_source(std::istream& stream) {
  return std::make_unique<JsonLinesSource>(stream);
}

}  // namespace nimbara::data_import
