#include "index/index_key.h"

#include <algorithm>
#include <bit>

#include "index/saved_fields.h"
#include "protocol/codec/field_values.h"

namespace nimbara {
namespace {

constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63U;

// The first byte orders the sign and the size, and the significant bytes follow.
void append_integer(std::int64_t value, std::string& key) {
  constexpr unsigned zero_tag = 0x80;
  const auto bits = static_cast<std::uint64_t>(value);
  const unsigned byte_count = (std::bit_width(value < 0 ? ~bits : bits) + 7) / 8;
  key += static_cast<char>(value < 0 ? zero_tag - 1 - byte_count : zero_tag + byte_count);
  append_big_endian(bits, key, byte_count);
}

void append_number(double value, std::string& key) {
  const auto bits = std::bit_cast<std::uint64_t>(value == 0 ? 0.0 : value);  // Also for -0.
  append_big_endian((bits & sign_bit) != 0 ? ~bits : bits | sign_bit, key);
}

}  // namespace

proto::IndexSchema make_index_schema(const proto::TypeDefinition& type,
                                     const proto::IndexDefinition& index) {
  proto::IndexSchema schema;
  schema.set_type_name(type.name());
  schema.set_type_version(type.version());
  for (const std::string& name : index.field_names()) {
    const auto declared = std::ranges::find(type.fields(), name, &proto::FieldDefinition::name);
    if (declared == type.fields().end()) continue;
    proto::FieldDefinition& field = *schema.add_fields();
    field.set_name(name);
    field.set_type(declared->type());
    *field.mutable_default_value() = get_implicit_value(*declared);
  }
  return schema;
}

void append_key_value(const proto::Value& value, std::string& key) {
  if (value.has_boolean()) {
    key += static_cast<char>(value.boolean());
  } else if (value.has_integer()) {
    append_integer(value.integer(), key);
  } else if (value.has_number()) {
    append_number(value.number(), key);
  } else if (value.has_text()) {
    append_text_prefix(std::string_view(value.text()).substr(0, max_queried_text_byte_count + 1),
                       key);
    key += '\0';
  } else {
    append_big_endian(value.object(), key);
  }
}

// UTF-8 has no byte 0xFF, so the increment leaves 0 for the terminator.
void append_text_prefix(std::string_view prefix, std::string& key) {
  for (const char byte : prefix) key += static_cast<char>(byte + 1);
}

std::string make_prefix_end(std::string_view prefix) {
  std::string key(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  ++key.back();
  return key;
}

std::optional<std::string> make_index_key(const proto::IndexSchema& schema, const Object& object) {
  if (!is_indexable(object) || read_type_name(*object.data) != schema.type_name())
    return std::nullopt;
  const bool is_current = object.data->state_version() == schema.type_version();
  std::string key(is_current ? current_key_prefix : outdated_key_prefix);
  if (is_current) {
    for (const proto::FieldDefinition& field : schema.fields())
      append_key_value(read_saved_field(*object.data, field), key);
  }
  append_big_endian(to_number(object.id), key);
  return key;
}

std::optional<std::string> make_query_key(const proto::IndexQuery& query, const Object& object) {
  if (query.has_schema()) {
    return is_service_character(*object.data) ? std::nullopt
                                              : make_index_key(query.schema(), object);
  }
  if (!std::ranges::binary_search(list_online_channels(object), query.online_channel()))
    return std::nullopt;
  return make_online_key(object.id);
}

std::vector<std::string> list_online_channels(const Object& object) {
  if (object.layers == 0 || object.data->kind() != proto::KIND_PLAYER_CHARACTER) return {};
  proto::ControllerState state;
  state.ParseFromString(object.data->controller_state());
  std::vector<std::string> channels{""};
  channels.insert(channels.end(), state.channels().begin(), state.channels().end());
  return channels;
}

std::string make_online_key(ObjectId id) {
  std::string key(current_key_prefix);
  append_big_endian(to_number(id), key);
  return key;
}

}  // namespace nimbara
