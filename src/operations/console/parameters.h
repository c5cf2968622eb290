// The declared parameters of an endpoint. The API checks requests against them, and the CLI's
// options and the browser's forms are built from them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "protocol/value.pb.h"

namespace nimbara::console {

inline constexpr double max_sequence = 9e15;  // Exact as a double.

struct Parameter {
  enum class Type : std::uint8_t { text, integer, number, boolean, json };

  [[nodiscard]] Parameter make_optional(nlohmann::json value = nullptr) const;

  std::string name;
  Type type = Type::text;
  std::string description;
  double minimum = 0;  // The bound of a number, or of a text's size in bytes, as is `maximum`.
  double maximum = 0;
  bool is_required = true;
  nlohmann::json default_value;  // Null for none.
};

[[nodiscard]] Parameter make_text(std::string name, std::string description,
                                  std::size_t max_byte_count);
[[nodiscard]] Parameter make_integer(std::string name, std::string description, double minimum,
                                     double maximum);
[[nodiscard]] Parameter make_number(std::string name, std::string description, double minimum,
                                    double maximum);
[[nodiscard]] Parameter make_boolean(std::string name, std::string description, bool default_value);
[[nodiscard]] Parameter make_account_name();
// An account name, a unique key or an id.
[[nodiscard]] Parameter make_object_name(std::string name, const std::string& description);
[[nodiscard]] Parameter make_coordinate(const std::string& name);
[[nodiscard]] Parameter make_instance();
// Accepts the sequence of a history entry or an operation.
[[nodiscard]] Parameter make_sequence(std::string name, std::string description);

void to_json(nlohmann::json& json, const Parameter& parameter);

// Splits at commas, and trims each element.
[[nodiscard]] std::vector<std::string> split_list(const std::string& text);

// The following throw std::invalid_argument that names the cause.

// Limits the nesting. `name` is for the message.
[[nodiscard]] nlohmann::json parse_json(const std::string& text, const std::string& name);
// Converts the text of a query or of a command line to the parameter's type.
[[nodiscard]] nlohmann::json parse_argument(const Parameter& parameter, const std::string& text);
[[nodiscard]] const Parameter& get_parameter(const std::vector<Parameter>& parameters,
                                             const std::string& name);
// Returns the arguments with their defaults. Null counts as absent.
[[nodiscard]] nlohmann::json check_arguments(const std::vector<Parameter>& parameters,
                                             const nlohmann::json& arguments);
// The inverse of history::convert_value: {"object": "ID"} is an object.
[[nodiscard]] proto::Value convert_to_value(const nlohmann::json& json);

}  // namespace nimbara::console
