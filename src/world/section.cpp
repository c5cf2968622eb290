#include "world/section.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace nimbara::world {
namespace {

constexpr std::size_t max_name_byte_count = 64;

bool is_valid_name(std::string_view name) {
  const auto is_valid_character = [](unsigned char character) {
    return character >= 0x80 || std::isalnum(character) != 0 || character == '_' ||
           character == '-';
  };
  return !name.empty() && name.size() <= max_name_byte_count &&
         std::ranges::all_of(name, is_valid_character);
}

}  // namespace

Section::Section(const toml::table& table, std::string file, std::vector<ValidationError>& errors,
                 std::string path, std::string name)
    : table_(table),
      file_(std::move(file)),
      errors_(errors),
      path_(std::move(path)),
      name_(std::move(name)) {}

void Section::report(std::string_view key, std::string_view cause) {
  const toml::node* node = table_.get(key);
  const std::size_t line = (node != nullptr ? node->source() : table_.source()).begin.line;
  errors_.push_back({file_, line, fmt::format("{}: {}", get_key_path(key), cause)});
}

void Section::report_unknown_keys() {
  if (accepts_unknown_keys_) return;
  for (const auto& [key, node] : table_) {
    if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
    report(key.str(), "unknown key" + suggest_name(key.str(), known_keys_));
  }
}

void Section::require_key(std::string_view key) {
  if (!table_.contains(key)) report(key, "this required key is missing");
}

const toml::node* Section::find_node(std::string_view key) {
  if (std::ranges::find(known_keys_, key) == known_keys_.end()) known_keys_.emplace_back(key);
  return table_.get(key);
}

const toml::node* Section::find_node(std::string_view key, toml::node_type type,
                                     std::string_view expectation) {
  const toml::node* node = find_node(key);
  if (node == nullptr || node->type() == type) return node;
  report(key, fmt::format("expected {}", expectation));
  return nullptr;
}

std::optional<bool> Section::read_boolean(std::string_view key) {
  const toml::node* node = find_node(key, toml::node_type::boolean, "true or false");
  return node != nullptr ? node->value<bool>() : std::nullopt;
}

std::optional<std::int64_t> Section::read_integer(std::string_view key, Range<std::int64_t> range) {
  const toml::node* node =
      find_node(key, toml::node_type::integer, "an integer, without quotes or a decimal point");
  if (node == nullptr) return std::nullopt;
  const auto value = node->ref<std::int64_t>();
  if (value >= range.min && value <= range.max) return value;
  report(key, fmt::format("{} is outside the range {} to {}", value, range.min, range.max));
  return std::nullopt;
}

std::optional<double> Section::read_number(std::string_view key, Range<double> range) {
  const toml::node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  const std::optional<double> value = to_finite_number(*node);
  if (value && *value >= range.min && *value <= range.max) return value;
  report(key, value ? fmt::format("{} is outside the range {} to {}", *value, range.min, range.max)
                    : "expected a finite number, without quotes");
  return std::nullopt;
}

std::optional<std::string> Section::read_text(std::string_view key, std::size_t max_byte_count) {
  const toml::node* node = find_node(key, toml::node_type::string, "a string in quotes");
  if (node == nullptr) return std::nullopt;
  const auto& text = node->ref<std::string>();
  if (text.size() <= max_byte_count) return text;
  report(key, fmt::format("the string has {} bytes; the limit is {}", text.size(), max_byte_count));
  return std::nullopt;
}

std::optional<std::size_t> Section::read_choice(std::string_view key, std::string_view noun,
                                                const std::vector<std::string>& names) {
  const std::optional<std::string> name = read_text(key, max_name_byte_count);
  if (!name) return std::nullopt;
  const auto match = std::ranges::find(names, *name);
  if (match != names.end()) return match - names.begin();
  report(key, fmt::format("unknown {} \"{}\"{}", noun, *name, suggest_name(*name, names)));
  return std::nullopt;
}

void Section::visit_table(std::string_view key, const Visitor& visitor) {
  if (const toml::node* node = find_node(key, toml::node_type::table, "a table")) {
    visit_child(*node->as_table(), get_key_path(key), key, visitor);
  }
}

void Section::visit_array(std::string_view key, const Visitor& visitor) {
  const std::string expectation =
      fmt::format("an array of tables, each headed [[{}]]", get_key_path(key));
  const toml::node* node = find_node(key, toml::node_type::array, expectation);
  if (node == nullptr) return;
  std::size_t number = 0;
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_table()) return report(key, "expected " + expectation);
    visit_child(*element.as_table(), fmt::format("{}[{}]", get_key_path(key), ++number), key,
                visitor);
  }
}

void Section::visit_named_tables(std::string_view key, const Visitor& visitor) {
  const toml::node* node = find_node(
      key, toml::node_type::table, fmt::format("tables, each headed [{}.NAME]", get_key_path(key)));
  if (node == nullptr) return;
  Section parent(*node->as_table(), file_, errors_, get_key_path(key));
  for (const auto& [name, child] : parent.table_) {
    if (!is_valid_name(name.str())) {
      parent.report(name.str(), fmt::format("a name has 1 to {} bytes of letters, digits, _ and -",
                                            max_name_byte_count));
    } else if (!child.is_table()) {
      parent.report(name.str(), "expected a table");
    } else {
      visit_child(*child.as_table(), parent.get_key_path(name.str()), name.str(), visitor);
    }
  }
}

std::string Section::get_key_path(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() || key.empty() ? "" : ".", key);
}

void Section::visit_child(const toml::table& table, std::string path, std::string_view name,
                          const Visitor& visitor) {
  Section child(table, file_, errors_, std::move(path), std::string(name));
  visitor(child);
  child.report_unknown_keys();
}

std::optional<double> to_finite_number(const toml::node& node) {
  if (node.is_integer()) return static_cast<double>(node.ref<std::int64_t>());
  if (node.is_floating_point() && std::isfinite(node.ref<double>())) return node.ref<double>();
  return std::nullopt;
}

}  // namespace nimbara::world
