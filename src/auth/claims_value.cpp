#include "auth/claims_value.h"

#include <nlohmann/json.hpp>

namespace nimbara {
namespace {

proto::Value convert_json(const nlohmann::json& json, int max_depth) {
  proto::Value value;
  if (json.is_boolean()) {
    value.set_boolean(json.get<bool>());
  } else if (json.is_number_unsigned() ? json.get<std::uint64_t>() <= INT64_MAX
                                       : json.is_number_integer()) {
    value.set_integer(json.get<std::int64_t>());
  } else if (json.is_number()) {
    value.set_number(json.get<double>());
  } else if (json.is_string()) {
    value.set_text(json.get<std::string>());
  } else if (json.is_array() && max_depth > 0) {
    proto::Value::List& list = *value.mutable_list();
    for (const nlohmann::json& element : json)
      *list.add_elements() = convert_json(element, max_depth - 1);
  } else if (json.is_object() && max_depth > 0) {
    proto::Value::Table& table = *value.mutable_table();
    for (const auto& [name, element] : json.items()) {
      proto::Field& field = *table.add_fields();
      field.set_name(name);
      *field.mutable_value() = convert_json(element, max_depth - 1);
    }
  }
  return value;
}

nlohmann::json convert_value(const proto::Value& value) {
  if (value.has_boolean()) return value.boolean();
  if (value.has_integer()) return value.integer();
  if (value.has_number()) return value.number();
  if (value.has_text()) return value.text();
  nlohmann::json json = value.has_list() ? nlohmann::json::array() : nlohmann::json();
  for (const proto::Value& element : value.list().elements())
    json.push_back(convert_value(element));
  for (const proto::Field& field : value.table().fields())
    json[field.name()] = convert_value(field.value());
  return json;
}

}  // namespace

std::string format_claims(const proto::Value& claims) {
  return claims.table().fields().empty() ? "{}" : convert_value(claims).dump();
}

proto::Value parse_claims(const std::string& json, int max_depth) {
  const auto claims = nlohmann::json::parse(json, nullptr, /*allow_exceptions=*/false);
  return convert_json(claims.is_object() ? claims : nlohmann::json::object(), max_depth);
}

}  // namespace nimbara
