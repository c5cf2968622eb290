// Typed access to a glTF document. Every error names the JSON path, such as "nodes[3].scale".
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nimbara::level {

// Throws std::runtime_error if `text` is malformed or exceeds a JSON limit.
[[nodiscard]] nlohmann::json parse_json(std::string_view text);

// Refers to a value that must outlive it. A getter throws std::runtime_error if the value has
// another type, or lacks the member or item.
class JsonElement {
 public:
  explicit JsonElement(const nlohmann::json& value, std::string path = "")
      : value_(&value), path_(std::move(path)) {}

  [[nodiscard]] const nlohmann::json& get_value() const { return *value_; }
  [[nodiscard]] std::optional<JsonElement> find_member(std::string_view key) const;
  [[nodiscard]] JsonElement get_member(std::string_view key) const;
  [[nodiscard]] std::vector<JsonElement> list_members() const;
  [[nodiscard]] std::optional<JsonElement> find_extension(std::string_view name) const;

  // These three read the array member `key`. An absent array is empty.
  [[nodiscard]] std::size_t count_items(std::string_view key) const;
  [[nodiscard]] JsonElement get_item(std::string_view key, std::size_t index) const;
  [[nodiscard]] JsonElement get_item(std::string_view key, const JsonElement& index) const;

  // The result has at most 32 bits, so the product of two does not overflow.
  [[nodiscard]] std::size_t get_integer() const;
  [[nodiscard]] std::size_t get_integer(std::string_view key, std::size_t default_value) const;
  [[nodiscard]] std::size_t get_index(std::size_t item_count) const;
  [[nodiscard]] double get_number() const;
  [[nodiscard]] bool get_boolean() const;
  [[nodiscard]] const std::string& get_string() const;
  // Returns the member "name", or an empty string.
  [[nodiscard]] std::string_view get_name() const;

  [[noreturn]] void throw_error(std::string_view cause) const;

 private:
  void check_type(bool is_expected_type, std::string_view expected_type) const;

  const nlohmann::json* value_;
  std::string path_;
};

// Returns the start of `text` as a JSON string, for an error message.
[[nodiscard]] std::string quote_text(std::string_view text);

}  // namespace nimbara::level
