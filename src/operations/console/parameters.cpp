#include "operations/console/parameters.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "core/limits.h"
#include "operations/history/database/value_json.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

using nlohmann::json;
using Type = Parameter::Type;

constexpr int max_json_depth = 17;  // A request's body around the deepest value of a script.
constexpr double max_coordinate_m = 500'000;
constexpr std::array type_names{"text", "integer", "number", "boolean", "json"};

bool is_valid(const Parameter& parameter, const json& value) {
  const auto is_in_range = [&](double number) {
    return number >= parameter.minimum && number <= parameter.maximum;
  };
  switch (parameter.type) {
    case Type::text:
      return value.is_string() && is_in_range(static_cast<double>(value.get<std::string>().size()));
    case Type::integer:
      return value.is_number_integer() && is_in_range(value.get<double>());
    case Type::number:
      return value.is_number() && is_in_range(value.get<double>());
    case Type::boolean:
      return value.is_boolean();
    case Type::json:
      break;
  }
  return true;
}

[[noreturn]] void refuse_argument(const Parameter& parameter) {
  const std::string range = fmt::format("{:.0f} to {:.0f}", parameter.minimum, parameter.maximum);
  const std::array<std::string, type_names.size()> expectations{
      "a string of " + range + " bytes", "an integer from " + range, "a number from " + range,
      "true or false", "JSON"};
  throw std::invalid_argument(fmt::format(
      "{} must be {}", parameter.name, expectations.at(static_cast<std::size_t>(parameter.type))));
}

}  // namespace

Parameter Parameter::make_optional(json value) const {
  Parameter parameter = *this;
  parameter.is_required = false;
  parameter.default_value = std::move(value);
  return parameter;
}

Parameter make_text(std::string name, std::string description, std::size_t max_byte_count) {
  return {std::move(name), Type::text, std::move(description), 1,
          static_cast<double>(max_byte_count)};
}

Parameter make_integer(std::string name, std::string description, double minimum, double maximum) {
  return {std::move(name), Type::integer, std::move(description), minimum, maximum};
}

Parameter make_number(std::string name, std::string description, double minimum, double maximum) {
  return {std::move(name), Type::number, std::move(description), minimum, maximum};
}

Parameter make_boolean(std::string name, std::string description, bool default_value) {
  return Parameter{std::move(name), Type::boolean, std::move(description)}.make_optional(
      default_value);
}

Parameter make_account_name() {
  return make_text("account", "The player's account name",
                   max_unique_key_byte_count - account_key_prefix.size());
}

Parameter make_object_name(std::string name, const std::string& description) {
  return make_text(std::move(name), description + ": an account, a unique key or an id",
                   max_unique_key_byte_count);
}

Parameter make_coordinate(const std::string& name) {
  return make_number(name, "In metres", -max_coordinate_m, max_coordinate_m);
}

Parameter make_instance() {
  return make_integer("instance", "0 is the city", 0, std::numeric_limits<std::uint32_t>::max())
      .make_optional(0);
}

Parameter make_sequence(std::string name, std::string description) {
  return make_integer(std::move(name), std::move(description), 0, max_sequence);
}

void to_json(json& json, const Parameter& parameter) {
  json = {{"name", parameter.name},
          {"type", type_names.at(static_cast<std::size_t>(parameter.type))},
          {"description", parameter.description},
          {"is_required", parameter.is_required},
          {"default", parameter.default_value}};
}

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> elements;
  std::istringstream stream(text);
  for (std::string element; std::getline(stream, element, ',');) {
    elements.push_back(boost::trim_copy(element));
  }
  return elements;
}

json parse_json(const std::string& text, const std::string& name) {
  try {
    return json::parse(text, [&](int depth, json::parse_event_t /*event*/, json& /*value*/) {
      if (depth <= max_json_depth) return true;
      throw std::invalid_argument(
          fmt::format("{} is nested deeper than {} levels", name, max_json_depth));
    });
  } catch (const json::exception& error) {
    throw std::invalid_argument(fmt::format("{} is not JSON: {}", name, error.what()));
  }
}

json parse_argument(const Parameter& parameter, const std::string& text) {
  if (parameter.type == Type::json) return parse_json(text, parameter.name);
  json value = parameter.type == Type::text ? json(text) : json::parse(text, nullptr, false);
  if (!is_valid(parameter, value)) refuse_argument(parameter);
  return value;
}

const Parameter& get_parameter(const std::vector<Parameter>& parameters, const std::string& name) {
  std::vector<std::string> names;
  for (const Parameter& parameter : parameters) {
    if (parameter.name == name) return parameter;
    names.push_back(parameter.name);
  }
  throw std::invalid_argument(fmt::format("unknown parameter \"{}\"; the parameters are [{}]", name,
                                          fmt::join(names, ", ")));
}

json check_arguments(const std::vector<Parameter>& parameters, const json& arguments) {
  if (!arguments.is_object()) throw std::invalid_argument("the body must be a JSON object");
  json checked = json::object();
  for (const auto& [name, value] : arguments.items()) {
    const Parameter& parameter = get_parameter(parameters, name);
    if (value.is_null()) continue;
    if (!is_valid(parameter, value)) refuse_argument(parameter);
    checked[name] = value;
  }
  for (const Parameter& parameter : parameters) {
    if (checked.contains(parameter.name)) continue;
    if (parameter.is_required) throw std::invalid_argument(parameter.name + " is required");
    if (!parameter.default_value.is_null()) checked[parameter.name] = parameter.default_value;
  }
  return checked;
}

proto::Value convert_to_value(const json& json) {
  proto::Value value;
  if (json.is_boolean()) {
    value.set_boolean(json.get<bool>());
  } else if (json.is_number_integer()) {
    if (json.is_number_unsigned() && !std::in_range<std::int64_t>(json.get<std::uint64_t>())) {
      throw std::invalid_argument(json.dump() + " exceeds a signed 64-bit integer");
    }
    value.set_integer(json.get<std::int64_t>());
  } else if (json.is_number()) {
    value.set_number(json.get<double>());
  } else if (json.is_string()) {
    value.set_text(json.get<std::string>());
  } else if (json.is_array()) {
    auto& elements = *value.mutable_list()->mutable_elements();
    for (const auto& element : json) elements.Add(convert_to_value(element));
  } else if (const auto id = history::find_object_id(json)) {
    value.set_object(*id);
  } else if (json.is_object()) {
    proto::Value::Table& table = *value.mutable_table();
    for (const auto& [name, element] : json.items()) {
      if (element.is_null()) continue;
      proto::Field& field = *table.add_fields();
      field.set_name(name);
      *field.mutable_value() = convert_to_value(element);
    }
  }
  return value;
}

}  // namespace nimbara::console
