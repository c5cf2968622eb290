#include "level/json_element.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "level/limits.h"

namespace nimbara::level {
namespace {

constexpr std::size_t max_quoted_byte_count = 200;

// Runs before the parser, which allocates about 100 bytes per value.
void check_json_limits(std::string_view text) {
  std::size_t depth = 0;
  std::size_t value_count = 0;
  bool is_in_string = false;
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (character == '\\') ++offset;
    } else if (character == '[' || character == '{' || character == ',') {
      if (character != ',') check_limit("the JSON nesting depth", ++depth, max_json_depth);
      check_limit("the JSON value count", ++value_count, max_json_value_count);
    } else if ((character == ']' || character == '}') && depth > 0) {
      --depth;
    }
  }
}

}  // namespace

nlohmann::json parse_json(std::string_view text) {
  const std::size_t start_offset = text.find_first_not_of(" \t\r\n\xEF\xBB\xBF");
  if (start_offset == std::string_view::npos || text[start_offset] != '{') {
    throw std::runtime_error("not glTF: expected a GLB header or a JSON object in UTF-8");
  }
  check_json_limits(text);
  try {
    return nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    const std::string_view message = error.what();
    throw std::runtime_error("malformed JSON: " +
                             quote_text(message.substr(message.find(' ') + 1)));
  }
}

std::string quote_text(std::string_view text) {
  return nlohmann::json(text.substr(0, max_quoted_byte_count))
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<JsonElement> JsonElement::find_member(std::string_view key) const {
  check_type(value_->is_object(), "an object");
  const auto member = value_->find(key);
  if (member == value_->end()) return std::nullopt;
  return JsonElement(*member, fmt::format("{}{}{}", path_, path_.empty() ? "" : ".", key));
}

JsonElement JsonElement::get_member(std::string_view key) const {
  std::optional<JsonElement> member = find_member(key);
  if (!member) throw_error(fmt::format("the property \"{}\" is missing", key));
  return std::move(*member);
}

std::vector<JsonElement> JsonElement::list_members() const {
  check_type(value_->is_object(), "an object");
  std::vector<JsonElement> members;
  for (const auto& member : value_->items()) members.push_back(get_member(member.key()));
  return members;
}

std::optional<JsonElement> JsonElement::find_extension(std::string_view name) const {
  const std::optional<JsonElement> extensions = find_member("extensions");
  return extensions ? extensions->find_member(name) : std::nullopt;
}

std::size_t JsonElement::count_items(std::string_view key) const {
  const std::optional<JsonElement> array = find_member(key);
  if (!array) return 0;
  array->check_type(array->value_->is_array(), "an array");
  return array->value_->size();
}

JsonElement JsonElement::get_item(std::string_view key, std::size_t index) const {
  const JsonElement array = get_member(key);
  array.check_type(array.value_->is_array(), "an array");
  if (index >= array.value_->size()) array.throw_error(fmt::format("item {} is missing", index));
  return JsonElement((*array.value_)[index], fmt::format("{}[{}]", array.path_, index));
}

JsonElement JsonElement::get_item(std::string_view key, const JsonElement& index) const {
  return get_item(key, index.get_index(count_items(key)));
}

std::size_t JsonElement::get_integer() const {
  const double number = get_number();
  if (number < 0 || number > UINT32_MAX || number != std::floor(number)) {
    throw_error(fmt::format("expected an integer from 0 to {}, found {}", UINT32_MAX, number));
  }
  return static_cast<std::size_t>(number);
}

std::size_t JsonElement::get_integer(std::string_view key, std::size_t default_value) const {
  const std::optional<JsonElement> member = find_member(key);
  return member ? member->get_integer() : default_value;
}

std::size_t JsonElement::get_index(std::size_t item_count) const {
  const std::size_t index = get_integer();
  if (index >= item_count) {
    throw_error(fmt::format("index {} is out of range for {} items", index, item_count));
  }
  return index;
}

double JsonElement::get_number() const {
  check_type(value_->is_number(), "a number");
  return value_->get<double>();
}

bool JsonElement::get_boolean() const {
  check_type(value_->is_boolean(), "a boolean");
  return value_->get<bool>();
}

const std::string& JsonElement::get_string() const {
  check_type(value_->is_string(), "a string");
  return value_->get_ref<const std::string&>();
}

std::string_view JsonElement::get_name() const {
  const auto name = value_->find("name");
  if (name == value_->end() || !name->is_string()) return {};
  return name->get_ref<const std::string&>();
}

void JsonElement::throw_error(std::string_view cause) const {
  if (path_.empty()) throw std::runtime_error(std::string(cause));
  const std::string label = get_name().empty() ? "" : " " + quote_text(get_name());
  throw std::runtime_error(fmt::format("{}{}: {}", path_, label, cause));
}

void JsonElement::check_type(bool is_expected_type, std::string_view expected_type) const {
  if (is_expected_type) return;
  throw_error(fmt::format("expected {}, found type {}", expected_type, value_->type_name()));
}

}  // namespace nimbara::level
