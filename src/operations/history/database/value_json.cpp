#include "operations/history/database/value_json.h"

#include <google/protobuf/util/json_util.h>

#include <charconv>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "operations/history/database/entry.h"
#include "protocol/game.pb.h"

namespace nimbara::history {
namespace {

constexpr std::size_t max_listed_object_count = 8;

// Protobuf's parser has bounded the depth.
nlohmann::json make_json(const proto::Value& value, std::vector<ObjectId>& object_ids) {
  nlohmann::json json;
  switch (value.type_case()) {
    case proto::Value::kBoolean:
      return value.boolean();
    case proto::Value::kInteger:
      return value.integer();
    case proto::Value::kNumber:
      return value.number();
    case proto::Value::kText:
      return value.text();
    case proto::Value::kObject:
      object_ids.push_back(ObjectId{value.object()});
      json["object"] = std::to_string(value.object());
      break;
    case proto::Value::kList:
      json = nlohmann::json::array();
      for (const proto::Value& element : value.list().elements()) {
        json.push_back(make_json(element, object_ids));
      }
      break;
    case proto::Value::kTable:
      json = nlohmann::json::object();
      for (const proto::Field& field : value.table().fields()) {
        json[field.name()] = make_json(field.value(), object_ids);
      }
      // Tells the table from an object. A null member is absent when the JSON is read as a value.
      if (find_object_id(json)) json["table"] = nullptr;
      break;
    case proto::Value::TYPE_NOT_SET:
      break;
  }
  return json;
}

}  // namespace

std::optional<std::uint64_t> find_object_id(const nlohmann::json& value) {
  if (value.size() != 1 || !value.contains("object") || !value["object"].is_string()) return {};
  const std::string_view text = value["object"].get_ref<const std::string&>();
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc() && end == text.end() ? std::optional(id) : std::nullopt;
}

JsonText convert_value(const std::string& bytes) {
  JsonText result;
  proto::Value value;
  if (!bytes.empty() && value.ParseFromString(bytes)) {
    result.text = format_json(make_json(value, result.object_ids));
  }
  return result;
}

std::string convert_action(const std::string& bytes, std::size_t max_byte_count,
                           bool lists_all_objects) {
  proto::Action action;
  if (bytes.empty() || !action.ParseFromString(bytes)) return {};
  nlohmann::json summary;
  if (action.target() != 0) summary["target"] = std::to_string(action.target());
  std::string text;
  if (action.has_script()) {
    std::vector<ObjectId> object_ids;
    nlohmann::json arguments = make_json(action.script().arguments(), object_ids);
    text = format_json(arguments);
    summary["script"]["name"] = action.script().name();
    if (text.size() <= max_byte_count) {
      summary["script"]["arguments"] = std::move(arguments);
      return format_json(summary);
    }
    // An erasure finds the entry by them, so the text stays only beside a complete list.
    const std::set<ObjectId> ids(object_ids.begin(), object_ids.end());
    if (ids.size() > max_listed_object_count) text.clear();
    const std::size_t listed_count = lists_all_objects ? ids.size() : max_listed_object_count;
    for (const ObjectId id : ids | std::views::take(listed_count))
      summary["script"]["objects"].push_back({{"object", std::to_string(to_number(id))}});
  } else {
    google::protobuf::util::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    if (!google::protobuf::util::MessageToJsonString(action, &text, options).ok()) return {};
    if (text.size() <= max_byte_count) return text;
  }
  summary["truncated"] = text.substr(0, max_byte_count / 2);  // Escaping may double it.
  return format_json(summary);
}

}  // namespace nimbara::history
