#include "index/saved_fields.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <optional>

#include "core/containers.h"
#include "protocol/codec/field_values.h"

namespace nimbara {
namespace {

using google::protobuf::internal::WireFormatLite;

// Removes everything up to the next length-delimited field with `field_number` from `message`, and
// returns that field's bytes.
std::optional<std::string_view> take_next_field(std::string_view& message, int field_number) {
  const std::uint32_t expected_tag =
      WireFormatLite::MakeTag(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  for (std::uint32_t tag = input.ReadTag(); tag != expected_tag; tag = input.ReadTag()) {
    if (tag == 0 || !WireFormatLite::SkipField(&input, tag)) return std::nullopt;
  }
  int byte_count = 0;
  if (!input.ReadVarintSizeAsInt(&byte_count) || !input.Skip(byte_count)) return std::nullopt;
  const std::string_view bytes = message.substr(input.CurrentPosition() - byte_count, byte_count);
  message.remove_prefix(input.CurrentPosition());
  return bytes;
}

std::string_view find_field(std::string_view message, int field_number) {
  return take_next_field(message, field_number).value_or("");
}

// Calls `visit` with the name and the bytes of each proto::Field, until it returns false. The first
// valid value of a name counts.
template <typename Visitor>
void visit_saved_fields(const proto::ObjectData& data, Visitor visit) {
  // The owner of a woken object adopts the undeclared values that an edit has declared since.
  const std::pair<std::string_view, int> lists[] = {
      {data.server_state(), proto::ServerState::kFieldsFieldNumber},
      {data.controller_state(), proto::ControllerState::kFieldsFieldNumber},
      {data.public_state(), proto::PublicState::kFieldsFieldNumber},
      {data.server_state(), proto::ServerState::kUndeclaredFieldsFieldNumber}};
  for (auto [section, field_number] : lists) {
    while (const std::optional<std::string_view> saved = take_next_field(section, field_number)) {
      if (!visit(find_field(*saved, proto::Field::kNameFieldNumber), *saved)) return;
    }
  }
}

std::optional<proto::Value> parse_value(std::string_view saved,
                                        const proto::FieldDefinition& field) {
  const std::string_view bytes = find_field(saved, proto::Field::kValueFieldNumber);
  proto::Value value;
  if (!value.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !convert_to_field_type(field, value)) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

std::string_view read_type_name(const proto::ObjectData& data) {
  if (data.kind() == proto::KIND_PLAYER_CHARACTER) return character_type_name;
  return find_field(data.public_state(), proto::PublicState::kTypeNameFieldNumber);
}

bool is_service_character(const proto::ObjectData& data) {
  if (data.kind() != proto::KIND_PLAYER_CHARACTER) return false;
  proto::ControllerState state;
  return state.ParseFromString(data.controller_state()) && state.access().is_service();
}

bool has_run_creation(const proto::ScriptState& state, const std::string& name) {
  return name.empty() ? state.is_initialized()
                      : std::ranges::count(state.creation_names(), name) > 0;
}

bool read_is_initialized(const proto::ObjectData& data, const CreationNames& names) {
  if (is_service_character(data)) return true;
  const std::string_view bytes =
      find_field(data.server_state(), proto::ServerState::kScriptFieldNumber);
  proto::ScriptState state;
  if (!state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
  if (names.empty()) return state.is_initialized();
  return std::ranges::all_of(names,
                             [&](const auto& name) { return has_run_creation(state, name); });
}

proto::Value read_saved_field(const proto::ObjectData& data, const proto::FieldDefinition& field) {
  std::optional<proto::Value> value;
  visit_saved_fields(data, [&](std::string_view name, std::string_view saved) {
    if (name == field.name()) value = parse_value(saved, field);
    return !value;
  });
  return value ? std::move(*value) : get_implicit_value(field);
}

std::vector<proto::Value> read_saved_fields(const proto::ObjectData& data,
                                            const proto::TypeDefinition& type) {
  HashMap<std::string_view, int> missing_indexes;
  for (int index = 0; index < type.fields_size(); ++index)
    missing_indexes.emplace(type.fields(index).name(), index);
  std::vector<proto::Value> values(type.fields_size());
  visit_saved_fields(data, [&](std::string_view name, std::string_view saved) {
    const auto entry = missing_indexes.find(name);
    if (entry == missing_indexes.end()) return true;
    if (std::optional<proto::Value> value = parse_value(saved, type.fields(entry->second))) {
      values[entry->second] = std::move(*value);
      missing_indexes.erase(entry);
    }
    return !missing_indexes.empty();
  });
  for (const auto& [name, index] : missing_indexes)
    values[index] = get_implicit_value(type.fields(index));
  return values;
}

}  // namespace nimbara
