#include "world/field_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/limits.h"
#include "game/transaction/constants.h"
#include "game/transaction/custom_fields.h"

namespace nimbara::world {
namespace {

using Field = proto::FieldDefinition;

constexpr std::size_t max_value_depth = 8;
constexpr int max_field_count = 256;

// Returns no value for a date, a number that is not finite, or nesting beyond max_value_depth.
std::optional<proto::Value> convert_value(const toml::node& node, std::size_t depth) {
  proto::Value value;
  if (node.is_boolean()) {
    value.set_boolean(node.ref<bool>());
  } else if (node.is_integer()) {
    value.set_integer(node.ref<std::int64_t>());
  } else if (const std::optional<double> number = to_finite_number(node)) {
    value.set_number(*number);
  } else if (node.is_string()) {
    value.set_text(node.ref<std::string>());
  } else if (node.is_array() && depth < max_value_depth) {
    proto::Value::List& list = *value.mutable_list();
    for (const toml::node& child : *node.as_array()) {
      std::optional<proto::Value> element = convert_value(child, depth + 1);
      if (!element) return std::nullopt;
      *list.add_elements() = std::move(*element);
    }
  } else if (node.is_table() && depth < max_value_depth) {
    proto::Value::Table& table = *value.mutable_table();
    for (const auto& [name, child] : *node.as_table()) {
      std::optional<proto::Value> element = convert_value(child, depth + 1);
      if (!element) return std::nullopt;
      proto::Field& field = *table.add_fields();
      field.set_name(std::string(name.str()));
      *field.mutable_value() = std::move(*element);
    }
  } else {
    return std::nullopt;
  }
  return value;
}

// Returns the zero value of `type` if the key is absent or has an error.
proto::Value read_value(Section& section, std::string_view key, Field::Type type) {
  constexpr double max_number = std::numeric_limits<double>::max();
  proto::Value value;
  if (type == Field::TYPE_BOOLEAN) {
    value.set_boolean(section.read_boolean(key).value_or(false));
  } else if (type == Field::TYPE_INTEGER) {
    value.set_integer(section.read_integer(key, {INT64_MIN, INT64_MAX}).value_or(0));
  } else if (type == Field::TYPE_NUMBER) {
    value.set_number(section.read_number(key, {-max_number, max_number}).value_or(0));
  } else if (type == Field::TYPE_TEXT) {
    value.set_text(section.read_text(key, max_state_section_byte_count).value_or(""));
  } else if (type == Field::TYPE_TABLE) {
    value.mutable_table();
    const toml::node* node = section.find_node(key);
    if (node == nullptr) return value;
    const auto table = node->is_value() ? std::nullopt : convert_value(*node, 0);
    if (table) return *table;
    section.report(key, fmt::format("expected a table or an array, at most {} levels deep, of "
                                    "booleans, finite numbers and strings",
                                    max_value_depth));
  } else if (section.find_node(key) != nullptr) {
    section.report(key, "only a script can set a field of type \"object\"");
  }
  return value;
}

proto::Field& add_field(Field::Visibility visibility, StateSections& state) {
  if (visibility == Field::VISIBILITY_PUBLIC) return *state.public_state.add_fields();
  if (visibility == Field::VISIBILITY_CONTROLLER) return *state.controller_state.add_fields();
  return *state.server_state.add_fields();
}

void read_personal_subject(Section& definition, proto::Kind kind, Field& field) {
  if (const auto key = definition.read_text("entries_personal_to", max_unique_key_byte_count)) {
    field.set_entries_personal_to(*key);
    if (key->empty() || field.type() != Field::TYPE_TABLE) {
      definition.report("entries_personal_to",
                        "expected a key of the entries of a field of type \"table\"");
    }
  }
  const bool is_personal = definition.read_boolean("is_personal").value_or(false);
  if (const auto name = definition.read_text("personal_to", max_unique_key_byte_count);
      name && !name->empty()) {
    field.set_personal_to(*name);
  } else if (is_personal && (kind == proto::KIND_PLAYER_CHARACTER || kind == proto::KIND_ITEM)) {
    field.set_personal_to("");
  } else if (is_personal || name) {
    definition.report(
        "personal_to",
        "expected the name of the object field with the character whom this field concerns");
  }
}

}  // namespace

Field read_field_definition(Section& definition, std::size_t max_byte_count) {
  // By the numbers of Field::Type.
  static const std::vector<std::string> type_names{"boolean", "integer", "number",
                                                   "text",    "object",  "table"};
  Field field;
  field.set_name(definition.get_name());
  definition.require_key("type");
  const auto type_index = definition.read_choice("type", "field type", type_names);
  if (!type_index) {
    definition.accept_unknown_keys();
    return field;
  }
  field.set_type(static_cast<Field::Type>(*type_index));
  *field.mutable_default_value() = read_value(definition, "default", field.type());
  if (field.default_value().ByteSizeLong() > max_byte_count)
    definition.report("default", fmt::format("the value exceeds {} bytes", max_byte_count));
  return field;
}

void read_field_definitions(Section& section, proto::TypeDefinition& type) {
  // By the numbers of Field::Visibility.
  static const std::vector<std::string> visibility_names{"server", "controller", "public"};
  section.visit_named_tables("fields", [&](Section& definition) {
    if (type.fields_size() == max_field_count) {
      definition.report("", fmt::format("a type has at most {} fields", max_field_count));
    }
    Field& field = *type.add_fields() =
        read_field_definition(definition, game::max_field_byte_count);
    field.set_visibility(static_cast<Field::Visibility>(
        definition.read_choice("visibility", "visibility", visibility_names).value_or(0)));
    field.set_label(definition.read_text("label", game::max_name_byte_count).value_or(""));
    read_personal_subject(definition, type.kind(), field);
  });
}

void check_personal_subjects(Section& section, const proto::TypeDefinition& type) {
  for (const Field& field : type.fields()) {
    const auto subject = std::ranges::find(type.fields(), field.personal_to(), &Field::name);
    if (field.personal_to().empty() ||
        (subject != type.fields().end() && subject->type() == Field::TYPE_OBJECT))
      continue;
    section.report("fields",
                   fmt::format("personal_to of {} is \"{}\"; expected a field of type \"object\"",
                               field.name(), field.personal_to()));
  }
}

void read_key_subject(Section& section, proto::TypeDefinition& type) {
  if (type.kind() == proto::KIND_PLAYER_CHARACTER) return;  // Its key is its account.
  const auto name = section.read_text("key_personal_to", max_unique_key_byte_count);
  if (!name) return;
  type.set_key_personal_to(*name);
  const auto subject = std::ranges::find(type.fields(), *name, &Field::name);
  if (subject == type.fields().end() || subject->type() != Field::TYPE_OBJECT)
    section.report("key_personal_to", "expected the name of a field of type \"object\"");
}

void read_field_values(Section& section, const proto::TypeDefinition& type, StateSections& state,
                       const ReferenceReader& read_reference) {
  std::vector<std::optional<proto::Value>> values(type.fields_size());
  section.visit_table("fields", [&](Section& table) {
    for (int index = 0; index < type.fields_size(); ++index) {
      const Field& definition = type.fields(index);
      if (table.find_node(definition.name()) == nullptr) continue;
      if (definition.type() == Field::TYPE_OBJECT && read_reference) {
        values[index].emplace().set_object(read_reference(table, definition.name()));
      } else {
        values[index] = read_value(table, definition.name(), definition.type());
      }
    }
  });
  for (int index = 0; index < type.fields_size(); ++index) {
    const Field& definition = type.fields(index);
    std::optional<proto::Value>& value = values[index];
    if (!value && definition.has_changed_default()) value = definition.changed_default();
    if (!value || value->SerializeAsString() == definition.default_value().SerializeAsString())
      continue;
    proto::Field& field = add_field(definition.visibility(), state);
    field.set_name(definition.name());
    *field.mutable_value() = std::move(*value);
  }
  const std::size_t byte_count = std::max({game::count_bytes(state.public_state.fields()),
                                           game::count_bytes(state.controller_state.fields()),
                                           game::count_bytes(state.server_state.fields())});
  if (byte_count <= game::max_field_byte_count) return;
  section.report("fields",
                 fmt::format("the fields of one visibility take {} bytes; the limit is {}",
                             byte_count, game::max_field_byte_count));
}

}  // namespace nimbara::world
